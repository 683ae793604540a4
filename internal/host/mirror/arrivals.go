package mirror

import (
	"net/netip"
	"slices"
)

// makeBeforeBreak leaves a VM's route to its old host until its port is wired here. The route that drops,
// which lies under every port, is then set last. That is safe only if this plan uncovers nothing else at the address.
func (p *plan) makeBeforeBreak() {
	in := func(first, last int) []Step { return slices.Concat(slices.Concat(p.steps[first : last+1]...)...) }
	if len(p.arrivals) == 0 || len(in(setShares, deleteBlocks)) > 0 {
		return
	}
	under := func(w Wiring) Route {
		return Route{Tenant: w.Tenant, Layer: Exception, Prefix: netip.PrefixFrom(w.Addr, 32)}
	}
	waits, filled := map[Route]bool{}, in(deleteVacancies, deleteVacancies)
	for _, wire := range in(wirePorts, wirePorts) {
		waits[under(wire.Wiring)] = slices.Contains(p.arrivals, under(wire.Wiring)) && !slices.ContainsFunc(filled, func(s Step) bool {
			return s.Route.Tenant == wire.Wiring.Tenant && s.Route.Prefix.Contains(wire.Wiring.Addr)
		})
	}
	for _, unwire := range in(unwirePorts, unwirePorts) {
		delete(waits, under(unwire.Wiring))
	}
	opened := in(openTenants, openTenants)
	for i, piece := range p.steps[setExceptions] {
		p.steps[setExceptions][i] = slices.DeleteFunc(piece, func(s Step) bool {
			if !waits[s.Route] || slices.ContainsFunc(opened, func(o Step) bool { return o.Tenant == s.Route.Tenant }) {
				return false
			}
			p.add(dropUnderPorts, s)
			return true
		})
	}
}
