// Package fleet is a control server's link to the hosts, by way of the reflectors. It sends them the
// intent, and keeps their reports of which hosts are up and how far each has come.
// The rules are in packages publisher and tally. This one adds the lock, the sockets and the timers.
package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A Fleet shares the publisher and its tally between goroutines: those that serve
// the reflectors, and those that ask about hosts or wait for them.
type Fleet struct {
	started time.Time

	mu          sync.Mutex // may be taken while the machine's is held, but not the other way round
	publisher   *publisher.Publisher
	tally       *tally.Tally[*publisher.Session] // the publisher's
	outbox      session.Outbox
	advanced    wake.Signal // raised when a wait may be over
	portWaiters int         // how many requests are in AwaitPorts

	silentUntil  map[route.HostID]time.Time // how long writes wait for each silent host: see silent.go
	undecided    map[route.HostID]bool      // the hosts on which writes wait for a decision
	silenceEnded wake.Signal

	drainedAndEmpty route.HostSet // replaced, never changed in place

	snapshotWanted, barrierWanted wake.Trigger
	decisionWanted                wake.Trigger // see absence.go
	Sent                          SendTracker
	queries                       queries
}

// New returns a Fleet that knows no host, and has no reflector.
func New(prover lineage.Prover) *Fleet {
	p := publisher.New(prover)
	f := &Fleet{started: time.Now(), publisher: p, tally: p.Tally, silentUntil: map[route.HostID]time.Time{}, snapshotWanted: wake.NewTrigger(), barrierWanted: wake.NewTrigger(), decisionWanted: wake.NewTrigger()}
	f.undecided = map[route.HostID]bool{}
	p.Answered = f.queries.answer
	return f
}

// Update calls the publisher, and then carries out what that asks for: it wakes
// those who wait, and writes the frames that were queued.
func (f *Fleet) Update(change func(*publisher.Publisher)) {
	f.mu.Lock()
	p := f.publisher
	convergedBefore := f.tally.Converged()
	sentBefore := p.Sent()
	change(p)
	f.endSilences()
	if f.tally.Converged() > convergedBefore || f.portWaiters > 0 {
		f.advanced.Raise()
	}
	if p.WantsImage() {
		f.snapshotWanted.Wake()
	}
	if p.WantsBarrier() {
		f.barrierWanted.Wake()
	}
	if _, due := f.tally.NextDecision(); due {
		f.decisionWanted.Wake()
	}
	sent := p.Sent()
	conns := f.outbox.Take(nil)
	f.mu.Unlock()

	for _, conn := range conns {
		conn.Flush()
	}
	if sent > sentBefore {
		f.Sent.Advance(sent)
	}
}

// Register says which hosts there are.
func (f *Fleet) Register(hosts []route.HostID) {
	f.Update(func(p *publisher.Publisher) { p.Tally.Register(hosts) })
}

func (f *Fleet) counters() publisher.Counters {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.publisher.Counters
}

// lockCurrent takes mu, and first ends the sessions that have gone silent. After a freeze, a request
// can run before the publisher's timer does, and must not be answered from reports that old.
func (f *Fleet) lockCurrent() {
	f.mu.Lock()
	f.publisher.EndSilentSessions(f.now())
}

// now is the publisher's clock.
func (f *Fleet) now() time.Duration { return time.Since(f.started) }

// State returns a host's liveness, by the reports of the reflectors that are heard now.
func (f *Fleet) State(h route.HostID) tally.State {
	f.lockCurrent()
	defer f.mu.Unlock()
	return f.tally.State(h)
}

// HeadlessAndDown returns the hosts that are known to have each of those states, or nil if there are none.
func (f *Fleet) HeadlessAndDown() (headless, down route.HostSet) {
	f.lockCurrent()
	defer f.mu.Unlock()
	return f.tally.Headless(), f.tally.KnownDown()
}

// RefusesAlone reports whether this server must refuse a host new VMs by its own view, with no decision in the log.
func (f *Fleet) RefusesAlone(h route.HostID) bool {
	f.lockCurrent()
	defer f.mu.Unlock()
	return f.tally.RefusesAlone(h)
}

// Furthest returns the last change that a host is known to have.
func (f *Fleet) Furthest(h route.HostID) route.Seq {
	f.lockCurrent()
	defer f.mu.Unlock()
	return f.tally.Furthest(h)
}

// HearsNoHost reports whether sound reflectors say that no host at all is up. Dead hosts then look like ones that are only cut off.
func (f *Fleet) HearsNoHost() bool {
	f.lockCurrent()
	defer f.mu.Unlock()
	return f.tally.Blind()
}

// Settled returns how far each host had come at the time of the call.
func (f *Fleet) Settled() func(route.HostID) route.Seq {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.Settled()
}

// Unwired returns, for each host that reports any, the seqs of its placements that have no port, in order.
func (f *Fleet) Unwired() map[route.HostID][]route.Seq {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.Unwired()
}

// Describe adds what the reflectors say to a host's registration.
func (f *Fleet) Describe(r api.Registration) api.Host {
	f.lockCurrent()
	defer f.mu.Unlock()
	id := route.HostID(r.ID)
	p := f.tally.Last(id)
	h := api.Host{Registration: r, State: string(f.tally.State(id)), Cursor: uint64(p.Cursor), Routes: int(p.Routes)}
	h.Program = DescribeRelease(f.publisher.HostRelease(id).Release)
	h.Fault = f.tally.Check(id).Fault.String()
	return h
}

// Status returns the fleet's part of the status, for a server that is at seq.
func (f *Fleet) Status(seq route.Seq) api.Status {
	f.lockCurrent()
	defer f.mu.Unlock()
	status := api.Status{Seq: uint64(seq), ConvergedSeq: uint64(min(f.tally.Converged(), seq)), Reflectors: []string{}}
	for _, h := range f.tally.Registered() {
		switch state := f.tally.State(h); {
		case state == tally.Up:
			status.Hosts.Up++
		case f.drainedAndEmpty.Has(h):
			status.Hosts.Drained++
		case state == tally.Headless:
			status.Hosts.Headless++
		case state == tally.Down:
			status.Hosts.Down++
		default:
			status.Hosts.Unknown++
		}
	}
	for r := range f.tally.Reflectors() {
		status.Reflectors = append(status.Reflectors, r.Name)
	}
	slices.Sort(status.Reflectors)
	status.Reflectors = slices.Compact(status.Reflectors)
	return status
}

// Cursors returns the cursor of every host that is up and heard.
func (f *Fleet) Cursors() []route.Seq {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.Cursors()
}

// reflectorsFor returns the live reflectors, first those that hear a host.
func (f *Fleet) reflectorsFor(h route.HostID) []*publisher.Session {
	f.mu.Lock()
	defer f.mu.Unlock()
	var hearing, others []*publisher.Session
	for r := range f.tally.Reflectors() {
		if f.tally.Hears(r, h) {
			hearing = append(hearing, r)
		} else {
			others = append(others, r)
		}
	}
	return append(hearing, others...)
}

// Watch asks the reflectors to report without delay until every host has seq.
func (f *Fleet) Watch(seq route.Seq) { f.Update(func(p *publisher.Publisher) { p.Watch(seq) }) }

// Await waits until every host that is up has a seq. It returns false if ctx ends first.
func (f *Fleet) Await(ctx context.Context, seq route.Seq) bool {
	f.Watch(seq)
	for {
		f.mu.Lock()
		converged, advanced := f.tally.Converged(), f.advanced.Wait()
		f.mu.Unlock()
		if converged >= seq {
			return true
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return false
		}
	}
}

// ReflectorsWithoutHosts returns the reflectors that have no session with any host, if another has.
func (f *Fleet) ReflectorsWithoutHosts() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var with, without []string
	for r := range f.tally.Reflectors() {
		if slices.ContainsFunc(f.tally.Registered(), func(h route.HostID) bool { return f.tally.Hears(r, h) }) {
			with = append(with, r.Name)
		} else {
			without = append(without, r.Name)
		}
	}
	return slices.DeleteFunc(without, func(name string) bool { return len(with) == 0 || slices.Contains(with, name) })
}

// SetDrainedAndEmpty says which hosts need not be up. The caller must not change the set afterwards.
func (f *Fleet) SetDrainedAndEmpty(hosts route.HostSet) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.drainedAndEmpty = hosts
}
