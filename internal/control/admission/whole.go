package admission

import (
	"context"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// asOneCommand has ops wait until their tenants' pace has let the last slice go, and then enter the log together.
func asOneCommand(ops []intent.Op, propose Propose) Propose {
	waiting := len(ops)
	return func(ctx context.Context, slice []intent.Op) (intent.Reply, error) {
		waiting -= len(slice)
		if waiting > 0 {
			return intent.Reply{}, nil
		}
		return propose(ctx, ops)
	}
}
