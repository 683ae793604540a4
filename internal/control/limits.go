package control

import (
	"cmp"
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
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

// limitEndpoints reads and sets the limit of VMs on each host, and the tenants' quotas.
type limitEndpoints struct{ server *server }

func (e limitEndpoints) addTo(v1 huma.API) {
	const quotaPath = "/v1/tenants/{tenant}/quota"
	huma.Register(v1, operation(http.MethodGet, "/v1/limits", "get-limits", "Read the limit of VMs on each host, and every quota"),
		func(ctx context.Context, _ *struct{}) (*found[api.Limits], error) {
			return latest(ctx, e.server, func(state *intent.State) (api.Limits, *api.Problem) { return state.Limits(), nil })
		})
	huma.Register(v1, operation(http.MethodPut, "/v1/limits/host", "set-host-limit", "Set how many VMs each host may have"),
		func(ctx context.Context, in *setHostLimit) (*saved[api.Limit], error) {
			return e.write(ctx, in.WriteOptions, api.Op{Verb: api.SetHostLimit, MaxVMs: in.Body.MaxVMs})
		})
	huma.Register(v1, operation(http.MethodGet, quotaPath, "get-quota", "Read a tenant's quota, and how much of it is used"), e.getQuota)
	huma.Register(v1, operation(http.MethodPut, quotaPath, "set-quota", "Set how many VMs a tenant may run"),
		func(ctx context.Context, in *setQuota) (*saved[api.Limit], error) {
			return e.write(ctx, in.WriteOptions, api.Op{Verb: api.SetQuota, Tenant: in.Tenant, MaxVMs: in.Body.MaxVMs})
		})
	huma.Register(v1, operation(http.MethodDelete, quotaPath, "delete-quota", "Remove a tenant's quota"),
		func(ctx context.Context, in *deleteQuota) (*saved[api.Limit], error) {
			return e.write(ctx, in.WriteOptions, api.Op{Verb: api.DeleteQuota, Tenant: in.Tenant})
		})
}

func (e limitEndpoints) getQuota(ctx context.Context, in *TenantPath) (*found[api.Quota], error) {
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	}
	return latest(ctx, e.server, func(state *intent.State) (api.Quota, *api.Problem) { return state.Quota(in.Tenant) })
}

// write skips admission. A limit gives the hosts no work, and an admin must be
// able to set a tenant's quota while that tenant's own writes get 429.
func (e limitEndpoints) write(ctx context.Context, options WriteOptions, op api.Op) (*saved[api.Limit], error) {
	problem := options.addTo(&op)
	if problem = cmp.Or(problem, intent.Validate(op), e.server.needsReflector("sets no limit")); problem != nil {
		return nil, failure(problem)
	}
	reply, err := e.server.commit(ctx, nil, []intent.Op{{Op: op}})
	if err != nil {
		return nil, failure(writeFailure(err))
	}
	result := reply.Results[0]
	if result.Problem != nil {
		return nil, failure(result.Problem)
	}
	e.server.cfg.Logger.Info("changed a limit", "op", op.Verb, "tenant", op.Tenant, "max_vms", op.MaxVMs, "by", callerOf(ctx).Name)
	if options.Wait != "" {
		result.Status = e.server.awaitResults(ctx, []api.Op{op}, reply)
	}
	return &saved[api.Limit]{result.Status, result.Limit}, nil
}
