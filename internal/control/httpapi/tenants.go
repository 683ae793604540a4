package httpapi

import (
	"context"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/writes"
)

// TenantPath names a tenant.
type TenantPath struct {
	Tenant string `path:"tenant"`
}

type (
	putTenant struct {
		TenantPath
		WriteOptions
		Body struct {
			CIDR  string        `json:"cidr" example:"10.0.0.0/16" doc:"IPv4, /8 to /29. All but its first and last address are usable."`
			CIDR6 given[string] `json:"cidr6,omitzero" example:"fd12:3456:789a:1::/64" doc:"An IPv6 /64. A tenant that has none can be given one at any time. To leave it out takes none away."`
		}
	}
	deleteTenant struct {
		TenantPath
		WriteOptions
	}
)

// tenantHandlers create, read and delete tenants.
type tenantHandlers struct {
	reads  reader
	writer *writes.Writer
}

func addTenantEndpoints(r *router, p Parts) {
	h := &tenantHandlers{reads: newReader(p), writer: p.Writer}
	register(r, h.listTenants, endpoint{
		route: "GET /v1/tenants", who: Tenants, memory: pageMemory,
		id: "list-tenants", summary: "List the tenants",
	})
	register(r, h.getTenant, endpoint{
		route: "GET /v1/tenants/{tenant}", who: Tenants, memory: noMemory,
		id: "get-tenant", summary: "Read a tenant",
	})
	register(r, h.putTenant, endpoint{
		route: "PUT /v1/tenants/{tenant}", who: Admins,
		id: "put-tenant", summary: "Create a tenant, or give one IPv6",
	})
	register(r, h.deleteTenant, endpoint{
		route: "DELETE /v1/tenants/{tenant}", who: Admins,
		id: "delete-tenant", summary: "Delete a tenant that has no VMs",
	})
}

func (h *tenantHandlers) listTenants(ctx context.Context, in *Paging) (*found[api.Page[api.Tenant]], error) {
	return latest(ctx, h.reads, func(state *intent.State) (api.Page[api.Tenant], *api.Problem) {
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

func (h *tenantHandlers) getTenant(ctx context.Context, in *TenantPath) (*found[api.Tenant], error) {
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	}
	return latest(ctx, h.reads, func(state *intent.State) (api.Tenant, *api.Problem) { return state.Tenant(in.Tenant) })
}

func (h *tenantHandlers) putTenant(ctx context.Context, in *putTenant) (*saved[api.Tenant], error) {
	r, err := writeGiven(ctx, h.writer, in.WriteOptions, Op{Op: api.Op{Verb: api.PutTenant, Tenant: in.Tenant, CIDR: in.Body.CIDR}, CIDR6: in.Body.CIDR6})
	return &saved[api.Tenant]{r.Status, r.Tenant}, err
}

func (h *tenantHandlers) deleteTenant(ctx context.Context, in *deleteTenant) (*saved[api.Tenant], error) {
	r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: api.DeleteTenant, Tenant: in.Tenant})
	return &saved[api.Tenant]{r.Status, r.Tenant}, err
}
