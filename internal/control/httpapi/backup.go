package httpapi

import (
	"context"
	"log/slog"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/backup"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
)

// backupHandlers take backups, one at a time.
type backupHandlers struct {
	reads  reader
	node   *node.Dir
	logger *slog.Logger
}

func addBackupEndpoints(r *router, p Parts) {
	h := &backupHandlers{reads: newReader(p), node: p.Node, logger: p.Logger}
	register(r, h.getBackup, endpoint{
		route: "GET /v1/backup", who: Admins,
		id: "get-backup", summary: "Take a backup, which holds the cluster's secrets",
		atOnce: 1,
	})
}

func (h *backupHandlers) getBackup(ctx context.Context, _ *struct{}) (*found[api.Backup], error) {
	if err := h.reads.confirmLatest(ctx); err != nil {
		return nil, err
	}
	var snap *intent.Snapshot
	var info api.BackupInfo
	problem := h.reads.readAsCaller(ctx, func(state *intent.State) *api.Problem {
		counts := state.Counts()
		snap, info = state.Snapshot(), api.BackupInfo{Seq: uint64(state.Seq()), Tenants: counts.Tenants, Hosts: counts.Hosts, VMs: counts.VMs}
		return nil
	})
	if problem != nil {
		return nil, failure(problem)
	}
	h.logger.Info("a backup was taken", "by", callerOf(ctx).Name, "seq", info.Seq)
	return &found[api.Backup]{backup.Of(h.node, snap, info)}, nil
}
