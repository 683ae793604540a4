package control

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file has the endpoints that inspect a running host. All that they show is
// the host's own word, except for names, which hosts do not know.

// maxTableReads bounds the reads of whole tables under way: each is megabytes of JSON.
const maxTableReads = 8

var routeKinds = map[route.State]string{route.Announced: api.Exception, route.Owed: api.Owed, route.Marker: api.Marker, route.Vacant: api.Vacant}

type getTimeline struct {
	HostPath
	After uint64 `query:"after" doc:"The next of an earlier answer."`
}

func (s *server) addInspection(v1 huma.API) {
	routes := operation(http.MethodGet, "/v1/hosts/{host}/routes", "get-routes", "Ask a host for its whole table")
	routes.Middlewares = huma.Middlewares{takingTurns(maxTableReads)}
	huma.Register(v1, routes, s.getRoutes)
	huma.Register(v1, operation(http.MethodGet, "/v1/hosts/{host}/summary", "get-summary", "Ask a host for its table in brief"), s.getSummary)
	huma.Register(v1, operation(http.MethodGet, "/v1/hosts/{host}/timeline", "get-timeline", "Ask a host when it applied what"), s.getTimeline)
}

// takingTurns lets n requests of admins run at a time, and n of all others. One whose
// time runs out first goes on without a turn, only to fail at once.
func takingTurns(n int) func(huma.Context, func(huma.Context)) {
	ofAdmins := map[bool]chan struct{}{true: make(chan struct{}, n), false: make(chan struct{}, n)}
	return func(ctx huma.Context, next func(huma.Context)) {
		turns := ofAdmins[callerOf(ctx.Context()).Role == api.Admin]
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-ctx.Context().Done():
		}
		next(ctx)
	}
}

func (s *server) inspect(ctx context.Context, name string, q wire.Query) (*wire.Answer, error) {
	host, err := s.registration(ctx, name)
	if err != nil {
		return nil, err
	}
	q.Host = route.HostID(host.ID)
	if ctx.Err() == nil {
		if answer := s.fleet.ask(ctx, q); answer != nil {
			return answer, nil
		}
	}
	return nil, failure(intent.Refusal(http.StatusServiceUnavailable, api.CodeHostUnreached,
		"host %s did not answer through any reflector that this server hears: check that it runs and is connected", name))
}

// inspectVMs is inspect, for an answer that shows VMs.
func (s *server) inspectVMs(ctx context.Context, name string, q wire.Query) (*wire.Answer, error) {
	if _, err := s.maySeeVMs(ctx, requestLimit); err != nil {
		return nil, err
	}
	a, err := s.inspect(ctx, name, q)
	if err != nil {
		return nil, err
	}
	return a, failure(s.token(callerOf(ctx).Hash).Check(time.Now())) // the host may have taken seconds
}

func (s *server) getSummary(ctx context.Context, in *HostPath) (*found[api.Summary], error) {
	a, err := s.inspectVMs(ctx, in.Host, wire.Query{About: wire.AboutSummary})
	if err != nil {
		return nil, err
	}
	return &found[api.Summary]{api.Summary{
		Host:       in.Host,
		Cursor:     uint64(a.Cursor),
		Ready:      a.Ready,
		Feed:       a.Feed,
		HostsUp:    a.Up.Len(),
		Blocks:     int(a.Blocks),
		Exceptions: int(a.Exceptions),
		Markers:    int(a.Markers),
		Owed:       int(a.Owed),
		Digest:     fmt.Sprintf("%016x", a.Digest),
		VMs:        s.namesFor(a).localVMs(a.VMs),
		Malformed:  a.Malformed,
		Foreign:    a.Foreign,
		Clock:      int64(a.Clock),
	}}, nil
}

func (s *server) getRoutes(ctx context.Context, in *HostPath) (*found[api.Table], error) {
	a, err := s.inspectVMs(ctx, in.Host, wire.Query{About: wire.AboutRoutes})
	if err != nil {
		return nil, err
	}
	if a.TableLeftOut() {
		return nil, failure(intent.Refusal(http.StatusConflict, api.CodeTooLarge,
			"the table of host %s is too large to list (over 32 MB, or over 65,536 pages of vacant addresses): trace one address instead", in.Host))
	}
	if problem := checkTableSize(in.Host, a, s.machine.counts()); problem != nil {
		return nil, failure(problem)
	}
	if err := s.takeTurn(ctx); err != nil {
		return nil, err
	}
	known := s.namesFor(a)
	table := api.Table{
		Host: in.Host, Cursor: uint64(a.Cursor), Ready: a.Ready, VMs: known.localVMs(a.VMs),
		Vacant: known.vacancies(a.Vacant), Blocks: []api.Block{}, Routes: make([]api.Route, 0, a.Routes.Len()),
	}
	for _, h := range a.Hosts {
		if h.Block != route.NoShare {
			table.Blocks = append(table.Blocks, api.Block{Share: int(h.Block), HostID: uint32(h.ID), Host: known.hosts[h.ID], Up: a.Up.Has(h.ID), Headless: a.Headless.Has(h.ID)})
		}
	}
	slices.SortFunc(table.Blocks, func(a, b api.Block) int { return cmp.Compare(a.Share, b.Share) })

	for _, r := range slices.SortedFunc(a.Routes.All(), func(a, b route.Route) int { return cmp.Compare(a.Key, b.Key) }) {
		at := known.locate(r.Key)
		table.Routes = append(table.Routes, api.Route{
			Kind: routeKinds[r.State], TenantID: at.TenantID, Tenant: at.Tenant, Address: at.Address,
			HostID: uint32(r.Host), Host: known.hosts[r.Host], Seq: uint64(r.Seq),
		})
	}
	return &found[api.Table]{table}, nil
}

// checkTableSize refuses a table that is larger than a host can have. A route is 4
// bytes in an answer and about 500 by the time it is JSON, so the host must not
// choose their number. A host that is behind may still hold what has since gone,
// and is allowed one entry for each change in the history.
func checkTableSize(host string, a *wire.Answer, cluster intent.Counts) *api.Problem {
	claimed := a.Routes.Len() + len(a.Hosts) + len(a.Tenants)
	possible := cluster.VMs + cluster.Markers + cluster.Hosts + cluster.Tenants
	if claimed <= possible+route.HistoryLimit {
		return nil
	}
	return intent.Refusal(http.StatusBadGateway, api.CodeBadAnswer,
		"host %s claims a table of %d entries, and the cluster has %d at most: restart its agent, and if that does not help, remove the host", host, claimed, possible)
}

func (s *server) getTimeline(ctx context.Context, in *getTimeline) (*found[api.Timeline], error) {
	a, err := s.inspect(ctx, in.Host, wire.Query{About: wire.AboutTimeline, After: in.After})
	if err != nil {
		return nil, err
	}
	timeline := api.Timeline{
		Host:   in.Host,
		Events: make([]api.Event, len(a.Events)),
		Next:   a.First + uint64(len(a.Events)),
		More:   len(a.Events) == wire.MostEvents,
		Lost:   a.First - min(a.First, in.After),
	}
	for i, e := range a.Events {
		timeline.Events[i] = api.Event{Kind: e.Kind.String(), Seq: uint64(e.Seq), At: int64(e.At)}
	}
	return &found[api.Timeline]{timeline}, nil
}

// names turns the ids and keys in one answer into what people call them.
type names struct {
	tenants     map[route.TenantID]route.Tenant
	tenantNames map[route.TenantID]string
	hosts       map[route.HostID]string
}

func (s *server) namesFor(a *wire.Answer) names {
	known := names{map[route.TenantID]route.Tenant{}, map[route.TenantID]string{}, map[route.HostID]string{}}
	s.machine.read(func(state *intent.State) {
		for _, vm := range a.VMs {
			id := vm.Key.Tenant()
			known.tenants[id], known.tenantNames[id] = state.TenantByID(id)
		}
		for _, t := range a.Tenants {
			_, name := state.TenantByID(t.ID)
			known.tenants[t.ID], known.tenantNames[t.ID] = t, name
		}
		for _, h := range a.Hosts {
			known.hosts[h.ID] = state.HostName(h.ID)
		}
	})
	return known
}

// locate returns a key's tenant and, unless that has been deleted, its address.
func (known names) locate(key route.Key) api.LocalVM {
	at := api.LocalVM{TenantID: uint32(key.Tenant()), Tenant: known.tenantNames[key.Tenant()]}
	if t := known.tenants[key.Tenant()]; t.CIDR.IsValid() {
		at.Address = t.Addr(key)
	}
	return at
}

func (known names) localVMs(placements []route.Placement) []api.LocalVM {
	slices.SortFunc(placements, func(a, b route.Placement) int { return cmp.Compare(a.Key, b.Key) })
	vms := make([]api.LocalVM, len(placements))
	for i, p := range placements {
		vms[i] = known.locate(p.Key)
		vms[i].Seq = uint64(p.Seq)
	}
	return vms
}

// vacancies counts them all, but lists only so many: a host holds each as a bit, and can claim millions.
func (known names) vacancies(pages []route.VacancyPage) []api.Vacancies {
	slices.SortFunc(pages, func(a, b route.VacancyPage) int { return cmp.Compare(a.Number, b.Number) })
	var all []api.Vacancies
	room := api.MostVacantListed
	for _, page := range pages {
		id := page.Tenant()
		if len(all) == 0 || all[len(all)-1].TenantID != uint32(id) {
			all = append(all, api.Vacancies{TenantID: uint32(id), Tenant: known.tenantNames[id], Addresses: []netip.Addr{}})
		}
		v := &all[len(all)-1]
		v.Count += page.Len()
		for key := range page.Keys() {
			if room == 0 {
				break
			}
			v.Addresses = append(v.Addresses, known.locate(key).Address)
			room--
		}
	}
	for _, v := range all {
		slices.SortFunc(v.Addresses, netip.Addr.Compare)
	}
	return all
}
