package replica

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// recordAwayMembers has the leader tell the log which members it cannot reach, until ctx ends. The state then keeps the sums
// by which they could show a lost change. That is due only after thousands of changes, so most faults cost no command.
func (r *Replica) recordAwayMembers(ctx context.Context) {
	looked := r.Machine.Checkpoint()
	wake.Every(ctx, time.Second, func() {
		now := r.Machine.Checkpoint()
		if now.Seq.Epoch() != looked.Seq.Epoch() {
			looked = now
		}
		if now.Step() >= looked.Step()+intent.AwayEvery && r.proposeAwayMembers(ctx) == nil {
			looked = now
		}
	})
}

func (r *Replica) proposeAwayMembers(ctx context.Context) error {
	if !r.Log.IsLeader() || r.Machine.Level() < level.L12 {
		return nil
	}
	away := slices.Concat(r.Log.Unreached(), r.Log.UnreachedWitnesses())
	slices.Sort(away)
	var isKnown bool
	r.Machine.Read(func(s *intent.State) { isKnown = slices.Equal(s.AwayMembers(), away) })
	if isKnown {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, RequestLimit)
	defer cancel()
	_, err := r.Propose(ctx, intent.Command{At: time.Now(), Away: &away})
	return err
}
