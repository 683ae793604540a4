package httpapi

import (
	"context"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/writes"
)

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

// drainHandlers let an operator empty a host for planned work.
type drainHandlers struct {
	reads  reader
	writer *writes.Writer
}

func addDrainEndpoints(r *router, p Parts) {
	h := &drainHandlers{reads: newReader(p), writer: p.Writer}
	register(r, h.write(api.Drain), endpoint{
		route: "POST /v1/hosts/{host}/drain", who: Admins,
		id: "drain-host", summary: "Let no more VMs come to a host",
	})
	register(r, h.write(api.Undrain), endpoint{
		route: "POST /v1/hosts/{host}/undrain", who: Admins,
		id: "undrain-host", summary: "Let VMs come to a host again",
	})
	register(r, h.listHostVMs, endpoint{
		route: "GET /v1/hosts/{host}/vms", who: Readers, memory: pageMemory,
		id: "list-host-vms", summary: "List a host's VMs, by TENANT/VM",
	})
}

func (h *drainHandlers) write(verb api.Verb) func(context.Context, *drainHost) (*saved[api.Registration], error) {
	return func(ctx context.Context, in *drainHost) (*saved[api.Registration], error) {
		r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: verb, Host: in.Host})
		return &saved[api.Registration]{r.Status, r.Host}, err
	}
}

func (h *drainHandlers) listHostVMs(ctx context.Context, in *listHostVMs) (*found[api.Page[api.VM]], error) {
	if problem := intent.CheckName("host", in.Host); problem != nil {
		return nil, failure(problem)
	}
	list, err := latest(ctx, h.reads, func(state *intent.State) (intent.HostVMs, *api.Problem) { return state.VMsOn(in.Host) })
	if err != nil {
		return nil, err
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	return &found[api.Page[api.VM]]{list.Body.Page(in.After, in.Limit)}, nil
}
