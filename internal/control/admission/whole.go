package admission

import (
	"context"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// CommitWhole is Commit for ops that must be one command. They wait until their
// tenants' pace has let the last slice go, and then enter the log together.
func (g *Gate) CommitWhole(ctx context.Context, ops []intent.Op, propose Propose) (intent.Reply, error) {
	propose = g.timed(propose)
	waiting := len(ops)
	return g.commit(ctx, ops, true, func(ctx context.Context, slice []intent.Op) (intent.Reply, error) {
		waiting -= len(slice)
		if waiting > 0 {
			return intent.Reply{}, nil
		}
		return propose(ctx, ops)
	})
}
