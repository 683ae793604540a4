package control

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/store"
)

// Hosts can take more changes than a server can take single requests. A server
// that falls behind does not see it by counting those under way, for most then
// wait in front of it: in sockets, and in their clients. What it can see is that
// writes take longer. So only so many are in the log at a time, which is plenty
// while each takes milliseconds, and one that waits long for a seat is refused.
const (
	seats    = 256
	seatWait = holdTicks * admissionTick
)

// needsSeat spares the tenants that write less than most, and everyone while
// the log saves less than the assured rate: a queue then means an election or a
// slow disk, and not a flood.
func (a *admission) needsSeat(tenant string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.total.recent >= assuredRate && a.heavy(tenant)
}

// commitSeated is commit for a single op, first come, first served.
func (s *server) commitSeated(ctx context.Context, ops []intent.Op) (intent.Reply, error) {
	if a := s.admission; a.needsSeat(ops[0].Tenant) {
		select {
		case a.seats <- struct{}{}:
			defer func() { <-a.seats }()
		case <-time.After(seatWait):
			a.done(ops)
			return intent.Reply{}, store.ErrOverloaded
		}
	}
	return s.commit(ctx, ops)
}
