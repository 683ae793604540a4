package httpapi

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/health"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/writes"
	"github.com/kestrel-mobile/perch/internal/node/settings"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
)

type finishUpgrade struct {
	WriteOptions
	Body *struct{} // so that a field, such as a level or a request for a dry run, is refused and not ignored
}

// upgradeHandlers read and raise the cluster's level.
type upgradeHandlers struct {
	reads   reader
	writer  *writes.Writer
	machine *replica.Machine
	fleet   *fleet.Fleet
	health  *health.Checker
	logger  *slog.Logger
}

func addUpgradeEndpoints(r *router, p Parts) {
	h := &upgradeHandlers{reads: newReader(p), writer: p.Writer, machine: p.Replica.Machine, fleet: p.Fleet, health: p.Health, logger: p.Logger}
	register(r, h.getVersion, endpoint{
		route: "GET /v1/version", who: Tenants,
		id: "get-version", summary: "Read this server's release, and the cluster's level",
	})
	register(r, h.finish, endpoint{
		route: "POST /v1/upgrade/finish", who: Admins,
		id: "finish-upgrade", summary: "Raise the cluster's level, after which no node can go back",
	})
}

func versionAt(l level.Level) api.Version {
	return api.Version{Version: settings.Version(), Level: int(l)}
}

func (h *upgradeHandlers) getVersion(ctx context.Context, _ *struct{}) (*found[api.Version], error) {
	if known := h.machine.Level(); known == level.Highest { // it cannot have risen, so no majority is asked
		return &found[api.Version]{versionAt(known)}, nil
	}
	if err := h.reads.confirm(ctx); err != nil { // not confirmLatest: whoever replaces dead reflectors needs the version
		return nil, err
	}
	return current(ctx, h.reads, func(state *intent.State) (api.Version, *api.Problem) { return versionAt(state.Level()), nil })
}

// finish keeps no idempotency key, since a repeat finds the level raised and does nothing.
//
// A node may be taken back between the check and the commit. It is then like any that was away: a
// control server stops at the command, and a reflector or a host is refused until it is upgraded.
func (h *upgradeHandlers) finish(ctx context.Context, in *finishUpgrade) (*saved[api.Version], error) {
	if in.IfMatch != "" {
		return nil, failure(intent.Refusal(http.StatusPreconditionFailed, api.CodeSeqMismatch, "an upgrade has no seq to match: leave out If-Match"))
	}
	if problem := intent.CheckKey(in.Key); problem != nil {
		return nil, failure(problem)
	}
	if err := h.reads.confirm(ctx); err != nil { // for the latest members and hosts, too
		return nil, err
	}
	if h.machine.Level() < level.Highest {
		if problem := h.raise(ctx, level.Highest); problem != nil {
			return nil, failure(problem)
		}
	}
	status := http.StatusOK
	if in.Wait != "" && !h.fleet.Await(ctx, h.machine.Seq()) {
		status = http.StatusAccepted
	}
	return &saved[api.Version]{status, new(versionAt(level.Highest))}, nil
}

func (h *upgradeHandlers) raise(ctx context.Context, to level.Level) *api.Problem {
	if obstacles := h.awaitObstacles(ctx, to); len(obstacles) > 0 {
		return intent.Refusal(http.StatusConflict, api.CodeNodeTooOld,
			"the cluster stays at level %d, because %s: run the new release on each, or remove those that are gone for good, and try again",
			h.machine.Level(), strings.Join(obstacles, "; "))
	}
	reply, err := h.writer.Propose(ctx, authorOf(ctx), intent.Command{Raise: to})
	if err != nil {
		return replica.WriteFailure(err)
	}
	if reply.Problem == nil {
		h.logger.Info("finished the upgrade", "cluster_level", to, "by", callerOf(ctx).Name)
	}
	return reply.Problem
}

// awaitObstacles is health.Checker.TooOld, once each host that has lost its sessions has had its hold time to return.
func (h *upgradeHandlers) awaitObstacles(ctx context.Context, to level.Level) []string {
	ctx, cancel := context.WithTimeout(ctx, liveness.Hold+liveness.Keepalive)
	defer cancel()
	for {
		obstacles, undecided := h.health.TooOld(to)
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
