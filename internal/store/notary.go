package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
)

// notary tells the witnesses how far this node has come. Each is told at its own
// pace, and only the latest mark, so a slow one holds up nothing.
type notary struct {
	node   *node
	prover witness.Prover
	waits  witnessWaits

	mu      monitor
	wanted  guard.Mark                // a majority has promised it; covers all that was ever sent
	pushes  uint64                    // counts the requests to send it, changed or not
	noted   map[*link.Link]guard.Mark // what each witness has had on disk
	revised map[*link.Link]uint64     // and the revision of the tokens that came with it
	edited  map[*link.Link]uint64     // and the edition
	heard   map[*link.Link]uint64     // the latest term in which each has answered, if only to decline

	compared     map[*link.Link]time.Time // when each was last asked, in a call that compared its record with the log
	doubts       map[*link.Link]time.Time // see doubt
	willAskAgain bool                     // see askAgainSoon

	echoes      map[*link.Link]echoState
	earlyEchoes uint64      // see echoFarWitnesses
	anyIsFar    atomic.Bool // some witness's round trip has been longer than one within a site

	listing sync.Mutex
	latest  tokenRevision
}

func newNotary(n *node) *notary {
	return &notary{node: n, waits: n.store.witnessWaits, noted: map[*link.Link]guard.Mark{}, revised: map[*link.Link]uint64{}, edited: map[*link.Link]uint64{}, heard: map[*link.Link]uint64{},
		compared: map[*link.Link]time.Time{}, doubts: map[*link.Link]time.Time{}, echoes: map[*link.Link]echoState{}}
}

// trail has every witness told of a mark, and does not wait.
func (no *notary) trail(c *council, mark guard.Mark) {
	no.mu.update(func() {
		no.wanted = no.wanted.Join(mark)
		no.pushes++
		for _, l := range c.witnesses {
			if _, told := no.noted[l]; !told {
				no.noted[l] = guard.Mark{}
				go no.tell(no.node.ctx, l)
				go no.echo(no.node.ctx, l)
			}
		}
	})
}

// note reports whether the mark was witnessed before ctx ended.
func (no *notary) note(ctx context.Context, c *council, mark guard.Mark) bool {
	no.trail(c, mark)
	return no.await(ctx, c, mark, tokenRevision{}, c.Witnessed)
}

// await waits for the notes of a mark that has been trailed. It takes the least
// revision of the tokens, and the rule for how many witnesses are enough.
func (no *notary) await(ctx context.Context, c *council, mark guard.Mark, tokens tokenRevision, enough func(noted func(int) bool) bool) bool {
	return no.mu.await(ctx, func() bool {
		return enough(func(w int) bool {
			l := c.witnesses[w]
			return no.noted[l].Covers(mark) && no.revised[l] >= tokens.number && no.edited[l] >= tokens.edition && no.counts(c, l)
		})
	})
}

// hearOut returns once every witness in reach has answered in a term, or at a deadline.
func (no *notary) hearOut(ctx context.Context, c *council, term uint64, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	no.mu.await(ctx, func() bool {
		return !slices.ContainsFunc(c.witnesses, func(l *link.Link) bool { return no.heard[l] < term && l.Up() })
	})
}

// declined reports whether a witness has answered in a term, and has not noted it.
func (no *notary) declined(l *link.Link, term uint64) bool {
	no.mu.Lock()
	defer no.mu.Unlock()
	return no.heard[l] >= term && no.noted[l].Term < term
}

// progress returns what the witnesses are being told, and what one of them has noted.
func (no *notary) progress(l *link.Link) (wanted, noted guard.Mark) {
	no.mu.Lock()
	defer no.mu.Unlock()
	return no.wanted, no.noted[l]
}

func (no *notary) tell(ctx context.Context, l *link.Link) {
	var told, push, revised uint64
	var mark guard.Mark
	var took diskTimes
	for !l.Closed() && no.mu.await(ctx, func() bool { push, mark = no.pushes, no.wanted; return push > told }) {
		tokens := no.revision()
		req := witness.Request{Mark: mark, Proof: no.prover.Prove(no.node.store.authority, mark), Revision: tokens.number, Edition: tokens.edition}
		if tokens.number > revised {
			req.List = tokens.list
		}
		began := time.Now()
		reply, err := no.node.forks.note(ctx, l, req)
		if err != nil {
			if !sleep(ctx, retryEvery) {
				return
			}
			continue
		}
		told = push
		took.add(time.Since(began))
		no.node.otherDisks.saw(0, took.usual())
		no.mu.update(func() {
			no.heard[l] = mark.Term
			if reply.Term <= mark.Term {
				no.compared[l] = began
			}
		})
		if reply.Declined {
			continue
		}
		revised = tokens.number
		no.mu.update(func() { no.noted[l], no.revised[l], no.edited[l] = mark, revised, tokens.edition })
		if reply.Answer() != guard.Whole {
			no.refill(ctx, l, reply.Run)
		}
	}
}

// refill makes whole a run of a witness that has been seen without a record, or
// with one from before its start. The mark of a leader that is still current
// covers all that it can have forgotten.
func (no *notary) refill(ctx context.Context, l *link.Link, run guard.Run) {
	s := no.node.store
	no.mu.Lock()
	mark := no.wanted
	no.mu.Unlock()
	if s.machine.position().Term != mark.Term || mark.Last.Term != mark.Term {
		return
	}
	g := no.node.entryGate(mark.Term)
	followed := g.council.majority(ctx, g.council.servers, func(status Status) bool { return status.Run != 0 && status.Term == mark.Term })
	if followed && no.node.leads(mark.Term) {
		tokens := no.revision()
		req := witness.Request{Mark: mark, Proof: no.prover.Prove(s.authority, mark), Refill: run, Revision: tokens.number, Edition: tokens.edition, List: tokens.list}
		if reply, err := no.node.forks.note(ctx, l, req); err == nil && reply.Answer() == guard.Whole {
			s.logger.Info("refilled a witness", "reflector", l.Name)
		}
	}
}
