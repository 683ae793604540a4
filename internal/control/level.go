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
func (s *server) levelOnceKnown() level.Level {
	caughtUp := s.caughtUp.Load()
	if known := s.machine.level(); caughtUp || known == level.Highest {
		return known
	}
	return 0
}

// requireLevel returns an error for writeFailure, unless the cluster's level allows a command.
func (s *server) requireLevel(ctx context.Context, cmd intent.Command) error {
	if known := s.machine.level(); known == level.Highest || cmd.Needs() <= known {
		return nil
	}
	if err := s.barrier(ctx); problemIn(err) != nil {
		return err
	} else if err != nil {
		return store.ErrNoMajority
	}
	if token := s.token(cmd.By); token != nil && !token.Good(time.Now()) { // the barrier has brought its revocation
		return token.Check(time.Now())
	}
	if problem := intent.CheckLevel(cmd.Needs(), s.machine.level()); problem != nil {
		return problem
	}
	return nil
}

// foundingLevel returns the level that a new cluster begins at, or zero if the log has been begun.
// The first release raised no level, so a log that it began replays at level 10.
func (l *checkedLog) foundingLevel(ctx context.Context) (level.Level, error) {
	isBlank := func() (blank bool) {
		l.machine.read(func(state *intent.State) { blank = state.IsBlank() })
		return blank
	}
	if !isBlank() {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	if err := l.replicatedLog.Barrier(ctx); err != nil || !isBlank() {
		return 0, err
	}
	return level.Highest, nil
}
