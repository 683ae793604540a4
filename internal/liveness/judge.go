package liveness

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// Reach is how much of the cluster a reflector has heard from recently.
type Reach struct{ Controls, OfControls, Hosts, OfHosts int }

// Sound reports whether the reflector is on the larger side of any cut.
func (r Reach) Sound() bool {
	return r.informed() || r.OfHosts > 0 && 2*r.Hosts > r.OfHosts
}

func (r Reach) informed() bool { return 2*r.Controls > r.OfControls }

// Judge forms one reflector's verdicts. Its zero value has heard nothing.
type Judge struct {
	hearing
	Debts
	vigil
	peers  map[uint32]testimony
	former []testimony // of peers that have restarted since. It stands for as long as if they had stayed dead
	crowds []*Crowd    // that are on their way back
}

// Verdicts returns the reflector's word on who is alive.
func (j *Judge) Verdicts(reach Reach, now time.Duration) *wire.Verdicts {
	if j.setSound(reach.Sound(), now); !j.sound {
		return &wire.Verdicts{}
	}
	v := &wire.Verdicts{Sound: true, Informed: reach.informed(), Up: j.Heard(now)}
	j.addHearsay(&v.Up, now)
	j.condemn(v, now)
	return v
}

// Heard returns the hosts that this reflector hears itself, and that are not late with a debt.
func (j *Judge) Heard(now time.Duration) route.HostSet {
	heard := j.heard(now)
	for h := range j.Overdue(now) {
		heard.Remove(h)
	}
	return heard
}

// ExpectAll notes that the reflector has loaded the intent at a seq, which every
// host has yet to answer. One that still listens condemns nobody, so it need give
// them no time, and cannot bring back a host that is long overdue elsewhere.
func (j *Judge) ExpectAll(hosts []route.Host, seq route.Seq, now time.Duration) {
	for _, h := range hosts {
		j.Expect(h.ID, seq, now)
	}
	if !j.hasListened(now) {
		j.since = now
		j.callIn(now)
	}
}

// Drop forgets a host that has left the fleet, and what it owed.
func (j *Judge) Drop(h route.HostID) {
	if j.heardUntil(h) != 0 {
		j.upUntil[h] = 0
	}
	j.awaited.Remove(h)
	j.forgive(h)
}

// Forget drops all that was heard, and begins to listen anew. Debts stand.
func (j *Judge) Forget(now time.Duration) { *j = Judge{Debts: j.Debts, vigil: vigil{began: now}} }
