package control

import (
	"context"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the requests by which an operator empties a host for planned work.

type (
	drainHost struct {
		HostPath
		WriteOptions
	}
	listHostVMs struct {
		HostPath
		Paging
	}
)

func (s *server) addDrain(v1 huma.API) {
	write := func(verb api.Verb) func(context.Context, *drainHost) (*saved[api.Registration], error) {
		return func(ctx context.Context, in *drainHost) (*saved[api.Registration], error) {
			r, err := s.writeOne(ctx, in.WriteOptions, api.Op{Verb: verb, Host: in.Host})
			return &saved[api.Registration]{r.Status, r.Host}, err
		}
	}
	huma.Register(v1, operation(http.MethodPost, "/v1/hosts/{host}/drain", "drain-host", "Let no more VMs come to a host"), write(api.Drain))
	huma.Register(v1, operation(http.MethodPost, "/v1/hosts/{host}/undrain", "undrain-host", "Let VMs come to a host again"), write(api.Undrain))
	huma.Register(v1, operation(http.MethodGet, "/v1/hosts/{host}/vms", "list-host-vms", "List a host's VMs, by TENANT/VM"), s.listHostVMs)
}

func (s *server) listHostVMs(ctx context.Context, in *listHostVMs) (*found[api.Page[api.VM]], error) {
	if problem := intent.CheckName("host", in.Host); problem != nil {
		return nil, failure(problem)
	}
	list, err := latest(ctx, s, func(state *intent.State) (intent.HostVMs, *api.Problem) { return state.VMsOn(in.Host) })
	if err != nil {
		return nil, err
	}
	if err := s.takeTurn(ctx); err != nil {
		return nil, err
	}
	return &found[api.Page[api.VM]]{list.Body.Page(in.After, in.Limit)}, nil
}

// publishDrained tells the fleet which hosts need not be up, if that has changed. The machine's lock is held.
func (m *machine) publishDrained() {
	if hosts := m.state.DrainedAndEmpty(); !slices.Equal(hosts, m.drainedAndEmpty) {
		m.drainedAndEmpty = slices.Clone(hosts)
		m.fleet.mu.Lock()
		defer m.fleet.mu.Unlock()
		m.fleet.drainedAndEmpty = m.drainedAndEmpty
	}
}

func (f *fleet) isDrainedAndEmpty(h route.HostID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.drainedAndEmpty.Has(h)
}
