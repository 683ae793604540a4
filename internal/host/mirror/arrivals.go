package mirror

import (
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// An arrival is a VM of this host whose packets the kernel still sends to another.
type arrival struct {
	key          route.Key
	via          netip.Addr
	hasException bool // and not just its block's route
}

func (p *plan) noteArrival(t *tenant, k route.Key) {
	if _, here := p.local[k]; !here {
		return
	}
	via := t.sendsTo(k, p.shares)
	if !via.IsValid() {
		return
	}
	if p.arrivals == nil {
		p.arrivals = map[Route]arrival{}
	}
	_, hasException := t.routes[t.exception(k)]
	p.arrivals[t.exception(k).route(t.ID, netip.Addr{})] = arrival{k, via, hasException}
}

func routeUnder(w Wiring) Route {
	return Route{Tenant: w.Tenant, Layer: Exception, Prefix: netip.PrefixFrom(w.Addr, 32)}
}

// makeBeforeBreak leaves a VM's route to its old host until its port is wired here. The route that drops,
// which lies under every port, is then set last. That is safe only if this plan uncovers nothing else at the address.
// If the port is left to a later plan, the old route stays until the feed ends it, as it does on other hosts.
func (p *plan) makeBeforeBreak() {
	in := func(first, last int) []Step { return slices.Concat(slices.Concat(p.steps[first : last+1]...)...) }
	if len(p.arrivals) == 0 || len(in(setShares, deleteBlocks)) > 0 {
		return
	}
	wiredNow := map[Route]bool{}
	for _, wire := range in(wirePorts, wirePorts) {
		wiredNow[routeUnder(wire.Wiring)] = true
	}
	for w := range p.wirings {
		if !wiredNow[routeUnder(w)] {
			delete(p.arrivals, routeUnder(w))
		}
	}
	for _, unwire := range in(unwirePorts, unwirePorts) {
		delete(p.arrivals, routeUnder(unwire.Wiring))
	}
	filled, opened := in(deleteVacancies, deleteVacancies), in(openTenants, openTenants)
	uncovers := func(r Route) bool {
		return slices.ContainsFunc(opened, func(s Step) bool { return s.Tenant == r.Tenant }) ||
			slices.ContainsFunc(filled, func(s Step) bool { return s.Route.Tenant == r.Tenant && s.Route.Prefix.Overlaps(r.Prefix) })
	}
	for i, piece := range p.steps[setExceptions] {
		p.steps[setExceptions][i] = slices.DeleteFunc(piece, func(s Step) bool {
			a, arrives := p.arrivals[s.Route]
			if !arrives || uncovers(s.Route) {
				return false
			}
			if !wiredNow[s.Route] {
				return p.keepOldRoute(a)
			}
			p.add(dropUnderPorts, s)
			return true
		})
	}
}

// keepOldRoute takes back the route that drops, if the feed still has the VM where the kernel sends its packets.
func (p *plan) keepOldRoute(a arrival) (kept bool) {
	t := p.tenants[a.key.Tenant()]
	if !t.open || p.via(p.table.MovingFrom(t.Tenant, a.key)) != a.via {
		return false
	}
	delete(t.routes, t.exception(a.key))
	if a.hasException {
		t.routes[t.exception(a.key)] = a.via
	}
	return true
}
