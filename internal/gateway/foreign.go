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

// foreigners is what a gateway knows of those with other first exits, apart from tenant.Foreign.
type foreigners struct {
	toTell []netip.Addr          // the VMs of the default route, unless that is the first exit
	claims map[netip.Addr]string // the first exit that each VM has named
}

// hearClaim takes one claim from each VM, until claims are forgotten. So no VM can have the tenant read again and again.
func (g *gateway) hearClaim(m message) {
	if _, isKnown := g.foreign.claims[m.from]; !isKnown {
		g.foreign.claims[m.from] = m.place.Prefix
		g.stale = true
	}
}

// readForeign checks the claims, and finds the VMs that are to hear this gateway's.
func (g *gateway) readForeign(ctx context.Context, t *tenant, prefixes []api.Prefix) error {
	t.Foreign = map[string]netip.Addr{}
	maps.Copy(t.Foreign, g.tenant.Foreign)
	var toTell []netip.Addr
	claimed := slices.Collect(maps.Values(g.foreign.claims))
	for _, p := range prefixes {
		isDefault := p.CIDR.Bits() == 0
		if p.Name == g.Prefix || !isDefault && !slices.Contains(claimed, p.Name) {
			continue
		}
		for _, name := range vmsOf(p) {
			vm, err := g.client.VM(ctx, g.Tenant, name)
			if api.StatusOf(err) == http.StatusNotFound {
				continue
			} else if err != nil {
				return err
			}
			if addr := pick(g.family, vm.Address, vm.Address6); isDefault {
				toTell = append(toTell, addr)
				t.Foreign[name] = addr
			} else if g.foreign.claims[addr] == p.Name {
				t.Foreign[name] = addr
			}
		}
	}
	g.foreign.toTell = toTell
	return nil
}
