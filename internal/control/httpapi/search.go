package httpapi

import (
	"context"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

type searchQuery struct {
	Q string `query:"q" required:"true" minLength:"1" maxLength:"200" doc:"Words that must all match: part of a name, the start of an address, or a VM's tenant or host."`
}

// searchHandlers find tenants, hosts and VMs.
type searchHandlers struct {
	reads   reader
	replica *replica.Replica
	turn    chan struct{} // a lock, so that searches never take more than one processor
}

func addSearchEndpoints(r *router, p Parts) {
	h := &searchHandlers{reads: newReader(p), replica: p.Replica, turn: make(chan struct{}, 1)}
	register(r, h.search, endpoint{
		route: "GET /v1/search", who: Readers,
		id: "search", summary: "Find tenants, hosts and VMs by name or address",
	})
}

func (h *searchHandlers) search(ctx context.Context, in *searchQuery) (*found[api.Found], error) {
	if _, err := h.reads.maySeeVMs(ctx, replica.RequestLimit); err != nil {
		return nil, err
	}
	select {
	case h.turn <- struct{}{}:
		defer func() { <-h.turn }()
		return h.searchSnapshot(ctx, in)
	case <-ctx.Done():
		return nil, failure(replica.Overloaded("this server has too many searches under way"))
	}
}

// searchSnapshot reads a snapshot, so writes go on meanwhile.
func (h *searchHandlers) searchSnapshot(ctx context.Context, in *searchQuery) (*found[api.Found], error) {
	if problem := h.replica.CheckNotRolledBack(); problem != nil {
		return nil, failure(problem)
	}
	var snap *intent.Snapshot
	problem := h.reads.readAsCaller(ctx, func(state *intent.State) *api.Problem {
		snap = state.Snapshot()
		return nil
	})
	if problem != nil {
		return nil, failure(problem)
	}
	return &found[api.Found]{snap.Search(in.Q)}, nil
}
