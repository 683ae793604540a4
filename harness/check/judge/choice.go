package judge

import (
	"fmt"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

// explains reports whether a host that knew this address up to its i-th change
// could have given report r.
func (j *judge) explains(l *life, i int, r record.Report) bool {
	if r.Seq != 0 {
		return i != unused && j.numbers(l, i, r.Seq) && l.fits(i, r)
	}
	switch r.Action {
	case record.Forwarded:
		return l.leadsTo(i, r.Next)
	case record.NoSuchVM:
		return l.leadsTo(i, r.Host)
	}
	return r.Action != record.Delivered // a drop that names no route fits any time
}

// numbers reports whether seq can be that of the i-th change.
func (j *judge) numbers(l *life, i int, seq uint64) bool {
	c := l.changes[i]
	if c.doubtful {
		return seq > c.seq && (!c.prelude() || seq < c.below) && j.history.bySeq[seq] == nil
	}
	return seq == c.seq
}

// fits reports whether r does what the i-th change says.
func (l *life) fits(i int, r record.Report) bool {
	switch r.Action {
	case record.Forwarded:
		return l.changes[i].mayBeOn(r.Next)
	case record.Delivered:
		return l.changes[i].mayBeOn(r.Host)
	}
	return true
}

// leadsTo reports whether a block may lead to this host after the i-th change.
// The judge does not know whose block an address is in, and need not: it is
// enough that the VM is there, or was last there, or that the address was never used.
func (l *life) leadsTo(i int, host uint32) bool {
	if i == unused || l.changes[i].mayBeOn(host) {
		return true
	}
	if !l.changes[i].stop() {
		return false
	}
	if last := l.changes[i].lastOn; last != 0 {
		return last == host
	}
	for i--; i > unused; i-- {
		if c := l.changes[i]; c.host == host || !c.doubtful {
			return c.host == host
		}
	}
	return false
}

// firstToExplain returns the first change, from the from-th on, that explains a report.
func (j *judge) firstToExplain(o *observation, r record.Report, from int) (int, bool) {
	for i := from; i <= o.possible; i++ {
		if j.explains(o.life, i, r) {
			return i, true
		}
	}
	return 0, false
}

// A vantage is one host's view of one address.
type vantage struct {
	host uint32
	life int32
}

// A floor is how far into an address's history a host is known to have come.
type floor struct {
	seen   record.Time // when that became known
	change int32
	before int32 // the floor for a probe that was sent before seen
}

// noRevert checks that a host's choices, one after another, can be laid on the
// address's history without going back. Each takes the earliest place that it
// can, which leaves the most room for the next.
func (j *judge) noRevert(o *observation, r record.Report) {
	if o.index < 0 || r.Action == record.NotReady {
		return
	}
	key := vantage{o.From, int32(o.index)}
	f, again := j.floors[key]
	if !again {
		f = floor{always, unused, unused}
	}
	least := f.change
	if o.Sent < f.seen {
		least = f.before
	}
	if r.Action == record.NoRoute && r.Seq == 0 {
		if j.droppedForALaterChange(o) && int32(o.due) >= f.change {
			j.floors[key] = floor{seen: o.Sent.Add(r.After), change: int32(o.due + 1), before: least}
		}
		return
	}
	i, ok := j.firstToExplain(o, r, int(least))
	if ok && j.releasedTooSoon(o, r, i) {
		j.check(NoRevert, o.Sent, false, func() string {
			return j.probeStory(o, fmt.Sprintf("host-%d went back to the block after %s, and the packet reached a VM that had stopped.",
				o.From, o.changeName(i)))
		})
		return
	}
	if again {
		j.check(NoRevert, o.Sent, ok, func() string {
			return j.probeStory(o, fmt.Sprintf("host-%d went back: by %s it had already acted on %s.",
				o.From, j.clock(f.seen), o.changeName(int(least))))
		})
	}
	if ok && int32(i) > f.change {
		j.floors[key] = floor{seen: o.Sent.Add(r.After), change: int32(i), before: least}
	}
}

// droppedForALaterChange reports whether a drop that names no route shows that the
// host has gone past the change that was due. It had to deliver to that placement
// otherwise. The tombstone of a stop at home has no seq, and shows only in this way.
func (j *judge) droppedForALaterChange(o *observation) bool {
	return o.due < o.possible && !o.empty(o.due) && j.schedule.owed(o.From, o.changes[o.due].host, o.Sent, o.ended)
}

// releasedTooSoon reports whether a host that had acted on the i-th change, a
// stop, used the block again while a VM from before that stop still got packets.
func (j *judge) releasedTooSoon(o *observation, r record.Report, i int) bool {
	if i == unused || !o.changes[i].stop() || r.Action != record.Forwarded {
		return false
	}
	last, delivered := o.delivery()
	if !delivered {
		return false
	}
	_, newer := j.firstToExplain(o, last, i)
	return !newer
}

// sendsStraight reports whether r sends the packet to where the i-th change put the VM.
func (l *life) sendsStraight(i int, r record.Report) bool {
	c := l.changes[i]
	if r.Host == c.host {
		return r.Action == record.Delivered && r.Seq == c.seq
	}
	return r.Action == record.Forwarded && r.Next == c.host && (r.Seq == c.seq || r.Seq == 0)
}
