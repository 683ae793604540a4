package liveness

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
)

// A reflector's running time stands still while it stalls. One that stalls again and again would so hold
// a dead host up for many times the hold time, and one report is enough to keep a host's routes. So a
// host also stops being up or headless once stalls that add up to the hold time have brought no word of it.

// stalls are the recent ones, oldest first.
type stalls []stall

type stall struct {
	at, lost time.Duration // the running time at its end, and how much that leaves out
	heard    route.HostSet // from then until the next stall
}

func (s stalls) hear(h route.HostID) {
	if len(s) > 0 {
		s[len(s)-1].heard.Add(h)
	}
}

// longAgo returns the first of the fewest stalls up to some time that add up to the hold
// time, and since which any host has had the time for a keepalive. It is -1 if there is none.
func (s stalls) longAgo(until time.Duration) int {
	var lost time.Duration
	for i, stall := range slices.Backward(s) {
		if stall.at > until {
			continue
		}
		lost += stall.lost
		if lost >= Hold && until-stall.at >= Keepalive {
			return i
		}
	}
	return -1
}

// Stalled notes that the running time has just left out so much.
func (j *Judge) Stalled(lost, now time.Duration) {
	j.stalls = append(j.stalls, stall{at: now, lost: lost})
}

// dropUnheard forgets the hosts that have not been heard since stalls that add up to the hold time.
func (j *Judge) dropUnheard(fleet route.HostSet, now time.Duration) {
	j.stalls = slices.DeleteFunc(j.stalls, func(s stall) bool { return now-s.at > 2*Hold })
	first := j.stalls.longAgo(j.proven)
	if first < 0 {
		return
	}
	j.staleBefore = j.stalls[first].at
	unheard := slices.Clone(fleet)
	for _, s := range j.stalls[first:] {
		unheard.RemoveAll(s.heard)
	}
	for h := range unheard.All() {
		j.Drop(h)
	}
}
