package store

import (
	"context"
	"sync"

	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/link"
	"github.com/kestrel-mobile/perch/internal/witness"
)

// notary tells the witnesses how far this node has come. Each is told at its own
// pace, and only the latest mark, so a slow one holds up nothing.
type notary struct {
	node *node

	mu     monitor
	wanted guard.Mark // a majority has promised it; covers all that was ever sent
	pushes uint64     // counts the requests to send it, changed or not
	noted  guard.Mark // at least one witness has it on disk
}

func newNotary(n *node) *notary { return &notary{node: n} }

// trail has every witness told of a mark, and does not wait.
func (no *notary) trail(mark guard.Mark) {
	no.mu.update(func() {
		no.wanted = no.wanted.Join(mark)
		no.pushes++
	})
}

// note reports whether a witness has noted the mark before ctx ended. A cluster
// without witnesses needs none, for no survey can rest on them.
func (no *notary) note(ctx context.Context, mark guard.Mark) bool {
	if len(no.node.store.witnesses) == 0 {
		return true
	}
	no.trail(mark)
	return no.mu.await(ctx, func() bool { return no.noted.Covers(mark) })
}

func (no *notary) run() {
	var all sync.WaitGroup
	for _, l := range no.node.store.witnesses {
		all.Go(func() { no.tell(no.node.ctx, l) })
	}
	all.Wait()
}

func (no *notary) tell(ctx context.Context, l *link.Link) {
	var told, push uint64
	var mark guard.Mark
	for no.mu.await(ctx, func() bool { push, mark = no.pushes, no.wanted; return push > told }) {
		reply, err := witness.Call(ctx, l, witness.Request{Mark: mark})
		if err != nil {
			if !sleep(ctx, retryEvery) {
				return
			}
			continue
		}
		told = push
		no.mu.update(func() { no.noted = no.noted.Join(mark) })
		if !reply.Whole {
			no.refill(ctx, l, reply.Run)
		}
	}
}

// refill makes whole a run of a witness that has been seen without a record. The
// mark of a leader that is still current covers all that it can have forgotten.
func (no *notary) refill(ctx context.Context, l *link.Link, run guard.Run) {
	s := no.node.store
	no.mu.Lock()
	mark := no.wanted
	no.mu.Unlock()
	if s.machine.position().Term != mark.Term || mark.Last.Term != mark.Term {
		return
	}
	missing := guard.Majority(len(s.controls)) - 1
	followed := missing == 0 || poll(ctx, s.peers, func(_ int, status Status) bool {
		if status.Run != 0 && status.Term == mark.Term {
			missing--
		}
		return missing == 0
	})
	if followed && no.node.leads(mark.Term) {
		if reply, err := witness.Call(ctx, l, witness.Request{Mark: mark, Refill: run}); err == nil && reply.Whole {
			s.logger.Info("refilled a witness", "reflector", l.Name)
		}
	}
}
