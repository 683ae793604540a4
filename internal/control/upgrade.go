package control

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node/settings"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
)

type finishUpgrade struct {
	WriteOptions
	Body *struct{} // so that a field, such as a level or a request for a dry run, is refused and not ignored
}

// upgradeEndpoints reads and raises the cluster's level.
type upgradeEndpoints struct{ server *server }

func (e upgradeEndpoints) addTo(v1 huma.API) {
	huma.Register(v1, operation(http.MethodGet, "/v1/version", "get-version", "Read this server's release, and the cluster's level"), e.getVersion)
	huma.Register(v1, operation(http.MethodPost, "/v1/upgrade/finish", "finish-upgrade", "Raise the cluster's level, after which no node can go back"), e.finish)
}

func versionAt(l level.Level) api.Version {
	return api.Version{Version: settings.Version(), Level: int(l)}
}

func (e upgradeEndpoints) getVersion(ctx context.Context, _ *struct{}) (*found[api.Version], error) {
	if known := e.server.machine.level(); known == level.Highest { // it cannot have risen, so no majority is asked
		return &found[api.Version]{versionAt(known)}, nil
	}
	return latest(ctx, e.server, func(state *intent.State) (api.Version, *api.Problem) { return versionAt(state.Level()), nil })
}

// finish keeps no idempotency key, since a repeat finds the level raised and does nothing.
//
// A node may be taken back between the check and the commit. It is then like any that was away: a
// control server stops at the command, and a reflector or a host is refused until it is upgraded.
func (e upgradeEndpoints) finish(ctx context.Context, in *finishUpgrade) (*saved[api.Version], error) {
	s := e.server
	if in.IfMatch != "" {
		return nil, failure(intent.Refusal(http.StatusPreconditionFailed, api.CodeSeqMismatch, "an upgrade has no seq to match: leave out If-Match"))
	}
	if problem := intent.CheckKey(in.Key); problem != nil {
		return nil, failure(problem)
	}
	if err := s.current(ctx); err != nil { // for the latest members and hosts, too
		return nil, err
	}
	if s.machine.level() < level.Highest {
		if problem := e.raise(ctx, level.Highest); problem != nil {
			return nil, failure(problem)
		}
	}
	status := http.StatusOK
	if in.Wait != "" && !s.fleet.await(ctx, s.machine.seq()) {
		status = http.StatusAccepted
	}
	return &saved[api.Version]{status, new(versionAt(level.Highest))}, nil
}

func (e upgradeEndpoints) raise(ctx context.Context, to level.Level) *api.Problem {
	s := e.server
	if obstacles := e.awaitObstacles(ctx, to); len(obstacles) > 0 {
		return intent.Refusal(http.StatusConflict, api.CodeNodeTooOld,
			"the cluster stays at level %d, because %s: run the new release on each, or remove those that are gone for good, and try again",
			s.machine.level(), strings.Join(obstacles, "; "))
	}
	cmd := s.command(ctx)
	cmd.Raise = to
	reply, err := s.propose(ctx, cmd)
	if err != nil {
		return writeFailure(err)
	}
	if reply.Problem == nil {
		s.cfg.Logger.Info("finished the upgrade", "cluster_level", to, "by", callerOf(ctx).Name)
	}
	return reply.Problem
}

// awaitObstacles is server.tooOld, once each host that has lost its sessions has had its hold time to return.
func (e upgradeEndpoints) awaitObstacles(ctx context.Context, to level.Level) []string {
	ctx, cancel := context.WithTimeout(ctx, liveness.Hold+liveness.Keepalive)
	defer cancel()
	for {
		obstacles, undecided := e.server.tooOld(to)
		if !undecided {
			return obstacles
		}
		select {
		case <-time.After(liveness.Keepalive / 5):
		case <-ctx.Done():
			return obstacles
		}
	}
}
