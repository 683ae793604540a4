package replica

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/series"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store"
)

// A HostObserver is told when the intent's hosts change. The machine's lock is held during each call.
type HostObserver interface {
	Register(hosts []route.HostID)
	SetDrainedAndEmpty(hosts route.HostSet)
}

// A Machine is the intent as a Raft state machine: the store applies commands to it, and other goroutines read it.
type Machine struct {
	fleet     HostObserver
	admission *admission.Gate
	series    *series.Recorder
	log       *slog.Logger
	replays   replayDetector // only Apply uses it

	// publish copies these from the state, so that they can be read without mu.
	keyring    atomic.Pointer[intent.Keyring]
	halt       atomic.Pointer[api.Problem]
	latest     atomic.Pointer[route.Checkpoint]
	revised    atomic.Pointer[intent.Revision]
	knownLevel atomic.Uint32

	mu      sync.Mutex
	state   *intent.State
	hosts   route.Seq   // the fleet has been told of the hosts as they were at this seq
	changed wake.Signal // raised when the state's seq rises, or its tokens change
	tenants tenantWatches

	drainedAndEmpty route.HostSet // as the fleet was last told

	withheld    *withheld // nil while the reflectors are shown the state itself
	checkedTerm uint64    // see noteChecked
}

// NewMachine returns an empty Machine. It tells admission and the series of each command that it applies.
func NewMachine(portMask route.PortMask, f HostObserver, a *admission.Gate, s *series.Recorder, log *slog.Logger) *Machine {
	m := &Machine{fleet: f, admission: a, series: s, log: log, state: intent.New()}
	m.state.PortMask = portMask
	m.keyring.Store(m.state.Keyring())
	m.latest.Store(new(route.Checkpoint))
	m.knownLevel.Store(uint32(m.state.Level()))
	m.revised.Store(new(m.state.Revision()))
	return m
}

// Check implements store.Machine.
func (*Machine) Check(data []byte) error {
	_, err := intent.DecodeCommand(data)
	return err
}

// Apply implements store.Machine.
func (m *Machine) Apply(term uint64, data []byte) []byte {
	cmd, err := intent.DecodeCommand(data)
	if err != nil {
		panic(err) // it passed Check; and to skip it would lose a saved write
	}
	cmd.Term = term
	m.mu.Lock()
	before := m.state.Seq()
	step := m.state.Lineage().Step()
	weigh := m.state.Weigh(cmd.Ops, cmd.Atomic)
	reply := m.state.Apply(cmd)
	if cmd.Claim == nil && cmd.Branch == nil { // all but the check's own commands wait for a check: see store/checked.go
		m.noteChecked(term)
	}
	if m.state.Lineage().Step() > step || cmd.Claim != nil || cmd.Raise != 0 || cmd.Absence.Number != 0 || m.state.Keyring() != m.keyring.Load() {
		m.publish()
	}
	m.mu.Unlock()

	if recent, missed := m.replays.classify(cmd.At, time.Now()); recent {
		if missed {
			m.admission.AppliedLate(cmd.Ops)
		} else {
			m.admission.Applied(cmd.Ops, time.Now())
		}
		_ = weigh() // only the proposer refuses, so that every release applies the log alike
		m.admission.Charge(cmd.Ops, reply.Seq)
		if reply.Seq > before { // a new epoch skips seqs, and is one change
			m.series.Applied(min(int(reply.Seq-before), max(1, len(cmd.Ops)+len(cmd.Release))), reply.Seq, time.Now())
		}
	}
	return reply.Encode()
}

// Snapshot implements store.Machine.
func (m *Machine) Snapshot() (io.WriterTo, error) { return m.IntentSnapshot(), nil }

// Restore implements store.Machine.
func (m *Machine) Restore(r io.Reader) error {
	state, err := intent.RestoreWith(r, new(sync.WaitGroup))
	if err != nil {
		return err
	}
	m.Change(func(old *intent.State) {
		state.PortMask = old.PortMask
		m.state = state
		m.noteChecked(store.FirstOf(uint64(state.Epoch())))
	})
	return nil
}

// BeginEpoch implements store.Machine.
func (m *Machine) BeginEpoch(epoch uint64) {
	var next *intent.NextEpoch
	m.Read(func(state *intent.State) { next = state.NextEpoch(route.Epoch(epoch)) })
	if next != nil {
		next.Prepare() // outside the lock; the store applies nothing meanwhile
	}
	m.Change(func(state *intent.State) {
		if next != nil {
			state.Begin(next)
		}
		m.noteChecked(store.FirstOf(epoch)) // the other histories have been given up
		m.log.Warn("a new epoch has begun, and every host takes a snapshot", "epoch", epoch, "seq", state.Seq())
	})
}

// Change runs f on the state, and then tells readers and the fleet what has changed. It bypasses the
// log, so only the store's own calls and tests may use it.
func (m *Machine) Change(f func(*intent.State)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f(m.state)
	m.tenants.endAll(m.state.Seq()) // the history may be another
	m.publish()
}

// publish copies out of the state what is read without mu, and wakes those who wait for a change. mu must be held.
func (m *Machine) publish() {
	m.keyring.Store(m.state.Keyring())
	if m.state.Revision().Number != m.revised.Load().Number {
		m.tenants.endAll(m.state.Seq()) // so that a revoked token's stream ends
	}
	m.tenants.advance(m.state)
	m.revised.Store(new(m.state.Revision())) // before the checkpoint: see store.Tokens
	own := m.state.Lineage()
	own.Anchor.Sum = own.AnchorSum(own.Checkpoint) // other servers need no proof
	m.latest.Store(new(own.Checkpoint))
	m.knownLevel.Store(uint32(m.state.Level()))
	m.noteHalt()
	m.changed.Raise()
	m.publishDrained()
	if changed := m.state.HostsChanged(); changed != m.hosts {
		m.hosts = changed
		hosts := m.state.HostIDs()
		m.fleet.Register(hosts)
		m.admission.SetHosts(len(hosts))
	}
}

// publishDrained tells the fleet which hosts need not be up, if that has changed. The machine's lock is held.
func (m *Machine) publishDrained() {
	if hosts := m.state.DrainedAndEmpty(); !slices.Equal(hosts, m.drainedAndEmpty) {
		m.drainedAndEmpty = slices.Clone(hosts)
		m.fleet.SetDrainedAndEmpty(m.drainedAndEmpty)
	}
}

// Tokens is what store.Config.Tokens needs.
func (m *Machine) Tokens() (uint64, func() ([]string, bool)) {
	r := m.revised.Load()
	return r.Number, r.Unrevoked
}

// Read runs f on the state, with the machine's lock held. No command is applied meanwhile, so f must be quick.
func (m *Machine) Read(f func(*intent.State)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f(m.state)
}

// IntentSnapshot returns a copy of the state, which can be read while commands are applied.
func (m *Machine) IntentSnapshot() (snap *intent.Snapshot) {
	m.Read(func(s *intent.State) { snap = s.Snapshot() })
	return snap
}

// Seq returns the seq of the last change that this server has applied.
func (m *Machine) Seq() (seq route.Seq) {
	m.Read(func(s *intent.State) { seq = s.Seq() })
	return seq
}

// Counts returns how much the state holds.
func (m *Machine) Counts() (counts intent.Counts) {
	m.Read(func(s *intent.State) { counts = s.Counts() })
	return counts
}

// NextChange returns a channel that is closed when the seq next rises, or the tokens change.
func (m *Machine) NextChange() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changed.Wait()
}

// Await waits until this server has applied a seq. It returns false if ctx ends first.
func (m *Machine) Await(ctx context.Context, seq route.Seq) bool {
	for changed := m.NextChange(); m.Seq() < seq; changed = m.NextChange() {
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Keyring returns the state's tokens, without waiting for a write.
func (m *Machine) Keyring() *intent.Keyring { return m.keyring.Load() }

// Registrations returns every host, in order of id.
func (m *Machine) Registrations() (all []api.Registration) {
	var list intent.HostList
	m.Read(func(state *intent.State) { list = state.HostList() })
	all = list.Registrations()
	slices.SortFunc(all, func(a, b api.Registration) int { return cmp.Compare(a.ID, b.ID) })
	return all
}
