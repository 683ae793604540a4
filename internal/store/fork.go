package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/guard"
)

// If a server and the witnesses all go back to snapshots, that server and one that
// lagged can elect a leader without some confirmed writes: they see just what they
// would after a loss of power. A server that is resumed with its memory sees nothing at all.
//
// So what any running node knows to be committed counts for more than any disk. A follower
// takes no entry that contradicts it, and keeps its log. A leader takes nothing from a server
// (here) or a witness (witnessed.go) whose last entry it does not find in its own log, and stops.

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
	if known := n.commits.known(); term >= max(known.Term, FirstOf(EpochOf(term)))+termGap {
		n.store.noteSkip(term, known.Index)
	}
}

var (
	errLeaderLacks = errors.New("the leader lacks confirmed writes that this server has")
	errUnconfirmed = errors.New("a leader went back to a snapshot of its machine, and the unconfirmed end of this log is not the cluster's")
)

// Lineage is the machine's part in noticing a fork, by the means that hosts have too:
// see package lineage. Its methods may be called at any time.
type Lineage interface {
	// Checkpoint names the last change that the machine has applied.
	Checkpoint() route.Checkpoint
	// Lacks reports whether a change of this epoch is missing from the machine.
	Lacks(route.Checkpoint) bool
	// Halt returns the command that halts the cluster, because a history that went
	// at least as far as the checkpoint has been lost.
	Halt(route.Checkpoint) []byte
}

// A Holding is what a server knows to be committed. It travels with every answer to a leader,
// and with every request, so nothing is taken from that server before it has been looked at.
type Holding struct {
	Entry      guard.Entry
	Checkpoint route.Checkpoint // for a leader that has compacted the entry
	Term       uint64           // no later leader has told of the commit
}

// forkMemory outlasts a server's nodes, as its machine does.
type forkMemory struct {
	lastTerm atomic.Uint64           // the highest of the nodes that have ended
	strayed  atomic.Bool             // see [errWentBack]: its entries prove nothing against the cluster
	lacks    atomic.Pointer[Holding] // what this server, as the leader, has found missing
}

func (s *Store) holding() (h Holding) {
	if s.lineage != nil {
		h.Checkpoint = s.lineage.Checkpoint()
	}
	h.Entry = s.machine.lastApplied()
	if n := s.running(); n != nil {
		h.Entry = n.forks.committed()
	}
	if n := s.node.Load(); n != nil { // the term is read after the entry, so it is no older
		h.Term = n.disk.current().Term
	}
	h.Term = max(h.Term, s.forks.lastTerm.Load())
	if s.forks.strayed.Load() {
		return Holding{}
	}
	return h
}

// A forkGuard compares this server's log with what others hold, before Raft sees their
// messages. Raft would take whatever is committed to match, and cut off the rest.
type forkGuard struct {
	node    *node
	refusal atomic.Pointer[refusal] // the latest
	halting atomic.Bool             // the command is on its way into the log

	witnesses witnessViews

	copying  sync.Mutex
	copiedIn uint64 // the leader's term, when the log was last copied
}

type refusal struct {
	term uint64 // the leader's
	at   time.Time
}

func identify(entry *raft.Log) guard.Entry {
	return guard.Entry{Position: positionOf(entry), Sum: 1<<32 | uint64(crc32.ChecksumIEEE(entry.Data))}
}

// at returns the log's entry with an index, if it has one.
func (g *forkGuard) at(index uint64) (_ guard.Entry, ok bool) {
	var entry raft.Log
	if g.node.disk.GetLog(index, &entry) != nil {
		return guard.Entry{}, false
	}
	return identify(&entry), true
}

// entryAt adds the checksum to a position, if the log has it.
func (g *forkGuard) entryAt(p guard.Position) guard.Entry {
	if own, _ := g.at(p.Index); own.Position == p {
		return own
	}
	return guard.Entry{Position: p}
}

// commandAtOrBefore passes over Raft's own entries, whose checksums are alike in all histories.
// It returns nothing once the term is over, for the log may be another leader's by then.
func (g *forkGuard) commandAtOrBefore(index, term uint64) guard.Entry {
	for entry := new(raft.Log); g.node.disk.GetLog(index, entry) == nil && g.node.disk.current().Term == term; index-- {
		if entry.Type == raft.LogCommand {
			return identify(entry)
		}
	}
	return guard.Entry{}
}

// committed returns the latest entry that this server knows to be committed.
func (g *forkGuard) committed() guard.Entry {
	applied := g.node.store.machine.lastApplied()
	if known := g.node.commits.known(); applied.Before(known) {
		return g.entryAt(known)
	}
	return applied
}

// The follower's side.

// check returns an error if the server must not follow the leader of a term, whose log
// has the entries that are shown, and by its own word lacks one.
func (g *forkGuard) check(term uint64, shown []guard.Entry, lacks guard.Position) error {
	n := g.node
	if term < n.raft.CurrentTerm() {
		return nil // Raft refuses it
	}
	known, last := g.committed(), g.refusal.Load()
	// Raft would take such entries for those that it has, and say that it had stored them.
	lookAlike := slices.ContainsFunc(shown, func(e guard.Entry) bool { return !e.Is(g.entryAt(e.Position)) })
	switch {
	case EpochOf(term) > EpochOf(known.Term):
		// The operator has given those writes up. But a machine cannot go back.
		if lookAlike || g.contradicts(n.store.machine.lastApplied(), shown) {
			n.stop(errGivenUp)
			return errStopped
		}
	case last != nil && last.term == term, lacks.Index > 0 && lacks == known.Position, g.contradicts(known, shown):
		if last == nil {
			n.store.logger.Error("the leader lacks confirmed writes, so this server keeps its log and does not follow it", "committed", known.Position)
		}
		g.refusal.Store(&refusal{term, time.Now()})
		return errLeaderLacks
	case lookAlike:
		n.stop(errUnconfirmed)
		return errStopped
	}
	return nil
}

// contradicts reports whether a part of a leader's log shows that it lacks a committed entry.
func (g *forkGuard) contradicts(committed guard.Entry, shown []guard.Entry) bool {
	return slices.ContainsFunc(shown, func(e guard.Entry) bool {
		if e.Index >= committed.Index {
			return e.Index == committed.Index && !e.Is(committed)
		}
		own, ok := g.at(e.Index)
		return e.Term > committed.Term || ok && !own.Is(e)
	})
}

// conflicts reports whether the log has an entry of another term in that place.
func (g *forkGuard) conflicts(p guard.Position) bool {
	var own raft.Log
	return g.node.disk.GetLog(p.Index, &own) == nil && own.Term != p.Term
}

// The leader's side.

// has reports whether the log has a committed entry, as far as can be told.
func (g *forkGuard) has(h Holding) bool {
	if own, ok := g.at(h.Entry.Index); ok {
		return own.Is(h.Entry)
	}
	s := g.node.store
	end := g.node.disk.current().Last
	if h.Entry.Index > end.Index || h.Entry.Term > end.Term {
		return false
	}
	// It has been compacted. A machine that is in a later term has every change of an earlier one.
	return s.lineage == nil || h.Checkpoint.Term >= s.machine.position().Term || !s.lineage.Lacks(h.Checkpoint)
}

// continues reports whether the log, of the leader of a term, has all that another server
// holds. If it should and does not, this server takes no more requests.
func (g *forkGuard) continues(term uint64, h Holding) bool {
	if g.has(h) {
		return true
	}
	if owes(term, h) {
		g.wentBack(term, h)
	}
	return false
}

// owes reports whether the leader of a term must have what another server holds. It need not
// if an override has given that up, or if a later leader has committed it (Raft's figure 8).
func owes(term uint64, h Holding) bool {
	return h.Term <= term && EpochOf(h.Entry.Term) == EpochOf(term)
}

// forbids reports whether the leader must neither take a follower's answer nor replace its log.
func (g *forkGuard) forbids(term uint64, h Holding) bool {
	return !g.continues(term, h) && owes(term, h)
}

// wentBack acts on the proof that the log lacks a committed entry.
func (g *forkGuard) wentBack(term uint64, h Holding) {
	n := g.node
	if !n.leads(term) { // so the log that was searched may be another leader's
		return
	}
	// If it has committed nothing in the entry's place, there are no two histories yet. It can give way to
	// one that has the entry, provided that the witnesses will keep the others from going on meanwhile.
	own := n.commits.known()
	if own.Index < h.Entry.Index && own.Term <= h.Entry.Term && (h.Entry.Term == term || g.witnesses.anyKnowsMore()) {
		n.stop(errUnconfirmed)
	} else if n.store.forks.lacks.Swap(&h) == nil {
		n.store.logger.Error("another node has confirmed writes that this leader lacks, so the cluster halts", "missing", h.Entry.Position)
	}
}

// lacking returns the committed entry that the log has been found to lack, or the zero position.
func (g *forkGuard) lacking() guard.Position {
	h := g.node.store.forks.lacks.Load()
	if h == nil || EpochOf(h.Entry.Term) < EpochOf(g.node.disk.current().Term) || g.has(*h) {
		return guard.Position{}
	}
	return h.Entry.Position
}

// mustHalt is true from when the log is found to lack an entry until the machine
// has halted, and so refuses every request by itself.
func (g *forkGuard) mustHalt() bool {
	if g.lacking().Index == 0 {
		return false
	}
	_, halted := g.node.store.lostEpoch()
	return !halted
}

// haltIfLacking puts the halt into the log, as a host's claim does. So it reaches the
// other servers that went back, and outlasts both a restart and the server that knew.
func (g *forkGuard) haltIfLacking(term uint64) {
	s := g.node.store
	if s.lineage == nil || !g.mustHalt() || g.halting.Swap(true) {
		return
	}
	go func() {
		defer g.halting.Store(false) // so it is tried again, if it has failed
		g.node.append(seal(envelope{term: term, id: rand.Uint64()}, s.lineage.Halt(s.forks.lacks.Load().Checkpoint)))
	}()
}

// lacksWrites reports whether this server cannot go on until one with a newer log is back.
func (g *forkGuard) lacksWrites() bool {
	n := g.node
	return g.mustHalt() || (g.witnesses.anyKnowsMore() || g.vetoed()) && (n.store.Leader() == "" || n.gates.stuck())
}

// waiting explains a refusal, for as long as the leader keeps calling, or why this server may not lead.
func (g *forkGuard) waiting() string {
	if last := g.refusal.Load(); last != nil && time.Since(last.at) <= patience {
		return fmt.Sprintf("the leader lacks confirmed writes that this server has, up to %v, so other servers' disks were rolled back, and the cluster has halted. "+
			"Keep this server's data directory, and see \"One server kept its disk\" in docs/rollback.md", g.node.commits.known())
	}
	if g.lacksWrites() {
		return "another node knows of confirmed writes that this server lacks, so a control server was rolled back or resumed from a snapshot. " +
			"Start the control servers that are down, or see docs/rollback.md"
	}
	return ""
}

// dropUnconfirmed ends the log at its last known commit, if that is why the node has ended.
// It loses no confirmed write, for most servers have recorded the commit of each (acknowledge.go).
func (g *forkGuard) dropUnconfirmed() {
	n := g.node
	if !errors.Is(context.Cause(n.ctx), errUnconfirmed) {
		return
	}
	keep := max(n.commits.known().Index, n.raft.CommitIndex(), n.raft.AppliedIndex())
	if _, end := n.disk.Bounds(); end > keep {
		g.copying.Lock()
		defer g.copying.Unlock()
		// If either fails, the next node finds the same entries, and ends in the same way.
		if n.disk.write(func() error { return copyAside(n.store.dir) }) == nil && n.disk.DeleteRange(keep+1, end) == nil {
			n.store.logger.Warn("unconfirmed entries have been dropped from the log", "entries", end-keep, "kept", filepath.Join(n.store.dir, asideDir))
		}
	}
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
