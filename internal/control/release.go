package control

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/intent"
)

// Releases go in small steps, as each one is fed to every host, ahead of changes
// that someone waits for. The largest allows 10,000 a second, which is the stops
// of a cluster at its highest rate.
const (
	releaseTick  = 250 * time.Millisecond
	leastRelease = 40
	mostRelease  = 64 * leastRelease
)

// releaseStep returns how many markers to release now, of those made before a
// time. The step doubles with each span by which the oldest is overdue, so the
// markers of a mass stop trickle out, and yet a steady flood of them is kept up with.
func releaseStep(hasMarkerBefore func(time.Time) bool, before time.Time, span time.Duration) (step uint32) {
	for ; step < mostRelease && hasMarkerBefore(before); before = before.Add(-span) {
		step = max(2*step, leastRelease)
	}
	return step
}

// release has the leader propose the release of the markers that are due. It is
// never urgent, so it gives way to clients, and a failure waits for the next tick.
func (s *server) release(ctx context.Context) {
	after := s.cfg.ReleaseAfter
	if unconfirmed, window := s.admission.Backlog(); after == 0 || !s.store.IsLeader() || unconfirmed > window*4/5 {
		return
	}
	// A marker bears the time of its proposal by another clock, and its client
	// counts from the answer. Better late than early.
	now := time.Now()
	before := now.Add(-after - min(after/10, 10*time.Second))
	var step uint32
	s.machine.read(func(state *intent.State) { step = releaseStep(state.HasMarkerBefore, before, after/20) })
	if step == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	cmd := intent.Command{At: now, Release: step, ReleaseBefore: before}
	if _, err := s.store.Propose(ctx, cmd.Encode()); err != nil {
		s.cfg.Logger.Debug("could not release markers", "err", err)
	}
}
