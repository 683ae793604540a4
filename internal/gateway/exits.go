package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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

// correctExits makes one write for each exit and VM, so that one that is refused holds up no other.
func (g *gateway) correctExits(ctx context.Context, limit role) error {
	if !g.isInside() {
		return nil
	}
	var all error
	for i := range g.tenant.Exits {
		err := g.takeOwnRole(ctx, i, limit)
		for name := range g.tenant.Peers {
			if g.isLeaving(name) && !g.stale {
				err = errors.Join(err, g.setRole(ctx, i, name, out))
			}
		}
		if all = errors.Join(all, err); g.stale {
			return all
		}
	}
	return all
}

func (g *gateway) takeOwnRole(ctx context.Context, exit int, limit role) error {
	if exit == 0 {
		return g.setRole(ctx, exit, g.VM, min(g.role(), limit))
	}
	p := g.tenant.Places[g.tenant.Exits[exit].Name]
	if p.Least < p.Given && limit == member && roleIn(g.tenant.Exits[exit], g.VM) == p.Given { // its write to leave was never saved
		p.Least = p.Given
		g.tenant.Places[p.Prefix] = p
		g.unsaved = true
	}
	if limit < member { // It joins nothing on its way out.
		limit = min(limit, roleIn(g.tenant.Exits[exit], g.VM))
	}
	return g.setRole(ctx, exit, g.VM, min(p.Given, limit))
}

var errOutdated = errors.New("the prefix has changed since it was read")

// setRole names the version that it replaces, so no gateway undoes another's write.
// Any exit but the first keeps its last VM, in its role: that may serve it with no router, and to leave it empty would help nobody.
func (g *gateway) setRole(ctx context.Context, exit int, vm string, r role) error {
	have := g.tenant.Exits[exit]
	want := with(have, vm, r)
	if roleIn(have, vm) == r || exit > 0 && r < roleIn(have, vm) && len(vmsOf(have)) == 1 {
		return nil
	}
	undoNote := func() {}
	if exit > 0 {
		undoNote = g.noteWrite(have, vm, r)
	}
	put := api.Op{Verb: api.PutPrefix, Tenant: g.Tenant, Name: have.Name, CIDR: have.CIDR.String(),
		Via: api.ListOf(want.Via...), Standby: api.ListOf(want.Standby...), IfMatch: have.Seq}
	result, err := g.putDespiteHeadless(ctx, put)
	g.unsaved = true
	status := api.StatusOf(err)
	if status == http.StatusPreconditionFailed || api.CodeOf(err) == api.CodeHostDown {
		undoNote()
	}
	switch {
	case err == nil:
		g.tenant.Exits[exit] = *result.Prefix
		if exit > 0 {
			g.noteWritten(*result.Prefix, vm)
		}
		g.Logger.Info("changed the prefix", "prefix", have.Name, "via", want.Via, "standby", want.Standby)
		return nil
	case status == http.StatusPreconditionFailed:
		g.stale = true
		return errOutdated
	case api.CodeOf(err) != api.CodeHostDown: // that refusal says nothing of the tenant
		g.stale = true
	}
	return fmt.Errorf("changing the prefix %s: %w", have.Name, err)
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
