package httpapi

import (
	"cmp"
	"context"
	"fmt"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/writes"
)

// VMPath names a VM.
type VMPath struct {
	TenantPath
	VM string `path:"vm"`
}

type listVMs struct {
	TenantPath
	Paging
}

type (
	startVM struct {
		TenantPath
		WriteOptions
		Body struct {
			Name    string        `json:"name"`
			Host    string        `json:"host"`
			Address given[string] `json:"address,omitzero" minLength:"1" doc:"Leave it out to get one from the host's block."`
			MAC     given[string] `json:"mac,omitzero" minLength:"1" doc:"The address that the VM's own interface has, like 52:54:00:12:34:56. Leave it out to get the one that goes with the port."`
			Port    given[string] `json:"port,omitzero" minLength:"1" doc:"Only with an admin's token: the name that Perch once gave the VM's tap or veth, as before a restore. Leave it out to get a new one."`

			Groups    given[api.List] `json:"groups,omitzero" nullable:"false" doc:"The security groups that it is in from its first packet. Leave it out for a VM that is open within its tenant."`
			Untracked given[bool]     `json:"untracked,omitzero" doc:"Remember none of its flows, so that replies need rules too."`
		}
	}
	moveVM struct {
		VMPath
		WriteOptions
		Body struct {
			Host string `json:"host"`
		}
	}
	parkVM struct {
		VMPath
		WriteOptions
	}
	stopVM struct {
		VMPath
		WriteOptions
	}
)

// Resolve implements huma.Resolver. Only its groups may take a start past the usual size of a body.
func (in *startVM) Resolve(ctx huma.Context) []error {
	if r, _ := humago.Unwrap(ctx); r.ContentLength-int64(in.Body.Groups.size) > DefaultMaxBody {
		return []error{failure(tooLarge())}
	}
	return in.WriteOptions.Resolve(ctx)
}

type foundVM struct {
	ETag string `header:"ETag" doc:"The VM's seq, as If-Match takes it."`
	Body api.VM
}

// vmHandlers start, read, move, park and stop VMs.
type vmHandlers struct {
	reads  reader
	writer *writes.Writer
}

func addVMEndpoints(r *router, p Parts) {
	h := &vmHandlers{reads: newReader(p), writer: p.Writer}
	register(r, h.listVMs, endpoint{
		route: "GET /v1/tenants/{tenant}/vms", who: Tenants, memory: pageMemory,
		id: "list-vms", summary: "List a tenant's VMs",
	})
	register(r, h.getVM, endpoint{
		route: "GET /v1/tenants/{tenant}/vms/{vm}", who: Tenants, memory: noMemory,
		id: "get-vm", summary: "Read a VM",
	})
	register(r, h.startVM, endpoint{
		route: "POST /v1/tenants/{tenant}/vms", who: Tenants, maxBody: maxVMBody,
		id: "start-vm", summary: "Start a VM",
	})
	register(r, h.moveVM, endpoint{
		route: "POST /v1/tenants/{tenant}/vms/{vm}/move", who: Tenants,
		id: "move-vm", summary: "Move a VM, or bring back one that is parked",
	})
	register(r, h.parkVM, endpoint{
		route: "POST /v1/tenants/{tenant}/vms/{vm}/park", who: Tenants,
		id: "park-vm", summary: "Take a VM off its host, and keep its address, port and MAC",
	})
	register(r, h.stopVM, endpoint{
		route: "DELETE /v1/tenants/{tenant}/vms/{vm}", who: Tenants,
		id: "stop-vm", summary: "Stop a VM",
	})
}

func (h *vmHandlers) listVMs(ctx context.Context, in *listVMs) (*found[api.Page[api.VM]], error) {
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	}
	list, err := latest(ctx, h.reads, func(state *intent.State) (intent.VMList, *api.Problem) { return state.VMs(in.Tenant) })
	if err != nil {
		return nil, err
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	return &found[api.Page[api.VM]]{list.Body.Page(in.After, in.Limit)}, nil
}

func (h *vmHandlers) getVM(ctx context.Context, in *VMPath) (*foundVM, error) {
	if problem := cmp.Or(intent.CheckName("tenant", in.Tenant), intent.CheckName("VM", in.VM)); problem != nil {
		return nil, failure(problem)
	}
	vm, err := latest(ctx, h.reads, func(state *intent.State) (api.VM, *api.Problem) {
		if problem := state.CheckMeantFor(callerOf(ctx), infoOf(ctx).host.ticketFor(in.Tenant, in.VM), in.Tenant, in.VM); problem != nil {
			return api.VM{}, problem
		}
		return state.VM(in.Tenant, in.VM)
	})
	if err != nil {
		return nil, err
	}
	return &foundVM{ETag: fmt.Sprintf(`"%d"`, vm.Body.Seq), Body: vm.Body}, nil
}

func (h *vmHandlers) startVM(ctx context.Context, in *startVM) (*saved[api.Change], error) {
	r, err := writeGiven(ctx, h.writer, in.WriteOptions, Op{
		Op:      api.Op{Verb: api.Start, Tenant: in.Tenant, VM: in.Body.Name, Host: in.Body.Host},
		Address: in.Body.Address, Port: in.Body.Port, MAC: in.Body.MAC,
		Groups: in.Body.Groups, Untracked: in.Body.Untracked,
	})
	return &saved[api.Change]{r.Status, r.VM}, err
}

func (h *vmHandlers) moveVM(ctx context.Context, in *moveVM) (*saved[api.Change], error) {
	r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: api.Move, Tenant: in.Tenant, VM: in.VM, Host: in.Body.Host})
	return &saved[api.Change]{r.Status, r.VM}, err
}

func (h *vmHandlers) parkVM(ctx context.Context, in *parkVM) (*saved[api.Change], error) {
	r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: api.Park, Tenant: in.Tenant, VM: in.VM})
	return &saved[api.Change]{r.Status, r.VM}, err
}

func (h *vmHandlers) stopVM(ctx context.Context, in *stopVM) (*saved[api.Change], error) {
	r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: api.Stop, Tenant: in.Tenant, VM: in.VM})
	return &saved[api.Change]{r.Status, r.VM}, err
}
