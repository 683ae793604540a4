package control

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/store"
)

// This file keeps out of the log what the cluster's level does not allow.

// level returns the cluster's level as far as this server has applied the log. It may have risen since.
func (m *machine) level() level.Level { return level.Level(m.knownLevel.Load()) }

// levelOnceKnown is zero while the server may be replaying the part of the log from before an upgrade.
func (r *localReplica) levelOnceKnown() level.Level {
	caughtUp := r.caughtUp.Load()
	if known := r.machine.level(); caughtUp || known == level.Highest {
		return known
	}
	return 0
}

// requireLevel returns an error for writeFailure, unless the cluster's level allows a command.
func (r *localReplica) requireLevel(ctx context.Context, cmd intent.Command) error {
	if known := r.machine.level(); known == level.Highest || cmd.Needs() <= known {
		return nil
	}
	if err := r.barrier(ctx); problemIn(err) != nil {
		return err
	} else if err != nil {
		return store.ErrNoMajority
	}
	if token := r.machine.currentKeyring().Find(cmd.By); token != nil && !token.Good(time.Now()) { // the barrier has brought its revocation
		return token.Check(time.Now())
	}
	if problem := intent.CheckLevel(cmd.Needs(), r.machine.level()); problem != nil {
		return problem
	}
	return nil
}
