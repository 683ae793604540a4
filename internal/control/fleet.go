package control

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// A reflector is a live session, as the fleet and the API use it.
type reflector interface {
	name() string
	send(wire.Message)
	ask(context.Context, wire.Query) *wire.Answer
}

// fleet is what the reflectors tell this server about the hosts. None of it
// goes through the log, so it needs no majority, and each server has its own.
type fleet struct {
	mu         sync.Mutex
	registered []route.HostID
	sources    map[reflector]*source
	belief     liveness.Belief
	informed   bool // a live session's verdicts are sound, so the belief is not just a memory

	// progress is by host id: the best that a live reflector reported. It stays
	// when the last one loses the host.
	progress reports
	// converged is the lowest Settled of the hosts that are not known to be down.
	// If there are none it is MaxSeq, but only on the word of a sound reflector.
	converged route.Seq
	advanced  signal    // raised when converged rises
	watched   route.Seq // the highest seq that reflectors have been asked to watch
}

// A source is what one reflector has said in its current session.
type source struct {
	verdicts *wire.Verdicts
	hosts    reports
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

func newFleet() *fleet { return &fleet{sources: map[reflector]*source{}} }

// update runs a change to what the fleet knows, and draws the conclusions.
func (f *fleet) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()

	lowest := route.MaxSeq
	for _, h := range f.registered {
		if !f.belief.Down(h) {
			p, _ := f.progress.get(h)
			lowest = min(lowest, p.Settled)
		}
	}
	if lowest == route.MaxSeq && !f.informed {
		lowest = 0
	}
	if lowest > f.converged {
		f.advanced.raise()
	}
	f.converged = lowest
}

// register says which hosts there are.
func (f *fleet) register(hosts []route.HostID) {
	f.update(func() { f.registered = hosts })
}

func (f *fleet) join(r reflector) {
	var watched route.Seq
	f.update(func() { f.sources[r], watched = new(source), f.watched })
	if watched != 0 {
		r.send(&wire.Watch{Seq: watched})
	}
}

func (f *fleet) leave(r reflector) {
	f.update(func() {
		delete(f.sources, r)
		f.revise()
		for _, h := range f.registered {
			f.merge(h)
		}
	})
}

func (f *fleet) judge(r reflector, verdicts *wire.Verdicts) {
	f.update(func() {
		f.sources[r].verdicts = verdicts
		f.revise()
	})
}

func (f *fleet) report(r reflector, report *wire.Report) {
	f.update(func() {
		for _, h := range report.Hosts {
			f.sources[r].hosts.put(h)
			f.merge(h.Host)
		}
	})
}

func (f *fleet) revise() {
	var sound []*wire.Verdicts
	for _, s := range f.sources {
		if s.verdicts != nil && s.verdicts.Sound {
			sound = append(sound, s.verdicts)
		}
	}
	f.belief.Revise(sound, false)
	f.informed = len(sound) > 0
}

func (f *fleet) merge(h route.HostID) {
	if best, heard := f.best(h); heard {
		f.progress.put(best)
	}
}

// best returns the furthest that a live reflector has seen a host come.
func (f *fleet) best(h route.HostID) (best wire.HostReport, heard bool) {
	for _, s := range f.sources {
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

// down reports whether a host is known to be down now. An old verdict, with no
// reflector left to stand by it, is no reason to refuse a write.
func (f *fleet) down(h route.HostID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.informed && f.belief.Down(h)
}

// describe adds what the reflectors say to a host's registration.
func (f *fleet) describe(r api.Registration) api.Host {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := route.HostID(r.ID)
	p, _ := f.progress.get(id)
	h := api.Host{Registration: r, State: api.Down, Cursor: uint64(p.Cursor), Routes: int(p.Routes)}
	if f.belief.Up().Has(id) {
		h.State = api.Up
	}
	return h
}

// status returns the fleet's part of the status, for a server that is at seq.
func (f *fleet) status(seq route.Seq) api.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	status := api.Status{Seq: uint64(seq), ConvergedSeq: uint64(min(f.converged, seq)), Reflectors: []string{}}
	for _, h := range f.registered {
		if f.belief.Up().Has(h) {
			status.Hosts.Up++
		} else {
			status.Hosts.Down++
		}
	}
	for r := range f.sources {
		status.Reflectors = append(status.Reflectors, r.name())
	}
	slices.Sort(status.Reflectors)
	status.Reflectors = slices.Compact(status.Reflectors)
	return status
}

// cursors returns the cursor of every host that is up and heard.
func (f *fleet) cursors() []route.Seq {
	f.mu.Lock()
	defer f.mu.Unlock()
	cursors := make([]route.Seq, 0, len(f.registered))
	for h := range f.belief.Up().All() {
		if r, heard := f.best(h); heard {
			cursors = append(cursors, r.Cursor)
		}
	}
	return cursors
}

// reflectorsFor returns the live reflectors, first those that hear a host.
func (f *fleet) reflectorsFor(h route.HostID) []reflector {
	f.mu.Lock()
	defer f.mu.Unlock()
	var hearing, others []reflector
	for r, s := range f.sources {
		if _, ok := s.hosts.get(h); ok {
			hearing = append(hearing, r)
		} else {
			others = append(others, r)
		}
	}
	return append(hearing, others...)
}

// watch asks the reflectors to report without delay until every host has seq.
func (f *fleet) watch(seq route.Seq) {
	var tell []reflector
	f.mu.Lock()
	if seq > max(f.watched, f.converged) {
		f.watched = seq
		for r := range f.sources {
			tell = append(tell, r)
		}
	}
	f.mu.Unlock()
	for _, r := range tell {
		r.send(&wire.Watch{Seq: seq})
	}
}

// await reports whether every host that is up came to have seq before ctx ended.
func (f *fleet) await(ctx context.Context, seq route.Seq) bool {
	for {
		f.mu.Lock()
		converged, advanced := f.converged, f.advanced.wait()
		f.mu.Unlock()
		if converged >= seq {
			return true
		}
		f.watch(seq)
		select {
		case <-advanced:
		case <-ctx.Done():
			return false
		}
	}
}
