package httpapi

import (
	"context"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/writes"
)

type (
	setHostLimit struct {
		WriteOptions
		Body struct {
			MaxVMs uint32 `json:"max_vms" example:"1000" doc:"From 1 to 4096."`
		}
	}
	setQuota struct {
		TenantPath
		WriteOptions
		Body struct {
			MaxVMs uint32 `json:"max_vms" example:"500" doc:"0 refuses every start."`
		}
	}
	deleteQuota struct {
		TenantPath
		WriteOptions
	}
)

// limitHandlers read and set the limit of VMs on each host, and the tenants' quotas.
type limitHandlers struct {
	reads  reader
	writer *writes.Writer
}

func addLimitEndpoints(r *router, p Parts) {
	h := &limitHandlers{reads: newReader(p), writer: p.Writer}
	register(r, h.getLimits, endpoint{
		route: "GET /v1/limits", who: Readers,
		id: "get-limits", summary: "Read the limit of VMs on each host, and every quota",
	})
	register(r, h.setHostLimit, endpoint{
		route: "PUT /v1/limits/host", who: Admins,
		id: "set-host-limit", summary: "Set how many VMs each host may have",
	})
	register(r, h.getQuota, endpoint{
		route: "GET /v1/tenants/{tenant}/quota", who: Tenants, memory: noMemory,
		id: "get-quota", summary: "Read a tenant's quota, and how much of it is used",
	})
	register(r, h.setQuota, endpoint{
		route: "PUT /v1/tenants/{tenant}/quota", who: Admins,
		id: "set-quota", summary: "Set how many VMs a tenant may run",
	})
	register(r, h.deleteQuota, endpoint{
		route: "DELETE /v1/tenants/{tenant}/quota", who: Admins,
		id: "delete-quota", summary: "Remove a tenant's quota",
	})
}

func (h *limitHandlers) getLimits(ctx context.Context, _ *struct{}) (*found[api.Limits], error) {
	return latest(ctx, h.reads, func(state *intent.State) (api.Limits, *api.Problem) { return state.Limits(), nil })
}

func (h *limitHandlers) setHostLimit(ctx context.Context, in *setHostLimit) (*saved[api.Limit], error) {
	return h.write(ctx, in.WriteOptions, api.Op{Verb: api.SetHostLimit, MaxVMs: in.Body.MaxVMs})
}

func (h *limitHandlers) getQuota(ctx context.Context, in *TenantPath) (*found[api.Quota], error) {
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	}
	return latest(ctx, h.reads, func(state *intent.State) (api.Quota, *api.Problem) { return state.Quota(in.Tenant) })
}

func (h *limitHandlers) setQuota(ctx context.Context, in *setQuota) (*saved[api.Limit], error) {
	return h.write(ctx, in.WriteOptions, api.Op{Verb: api.SetQuota, Tenant: in.Tenant, MaxVMs: in.Body.MaxVMs})
}

func (h *limitHandlers) deleteQuota(ctx context.Context, in *deleteQuota) (*saved[api.Limit], error) {
	return h.write(ctx, in.WriteOptions, api.Op{Verb: api.DeleteQuota, Tenant: in.Tenant})
}

func (h *limitHandlers) write(ctx context.Context, options WriteOptions, op api.Op) (*saved[api.Limit], error) {
	if problem := options.addTo(&op); problem != nil {
		return nil, failure(problem)
	}
	result, problem := h.writer.WriteLimit(ctx, authorOf(ctx), op, options.Wait != "")
	return &saved[api.Limit]{result.Status, result.Limit}, failure(problem)
}
