package control

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/series"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store"
)

// machine is the intent as the store drives it and other goroutines read it.
type machine struct {
	fleet     *fleet
	admission *admission.Gate
	series    *series.Recorder
	log       *slog.Logger
	lags      lags // only Apply uses it

	keyring atomic.Pointer[intent.Keyring]   // the state's, to be read without mu
	halt    atomic.Pointer[api.Problem]      // likewise: see noteHalt
	latest  atomic.Pointer[route.Checkpoint] // likewise: see Checkpoint
	revised atomic.Pointer[intent.Revision]  // likewise: see tokens

	knownLevel atomic.Uint32 // the state's, to be read without mu: see level

	mu      sync.Mutex
	state   *intent.State
	hosts   route.Seq // the fleet has been told of the hosts as they were at this seq
	changed signal    // raised when the state's seq rises, or its tokens change

	drainedAndEmpty route.HostSet // as the fleet was last told

	withheld    *withheld // nil while the reflectors are shown the state itself
	checkedTerm uint64    // see noteChecked
}

func newMachine(f *fleet, a *admission.Gate, s *series.Recorder, log *slog.Logger) *machine {
	m := &machine{fleet: f, admission: a, series: s, log: log, state: intent.New()}
	m.keyring.Store(m.state.Keyring())
	m.latest.Store(new(route.Checkpoint))
	m.knownLevel.Store(uint32(m.state.Level()))
	m.revised.Store(new(m.state.Revision()))
	return m
}

// Check implements store.Machine.
func (*machine) Check(data []byte) error {
	_, err := intent.DecodeCommand(data)
	return err
}

// Apply implements store.Machine.
func (m *machine) Apply(term uint64, data []byte) []byte {
	cmd, err := intent.DecodeCommand(data)
	if err != nil {
		panic(err) // it passed Check; and to skip it would lose a saved write
	}
	cmd.Term = term
	m.mu.Lock()
	before, step := m.state.Seq(), m.state.Lineage().Step()
	reply := m.state.Apply(cmd)
	if cmd.Claim == nil && cmd.Branch == nil { // all but the check's own commands wait for a check: see store/checked.go
		m.noteChecked(term)
	}
	if m.state.Lineage().Step() > step || cmd.Claim != nil || cmd.Raise != 0 || cmd.Absence.Number != 0 || m.state.Keyring() != m.keyring.Load() {
		m.publish()
	}
	m.mu.Unlock()

	if recent, missed := m.lags.judge(cmd.At, time.Now()); recent {
		if missed {
			m.admission.AppliedLate(cmd.Ops)
		} else {
			m.admission.Applied(cmd.Ops, time.Now())
		}
		if reply.Seq > before { // a new epoch skips seqs, and is one change
			m.series.Applied(min(int(reply.Seq-before), max(1, len(cmd.Ops)+len(cmd.Release))), reply.Seq, time.Now())
		}
	}
	return reply.Encode()
}

// Snapshot implements store.Machine.
func (m *machine) Snapshot() (io.WriterTo, error) { return m.snapshot(), nil }

// Restore implements store.Machine.
func (m *machine) Restore(r io.Reader) error {
	state, err := intent.Restore(r)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	state.PortMask, m.state = m.state.PortMask, state
	m.noteChecked(store.FirstOf(uint64(state.Epoch())))
	m.publish()
	return nil
}

// BeginEpoch implements store.Machine.
func (m *machine) BeginEpoch(epoch uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state.BeginEpoch(route.Epoch(epoch))
	m.noteChecked(store.FirstOf(epoch)) // the other histories have been given up
	m.log.Warn("a new epoch has begun, and every host takes a snapshot", "epoch", epoch, "seq", m.state.Seq())
	m.publish()
}

func (m *machine) publish() {
	m.keyring.Store(m.state.Keyring())
	m.revised.Store(new(m.state.Revision())) // before the checkpoint: see store.Tokens
	m.latest.Store(new(m.state.Lineage().Checkpoint))
	m.knownLevel.Store(uint32(m.state.Level()))
	m.noteHalt()
	m.changed.raise()
	m.publishDrained()
	if changed := m.state.HostsChanged(); changed != m.hosts {
		m.hosts = changed
		m.fleet.register(m.state.HostIDs())
	}
}

// tokens is a store.Tokens.
func (m *machine) tokens() (uint64, func() ([]string, bool)) {
	r := m.revised.Load()
	return r.Number, r.Unrevoked
}

// read runs f on the state. Writes wait meanwhile.
func (m *machine) read(f func(*intent.State)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f(m.state)
}

func (m *machine) snapshot() (snap *intent.Snapshot) {
	m.read(func(s *intent.State) { snap = s.Snapshot() })
	return snap
}

func (m *machine) seq() (seq route.Seq) {
	m.read(func(s *intent.State) { seq = s.Seq() })
	return seq
}

func (m *machine) counts() (counts intent.Counts) {
	m.read(func(s *intent.State) { counts = s.Counts() })
	return counts
}

// nextChange returns a channel that is closed when the seq next rises.
func (m *machine) nextChange() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.changed.wait()
}

// await reports whether this server came to have a seq before ctx ended.
func (m *machine) await(ctx context.Context, seq route.Seq) bool {
	for changed := m.nextChange(); m.seq() < seq; changed = m.nextChange() {
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
