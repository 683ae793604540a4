package control

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
)

type searchQuery struct {
	Q string `query:"q" required:"true" minLength:"1" maxLength:"200" doc:"Words that must all match: part of a name, the start of an address, or a VM's tenant or host."`
}

func (s *server) addSearch(v1 huma.API) {
	search := operation(http.MethodGet, "/v1/search", "search", "Find tenants, hosts and VMs by name or address")
	search.Middlewares = huma.Middlewares{takingTurns(1)} // so that searches never take more than one processor
	huma.Register(v1, search, s.search)
}

// search reads a snapshot, so writes go on meanwhile.
func (s *server) search(ctx context.Context, in *searchQuery) (*found[api.Found], error) {
	if ctx.Err() != nil {
		return nil, failure(overloaded("this server has too many searches under way"))
	}
	if err := s.refuseOlderHistory(); err != nil {
		return nil, err
	}
	return &found[api.Found]{s.machine.snapshot().Search(in.Q)}, nil
}
