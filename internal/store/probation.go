package store

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// A server that is resumed from a snapshot of its memory may see no gap in its clocks. But its connections to the members
// that ran on are dead, and it dials them again. If those that missed a lost write answer first, they could outvote
// the witness that knows of it. So a member with a new connection is on probation: its word counts only once every
// witness in reach has been asked since. Members that were resumed with the server have kept their connections,
// so all are on probation too while a witness that has reset its connection has not been asked since: see echo.go.

// longestProbation is how long a witness that does not answer can hold up a member with a new connection.
const longestProbation = redial

// witnessWaits has the times after which a witness that may know of a lost write is taken to be silent.
type witnessWaits struct{ veto, echo, freshDial, probation time.Duration }

var usualWitnessWaits = witnessWaits{veto: vetoWait, echo: echoWait, freshDial: freshDialWait, probation: longestProbation}

// counts reports whether a member's word may be relied on. If not, the witnesses are asked again shortly,
// which also has every waiter look again. The caller holds mu.
func (no *notary) counts(c *council, member *link.Link) bool {
	connected := member.ConnectedAt()
	for w, l := range c.witnesses {
		if l == member {
			continue
		}
		unaskedSince := func(t time.Time) bool { return time.Since(t) < no.waits.probation && no.compared[l].Before(t) }
		mustBeAsked := unaskedSince(no.doubtedSince(l)) || unaskedSince(connected) && !slices.Contains(c.stalled, l.Name)
		// A link that has just gone down may only be dialling again.
		if mustBeAsked && c.Witnesses[w] != guard.Out && l.UpWithin(no.waits.probation) {
			no.askAgainSoon()
			return false
		}
	}
	return true
}

// doubt records that a witness's connection has died while the witness ran. Until it has answered, that counts only once
// in three probations, or one witness whose connections keep dying would stop all writes. The caller holds mu.
func (no *notary) doubt(l *link.Link, at time.Time) {
	last := no.doubts[l]
	hasAnswered := no.compared[l].After(last)
	if hasAnswered && at.After(last) || at.After(last.Add(3*no.waits.probation)) {
		no.doubts[l] = at
	}
}

// doubtedSince returns when that last counted, or zero if the witness has been found to be down since. The caller holds mu.
func (no *notary) doubtedSince(l *link.Link) time.Time {
	no.doubt(l, l.ResetAt())
	if !l.Up() && l.DialFailedAt().After(no.doubts[l]) {
		return time.Time{}
	}
	return no.doubts[l]
}

func (no *notary) askAgainSoon() {
	if no.willAskAgain {
		return
	}
	no.willAskAgain = true
	time.AfterFunc(retryEvery, func() {
		no.mu.update(func() {
			no.willAskAgain = false
			no.pushes++
		})
	})
}

// awaitProbation reports whether a majority that has promised an index came to count before ctx ended.
func (g *gate) awaitProbation(ctx context.Context, index uint64) bool {
	g.mu.Lock()
	promises := slices.Clone(g.tally.Promises)
	g.mu.Unlock()
	no := g.node.notary
	promised := func(peer int) bool { return promises[peer].Index >= index }
	if !g.council.Majority(promised) { // one has restarted, and its next promise begins this afresh
		return false
	}
	return no.mu.await(ctx, func() bool {
		return g.council.Majority(func(peer int) bool { return promised(peer) && no.counts(g.council, g.council.servers[peer]) })
	})
}
