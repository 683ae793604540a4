package control

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/tally"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// A reflector is a live session, as the fleet and the API use it.
type reflector interface {
	name() string
	send(wire.Message)
	ask(context.Context, wire.Query) *wire.Answer
}

// fleet is the tally of what the reflectors tell this server, and the waiting on it.
type fleet struct {
	mu       sync.Mutex
	tally    *tally.Tally[reflector]
	advanced signal    // raised when a wait may be over
	watched  route.Seq // the highest seq that reflectors have been asked to watch
	overtime int       // how many wait for a port, after their seq has converged

	wasUp *wire.Verdicts // before this server started, if it knows: see whowasup.go
}

func newFleet() *fleet { return &fleet{tally: tally.New[reflector]()} }

// update runs a change to the tally, and wakes those who wait.
func (f *fleet) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before := f.tally.Converged()
	if change(); f.tally.Converged() > before || f.overtime > 0 {
		f.advanced.raise()
	}
}

// register says which hosts there are.
func (f *fleet) register(hosts []route.HostID) { f.update(func() { f.tally.Register(hosts) }) }

func (f *fleet) join(r reflector) {
	var watched route.Seq
	var memory *wire.Verdicts
	f.update(func() { f.tally.Join(r); watched, memory = f.watched, cmp.Or(f.tally.Memory(), f.wasUp) })
	if memory != nil {
		r.send(memory)
	}
	if watched != 0 {
		r.send(&wire.Watch{Seq: watched})
	}
}

func (f *fleet) leave(r reflector)                   { f.update(func() { f.tally.Leave(r) }) }
func (f *fleet) judge(r reflector, m *wire.Verdicts) { f.update(func() { f.tally.Judge(r, m) }) }
func (f *fleet) report(r reflector, m *wire.Report)  { f.update(func() { f.tally.Report(r, m) }) }

func (f *fleet) hasReflector() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for range f.tally.Reflectors() {
		return true
	}
	return false
}

func (f *fleet) down(h route.HostID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.Down(h)
}

func (f *fleet) unwired() map[route.HostID][]route.Seq {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.Unwired()
}

// describe adds what the reflectors say to a host's registration.
func (f *fleet) describe(r api.Registration) api.Host {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := route.HostID(r.ID)
	p := f.tally.Last(id)
	h := api.Host{Registration: r, State: api.Down, Cursor: uint64(p.Cursor), Routes: int(p.Routes)}
	if f.tally.Up().Has(id) {
		h.State = api.Up
	}
	return h
}

// status returns the fleet's part of the status, for a server that is at seq.
func (f *fleet) status(seq route.Seq) api.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	status := api.Status{Seq: uint64(seq), ConvergedSeq: uint64(min(f.tally.Converged(), seq)), Reflectors: []string{}}
	for _, h := range f.tally.Registered() {
		if f.tally.Up().Has(h) {
			status.Hosts.Up++
		} else {
			status.Hosts.Down++
		}
	}
	for r := range f.tally.Reflectors() {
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
	cursors := make([]route.Seq, 0, len(f.tally.Registered()))
	for h := range f.tally.Up().All() {
		if r, heard := f.tally.Best(h); heard {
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
	for r := range f.tally.Reflectors() {
		if f.tally.Hears(r, h) {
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
	if seq > max(f.watched, f.tally.Converged()) {
		f.watched, tell = seq, slices.Collect(f.tally.Reflectors())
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
		converged, advanced := f.tally.Converged(), f.advanced.wait()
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
