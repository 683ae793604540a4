package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-mobile/perch/api"
)

// A role is a VM's part in a prefix. A greater one gets more packets. The numbers are kept on disk.
type role int

const (
	out role = iota
	standby
	member
)

func vmsOf(p api.Prefix) []string { return slices.Concat(p.Via, p.Standby) }

func roleIn(p api.Prefix, vm string) role {
	switch {
	case slices.Contains(p.Via, vm):
		return member
	case slices.Contains(p.Standby, vm):
		return standby
	}
	return out
}

// with returns a copy of the prefix in which the VM has the role.
func with(p api.Prefix, vm string, r role) api.Prefix {
	if roleIn(p, vm) == r {
		return p
	}
	isIt := func(name string) bool { return name == vm }
	p.Via = slices.DeleteFunc(slices.Clone(p.Via), isIt)
	p.Standby = slices.DeleteFunc(slices.Clone(p.Standby), isIt)
	switch r {
	case member:
		p.Via = append(p.Via, vm)
	case standby:
		p.Standby = append(p.Standby, vm)
	}
	return p
}

// followAPI reads the tenant if it may have changed, and corrects its exits. This VM gets no greater role than limit.
func (g *gateway) followAPI(ctx context.Context, limit role) error {
	for {
		err := g.refresh(ctx)
		g.hearPeers() // after the read, as a gateway takes back its request to leave before it joins again
		if err != nil {
			return err
		}
		if g.stale {
			continue
		}
		err = g.correctExits(ctx, g.fitFor(limit))
		if !errors.Is(err, errOutdated) {
			return err
		}
	}
}

// correctExits sees to the first exit before the others, which may be thousands.
func (g *gateway) correctExits(ctx context.Context, limit role) error {
	if !g.isInside() {
		return nil
	}
	return errors.Join(g.correctRange(ctx, 0, 1, limit), g.correctRange(ctx, 1, len(g.tenant.Exits), limit))
}

// correctRange is for the exits from first up to end.
func (g *gateway) correctRange(ctx context.Context, first, end int, limit role) error {
	var own, leaving []roleChange
	for exit := first; exit < end && !g.stale; exit++ {
		own = append(own, roleChange{exit, g.dueRole(exit, limit)})
		leaving = append(leaving, roleChange{exit, out})
	}
	err := g.setRoles(ctx, g.VM, own...)
	for name := range g.tenant.Peers {
		if g.isLeaving(name) {
			err = errors.Join(err, g.setRoles(ctx, name, slices.Clone(leaving)...))
		}
	}
	return err
}

// dueRole returns the role that this VM should have in an exit.
func (g *gateway) dueRole(exit int, limit role) role {
	if exit == 0 {
		return min(g.role(), limit)
	}
	p, has := g.tenant.Places[g.tenant.Exits[exit].Name], roleIn(g.tenant.Exits[exit], g.VM)
	switch {
	case p.Lost, g.tenant.hasLostItsGateways(g.tenant.Exits[exit], p): // If a gateway left it last, that one comes back first.
		return out
	case limit < member: // It joins nothing on its way out.
		return min(p.Given, limit, has)
	case p.Least < p.Given && has == p.Given: // its write to leave was never saved
		p.Least = p.Given
		g.tenant.Places[p.Prefix] = p
		g.unsaved = true
	}
	return p.Given
}

// answerPeers tells each gateway that has spoken, and is not in the first exit, that it is out.
// It reads that exit again first, since without a stream of changes it may not have heard that one has joined.
func (g *gateway) answerPeers(ctx context.Context) error {
	var absent []string
	for name, addr := range g.tenant.Gateways {
		if g.requests[addr] != "" && !g.tenant.lists(name) {
			absent = append(absent, name)
		}
	}
	if len(absent) == 0 || g.stale {
		return nil
	}
	exit, err := g.client.Prefix(ctx, g.Tenant, g.Prefix)
	if g.stale = err != nil || exit.Seq != g.tenant.Exits[0].Seq; g.stale {
		return err
	}
	for _, name := range absent {
		addr := g.tenant.Gateways[name]
		g.peers.send(left, addr)
		delete(g.requests, addr)
	}
	return nil
}
