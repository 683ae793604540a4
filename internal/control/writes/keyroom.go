package writes

import (
	"context"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

// checkRoomForKeys refuses a whole request that would add idempotency keys for which its caller has no room.
//
// Only a server that is up to date refuses. One that is behind may lack the first attempt of a repeat or,
// as with a full disk, never see old keys end. It leaves the request to the log, which has a higher limit.
func (w *Writer) checkRoomForKeys(ctx context.Context, by Author, batch *intent.BatchKey, ops []intent.Op) *api.Problem {
	check := func() (problem *api.Problem) {
		w.machine.Read(func(state *intent.State) { problem = state.CheckRoomForKeys(by.Token, batch, ops) })
		return problem
	}
	if check() == nil || !w.replica.RecentlyCaughtUp() {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, replica.BarrierLimit)
	defer cancel()
	if w.replica.Barrier(limited) != nil {
		return nil
	}
	return check()
}
