package replica

import (
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// withheld is an older copy of the state, which the reflectors are sent while the state itself may have changes
// that only a rollback has brought back: store/withhold.go says how. It stays for as long as the cluster is halted.
type withheld struct {
	term     uint64 // it ends once a rollback has been ruled out in this term, or a later one
	history  intent.History
	snapshot *intent.Snapshot
	atEnd    func() // see OnceShown; may be nil
}

// Withhold is what store.Config.Withhold needs.
func (m *Machine) Withhold(term uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if term <= m.checkedTerm {
		return
	}
	if m.withheld == nil {
		m.withheld = &withheld{history: m.state.History(), snapshot: m.state.Snapshot()}
	}
	m.withheld.term = max(m.withheld.term, term)
}

// OnceShown is what store.Config.OnceShown needs.
func (m *Machine) OnceShown(do func()) {
	m.mu.Lock()
	held := m.withheld
	if held != nil {
		held.atEnd = do
	}
	m.mu.Unlock()
	if held == nil {
		do()
	}
}

// noteChecked says that some server has passed its check in a term. mu must be held.
func (m *Machine) noteChecked(term uint64) {
	if m.state.Halted() != nil {
		return
	}
	m.checkedTerm = max(m.checkedTerm, term)
	if m.withheld != nil && m.withheld.term <= m.checkedTerm {
		if m.withheld.atEnd != nil {
			m.withheld.atEnd()
		}
		m.withheld = nil
		m.changed.Raise()
	}
}

// A PublishedHistory is a publisher.History. It tells of a halt, even if that came after its last change.
type PublishedHistory struct {
	intent.History
	halted bool
}

func (h PublishedHistory) Halted() bool { return h.halted }

// PublishedHistory returns the changes that the reflectors may have.
func (m *Machine) PublishedHistory() PublishedHistory {
	m.mu.Lock()
	defer m.mu.Unlock()
	history := m.state.History()
	if m.withheld != nil {
		return PublishedHistory{m.withheld.history, history.Halted()}
	}
	return PublishedHistory{history, history.Halted()}
}

// PublishedSnapshot returns the state that the reflectors may have.
func (m *Machine) PublishedSnapshot() *intent.Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.withheld != nil {
		return m.withheld.snapshot
	}
	return m.state.Snapshot()
}

// EndWithholding shows the reflectors the state itself again, unless the cluster has halted. It calls ruleOutRollback
// with the machine's lock held, to learn the term in which the server has passed its check.
func (m *Machine) EndWithholding(ruleOutRollback func() (term uint64)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.state.Halted() == nil {
		m.noteChecked(ruleOutRollback())
	}
}
