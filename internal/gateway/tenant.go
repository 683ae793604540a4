package gateway

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
)

// tenant is what a gateway knows of its tenant, in one family. It is kept on disk: see memory.
type tenant struct {
	CIDR netip.Prefix
	// Exits are the prefixes that lead out through this VM, or through one of Peers. The first is Config.Prefix, and without that one there are none.
	Exits []api.Prefix
	// Inward has the other prefixes, but for default routes and those that name another gateway.
	Inward []inward
	// Nested is true if any other prefix lies inside one of those. Holes has each such prefix that no plain VM serves: see holes.go.
	Nested bool
	Holes  []netip.Prefix

	// Gateways has the address of this VM, and of each that has been in the first exit. One that has left stays,
	// as it may not know that yet. One that was stopped does not, as any VM may get its address.
	Gateways map[string]netip.Addr
	Parked   bool   // this VM is
	VMSeq    uint64 // of this VM; a restore changes it

	// EverGateways has each name that has been in Gateways, as a prefix may name one that was stopped as its last VM.
	EverGateways map[string]bool

	// Foreign has the addresses of the gateways that have another first exit: see foreign.go.
	Foreign map[string]netip.Addr

	// Peers has those of the other Gateways that have been heard.
	Peers map[string]*peer
	// Places has this VM's in each other prefix that it is or was in, by name. Those that are not lost are among the Exits.
	Places map[string]place
}

// An inward prefix leads into the tenant.
type inward struct {
	CIDR   netip.Prefix
	Served bool // it has a VM that is not parked
}

// read changes nothing if the API does not answer. That the tenant or the VM does not exist is an answer.
func (g *gateway) read(ctx context.Context) error {
	prefixes, err := g.client.Prefixes(ctx, g.Tenant)
	var network api.Tenant
	if err == nil {
		g.noteAnswer()
		network, err = g.client.Tenant(ctx, g.Tenant) // second, so that it has a cidr6 if any prefix is IPv6
	}
	if api.StatusOf(err) == http.StatusNotFound {
		g.know(tenant{})
	}
	if err != nil {
		return err
	}
	g.noteAnswer()
	prefixes = slices.DeleteFunc(prefixes, func(p api.Prefix) bool { return !g.family.has(p.CIDR) })
	first := slices.IndexFunc(prefixes, func(p api.Prefix) bool { return p.Name == g.Prefix })
	if first < 0 {
		g.know(tenant{})
		if g.family == ipv6 {
			return nil
		}
		return fmt.Errorf("there is no prefix %s/%s: make it with 'perch prefix set %[1]s/%[2]s 0.0.0.0/0 --via %s'", g.Tenant, g.Prefix, g.VM)
	}
	t := tenant{CIDR: pick(g.family, network.CIDR, network.CIDR6), Exits: []api.Prefix{prefixes[first]}, Peers: map[string]*peer{}, Places: map[string]place{}}
	if err := g.readGateways(ctx, &t); err != nil {
		return err
	}
	if err := g.readForeign(ctx, &t, prefixes); err != nil {
		return err
	}
	for name, p := range g.tenant.Peers {
		if t.Gateways[name] == g.tenant.Gateways[name] {
			staysDemoted := p.Demoted && t.VMSeq == g.tenant.VMSeq // or else a restore may have put it back
			t.Peers[name] = &peer{Demoted: staysDemoted, Removals: g.openRemovals(name, prefixes)}
		}
	}
	g.inwardVMs = map[string]bool{}
	for _, p := range slices.Concat(prefixes[:first], prefixes[first+1:]) {
		own := g.tenant.placeIn(p.Name, p.CIDR).seen(roleIn(p, g.VM), p.Seq)
		if !own.Left {
			own.Mixed = t.isMixed(p)
		}
		hasPlace := own.Given != out && t.Gateways[g.VM].IsValid() && !t.isGivenAway(p, own)
		if hasPlace {
			t.Places[p.Name] = own
		}
		if hasPlace && !own.Lost || slices.ContainsFunc(vmsOf(p), t.isPeer) {
			t.Exits = append(t.Exits, p)
		} else if p.CIDR.Bits() > 0 && !slices.ContainsFunc(vmsOf(p), t.isGateway) {
			t.Inward = append(t.Inward, inward{p.CIDR, len(vmsOf(p)) > len(p.Parked)})
			for _, vm := range vmsOf(p) {
				g.inwardVMs[vm] = true
			}
		}
	}
	for _, p := range nestedIn(t.Inward, prefixes) {
		t.Nested = true
		if !t.leadsToPlainVM(p) {
			t.Holes = append(t.Holes, p.CIDR)
		}
		for _, vm := range vmsOf(p) {
			g.inwardVMs[vm] = true
		}
	}
	g.know(t)
	return nil
}

func (g *gateway) readGateways(ctx context.Context, t *tenant) error {
	names := slices.AppendSeq(append(vmsOf(t.Exits[0]), g.VM), maps.Keys(g.tenant.Gateways))
	slices.Sort(names)
	t.Gateways = map[string]netip.Addr{}
	t.EverGateways = map[string]bool{}
	maps.Copy(t.EverGateways, g.tenant.EverGateways)
	for _, name := range slices.Compact(names) {
		vm, err := g.readVM(ctx, name)
		if api.StatusOf(err) == http.StatusNotFound {
			continue
		} else if err != nil {
			return err
		}
		t.Gateways[name] = pick(g.family, vm.Address, vm.Address6)
		t.EverGateways[name] = true
		if name == g.VM {
			t.Parked = vm.Parked
			t.VMSeq = vm.Seq
		}
	}
	return nil
}

// know replaces what the gateway knows.
func (g *gateway) know(t tenant) {
	g.tenant = t
	g.unsaved = true
}

// isGateway reports whether a VM passes its packets to a router. To announce one of its prefixes would send them round in a circle.
func (t tenant) isGateway(vm string) bool {
	return t.lists(vm) || t.isPeer(vm) || t.Foreign[vm].IsValid()
}

func (t tenant) isPeer(vm string) bool { return t.Peers[vm] != nil }

// lists reports whether a VM is in the first exit.
func (t tenant) lists(vm string) bool { return len(t.Exits) > 0 && roleIn(t.Exits[0], vm) != out }

// routes returns those into the tenant, and those of them that routers are to learn.
// A prefix that has no VM is not among the latter, so that a router may use another site's.
func (t tenant) routes() (all, served []netip.Prefix) {
	for _, p := range append([]inward{{t.CIDR, true}}, t.Inward...) {
		all = append(all, p.CIDR)
		if p.Served {
			served = append(served, p.CIDR)
		}
	}
	return all, served
}
