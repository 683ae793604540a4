package store

import (
	"sync"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// A disk that went back can end in entries that were never committed, and that the lost history
// has replaced. The next leader commits them, before anybody can show the rollback. No client hears
// of them, but a host that did would hold a third history, and halt the cluster even on its newer disks.
//
// So from a skip of terms until the check for a rollback has passed, the machine shows the reflectors
// only what this server knew to be committed before. Most servers know that of a confirmed write (acknowledge.go).
// A roster is kept back for as long: every node would save it, and then take the newer disks for old ones.

// An uncheckedSkip is a skip of terms that no check has yet followed. The zero value is none.
// It is kept with the vote, for after a restart the commit record has those entries too.
type uncheckedSkip struct {
	Term  uint64 // of the latest such skip
	After uint64 // the index of the last entry that was known to be committed at the first
}

// withholding outlasts a server's nodes, as its machine does.
type withholding struct {
	withhold func(term uint64) // see [Config]; may be nil
	shown    func(do func())   // see [Config.OnceShown]; may be nil

	mu     sync.Mutex
	skip   uncheckedSkip
	newest roster.Roster // of those that have been committed, whether or not it has been published
}

func (w *withholding) current() uncheckedSkip {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.skip
}

// before must be called before the machine is brought to an index.
func (w *withholding) before(index uint64) {
	if skip := w.current(); w.withhold != nil && skip.Term != 0 && index > skip.After {
		w.withhold(skip.Term)
	}
}

// commitRoster publishes the roster at an index as soon as the machine shows what follows it.
func (w *withholding) commitRoster(index uint64, r roster.Roster, publish func(roster.Roster)) {
	w.before(index)
	if w.shown == nil {
		publish(r)
		return
	}
	w.mu.Lock()
	if r.Version > w.newest.Version {
		w.newest = r
	}
	w.mu.Unlock()
	w.shown(func() { publish(w.newestRoster()) })
}

func (w *withholding) newestRoster() roster.Roster {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newest
}

// rosterInForce is the one to count by: the newest that is committed, whether or not it has been published.
// The check that ends the withholding must itself be saved, and a server that is removed never answers.
func (s *Store) rosterInForce() roster.Roster {
	published, _ := s.mesh.Roster()
	if newest := s.machine.withholding.newestRoster(); newest.Version > published.Version {
		return newest
	}
	return published
}

// withholdsRoster reports whether a committed roster has yet to be published.
func (s *Store) withholdsRoster() bool {
	return s.machine.withholding.newestRoster().Version > s.Roster().Version
}

// noteSkip counts a skip to a term, at a time when the log was known to be committed up to an index.
func (s *Store) noteSkip(term, committed uint64) {
	w := &s.machine.withholding
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.skip.Term == 0 || EpochOf(w.skip.Term) < EpochOf(term) {
		w.skip.After = committed
	}
	w.skip.Term = max(w.skip.Term, term)
	s.termSkips.Add(1)
}

// EndWithholding says that a check, begun after so many [Store.TermSkips], has found no rollback.
// It returns the term up to which that settles [Config.Withhold], or zero if it settles nothing.
func (s *Store) EndWithholding(termSkips uint64) (term uint64) {
	w := &s.machine.withholding
	w.mu.Lock()
	defer w.mu.Unlock()
	if termSkips != s.TermSkips() || w.skip.Term == 0 {
		return 0
	}
	term, w.skip = w.skip.Term, uncheckedSkip{}
	if n := s.node.Load(); n != nil { // If this is not saved, the next start withholds until its own check.
		go n.useFiles(func() error { return n.disk.changeVote(func(*vote) {}) })
	}
	return term
}
