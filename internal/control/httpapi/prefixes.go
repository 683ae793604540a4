package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/control/writes"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// maxPrefixBody has room for the most members, with the longest names, on lines of their own.
const maxPrefixBody = 16 << 10

// PrefixPath names a prefix.
type PrefixPath struct {
	TenantPath
	Name string `path:"name"`
}

type (
	listPrefixes struct {
		TenantPath
		Paging
	}
	putPrefix struct {
		PrefixPath
		WriteOptions
		Body struct {
			CIDR    string          `json:"cidr" example:"100.64.0.0/16" doc:"Of any length, outside the tenant's CIDRs or around one. IPv6 only if the tenant has a cidr6. It cannot change."`
			Via     given[api.List] `json:"via" nullable:"false" doc:"The names of up to 48 VMs of the tenant, which share the prefix's flows. With no VM here or in standby, its packets are dropped."`
			Standby []string        `json:"standby,omitempty" doc:"Up to 16 more, which get its flows while none in via can."`

			DespiteHeadless given[bool] `json:"despite_headless,omitzero" doc:"Takes some of a headless host's VMs out, or puts back one that left while it was headless, where that would get 409. The other VMs on that host go on sending as before. Needs level 12."`
		}
	}
	deletePrefix struct {
		PrefixPath
		WriteOptions
	}
)

type foundPrefix struct {
	ETag string `header:"ETag" doc:"The prefix's seq, as If-Match takes it."`
	Body api.Prefix
}

// prefixHandlers set, read and delete prefixes.
type prefixHandlers struct {
	reads   reader
	writer  *writes.Writer
	fleet   *fleet.Fleet
	replica *replica.Replica
}

func addPrefixEndpoints(r *router, p Parts) {
	h := &prefixHandlers{reads: newReader(p), writer: p.Writer, fleet: p.Fleet, replica: p.Replica}
	register(r, h.listPrefixes, endpoint{
		route: "GET /v1/tenants/{tenant}/prefixes", who: Tenants, memory: prefixPageMemory,
		id: "list-prefixes", summary: "List a tenant's prefixes",
	})
	register(r, h.getPrefix, endpoint{
		route: "GET /v1/tenants/{tenant}/prefixes/{name}", who: Tenants, memory: noMemory,
		id: "get-prefix", summary: "Read a prefix",
	})
	register(r, h.putPrefix, endpoint{
		route: "PUT /v1/tenants/{tenant}/prefixes/{name}", who: Tenants, maxBody: maxPrefixBody,
		id: "put-prefix", summary: "Route a prefix to some VMs, or replace its members",
	})
	register(r, h.deletePrefix, endpoint{
		route: "DELETE /v1/tenants/{tenant}/prefixes/{name}", who: Tenants,
		id: "delete-prefix", summary: "Delete a prefix",
	})
}

// prefixPageMemory allows for the members, of which a tenant's prefixes have four each on average if both are at their limits.
func prefixPageMemory(r *http.Request) int { return 2 * pageMemory(r) }

func (h *prefixHandlers) listPrefixes(ctx context.Context, in *listPrefixes) (*found[api.Page[api.Prefix]], error) {
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	}
	list, err := latest(ctx, h.reads, func(state *intent.State) (intent.PrefixList, *api.Problem) { return state.Prefixes(in.Tenant) })
	if err != nil {
		return nil, err
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	page := list.Body.Page(in.After, in.Limit)
	for i := range page.Items {
		h.notePassedOver(&page.Items[i])
	}
	return &found[api.Page[api.Prefix]]{page}, nil
}

// notePassedOver fills in which of a prefix's VMs get no packets. It takes one prefix, so that no write waits for a whole page.
func (h *prefixHandlers) notePassedOver(p *api.Prefix) {
	var absent map[string]route.HostID
	h.replica.Machine.Read(func(state *intent.State) { p.Parked, absent = state.ParkedOrAbsent(*p) })
	for _, vm := range slices.Sorted(maps.Keys(absent)) {
		if h.fleet.State(absent[vm]) == tally.Down {
			p.HostDown = append(p.HostDown, vm)
		}
	}
}

func (h *prefixHandlers) getPrefix(ctx context.Context, in *PrefixPath) (*foundPrefix, error) {
	if problem := cmp.Or(intent.CheckName("tenant", in.Tenant), intent.CheckName("prefix", in.Name)); problem != nil {
		return nil, failure(problem)
	}
	p, err := latest(ctx, h.reads, func(state *intent.State) (api.Prefix, *api.Problem) { return state.Prefix(in.Tenant, in.Name) })
	if err != nil {
		return nil, err
	}
	h.notePassedOver(&p.Body)
	return &foundPrefix{ETag: fmt.Sprintf(`"%d"`, p.Body.Seq), Body: p.Body}, nil
}

func (h *prefixHandlers) putPrefix(ctx context.Context, in *putPrefix) (*saved[api.Prefix], error) {
	r, err := writeGiven(ctx, h.writer, in.WriteOptions, Op{
		Op:  api.Op{Verb: api.PutPrefix, Tenant: in.Tenant, Name: in.Name, CIDR: in.Body.CIDR, Standby: api.ListOf(in.Body.Standby...)},
		Via: in.Body.Via, DespiteHeadless: in.Body.DespiteHeadless,
	})
	return &saved[api.Prefix]{r.Status, r.Prefix}, err
}

func (h *prefixHandlers) deletePrefix(ctx context.Context, in *deletePrefix) (*saved[api.Prefix], error) {
	r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: api.DeletePrefix, Tenant: in.Tenant, Name: in.Name})
	return &saved[api.Prefix]{r.Status, r.Prefix}, err
}
