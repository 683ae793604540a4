package control

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// checkRoomForKeys refuses a whole request that would add idempotency keys for which its caller has no room.
//
// Only a server that is up to date refuses. One that is behind may lack the first attempt of a repeat or,
// as with a full disk, never see old keys end. It leaves the request to the log, which has a higher limit.
func (s *server) checkRoomForKeys(ctx context.Context, batch *intent.BatchKey, ops []intent.Op) *api.Problem {
	check := func() (problem *api.Problem) {
		s.machine.read(func(state *intent.State) { problem = state.CheckRoomForKeys(callerOf(ctx), batch, ops) })
		return problem
	}
	if check() == nil || s.uptime.sinceBarrier(time.Now()) >= 3*readBeatsEvery {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, barrierLimit)
	defer cancel()
	if s.barrier(limited) != nil {
		return nil
	}
	return check()
}
