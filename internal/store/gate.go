package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// grace is how long the last server gets to answer before the witnesses are asked to
// stand in for it. While all keep up, a commit waits for no reflector.
const grace = 2 * time.Millisecond

// vetoWait is how long the last witnesses get to speak against an election: see [forkGuard.vetoed].
const vetoWait = silence / 4

// aVote is the index that a vote promises.
const aVote = 1

// gate keeps the other servers' promises from Raft until [guard.Tally] says that
// they may be relied on. So whatever Raft takes as won or committed is final.
type gate struct {
	node  *node
	term  uint64
	votes bool // it holds votes, not entries
	// ctx lasts for the term, and open only for as long as this roster does too.
	ctx, open      context.Context
	close, replace context.CancelFunc
	seating        *seating
	council        *council
	waiversEnded   uint64 // when the council was convened

	pipelines []atomic.Pointer[pipeline] // in the council's order

	mu      monitor
	tally   guard.Tally
	final   uint64    // may be relied on; only grows
	blocked time.Time // since when a majority has waited for a witness, or zero
}

// record takes a promise, and reports whether it is final already.
func (g *gate) record(peer int, p guard.Promise) (final bool) {
	g.mu.update(func() {
		g.tally.Record(peer, p)
		for _, other := range g.tally.Promises {
			if !g.votes && g.tally.Everywhere(other.Index) {
				g.advance(other.Index)
			}
		}
		final = g.final >= p.Index
	})
	return final
}

// hold records a promise and waits until it is final. It returns false if the
// gate closes or is replaced first, or if the server restarts and so has to promise again.
func (g *gate) hold(peer int, p guard.Promise) (final bool) {
	return g.record(peer, p) || g.awaitFinal(peer, p)
}

// awaitFinal is hold for a promise that has been recorded.
func (g *gate) awaitFinal(peer int, p guard.Promise) (final bool) {
	var wait time.Duration
	g.mu.Lock()
	if g.tally.Everywhere(g.final) { // nobody was left behind last time
		wait = grace
	}
	g.mu.Unlock()
	ctx, cancel := context.WithCancel(g.open)
	defer cancel()
	if g.votes {
		go g.elect(ctx)
	}
	defer time.AfterFunc(wait, func() { g.witness(ctx, p.Index) }).Stop()
	g.mu.await(ctx, func() bool {
		final = g.final >= p.Index
		return final || g.tally.Promises[peer].Run != p.Run || g.tally.Promises[peer].Index < p.Index
	})
	return final
}

// elect makes an election final without a witness, if every server has voted.
func (g *gate) elect(ctx context.Context) {
	if g.callRoll(ctx, guard.Tally.FullRoll, aVote) {
		g.mu.update(func() { g.advance(aVote) })
	}
}

// witness makes an index final without the servers that are missing.
func (g *gate) witness(ctx context.Context, index uint64) {
	atMajority := g.mu.await(ctx, func() bool {
		ok := g.tally.Majority(index)
		if ok && g.final < index && g.blocked.IsZero() {
			g.blocked = time.Now()
		}
		return ok
	})
	asked := time.Now()
	if !atMajority || !g.node.notary.note(ctx, g.council, g.mark(index)) || !g.awaitProbation(ctx, index) {
		return
	}
	if g.votes {
		g.node.notary.hearOut(ctx, g.council, g.term, asked.Add(g.node.notary.waits.veto+g.node.store.RoundTrip()))
		if g.node.forks.vetoed() {
			return
		}
	}
	for !g.callRoll(ctx, guard.Tally.Roll, index) {
		if !sleep(ctx, retryEvery) {
			return
		}
	}
	g.mu.update(func() { g.advance(index) })
}

// mark returns what a witness is to note of an index.
func (g *gate) mark(index uint64) guard.Mark {
	if g.votes {
		return guard.Mark{Term: g.term}
	}
	last := g.node.forks.entryAt(guard.Position{Term: g.term, Index: index})
	return guard.Mark{Term: g.term, Last: last.Position, Roster: g.seating.fingerprint, Sum: last.Sum}
}

func (g *gate) callRoll(ctx context.Context, begin func(guard.Tally, uint64) guard.Roll, index uint64) bool {
	g.mu.Lock()
	roll := begin(g.tally, index)
	g.mu.Unlock()
	called := make([]*link.Link, len(roll.Runs))
	for peer, run := range roll.Runs {
		if run != 0 {
			called[peer] = g.council.servers[peer]
		}
	}
	return poll(ctx, called, func(peer int, status Status) bool {
		g.sawRun(peer, status.Run)
		// One that was resumed from a snapshot of its memory has the same run, and not the promise.
		remembers := status.Term == g.term && (g.votes || !status.Last.Before(guard.Position{Term: g.term, Index: index}))
		return remembers && roll.Answer(peer, status.Run)
	})
}

func (g *gate) advance(index uint64) {
	if index > g.final {
		g.final, g.blocked = index, time.Time{}
		g.pokePipelines()
	}
}

func (g *gate) sawRun(peer int, run guard.Run) {
	g.mu.update(func() { g.tally.Record(peer, guard.Promise{Run: run}) })
}

func (g *gate) finalIndex() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.final
}

// gates has a node's latest gates. Raft's terms only grow, so older ones are shut.
type gates struct {
	mu             sync.Mutex
	votes, entries *gate
}

func (n *node) voteGate(term uint64) *gate  { return n.gate(&n.gates.votes, term) }
func (n *node) entryGate(term uint64) *gate { return n.gate(&n.gates.entries, term) }

// gate returns the gate for a term, under the latest roster in the log. It is
// closed if the term is over. Under a new roster all must promise afresh.
func (n *node) gate(latest **gate, term uint64) *gate {
	n.gates.mu.Lock()
	defer n.gates.mu.Unlock()
	old := *latest
	mark, seating := n.disk.seated()
	over := mark.Term != term // and so the log may be another leader's by now
	waiversEnded := n.store.waivers.ended.Load()
	if old != nil && old.term == term && old.seating == seating && old.waiversEnded == waiversEnded && !over {
		return old
	}
	g := &gate{node: n, term: term, votes: latest == &n.gates.votes, seating: seating, waiversEnded: waiversEnded, council: n.store.convene(seating.Roster)}
	g.tally = guard.NewTally(g.council.Council)
	g.pipelines = make([]atomic.Pointer[pipeline], len(g.council.servers))
	if old != nil && old.term == term && !over {
		old.replace()
		g.ctx, g.close, g.final = old.ctx, old.close, old.finalIndex()
	} else {
		g.ctx, g.close = context.WithCancel(n.ctx)
	}
	g.open, g.replace = context.WithCancel(g.ctx)
	if over {
		g.close()
		return g
	}
	if old != nil && old.term < term {
		old.close()
	}
	*latest = g
	return g
}

// closeUnless shuts the gate for entries once its term's lead is lost.
func (gs *gates) closeUnless(leads func(term uint64) bool) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if g := gs.entries; g != nil && !leads(g.term) {
		g.close()
	}
}

// stuck reports whether the leader has been unable to commit for want of a
// witness. A write that it took now could only end as "unknown".
func (gs *gates) stuck() bool {
	gs.mu.Lock()
	g := gs.entries
	gs.mu.Unlock()
	if g == nil || g.ctx.Err() != nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.blocked.IsZero() && time.Since(g.blocked) > patience/2
}
