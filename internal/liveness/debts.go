package liveness

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
)

// letGo is how long a host has to let go of a VM. One that has not by the time
// that a change must take effect is out of touch with the intent, and gets no traffic.
const letGo = 5 * Keepalive

// Debts knows which hosts have yet to tell this reflector that they have let go
// of a VM. Its zero value knows of none.
type Debts struct {
	recent   []debt // oldest first; none is overdue yet
	answered map[route.HostID]route.Seq
	overdue  map[route.HostID]route.Seq // the latest; always above what was answered
}

type debt struct {
	host route.HostID
	seq  route.Seq
	due  time.Duration
}

// Expect notes that the change with that seq may have taken a VM from a host,
// or from an address of its block.
func (d *Debts) Expect(h route.HostID, seq route.Seq, now time.Duration) {
	d.recent = append(d.recent, debt{h, seq, now + letGo})
}

// callIn makes every debt due at once.
func (d *Debts) callIn(now time.Duration) {
	for i := range d.recent {
		d.recent[i].due = now
	}
}

func (d *Debts) forgive(h route.HostID) {
	d.recent = slices.DeleteFunc(d.recent, func(owed debt) bool { return owed.host == h })
	delete(d.answered, h)
	delete(d.overdue, h)
}

// Answer notes that a host has carried out its assignments up to a seq.
func (d *Debts) Answer(h route.HostID, through route.Seq) {
	if d.answered == nil {
		d.answered = map[route.HostID]route.Seq{}
	}
	if d.answered[h] = max(d.answered[h], through); d.overdue[h] <= through {
		delete(d.overdue, h)
	}
}

// Answered returns how far a host has carried out its assignments.
func (d *Debts) Answered(h route.HostID) route.Seq { return d.answered[h] }

// Overdue returns the hosts that are late, each with the seq that it owes.
func (d *Debts) Overdue(now time.Duration) map[route.HostID]route.Seq {
	if d.overdue == nil {
		d.overdue = map[route.HostID]route.Seq{}
	}
	for ; len(d.recent) > 0 && d.recent[0].due <= now; d.recent = d.recent[1:] {
		if late := d.recent[0]; d.answered[late.host] < late.seq {
			d.overdue[late.host] = late.seq
		}
	}
	return d.overdue
}
