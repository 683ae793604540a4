package control

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/backup"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

func (s *server) addBackup(v1 huma.API) {
	op := operation(http.MethodGet, "/v1/backup", "get-backup", "Take a backup, which holds the cluster's secrets")
	op.Middlewares = huma.Middlewares{takingTurns(1)}
	huma.Register(v1, op, s.getBackup)
}

func (s *server) getBackup(ctx context.Context, _ *struct{}) (*found[api.Backup], error) {
	if err := s.current(ctx); err != nil {
		return nil, err
	}
	var snap *intent.Snapshot
	var info api.BackupInfo
	problem := s.readAsCaller(ctx, func(state *intent.State) *api.Problem {
		counts := state.Counts()
		snap, info = state.Snapshot(), api.BackupInfo{Seq: uint64(state.Seq()), Tenants: counts.Tenants, Hosts: counts.Hosts, VMs: counts.VMs}
		return nil
	})
	if problem != nil {
		return nil, failure(problem)
	}
	s.cfg.Logger.Info("a backup was taken", "by", callerOf(ctx).Name, "seq", info.Seq)
	return &found[api.Backup]{backup.Of(s.cfg.Node, snap, info)}, nil
}
