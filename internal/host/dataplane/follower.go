package dataplane

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// rest is the least time between two readings of the kernel, so that one that
	// keeps refusing, or a program that keeps undoing our work, does not take a core.
	rest = 250 * time.Millisecond
	// wiringTime bounds how long changes wait for ports to be wired. Linux can take 35 ms or more to attach the program to one.
	wiringTime = 250 * time.Millisecond
	// pollEvery is for changes of which Linux sends no notice.
	pollEvery = time.Second
	// glanceEvery is for a change to the filter or the rules that the watch has missed.
	glanceEvery = 5 * time.Minute
	// auditEvery is for drift that nobody has thought of. Changes wait while all routes
	// are read, and wait=converged waits for the slowest of thousands of hosts.
	auditEvery = 24 * time.Hour
)

// A forwarder is a kernel; see package kernel.
type forwarder interface {
	Setup() (changed bool, err error)
	Read() (*mirror.State, error)
	Prepare([]mirror.Step)
	Apply([]mirror.Step) (refused map[route.Port]error, err error)
	NoteVMs(*fib.Table)
	FollowVMs(wired map[route.Port]bool) error
	Poll() (drift bool, err error)
	PollMaps() error
	Drifted() bool
	YieldWith(func() (resume func()))
	FollowPort(route.Port) error
	ForgetPort(route.Port) error
	FollowUplinks() error
	PortsWithoutCarrier() map[route.Port]bool
	Events() <-chan kernel.Event
	Close() error
}

// A follower keeps a kernel up with the table. It takes the agent's lock to plan
// and to report, and never while it waits for the kernel. Whatever changes
// during one round is done together in the next.
type follower struct {
	kernel   forwarder
	agent    Agent
	log      *slog.Logger
	caughtUp *atomic.Bool // set once the first plan is done

	wake, stop chan struct{}
	running    sync.WaitGroup

	// The rest belongs to run, which lends it to another goroutine while it waits for Linux; see yield.
	mirror   *mirror.Mirror
	started  bool                  // the table has caught up, so the kernel may be changed
	known    bool                  // the mirror is what the kernel has; if not, nothing is claimed
	readAt   time.Time             // when the last reading or repair ended
	pollFrom time.Time             // no poll begins sooner
	exposed  bool                  // the last reading said so; see mirror.State
	refused  map[route.Port]string // what the log has said of ports that are still there
	current  bool                  // the kernel has had a plan, and all of every plan since, so another may follow even during a repair
	pending  *plan                 // made, and not yet applied
	yielded  bool                  // run is waiting, and the other goroutine is at work
	wokeAt   time.Time             // when run last found work
	polls    <-chan time.Time

	mu    sync.Mutex
	state status
}

type status struct {
	trouble                  string // why the kernel is behind the table, if it is
	tenants, routes, unwired int
	steps, repairs, errors   int
	hasPeers                 bool // the filter took other hosts' packets when it was last read

	open []route.TenantID // the tenants whose packets the kernel forwards; never changed in place
}

func follow(k forwarder, agent Agent, log *slog.Logger, caughtUp *atomic.Bool) *follower {
	f := &follower{kernel: k, agent: agent, log: log, caughtUp: caughtUp, wake: make(chan struct{}, 1), stop: make(chan struct{})}
	f.refused = map[route.Port]string{}
	f.state.trouble = "it is bringing the kernel up to its table"
	agent.Locked(func(table *fib.Table, s *speaker.Speaker, _ time.Duration) {
		s.Defer()
		f.mirror = mirror.New(table)
	})
	f.polls = time.Tick(pollEvery)
	k.YieldWith(f.yield)
	f.running.Go(f.run)
	return f
}

func (f *follower) Follow() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *follower) Unready() string { return f.status().trouble }

func (f *follower) Close() error {
	close(f.stop)
	f.running.Wait()
	return f.kernel.Close()
}

func (f *follower) status() status {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.state
}

func (f *follower) record(change func(*status)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(&f.state)
}

func (f *follower) run() {
	events := f.kernel.Events()
	glances, audits := time.Tick(glanceEvery), time.Tick(auditEvery)
	for {
		var rested <-chan time.Time
		if f.fail(f.round()); !f.known {
			rested = time.After(rest - time.Since(f.readAt))
		}
		work := func() {}
		select {
		case e := <-events:
			work = func() { f.note(e) }
		case <-f.polls:
			work = f.poll
		case <-glances:
			work = f.glance
		case <-audits:
			f.known = false
		case <-f.wake:
		case <-rested:
		case <-f.stop:
			return
		}
		f.wokeAt = time.Now()
		work()
		for len(events) > 0 {
			f.note(<-events)
		}
	}
}

func (f *follower) glance() {
	if f.started {
		f.fail(f.repair())
	}
}

// poll rests after one that was slow, as on a machine whose lock on devices is in demand. Changes wait during a poll.
func (f *follower) poll() {
	began := time.Now()
	if !f.known || began.Before(f.pollFrom) {
		return
	}
	drift, err := f.kernel.Poll()
	f.pollFrom = began.Add(4 * time.Since(began))
	f.fail(err)
	if drift {
		f.note(kernel.Event{Drift: true})
	}
}

// prepare reads the kernel while the table catches up. One that knows no other host
// has no filter, as after a boot or "nft flush ruleset", and is set up at once, and so is
// one whose filter or tables have been tampered with, or are the last release's.
func (f *follower) prepare() error {
	if f.known {
		return nil
	}
	err := f.read()
	if f.readAt = time.Now(); err != nil || f.mirror.HasPeers() && !f.exposed {
		return err
	}
	err = f.repair()
	f.pollFrom = time.Now().Add(pollEvery) // the first plan comes before a poll that has fallen due meanwhile
	return err
}

func (f *follower) note(e kernel.Event) {
	if e.Uplinks {
		if f.started { // or else the first Setup is yet to come
			f.fail(f.kernel.FollowUplinks())
		}
		return
	}
	if !e.Drift {
		if !e.OnlyFilters {
			f.mirror.SetPort(e.Port, e.Present)
			delete(f.refused, e.Port)
		}
		if !e.Present {
			f.fail(f.kernel.ForgetPort(e.Port))
		} else if err := f.kernel.FollowPort(e.Port); err != nil { // which holds up no other port
			f.log.Warn(kernel.Unguarded, "port", e.Port.Name(), "error", err)
		}
		return
	}
	f.known = false
	f.log.Warn("something else may have changed Perch's maps, filter, rules or devices, so they are being compared and put right")
	f.record(func(s *status) { s.repairs++ })
}

// round makes sure of what the kernel has, and gives it what it lacks.
func (f *follower) round() error {
	first := !f.started
	if first {
		f.agent.Locked(func(_ *fib.Table, s *speaker.Speaker, _ time.Duration) { f.started = s.Ready() })
	}
	switch {
	case !f.known && time.Since(f.readAt) < rest:
		return nil
	case !f.started:
		return f.prepare()
	case first || !f.known:
		if err := f.repair(); err != nil {
			return err
		}
	}
	return f.apply()
}

func (f *follower) repair() error {
	defer func() { f.readAt = time.Now() }()
	known, current := f.known, f.current
	f.known = false // Setup may yield after it has found something wrong
	changed, err := f.kernel.Setup()
	failedMeanwhile := current && !f.current
	f.known = known && !changed && !failedMeanwhile
	if err != nil || f.known {
		return err
	}
	return f.read()
}

func (f *follower) read() error {
	state, err := f.kernel.Read()
	if err != nil {
		return err
	}
	var now time.Duration
	var up, headless, started route.HostSet
	if !f.caughtUp.Load() {
		up, headless = state.Believed() // or a restart that gets no verdict at once would drop every route
		started = state.Started()
	}
	f.agent.Locked(func(table *fib.Table, s *speaker.Speaker, at time.Duration) {
		s.Assume(up, headless)
		table.AssumeStarted(started)
		now = at
	})
	f.mirror.Adopt(state, now)
	f.known, f.exposed = true, state.Exposed
	f.record(func(s *status) { s.hasPeers = f.mirror.HasPeers() })
	return nil
}

// A plan is the steps that bring the kernel up to the table, as that was at one moment.
type plan struct {
	steps      []mirror.Step
	checkpoint speaker.Checkpoint
	at         time.Duration // by the agent's clock
	made       time.Time
}

func (f *follower) apply() error {
	f.plan()
	f.kernel.Prepare(f.pending.steps)
	if f.pending == nil { // it was applied while Prepare waited
		return nil
	}
	late, err := f.applyPending()
	f.wireNext(late)
	return err
}

func (f *follower) plan() {
	f.agent.Locked(func(table *fib.Table, s *speaker.Speaker, now time.Duration) {
		f.mirror.SetLevel(s.Level())
		f.pending = &plan{f.mirror.Plan(now), s.Checkpoint(), now, time.Now()}
		s.HoldBack(&f.pending.checkpoint, f.mirror.Enforced())
		f.kernel.NoteVMs(table)
	})
}

// applyPending never waits for Linux's lock on devices. It returns the ports for which there was no time.
func (f *follower) applyPending() (late []route.Port, err error) {
	p := f.pending
	f.pending = nil
	steps := p.steps
	if len(steps) > 0 {
		refused, err := f.kernel.Apply(steps)
		if err != nil {
			return nil, err
		}
		f.log.Debug("changed the kernel", "steps", len(steps), "last", steps[len(steps)-1], "took", time.Since(p.made))
		late = f.noteRefused(refused, p.at+time.Since(p.made))
	}
	f.current = true
	if f.mirror.Unfinished() {
		f.Follow()
	}
	if !f.caughtUp.Swap(true) {
		f.log.Info("the kernel has the table", "steps", len(steps), "took", time.Since(p.made))
	}
	wired := f.mirror.Wired()
	if err := f.kernel.FollowVMs(wired); err != nil {
		return nil, err
	}
	if f.yielded && (!f.known || f.kernel.Drifted()) { // the plan that follows the repair will report
		return late, nil
	}
	withoutCarrier := f.kernel.PortsWithoutCarrier()
	f.agent.Locked(func(table *fib.Table, s *speaker.Speaker, _ time.Duration) {
		s.SetCarriers(carriersOf(withoutCarrier, table.PortMask))
		s.Applied(p.checkpoint, func(port route.Port) bool { return wired[port] })
	})
	f.record(func(s *status) {
		s.trouble, s.steps = "", s.steps+len(steps)
		s.tenants, s.routes, s.unwired = f.mirror.Size()
		s.open = f.mirror.OpenTenants()
	})
	return late, nil
}

// wireNext puts ports in the next plan.
func (f *follower) wireNext(ports []route.Port) {
	for _, port := range ports {
		f.mirror.SetPort(port, true)
		f.Follow()
	}
}

// noteRefused logs a port that is refused again and again only once. It returns those for which there was no time,
// which plans leave out until wireNext.
func (f *follower) noteRefused(refused map[route.Port]error, now time.Duration) (late []route.Port) {
	for port, err := range refused {
		if errors.Is(err, kernel.ErrNoTime) {
			delete(refused, port)
			f.mirror.SetPort(port, false)
			late = append(late, port)
			continue
		}
		if f.mirror.Refused(port, now); f.refused[port] != err.Error() {
			f.refused[port] = err.Error()
			f.log.Error("cannot wire a port, so its VM is not announced; trying again every second", "port", port.Name(), "error", err)
		}
	}
	f.record(func(s *status) { s.errors += len(refused) })
	return late
}

// fail takes the outcome of work on the kernel. After an error nothing is claimed
// until a plan has gone through, so a host that stays behind is soon called down.
func (f *follower) fail(err error) {
	if err == nil {
		return
	}
	f.known = false
	f.current = false
	trouble := "the kernel refuses: " + err.Error()
	if f.status().trouble != trouble {
		f.log.Error("the kernel is behind the table; trying again", "error", err)
	}
	f.record(func(s *status) { s.trouble, s.errors = trouble, s.errors+1 })
}
