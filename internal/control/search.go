package control

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

type searchQuery struct {
	Q string `query:"q" required:"true" minLength:"1" maxLength:"200" doc:"Words that must all match: part of a name, the start of an address, or a VM's tenant or host."`
}

func (s *server) addSearch(v1 huma.API) {
	search := operation(http.MethodGet, "/v1/search", "search", "Find tenants, hosts and VMs by name or address")
	turn := make(chan struct{}, 1) // so that searches never take more than one processor
	huma.Register(v1, search, func(ctx context.Context, in *searchQuery) (*found[api.Found], error) {
		if _, err := s.maySeeVMs(ctx, requestLimit); err != nil {
			return nil, err
		}
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
			return s.search(ctx, in)
		case <-ctx.Done():
			return nil, failure(overloaded("this server has too many searches under way"))
		}
	})
}

// search reads a snapshot, so writes go on meanwhile.
func (s *server) search(ctx context.Context, in *searchQuery) (*found[api.Found], error) {
	if err := s.refuseOlderHistory(); err != nil {
		return nil, err
	}
	var snap *intent.Snapshot
	problem := s.readAsCaller(ctx, func(state *intent.State) *api.Problem {
		snap = state.Snapshot()
		return nil
	})
	if problem != nil {
		return nil, failure(problem)
	}
	return &found[api.Found]{snap.Search(in.Q)}, nil
}
