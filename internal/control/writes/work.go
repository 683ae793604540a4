package writes

import (
	"context"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

// weigh sets the Work of a request's ops, and refuses a batch that is too much.
//
// That refusal is final, so only a server that is up to date gives it. One that is behind may lack the first attempt of a repeat.
func (w *Writer) weigh(ctx context.Context, by Author, batch *intent.BatchKey, ops []intent.Op, atomic bool) *api.Problem {
	var finish func() *api.Problem
	w.machine.Read(func(state *intent.State) { finish = state.Weigh(ops, atomic) })
	if finish() == nil {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, replica.BarrierLimit)
	defer cancel()
	if w.replica.Barrier(limited) != nil {
		return replica.UnconfirmedRead()
	}
	w.machine.Read(func(state *intent.State) { finish = state.WeighRepeat(by.Token, ops, atomic) })
	problem := finish()
	if problem == nil {
		return nil
	}
	var repeat bool
	w.machine.Read(func(state *intent.State) { repeat = state.IsRepeat(by.Token, batch, ops) })
	if repeat { // it fitted then, and is owed its answers
		return nil
	}
	return problem
}
