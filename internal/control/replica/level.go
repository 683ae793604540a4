package replica

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/store"
)

// This file keeps out of the log what the cluster's level does not allow.

// Level returns the cluster's level as far as this server has applied the log. It may have risen since.
func (m *Machine) Level() level.Level { return level.Level(m.knownLevel.Load()) }

// LevelOnceKnown is zero while the server may be replaying the part of the log from before an upgrade.
func (r *Replica) LevelOnceKnown() level.Level {
	caughtUp := r.caughtUp.Load()
	if known := r.Machine.Level(); caughtUp || known == level.Highest {
		return known
	}
	return 0
}

// RequireLevel returns an error for WriteFailure, unless the cluster's level allows a command.
func (r *Replica) RequireLevel(ctx context.Context, cmd intent.Command) error {
	if known := r.Machine.Level(); known == level.Highest || cmd.Needs() <= known {
		return nil
	}
	if err := r.Barrier(ctx); ProblemIn(err) != nil {
		return err
	} else if err != nil {
		return store.ErrNoMajority
	}
	if token := r.Machine.Keyring().Find(cmd.By); token != nil && !token.Good(time.Now()) { // the barrier has brought its revocation
		return token.Check(time.Now())
	}
	if problem := intent.CheckLevel(cmd.Needs(), r.Machine.Level()); problem != nil {
		return problem
	}
	return nil
}
