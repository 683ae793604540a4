package liveness

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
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
// time, and since which the running time has moved on by some length. It is -1 if there is none.
func (s stalls) longAgo(until, length time.Duration) int {
	var lost time.Duration
	for i, stall := range slices.Backward(s) {
		if stall.at > until {
			continue
		}
		lost += stall.lost
		if lost >= Hold && until-stall.at >= length {
			return i
		}
	}
	return -1
}

// unheard returns those of some hosts that have not been heard since the first of the stalls.
func (s stalls) unheard(hosts route.HostSet) route.HostSet {
	hosts = slices.Clone(hosts)
	for _, stall := range s {
		hosts.RemoveAll(stall.heard)
	}
	return hosts
}

// latest returns the fewest of the last stalls that add up to the hold time, or none.
func (s stalls) latest() stalls {
	if len(s) > 0 {
		if first := s.longAgo(s[len(s)-1].at, 0); first >= 0 {
			return s[first:]
		}
	}
	return nil
}

// leaveOutUnheard takes from a list the hosts that have not been heard since the latest stalls, and reports whether there were any.
// If the reflector has hardly run between them, that does not prove those hosts dead. But it can no longer speak for them.
func (s stalls) leaveOutUnheard(hosts *route.HostSet) bool {
	latest := s.latest()
	if len(latest) == 0 {
		return false
	}
	unheard := latest.unheard(*hosts)
	hosts.RemoveAll(unheard)
	return unheard.Len() > 0
}

// Stalled notes that the running time has just left out so much.
func (j *Judge) Stalled(lost, now time.Duration) {
	j.stalls = append(j.stalls, stall{at: now, lost: lost})
}

// dropUnheard forgets the hosts that have not been heard since stalls that add up to the
// hold time, once the reflector has run and read for long enough to have had a keepalive.
func (j *Judge) dropUnheard(fleet route.HostSet, now time.Duration) {
	j.stalls = slices.DeleteFunc(j.stalls, func(s stall) bool { return now-s.at > 2*Hold })
	if latest := j.stalls.latest(); len(latest) > 0 {
		j.staleBefore = latest[0].at
	}
	first := j.stalls.longAgo(j.proven, Keepalive)
	if first < 0 {
		return
	}
	for h := range j.stalls[first:].unheard(fleet).All() {
		j.Drop(h)
	}
}
