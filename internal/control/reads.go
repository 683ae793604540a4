package control

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// Paging selects part of a list.
type Paging struct {
	After string `query:"after" doc:"List the names that come after this one."`
	Limit int    `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
}

type listVMs struct {
	TenantPath
	Paging
}

// found answers a read.
type found[T any] struct{ Body T }

type foundVM struct {
	ETag string `header:"ETag" doc:"The VM's seq, as If-Match takes it."`
	Body api.VM
}

func (s *server) addReads(v1 huma.API) {
	huma.Register(v1, operation(http.MethodGet, "/v1/status", "get-status", "See the cluster as this server does"), s.getStatus)
	huma.Register(v1, operation(http.MethodGet, "/v1/series", "get-series", "See the last ten minutes' changes, and their time to the last host"), s.getSeries)
	huma.Register(v1, operation(http.MethodGet, "/v1/tenants", "list-tenants", "List the tenants"), s.listTenants)
	huma.Register(v1, operation(http.MethodGet, "/v1/tenants/{tenant}", "get-tenant", "Read a tenant"), s.getTenant)
	huma.Register(v1, operation(http.MethodGet, "/v1/tenants/{tenant}/vms", "list-vms", "List a tenant's VMs"), s.listVMs)
	huma.Register(v1, operation(http.MethodGet, "/v1/tenants/{tenant}/vms/{vm}", "get-vm", "Read a VM"), s.getVM)
	huma.Register(v1, operation(http.MethodGet, "/v1/hosts", "list-hosts", "List the hosts"), s.listHosts)
	huma.Register(v1, operation(http.MethodGet, "/v1/hosts/{host}", "get-host", "Read a host"), s.getHost)
}

// latest reads linearizably: from a state that has every write acknowledged before the call.
func latest[T any](ctx context.Context, s *server, read func(*intent.State) (T, *api.Problem)) (*found[T], error) {
	if err := s.current(ctx); err != nil {
		return nil, err
	}
	var answer found[T]
	problem := s.readAsCaller(ctx, func(state *intent.State) (problem *api.Problem) {
		answer.Body, problem = read(state)
		return problem
	})
	return &answer, failure(problem)
}

// local reads this server's state, however far that has come.
func local[T any](s *server, read func(*intent.State) (T, *api.Problem)) (*found[T], error) {
	var answer found[T]
	var problem *api.Problem
	s.machine.read(func(state *intent.State) { answer.Body, problem = read(state) })
	return &answer, failure(problem)
}

func (s *server) getTenant(ctx context.Context, in *TenantPath) (*found[api.Tenant], error) {
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	}
	return latest(ctx, s, func(state *intent.State) (api.Tenant, *api.Problem) { return state.Tenant(in.Tenant) })
}

func (s *server) listTenants(ctx context.Context, in *Paging) (*found[api.Page[api.Tenant]], error) {
	return latest(ctx, s, func(state *intent.State) (api.Page[api.Tenant], *api.Problem) {
		own := callerOf(ctx).Tenant
		if own == "" {
			return state.Tenants(in.After, in.Limit), nil
		}
		page := api.Page[api.Tenant]{Items: []api.Tenant{}}
		if t, problem := state.Tenant(own); problem == nil && own > in.After {
			page.Items = append(page.Items, t)
		}
		return page, nil
	})
}

func (s *server) getVM(ctx context.Context, in *VMPath) (*foundVM, error) {
	if problem := cmp.Or(intent.CheckName("tenant", in.Tenant), intent.CheckName("VM", in.VM)); problem != nil {
		return nil, failure(problem)
	}
	vm, err := latest(ctx, s, func(state *intent.State) (api.VM, *api.Problem) { return state.VM(in.Tenant, in.VM) })
	if err != nil {
		return nil, err
	}
	return &foundVM{ETag: fmt.Sprintf(`"%d"`, vm.Body.Seq), Body: vm.Body}, nil
}

func (s *server) listVMs(ctx context.Context, in *listVMs) (*found[api.Page[api.VM]], error) {
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	}
	list, err := latest(ctx, s, func(state *intent.State) (intent.VMList, *api.Problem) { return state.VMs(in.Tenant) })
	if err != nil {
		return nil, err
	}
	if err := s.takeTurn(ctx); err != nil {
		return nil, err
	}
	return &found[api.Page[api.VM]]{list.Body.Page(in.After, in.Limit)}, nil
}

// The reads below are what an operator needs most when the majority is lost, so
// they do without one wherever that cannot make them wrong.

func (s *server) getStatus(context.Context, *struct{}) (*found[api.Status], error) {
	return &found[api.Status]{s.status()}, nil
}

func (s *server) status() api.Status {
	status, counts := s.fleet.status(s.machine.seq()), s.machine.counts()
	status.Server, status.Leader, status.Waiting = s.name, s.store.Leader(), s.store.Waiting()
	status.Tenants, status.VMs, status.Markers, status.ShareBits = counts.Tenants, counts.VMs, counts.Markers, counts.ShareBits
	status.RestartWaitsFor = s.store.RestartWaitsFor()
	status.TakeNoNotes = append(s.store.TakeNoNotes(), s.undialled.lasting(controlsDialWithin, time.Now())...)
	status.Rollback = s.machine.rollback()
	return status
}

func (s *server) getHost(ctx context.Context, in *HostPath) (*found[api.Host], error) {
	host, err := s.registration(ctx, in.Host)
	if err != nil {
		return nil, err
	}
	return &found[api.Host]{s.fleet.describe(host)}, nil
}

// registration finds a host. A host that has just been removed may linger, as in
// the list; the answer that there is none, or one from an old disk, needs a barrier.
func (s *server) registration(ctx context.Context, name string) (api.Registration, error) {
	if problem := intent.CheckName("host", name); problem != nil {
		return api.Registration{}, failure(problem)
	}
	read := func(state *intent.State) (api.Registration, *api.Problem) { return state.Host(name) }
	host, err := local(s, read)
	if err != nil || !s.caughtUp.Load() {
		if host, err = latest(ctx, s, read); err != nil {
			return api.Registration{}, err
		}
	}
	return host.Body, nil
}

func (s *server) listHosts(ctx context.Context, in *Paging) (*found[api.Page[api.Host]], error) {
	if !s.caughtUp.Load() {
		if err := s.current(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.takeTurn(ctx); err != nil {
		return nil, err
	}
	var registered api.Page[api.Registration]
	s.machine.read(func(state *intent.State) { registered = state.Hosts(in.After, in.Limit) })
	page := api.Page[api.Host]{Items: make([]api.Host, len(registered.Items)), Next: registered.Next}
	for i, host := range registered.Items {
		page.Items[i] = s.fleet.describe(host)
	}
	return &found[api.Page[api.Host]]{page}, nil
}

func (s *server) getSeries(context.Context, *struct{}) (*found[api.Series], error) {
	recent := s.series.Recent(time.Now())
	recent.Server = s.name
	return &found[api.Series]{recent}, nil
}
