package gateway

import (
	"context"
	"maps"
	"net/http"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
)

// A gateway's first exit need not be a default route. To the gateways of other prefixes it would then look like one that leads
// into the tenant. So it speaks to the VMs of the default route too, and they take it for a gateway if it is in the prefix that it names.
// Those then speak to it, and are checked likewise. A VM that has said nothing is no gateway, even in a default route.

// foreigners is what a gateway knows of those with other first exits, apart from tenant.Foreign.
type foreigners struct {
	toTell []netip.Addr          // those gateways, and the VMs of the default route unless that is the first exit
	claims map[netip.Addr]string // the first exit that each VM has named
}

// hearClaim takes one claim from each VM, until claims are forgotten. So no VM can have the tenant read again and again.
func (g *gateway) hearClaim(m message) {
	if _, isKnown := g.foreign.claims[m.from]; !isKnown {
		g.foreign.claims[m.from] = m.place.Prefix
		g.stale = true
	}
	for name := range g.tenant.Peers {
		if g.tenant.Gateways[name] == m.from { // It has been given another first exit. As a peer it would seem silent, and be taken out of that.
			delete(g.tenant.Peers, name)
			delete(g.tenant.Gateways, name)
			g.tenant.Foreign[name] = m.from
			g.unsaved = true
			g.stale = true
		}
	}
}

// readForeign checks the claims, and finds the VMs that are to hear this gateway's.
func (g *gateway) readForeign(ctx context.Context, t *tenant, prefixes []api.Prefix) error {
	t.Foreign = map[string]netip.Addr{}
	claimed := slices.Collect(maps.Values(g.foreign.claims))
	candidates := map[string][]api.Prefix{} // the default routes and claimed prefixes that each VM is in
	for name := range g.tenant.Foreign {
		candidates[name] = nil
	}
	for _, p := range prefixes {
		if p.Name != g.Prefix && (p.CIDR.Bits() == 0 || slices.Contains(claimed, p.Name)) {
			for _, name := range vmsOf(p) {
				candidates[name] = append(candidates[name], p)
			}
		}
	}
	var toTell []netip.Addr
	for name, in := range candidates {
		vm, err := g.readVM(ctx, name)
		if api.StatusOf(err) == http.StatusNotFound {
			continue
		} else if err != nil {
			return err
		}
		addr := pick(g.family, vm.Address, vm.Address6)
		isGateway := g.tenant.Foreign[name] == addr || slices.ContainsFunc(in, func(p api.Prefix) bool { return p.Name == g.foreign.claims[addr] })
		if isGateway {
			t.Foreign[name] = addr
		}
		if isGateway || slices.ContainsFunc(in, func(p api.Prefix) bool { return p.CIDR.Bits() == 0 }) {
			toTell = append(toTell, addr)
		}
	}
	g.foreign.toTell = toTell
	return nil
}
