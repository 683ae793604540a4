package httpapi

import (
	"context"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/writes"
)

type (
	putDHCP struct {
		TenantPath
		WriteOptions
		Body struct {
			DNS given[api.List] `json:"dns" nullable:"false" doc:"Up to 8 addresses of DNS servers, in order of preference. DHCP gives the IPv4 ones, and DHCPv6 the others."`
		}
	}
	deleteDHCP struct {
		TenantPath
		WriteOptions
	}
)

// dhcpHandlers set and read what a tenant's guests are told with their leases.
type dhcpHandlers struct {
	reads  reader
	writer *writes.Writer
}

func addDHCPEndpoints(r *router, p Parts) {
	h := &dhcpHandlers{reads: newReader(p), writer: p.Writer}
	register(r, h.getDHCP, endpoint{
		route: "GET /v1/tenants/{tenant}/dhcp", who: Tenants, memory: noMemory,
		id: "get-dhcp", summary: "Read a tenant's DHCP settings",
	})
	register(r, h.putDHCP, endpoint{
		route: "PUT /v1/tenants/{tenant}/dhcp", who: Tenants,
		id: "put-dhcp", summary: "Set the DNS servers that a tenant's guests get by DHCP",
	})
	register(r, h.deleteDHCP, endpoint{
		route: "DELETE /v1/tenants/{tenant}/dhcp", who: Tenants,
		id: "delete-dhcp", summary: "Give a tenant's guests no DNS servers",
	})
}

func (h *dhcpHandlers) getDHCP(ctx context.Context, in *TenantPath) (*found[api.DHCP], error) {
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	}
	return latest(ctx, h.reads, func(state *intent.State) (api.DHCP, *api.Problem) { return state.DHCP(in.Tenant) })
}

func (h *dhcpHandlers) putDHCP(ctx context.Context, in *putDHCP) (*saved[api.DHCP], error) {
	r, err := writeGiven(ctx, h.writer, in.WriteOptions, Op{Op: api.Op{Verb: api.PutDHCP, Tenant: in.Tenant}, DNS: in.Body.DNS})
	return &saved[api.DHCP]{r.Status, r.DHCP}, err
}

func (h *dhcpHandlers) deleteDHCP(ctx context.Context, in *deleteDHCP) (*saved[api.DHCP], error) {
	r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: api.DeleteDHCP, Tenant: in.Tenant})
	return &saved[api.DHCP]{r.Status, r.DHCP}, err
}
