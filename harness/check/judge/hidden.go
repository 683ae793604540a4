package judge

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

// If both the start and the stop of a VM go unanswered, it may have run at an address that no
// answer ever gave. Only the hosts can show where. So before the probes are judged, each thing that they
// show and nothing else explains is laid at the door of one such VM. None can take two addresses.

// A hiddenRun is a VM that no answer showed, and that may have been started and stopped.
type hiddenRun struct {
	start, stop *write
	gone        record.Time // when a read showed that it did not run
}

// addHidden takes the open writes of a VM that no answer showed, and the read that found it gone.
func (h *history) addHidden(name vmName, open []*write, read *record.Attempt) {
	start := slices.IndexFunc(open, func(w *write) bool { return w.Verb == record.Start })
	stop := slices.IndexFunc(open, func(w *write) bool { return w.Verb == record.Stop && w.IfMatch == 0 })
	if start < 0 || stop < 0 {
		return
	}
	supposed := *open[start]
	supposed.ack = &record.Attempt{Status: happened, Answered: read.Sent}
	if supposed.sent < read.Sent && mayHaveBeen(open[start], supposed) {
		id := h.tenants[name.tenant]
		h.hidden[id] = append(h.hidden[id], hiddenRun{open[start], open[stop], read.Answered})
	}
}

// A trace is what a hidden run can leave in a report. The kinds that say most come first.
type trace int

const (
	itsRoute     trace = iota // which names its host and its start's seq
	itsBlock                  // uncovered by a stop at home, which names its host
	itsTombstone              // which names its stop's seq
)

// A stray is a report that the address's history does not explain.
type stray struct {
	trace
	address
	seq  uint64
	host uint32
}

// strayIn returns what a report shows of a hidden run, if it can be explained by nothing else.
func (j *judge) strayIn(p *record.Probe, r record.Report) (_ stray, ok bool) {
	l := j.history.of(p.Tenant, p.Address)
	o := &observation{Probe: p, life: l, ended: p.Ended(), possible: l.possible(p.Ended())}
	s, from := stray{address: l.address, seq: r.Seq}, unused
	switch {
	case j.history.bySeq[r.Seq] != nil:
		return s, false
	case r.Seq != 0 && (r.Action == record.Forwarded || r.Action == record.Delivered):
		s.trace, s.host = itsRoute, destination(r)
	case r.Seq != 0:
		s.trace = itsTombstone
	case r.Action == record.Forwarded && l.empty(o.possible):
		s.trace, s.host, from = itsBlock, r.Next, l.due(p.Sent)
	default:
		return s, false
	}
	_, explained := j.firstToExplain(o, r, from)
	return s, !explained
}

// placeHidden enters the hidden runs that the probes show.
func (j *judge) placeHidden(probes iter.Seq2[*record.Probe, error]) {
	h := j.history
	if len(h.hidden) == 0 || j.rollback != nil {
		return
	}
	type find struct {
		probe  *record.Probe
		report record.Report
	}
	first := map[stray]find{}
	for p, err := range probes {
		if err != nil {
			return // the next reading reports it
		}
		for _, r := range p.Reports {
			if s, ok := j.strayIn(p, r); ok && first[s].probe == nil {
				first[s] = find{p, r}
			}
		}
	}
	for _, runs := range h.hidden {
		slices.SortStableFunc(runs, func(a, b hiddenRun) int { return cmp.Compare(a.start.sent, b.start.sent) })
	}
	for _, s := range slices.SortedFunc(maps.Keys(first), func(a, b stray) int {
		return cmp.Or(cmp.Compare(a.trace, b.trace), cmp.Compare(a.seq, b.seq), cmp.Compare(a.tenant, b.tenant), a.ip.Compare(b.ip), cmp.Compare(a.host, b.host))
	}) {
		if _, still := j.strayIn(first[s].probe, first[s].report); still {
			h.place(s, first[s].probe)
		}
	}
}

// place enters the first hidden run that can have left what a probe found, if there is one.
func (h *history) place(s stray, p *record.Probe) {
	runs := h.hidden[s.tenant]
	i := slices.IndexFunc(runs, func(run hiddenRun) bool {
		if run.start.sent > p.Ended() || run.start.Address.IsValid() && run.start.Address != s.ip {
			return false
		}
		if s.trace == itsRoute {
			return run.start.Host == s.host && p.Sent < run.gone.Add(settle)
		}
		return run.stop.sent <= p.Ended() && (s.trace == itsTombstone || run.start.Host == s.host)
	})
	if i < 0 {
		return
	}
	run := runs[i]
	h.hidden[s.tenant] = slices.Delete(runs, i, i+1)

	tenant := run.start.Tenant
	stop := change{vm: run.start.VM, seq: s.seq, doubtful: s.trace != itsTombstone, earliest: run.stop.sent, known: run.gone}
	switch l := h.of(s.tenant, s.ip); s.trace {
	case itsRoute:
		h.enter(tenant, s.ip, change{vm: stop.vm, host: s.host, seq: s.seq, earliest: run.start.sent, known: never})
	case itsBlock:
		stop.seq, stop.lastOn = l.changes[l.possible(p.Ended())].seq, s.host
	}
	h.enter(tenant, s.ip, stop)
	h.of(s.tenant, s.ip).sort()
}
