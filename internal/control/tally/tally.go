// Package tally is what a control server concludes from the reflectors' reports:
// who is up, and which changes have converged. None of it goes through the log,
// so it needs no majority, and each server has its own.
package tally

import (
	"iter"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Tally knows each reflector's session as an R. It is not safe for concurrent use.
type Tally[R comparable] struct {
	registered []route.HostID
	sources    map[R]*source
	belief     liveness.Belief
	current    current

	// progress is by host id: the best that a live reflector reported. It stays
	// when the last one loses the host.
	progress reports
	// converged is the lowest Settled of the hosts that are not known to be down.
	// If no host is registered it is MaxSeq, but only on the word of a sound reflector.
	converged route.Seq

	summed   bool // allHeard and each source's least are up to date
	allHeard bool // a live reflector hears each host that is not known to be down

	ports
}

// A source is what one reflector has said in its current session.
type source struct {
	verdicts *wire.Verdicts
	hosts    reports
	excused  wire.SeqSet                     // what its hosts may have left out of Settled
	unwired  map[route.HostID][]route.Seq    // by the hosts' own word
	checks   map[route.HostID]wire.SelfCheck // of the hosts that have found anything
	listing
}

// reports is indexed by host id. An entry whose Host is zero is absent.
type reports []wire.HostReport

func (rs reports) get(h route.HostID) (wire.HostReport, bool) {
	if int(h) >= len(rs) {
		return wire.HostReport{}, false
	}
	return rs[h], rs[h].Host != 0 && !rs[h].Gone
}

func (rs *reports) put(r wire.HostReport) {
	if missing := int(r.Host) + 1 - len(*rs); missing > 0 {
		*rs = append(*rs, make(reports, missing)...)
	}
	(*rs)[r.Host] = r
}

// New returns a tally that has heard nothing.
func New[R comparable]() *Tally[R] { return &Tally[R]{sources: map[R]*source{}} }

// Register says which hosts there are.
func (t *Tally[R]) Register(hosts []route.HostID) {
	t.registered = hosts
	t.conclude()
}

// Join begins a reflector's session.
func (t *Tally[R]) Join(r R) {
	t.sources[r], t.summed = &source{unwired: map[route.HostID][]route.Seq{}}, false
}

// Leave ends it.
func (t *Tally[R]) Leave(r R) {
	delete(t.sources, r)
	t.revise()
	for _, h := range t.registered {
		t.merge(h)
	}
	t.conclude()
}

// Judge takes a reflector's verdicts.
func (t *Tally[R]) Judge(r R, verdicts *wire.Verdicts) {
	t.sources[r].list(verdicts)
	t.sources[r].verdicts = verdicts
	t.revise()
	t.conclude()
}

// Report takes a reflector's report.
func (t *Tally[R]) Report(r R, report *wire.Report) {
	s := t.sources[r]
	t.takePorts(s, report)
	for _, h := range report.Hosts {
		s.hosts.put(h)
		t.merge(h.Host)
	}
	t.conclude()
}

func (t *Tally[R]) revise() {
	var sound []*wire.Verdicts
	for _, s := range t.sources {
		if s.verdicts != nil && s.verdicts.Sound {
			sound = append(sound, s.verdicts)
		}
	}
	t.belief.Revise(sound, 0) // with no clock, only a complete report takes a host down
	t.current = sumUpVerdicts(sound)
}

func (t *Tally[R]) merge(h route.HostID) {
	best, heard := t.Best(h)
	if heard {
		t.progress.put(best)
	}
	t.noteExcusing(h, heard)
}

func (t *Tally[R]) conclude() {
	before, ofAll := t.converged, route.MaxSeq
	t.converged, t.unsure, t.summed = route.MaxSeq, false, false
	for _, h := range t.registered {
		p, _ := t.progress.get(h)
		ofAll = min(ofAll, p.Settled)
		if !t.belief.Down(h) {
			t.converged, t.unsure = min(t.converged, p.Settled), t.unsure || t.lost.Has(h)
		}
	}
	if len(t.registered) == 0 && !t.current.sound {
		t.converged = 0
	}
	if !t.knowsWhoIsDown() { // a host that seems down may be up, so nothing more converges without it
		if before == route.MaxSeq { // there was no host
			before = 0
		}
		t.converged = min(t.converged, max(before, ofAll))
	}
}

// knowsWhoIsDown reports whether a wait may leave out the hosts that no verdicts list. A reflector
// with no control majority may never hear of the hosts that only another reflector serves. And
// if no host is up, all may still forward, and have lost only their reflectors.
func (t *Tally[R]) knowsWhoIsDown() bool {
	return t.current.complete && t.current.majority && t.current.anyUp
}

// Best returns the furthest that a live reflector has seen a host come.
func (t *Tally[R]) Best(h route.HostID) (best wire.HostReport, heard bool) {
	for _, s := range t.sources {
		if r, ok := s.hosts.get(h); ok {
			settled := max(best.Settled, r.Settled)
			if !heard || r.Cursor > best.Cursor {
				best = r
			}
			best.Settled, heard = settled, true
		}
	}
	return best, heard
}

// Last is Best or, if no reflector hears the host now, what that last was.
func (t *Tally[R]) Last(h route.HostID) wire.HostReport {
	p, _ := t.progress.get(h)
	return p
}

// Settled returns how far each host has come. Later reports do not change its answers.
func (t *Tally[R]) Settled() func(route.HostID) route.Seq {
	progress := slices.Clone(t.progress)
	return func(h route.HostID) route.Seq {
		p, _ := progress.get(h)
		return p.Settled
	}
}

// Converged returns the seq up to which every host that is up has every change,
// but for the routes of VMs that have no port.
func (t *Tally[R]) Converged() route.Seq { return t.converged }

// Registered returns the hosts that there are.
func (t *Tally[R]) Registered() []route.HostID { return t.registered }

// Up returns the hosts that were last said to be up. It is valid until the next change.
func (t *Tally[R]) Up() route.HostSet { return t.belief.Up() }

// Down reports whether a host is known not to be up now. An old verdict, with no
// reflector left to stand by it, is no reason to refuse a write.
func (t *Tally[R]) Down(h route.HostID) bool { return t.current.sound && t.belief.Down(h) }

// SurelyDown is Down on the word of a reflector that reaches a control majority. Only that may refuse a write.
func (t *Tally[R]) SurelyDown(h route.HostID) bool { return t.Down(h) && t.current.majority }

// Silent reports whether a host is still up, but has gone silent, and no reflector hears it.
// It will soon be heard again, or be down.
func (t *Tally[R]) Silent(h route.HostID) (silent bool) {
	for _, s := range t.sources {
		if r, heard := s.hosts.get(h); r.Silent {
			silent = true
		} else if heard {
			return false
		}
	}
	return silent && t.current.sound && t.Up().Has(h)
}

// Reflectors yields the live sessions.
func (t *Tally[R]) Reflectors() iter.Seq[R] { return maps.Keys(t.sources) }

// Hears reports whether a reflector has a session with a host.
func (t *Tally[R]) Hears(r R, h route.HostID) bool {
	_, ok := t.sources[r].hosts.get(h)
	return ok
}
