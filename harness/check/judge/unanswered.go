package judge

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

// A later answer can prove that a write without an answer happened, and not say
// which write, or under which seq. The judge must not guess. It keeps every write
// that may be the one, and lets the hosts' reports choose, once and for all.

// causes returns the open writes that can have made the seq that w's If-Match found.
func causes(w *write, open []*write) []*write {
	return slices.DeleteFunc(slices.Clone(open), func(cause *write) bool {
		return cause.Verb == record.Stop || cause.sent >= w.sent ||
			!mayHaveBeen(cause, cause.savedAs(w.ack.Got.Address, w.IfMatch, w.ack.Answered))
	})
}

// savedAs returns an open write as it would be with an answer.
func (w write) savedAs(ip netip.Addr, seq uint64, by record.Time) write {
	w.ack = &record.Attempt{Status: http.StatusOK, Answered: by, Got: record.Placement{Address: ip, Host: w.Host, Seq: seq}}
	return w
}

// madeByOneOf returns the change, as one of these writes made it.
func (c change) madeByOneOf(causes []*write) change {
	first := slices.MinFunc(causes, func(a, b *write) int { return cmp.Compare(a.sent, b.sent) })
	c.causes, c.host, c.earliest = causes, first.Host, first.sent
	return c
}

// hosts returns where the change may have put the VM.
func (c change) hosts() []uint32 {
	hosts := []uint32{c.host}
	for _, w := range c.causes {
		hosts = append(hosts, w.Host)
	}
	return hosts
}

func (c change) mayBeOn(host uint32) bool {
	return c.host == host || slices.ContainsFunc(c.causes, func(w *write) bool { return w.Host == host })
}

// A landmark is a change that an answer showed, and where.
type landmark struct {
	change
	ip netip.Addr
	// sequel says that a move or a stop may have made it, so the VM ran before.
	sequel bool
}

// addPreludes enters the open starts that can have begun a VM's run before any
// answer showed it, and the open moves that can have followed them.
func (h *history) addPreludes(name vmName, shown map[uint64]landmark, open []*write) {
	var before landmark
	for _, seq := range slices.Sorted(maps.Keys(shown)) {
		next, begun := shown[seq], never
		if next.sequel && (before.stop() || slices.ContainsFunc(open, func(w *write) bool { return w.mayStop(before.seq) })) {
			for _, verb := range []record.Verb{record.Start, record.Move} {
				for _, w := range open {
					if w.Verb != verb || w.sent > next.known || w.Address.IsValid() && w.Address != next.ip ||
						verb == record.Move && (begun == never || w.IfMatch != 0 && (w.IfMatch <= before.seq || w.IfMatch >= seq)) {
						continue
					}
					supposed := *w
					supposed.Address, supposed.ack = next.ip, &record.Attempt{Status: happened, Answered: next.known}
					if !mayHaveBeen(w, supposed) {
						continue
					}
					if verb == record.Start {
						begun = min(begun, w.sent)
					}
					h.enter(name.tenant, next.ip, change{vm: name.vm, host: w.Host, seq: before.seq, below: seq,
						doubtful: true, causes: []*write{w}, earliest: max(w.sent, begun), known: never})
				}
			}
		}
		before = next
	}
}

func (w *write) mayStop(seq uint64) bool {
	return w.Verb == record.Stop && (w.IfMatch == 0 || w.IfMatch >= seq)
}

// boundPreludes puts each prelude after the stop that freed its address.
func (l *life) boundPreludes() {
	seq, freed := uint64(0), always
	for i, c := range l.changes {
		switch {
		case c.prelude() && freed != never:
			l.changes[i].seq, l.changes[i].earliest = max(c.seq, seq), max(c.earliest, freed)
		case !c.doubtful:
			seq, freed = c.seq, never
		}
		if c.stop() {
			freed = min(freed, c.earliest)
		}
	}
}

// learn lets a report settle what the answers left open: which write made a seq,
// or which seq a prelude got. Every other report must then agree.
func (j *judge) learn(l *life, r record.Report) {
	if r.Seq == 0 || r.Action != record.Forwarded && r.Action != record.Delivered {
		return
	}
	var preludes []*change
	for i := range l.changes {
		switch c := &l.changes[i]; {
		case !j.numbers(l, i, r.Seq) || !l.fits(i, r):
		case c.prelude():
			preludes = append(preludes, c)
		case len(c.causes) > 1:
			*c = c.madeByOneOf(slices.DeleteFunc(c.causes, func(w *write) bool { return w.Host != destination(r) }))
			if len(c.causes) == 1 && !c.causes[0].settle(l.ip, c.seq, c.known) {
				j.impossible(l, c, r)
			}
			return
		default:
			return
		}
	}
	slices.SortStableFunc(preludes, func(a, b *change) int { return cmp.Compare(a.earliest, b.earliest) })
	for _, c := range preludes {
		if c.causes[0].settle(l.ip, r.Seq, never) {
			c.seq, c.below, c.doubtful, j.history.bySeq[r.Seq] = r.Seq, 0, false, l
			return
		}
	}
	if len(preludes) > 0 {
		j.impossible(l, preludes[0], r)
	}
}

// settle takes an open write to have made a seq, unless the VM's answers and
// what is settled already rule that out.
func (w *write) settle(ip netip.Addr, seq uint64, by record.Time) bool {
	saved := w.savedAs(ip, seq, by)
	if w.ack != nil || !mayHaveBeen(w, saved) {
		return false
	}
	*w = saved
	return true
}

func (j *judge) impossible(l *life, c *change, r record.Report) {
	j.check(Saved, c.earliest, false, func() string {
		return fmt.Sprintf("host-%d acted on seq %d, and no order of the writes of %s explains that and all else that was shown.", r.Host, r.Seq, c.vm) +
			j.lifeLines(l, c.earliest)
	})
}

// destination returns where a report that forwards or delivers takes the VM to be.
func destination(r record.Report) uint32 {
	if r.Action == record.Forwarded {
		return r.Next
	}
	return r.Host
}
