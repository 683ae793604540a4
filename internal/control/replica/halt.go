package replica

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// HaltProblem returns the answer to give while a rollback has halted the cluster, and otherwise nil.
func (m *Machine) HaltProblem() *api.Problem { return m.halt.Load() }

// Halted returns an *api.Problem while a rollback has halted the cluster.
func (m *Machine) Halted() error {
	if problem := m.halt.Load(); problem != nil {
		return problem
	}
	return nil
}

// noteHalt must be called with mu held, after anything that may have halted the state or begun an epoch.
func (m *Machine) noteHalt() {
	problem := m.state.Halted()
	before := m.halt.Swap(problem)
	if problem != nil && before == nil {
		m.log.Error(problem.Detail, "own_seq", m.state.Seq())
	}
}

// Rollback describes the rollback that has halted the cluster, or returns nil.
func (m *Machine) Rollback() (rollback *api.Rollback) {
	m.Read(func(s *intent.State) { rollback = s.Rollback() })
	return rollback
}

// LostEpoch is what store.Config.Lost needs.
func (m *Machine) LostEpoch() (epoch uint64, lost bool) {
	if m.Halted() == nil {
		return 0, false
	}
	rollback := m.Rollback()
	if rollback == nil {
		return 0, false
	}
	return uint64(route.Seq(rollback.LostSeq).Epoch()), true
}

// Checkpoint implements store.Lineage.
func (m *Machine) Checkpoint() route.Checkpoint { return *m.latest.Load() }

// Lacks implements store.Lineage.
func (m *Machine) Lacks(c route.Checkpoint) (lacks bool) {
	m.Read(func(s *intent.State) { lacks = !s.Lineage().Contains(c) && !s.Lineage().Replaces(c) })
	return lacks
}

// Halt implements store.Lineage. The store has its own proof, so the claim names a branch that no history has.
func (m *Machine) Halt(c route.Checkpoint) []byte {
	if own := m.Checkpoint(); c.Step() == 0 || c.Seq.Epoch() < own.Seq.Epoch() { // it is not known how far that history went
		c = own
		c.Edits++
	}
	c.Anchor = route.Anchor{} // the log may be below level 12
	c.Branch = rand.Uint64() | 1
	return intent.Command{At: time.Now(), Claim: &c}.Encode()
}
