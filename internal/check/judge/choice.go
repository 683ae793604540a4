package judge

import (
	"fmt"
	"time"

	"github.com/kestrel-mobile/perch/internal/check/record"
)

// explains reports whether a host that knew this address up to its i-th change
// could have given report r at time t.
func (j *judge) explains(l *life, i int, r record.Report, t record.Time) bool {
	if r.Seq != 0 {
		return i != unused && j.numbers(l, i, r.Seq) && l.fits(i, r)
	}
	switch r.Action {
	case record.Forwarded:
		return l.leadsTo(i, r.Next, j.run.ReleaseAfter, t)
	case record.NoSuchVM:
		return l.leadsTo(i, r.Host, j.run.ReleaseAfter, t)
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
// enough that the VM is there, or was last there, or that the address is free.
func (l *life) leadsTo(i int, host uint32, releaseAfter time.Duration, t record.Time) bool {
	if i == unused || l.changes[i].mayBeOn(host) {
		return true
	}
	if !l.changes[i].stop() {
		return false
	}
	if l.changes[i].earliest.Add(releaseAfter) <= t {
		return true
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
		if j.explains(o.life, i, r, o.ended) {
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
	if o.index < 0 || r.Action == record.NotReady || r.Action == record.NoRoute && r.Seq == 0 {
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
	i, ok := j.firstToExplain(o, r, int(least))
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

// A sighting is what a host chose while it was adrift.
type sighting struct {
	since  record.Time // when it had gone adrift
	at     record.Time
	report record.Report
}

// static checks that a host without a sound reflector forwards as it last did.
func (j *judge) static(o *observation, r record.Report) {
	lost, since, adrift := j.schedule.adrift(o.From, o.Sent, o.Sent.Add(r.After))
	if !adrift || o.index < 0 {
		return
	}
	// If the address was settled when the host went adrift, we know what it last did.
	lost--
	if i := o.life.due(lost); !o.empty(i) && i == o.life.possible(since) {
		story := func(what string) func() string {
			return func() string {
				return j.probeStory(o, fmt.Sprintf("host-%d reached no sound reflector since %s, and %s.", o.From, j.clock(since), what))
			}
		}
		switch host := o.changes[i].host; {
		case j.schedule.owed(o.From, host, lost, lost):
			j.check(Static, o.Sent, o.sendsStraight(i, r), story("no longer acted on "+o.changeName(i)))
			return
		case j.schedule.withdrawn(o.From, host, lost, lost) && r.Action == record.Forwarded && r.Next == host:
			j.check(Static, o.Sent, false, story("took back a route that had been withdrawn"))
			return
		}
	}
	// Otherwise, once what was on its way has arrived, it must keep to what it does.
	if o.Sent < since.Add(settle) || r.Action == record.NotReady {
		return
	}
	key := vantage{o.From, int32(o.index)}
	r.After = 0
	first, again := j.frozen[key]
	if !again || first.since != since {
		j.frozen[key] = sighting{since, o.Sent, r}
		return
	}
	j.check(Static, o.Sent, r == first.report, func() string {
		return j.probeStory(o, fmt.Sprintf("host-%d reached no sound reflector since %s, and changed its mind. At %s: %s.",
			o.From, j.clock(since), j.clock(first.at), reportLine(first.report)))
	})
}

// sendsStraight reports whether r sends the packet to where the i-th change put the VM.
func (l *life) sendsStraight(i int, r record.Report) bool {
	c := l.changes[i]
	if r.Host == c.host {
		return r.Action == record.Delivered && r.Seq == c.seq
	}
	return r.Action == record.Forwarded && r.Next == c.host && (r.Seq == c.seq || r.Seq == 0)
}
