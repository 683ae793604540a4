package control

import (
	"github.com/kestrel-mobile/perch/internal/intent"
)

// withheld is what the reflectors are shown in place of the state, while that may have
// changes that only a rollback has brought back: store/withhold.go says how. A halt keeps it so.
type withheld struct {
	term     uint64 // it ends once a rollback has been ruled out in this term, or a later one
	history  intent.History
	snapshot *intent.Snapshot
}

// withhold is what store.Config.Withhold needs.
func (m *machine) withhold(term uint64) {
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

// noteChecked says that some server has passed its check in a term. mu must be held.
func (m *machine) noteChecked(term uint64) {
	if m.state.Halted() != nil {
		return
	}
	m.checkedTerm = max(m.checkedTerm, term)
	if m.withheld != nil && m.withheld.term <= m.checkedTerm {
		m.withheld = nil
		m.changed.raise()
	}
}

// A shownHistory is a publisher.History. It tells of a halt, even if that came after its last change.
type shownHistory struct {
	intent.History
	halted bool
}

func (h shownHistory) Halted() bool { return h.halted }

// shownHistory returns the changes that the reflectors may have.
func (m *machine) shownHistory() shownHistory {
	m.mu.Lock()
	defer m.mu.Unlock()
	history := m.state.History()
	if m.withheld != nil {
		return shownHistory{m.withheld.history, history.Halted()}
	}
	return shownHistory{history, history.Halted()}
}

// shownSnapshot returns the state that the reflectors may have.
func (m *machine) shownSnapshot() *intent.Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.withheld != nil {
		return m.withheld.snapshot
	}
	return m.state.Snapshot()
}

// endWithholding must be called before a run of the check counts as passed, or
// a reflector's barrier could be answered with a seq that is not the latest.
func (l *checkedLog) endWithholding(run *checkRun) {
	if l.noRollback != nil && l.machine.halted() == nil {
		term := l.noRollback(run.termSkips)
		l.machine.read(func(*intent.State) { l.machine.noteChecked(term) })
	}
}
