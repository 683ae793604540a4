// Package tally is what a control server concludes from the reflectors' reports:
// who is up, and which changes have converged. Each server has its own, which needs no
// majority. Only the hosts that a wait leaves out are decided in the log: see absence.go.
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
	sessions   map[R]*source
	sources    []*source // the same, as ranging over a map for each host would take most of a report's time
	belief     liveness.Belief
	current    current

	// progress is by host id: the best that a live reflector reported. It stays
	// when the last one loses the host.
	progress reports
	heard    route.HostSet // the hosts that a live reflector reports now
	furthest []route.Seq   // by host id: see Furthest
	// converged is the lowest Settled of the hosts that are waited for.
	// If no host is registered it is MaxSeq, but only on the word of a sound reflector.
	converged route.Seq
	// slowest, unless zero, is a host that is waited for, and whose Settled is converged.
	slowest route.HostID

	summed   bool // allHeard and each source's least are up to date
	allHeard bool // a live reflector hears each host that is waited for

	ports
	decision
}

// A source is what one reflector has said in its current session.
type source struct {
	verdicts *wire.Verdicts
	hosts    reports
	excused  wire.SeqSet                     // what its hosts may have left out of Settled
	unwired  map[route.HostID][]route.Seq    // by the hosts' own word
	checks   map[route.HostID]wire.SelfCheck // of the hosts that have found anything
	noGuard  route.HostSet                   // see wire.Ports.NoGuard

	counts     bool // its verdicts carry weight: see liveness.Counts
	up, absent listing
	least      uint64 // the oldest verdicts that a host goes by, of those that it hears and are waited for: see sumUp
	// whole is the number of the latest verdicts that were the first to be sound, or the first to be complete. See level10.go.
	whole uint64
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
func New[R comparable]() *Tally[R] {
	return &Tally[R]{sessions: map[R]*source{}, decision: decision{peers: map[string]peerView{}}}
}

// Register says which hosts there are.
func (t *Tally[R]) Register(hosts []route.HostID) {
	t.registered = hosts
	clear(t.fleet)
	for _, h := range hosts {
		t.fleet.Add(h)
	}
	t.weighViews()
	t.conclude()
}

// Join begins a reflector's session.
func (t *Tally[R]) Join(r R) {
	t.sessions[r] = &source{unwired: map[route.HostID][]route.Seq{}}
	t.sources = append(t.sources, t.sessions[r])
	t.summed = false
}

// Leave ends it.
func (t *Tally[R]) Leave(r R) {
	t.sources = slices.DeleteFunc(t.sources, func(s *source) bool { return s == t.sessions[r] })
	delete(t.sessions, r)
	t.revise()
	for h := range t.heard.All() {
		t.merge(h)
	}
	t.conclude()
}

// Judge takes a reflector's verdicts.
func (t *Tally[R]) Judge(r R, verdicts *wire.Verdicts) {
	s := t.sessions[r]
	s.noteWhole(verdicts)
	s.up.replace(verdicts.Up, verdicts.Number)
	s.absent.replace(verdicts.Absent, verdicts.Number)
	s.verdicts = verdicts
	t.revise()
	t.conclude()
}

// Report takes a reflector's report. It goes over all hosts only if that can change the conclusion.
func (t *Tally[R]) Report(r R, report *wire.Report) {
	s := t.sessions[r]
	t.takePorts(s, report)
	t.summed = false
	stands := t.slowest != 0
	for _, h := range report.Hosts {
		wasLost := t.lost.Has(h.Host)
		s.hosts.put(h)
		t.merge(h.Host)
		stands = stands && t.Last(h.Host).Settled >= t.converged && t.lost.Has(h.Host) == wasLost
	}
	if !stands || t.Last(t.slowest).Settled != t.converged {
		t.conclude()
	}
}

func (t *Tally[R]) revise() {
	var sound []*wire.Verdicts
	for _, s := range t.sources {
		if s.verdicts != nil && s.verdicts.Sound {
			sound = append(sound, s.verdicts)
		}
	}
	t.belief.Revise(sound, 0) // with no clock, only a complete report takes a host down
	for _, s := range t.sources {
		s.counts = liveness.Counts(s.verdicts, sound)
	}
	t.current = sumUpVerdicts(sound)
	t.weighViews()
}

func (t *Tally[R]) merge(h route.HostID) {
	best, heard := t.Best(h)
	if heard {
		t.progress.put(best)
		t.heard.Add(h)
		t.furthest = append(t.furthest, make([]route.Seq, len(t.progress)-len(t.furthest))...)
		t.furthest[h] = max(t.furthest[h], best.Settled)
	} else {
		t.heard.Remove(h)
	}
	t.noteExcusing(h, heard)
}

func (t *Tally[R]) conclude() {
	before, ofAll := t.converged, route.MaxSeq
	t.converged = route.MaxSeq
	t.slowest = 0
	t.unsure = false
	t.summed = false
	for _, h := range t.registered {
		p, _ := t.progress.get(h)
		ofAll = min(ofAll, p.Settled)
		if t.leftOut(h) {
			continue
		}
		t.unsure = t.unsure || t.lost.Has(h)
		if p.Settled <= t.converged { // of equals the last, as hosts tend to report in order
			t.converged = p.Settled
			t.slowest = h
		}
	}
	if len(t.registered) == 0 && !t.current.sound {
		t.converged = 0
	}
	// If every host is left out, all may still forward, and have lost only their reflectors. So nothing more converges.
	if t.slowest == 0 || !t.logDecides() && !t.knowsWhoIsDown() {
		t.slowest = 0
		if before == route.MaxSeq { // there was no host
			before = 0
		}
		t.converged = min(t.converged, max(before, ofAll))
	}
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

// Furthest returns the highest Settled that a host was ever reported with. Last can fall below
// that: the reflector that loses a host last may be a standby, whose news of it is older.
func (t *Tally[R]) Furthest(h route.HostID) route.Seq {
	if int(h) >= len(t.furthest) {
		return 0
	}
	return t.furthest[h]
}

// Settled returns how far each host has come. Later reports do not change its answers.
func (t *Tally[R]) Settled() func(route.HostID) route.Seq {
	progress := slices.Clone(t.progress)
	return func(h route.HostID) route.Seq {
		p, _ := progress.get(h)
		return p.Settled
	}
}

// Cursors returns the cursor of every host that is up and heard.
func (t *Tally[R]) Cursors() []route.Seq {
	cursors := make([]route.Seq, 0, len(t.registered))
	for h := range t.Up().All() {
		if t.heard.Has(h) {
			cursors = append(cursors, t.progress[h].Cursor)
		}
	}
	return cursors
}

// Converged returns the seq up to which every host that is up has every change,
// but for the routes of VMs that have no port.
func (t *Tally[R]) Converged() route.Seq { return t.converged }

// Registered returns the hosts that there are.
func (t *Tally[R]) Registered() []route.HostID { return t.registered }

// Up returns the hosts that were last said to be up. It is valid until the next change.
func (t *Tally[R]) Up() route.HostSet { return t.belief.Up() }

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
func (t *Tally[R]) Reflectors() iter.Seq[R] { return maps.Keys(t.sessions) }

// Hears reports whether a reflector has a session with a host.
func (t *Tally[R]) Hears(r R, h route.HostID) bool {
	_, ok := t.sessions[r].hosts.get(h)
	return ok
}
