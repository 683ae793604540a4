package control

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/intent"
)

// Releases go in small steps, as each one is fed to every host. These allow
// 10,000 a second, which is the stops of a cluster at its highest rate.
const (
	releaseTick  = 250 * time.Millisecond
	releaseBatch = 2500
)

// release has the leader propose the release of the markers that are due. It is
// never urgent, so it gives way to clients, and a failure waits for the next tick.
func (s *server) release(ctx context.Context) {
	after := s.cfg.ReleaseAfter
	if unconfirmed, window := s.admission.backlog(); after == 0 || !s.store.IsLeader() || unconfirmed > window*4/5 {
		return
	}
	// A marker bears the time of its proposal by another clock, and its client
	// counts from the answer. Better late than early.
	now := time.Now()
	before := now.Add(-after - min(after/10, 10*time.Second))
	var due bool
	s.machine.read(func(state *intent.State) { due = state.HasMarkerBefore(before) })
	if !due {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	cmd := intent.Command{At: now, Release: releaseBatch, ReleaseBefore: before}
	if _, err := s.store.Propose(ctx, cmd.Encode()); err != nil {
		s.cfg.Logger.Debug("could not release markers", "err", err)
	}
}
