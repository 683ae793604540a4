package store

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/link"
)

// A server that cannot apply the log passes on to the leader not only a write, but also the wait for its effect.

// A Wait is exported for net/rpc's sake. To the store, what it is for is only bytes.
type Wait struct {
	For   []byte
	Limit time.Duration
}

// longestWait bounds a wait whose caller has no deadline.
const longestWait = 2 * patience

// AwaitAtLeader returns what Config.Await returns on the leader. A leader of the previous release gives an error.
func (s *Store) AwaitAtLeader(ctx context.Context, what []byte) (bool, error) {
	wait := Wait{what, longestWait}
	if deadline, has := ctx.Deadline(); has {
		wait.Limit = time.Until(deadline)
	}
	return link.Call[bool](ctx, s.mesh.Named(s.Leader()), "Await", wait)
}

// Await answers AwaitAtLeader.
func (v service) Await(wait Wait, ended *bool) error {
	ctx, cancel := context.WithTimeout(v.store.ctx, min(wait.Limit, longestWait))
	defer cancel()
	*ended = v.store.await != nil && v.store.await(ctx, wait.For)
	return nil
}
