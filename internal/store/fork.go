package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/guard"
)

// If a server and the witnesses all go back to snapshots, that server and one that
// lagged can elect a leader without some confirmed writes: they see just what they
// would after a loss of power. This file protects the server that still has them.

// termGap is the least number of terms that a server skips when it cannot rule that out.
const termGap = 1024

// skipTerms returns a term that a lost history is most unlikely to have used.
// Raft takes two entries with the same term and index to be the same.
func skipTerms(term uint64) uint64 { return term + termGap + rand.Uint64N(16*termGap) }

// TermSkips counts the times that this server has seen terms skipped. Each says that
// some server could not rule out a rollback, and is counted before anything that is
// committed afterwards is applied or answered here. One skip may be counted several times.
func (s *Store) TermSkips() uint64 { return s.termSkips.Load() }

// countSkip measures a new term from the last commit, and not from the term before it.
// A server may hold a high term in which it has committed nothing, and that must hide no later skip.
func (n *node) countSkip(term uint64) {
	committed := max(n.commits.known().Term, FirstOf(EpochOf(term)))
	if term >= committed+termGap {
		n.store.termSkips.Add(1)
	}
}

var errLeaderLacks = errors.New("the leader lacks confirmed writes that this server has")

// A forkGuard checks a leader's log against this server's, before Raft sees it.
// Raft would take whatever is committed to match, and cut off the rest.
type forkGuard struct {
	node    *node
	refusal atomic.Pointer[refusal] // the latest

	copying  sync.Mutex
	copiedIn uint64 // the leader's term, when the log was last copied
}

type refusal struct {
	term uint64 // the leader's
	at   time.Time
}

// check returns an error if the server must not follow the leader of a term, whose
// log has the given entry and then those that follow it.
func (g *forkGuard) check(term uint64, previous guard.Position, entries []*raft.Log) error {
	n := g.node
	if term < n.raft.CurrentTerm() {
		return nil // Raft refuses it
	}
	known := n.commits.known()
	if EpochOf(term) > EpochOf(known.Term) {
		// The operator has given those writes up. But a machine cannot go back.
		if g.contradicts(n.store.machine.position(), previous, entries) {
			n.stop(errGivenUp)
			return errStopped
		}
		return nil
	}
	last := g.refusal.Load()
	if last != nil && last.term == term || g.contradicts(known, previous, entries) {
		if last == nil {
			n.store.logger.Error("the leader lacks confirmed writes, so this server keeps its log and does not follow it", "committed", known)
		}
		g.refusal.Store(&refusal{term, time.Now()})
		return errLeaderLacks
	}
	return nil
}

// contradicts reports whether a part of a leader's log shows that it lacks a committed entry.
func (g *forkGuard) contradicts(committed, previous guard.Position, entries []*raft.Log) bool {
	differs := func(p guard.Position) bool {
		if p.Index >= committed.Index {
			return p.Index == committed.Index && p.Term != committed.Term
		}
		return p.Term > committed.Term || g.conflicts(p)
	}
	return differs(previous) || slices.ContainsFunc(entries, func(e *raft.Log) bool { return differs(positionOf(e)) })
}

// conflicts reports whether the log has another entry in that place.
func (g *forkGuard) conflicts(p guard.Position) bool {
	var own raft.Log
	return g.node.disk.GetLog(p.Index, &own) == nil && own.Term != p.Term
}

// waiting explains a refusal, for as long as the leader keeps calling.
func (g *forkGuard) waiting() string {
	last := g.refusal.Load()
	if last == nil || time.Since(last.at) > patience {
		return ""
	}
	return fmt.Sprintf("the leader lacks confirmed writes that this server has, up to %v, so other servers' disks were rolled back. "+
		"Keep this server's data directory, and see \"One server kept its disk\" in docs/rollback.md", g.node.commits.known())
}

// beforeAppend copies the log if these entries would replace some of it: see beforeCut.
func (g *forkGuard) beforeAppend(term uint64, entries []*raft.Log) error {
	if g.skipped(term) && slices.ContainsFunc(entries, func(e *raft.Log) bool { return g.conflicts(positionOf(e)) }) {
		return g.beforeCut(term)
	}
	return nil
}

// skipped reports whether terms were skipped since the log's last entry.
func (g *forkGuard) skipped(term uint64) bool {
	last := g.node.disk.current().Last
	return last.Term > 1 && term >= last.Term+termGap
}

// beforeCut copies the log to set-aside/ before a leader that may have gone back
// replaces any of it. The commit record can trail the log, and a leader's snapshot
// does not show what it was made of, so check cannot see every loss.
func (g *forkGuard) beforeCut(term uint64) error {
	g.copying.Lock()
	defer g.copying.Unlock()
	if !g.skipped(term) || term <= g.copiedIn {
		return nil
	}
	s := g.node.store
	err := g.node.useFiles(func() error {
		return g.node.disk.write(func() error { return copyAside(s.dir) })
	})
	if err != nil {
		return err
	}
	g.copiedIn = term
	s.logger.Warn("the leader replaces entries of the log, and a rollback cannot be ruled out, so the log has been copied", "kept", filepath.Join(s.dir, asideDir))
	return nil
}

func positionOf(entry *raft.Log) guard.Position {
	return guard.Position{Term: entry.Term, Index: entry.Index}
}
