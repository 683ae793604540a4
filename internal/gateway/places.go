package gateway

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
)

// The operator says which VMs are in each exit but the first, so a gateway goes back only to those that a gateway took it out of.
// The prefix does not show who wrote it. So the writer notes each such write on its disk first, and if that took another gateway out, tells that one.

// A place is a gateway's part in one of those exits.
type place struct {
	Prefix string
	CIDR   netip.Prefix
	Seq    uint64 // the last version of the prefix that is known to have had the VM
	Given  role   // by the operator
	Least  role   // the least that a gateway's write may have made of that; Given if there was no such write
	// Lost is true while the VM is out, and no gateway is known to have done that. The rest is kept, as one may yet say so.
	Lost bool
	// Left is true once the VM has been seen to be out. Whatever role it is then found in is the operator's.
	Left bool
	// Mixed is true if the prefix also had a VM that is no gateway.
	Mixed bool
	// LeftAfter is the last version with the VM before a gateway first took it out, or zero. A restore can bring back a version from such a time.
	LeftAfter uint64 `json:",omitempty"`
}

// seen returns the place, once the VM has been found with a role in a version of the prefix. What no gateway has done, the operator has.
func (p place) seen(r role, seq uint64) place {
	if r == out {
		if p.LeftAfter != 0 && p.LeftAfter < seq && seq < p.Seq {
			p.Least = out
		}
		p.Lost = p.Least != out
		p.Left = true
		return p
	}
	if p.Lost {
		p.LeftAfter = 0
	} else if p.Left {
		p.LeftAfter = cmp.Or(p.LeftAfter, p.Seq)
	}
	isBack := r == p.Given && seq != p.Seq // in the same version, a write may still be on its way
	if r < p.Least || r > p.Given || isBack || p.Left {
		p.Given = r
		p.Least = r
	}
	p.Seq = seq
	p.Lost = false
	p.Left = false
	return p
}

// isMixed reports whether a prefix names a VM that is no gateway.
func (t tenant) isMixed(p api.Prefix) bool {
	return slices.ContainsFunc(vmsOf(p), func(vm string) bool { return !t.Gateways[vm].IsValid() })
}

// hasLostItsGateways reports whether a prefix that had only gateways now has only other VMs.
func (t tenant) hasLostItsGateways(p api.Prefix, was place) bool {
	return !was.Mixed && len(vmsOf(p)) > 0 && !slices.ContainsFunc(vmsOf(p), func(vm string) bool { return t.Gateways[vm].IsValid() })
}

// isGivenAway reports whether that is surely the operator's doing, or the operator has shut the prefix. If only standbys are left, the last gateway may have left them behind.
func (t tenant) isGivenAway(p api.Prefix, was place) bool {
	if len(vmsOf(p)) == 0 { // no gateway's write empties one
		return p.EmptiedBy == "" || !was.Mixed && !t.EverGateways[p.EmptiedBy]
	}
	return len(p.Via) > 0 && t.hasLostItsGateways(p, was)
}

// placeIn returns this VM's place. It has none in a prefix that only has the name of an earlier one.
func (t tenant) placeIn(prefix string, cidr netip.Prefix) place {
	if p, exists := t.Places[prefix]; exists && p.CIDR == cidr {
		return p
	}
	return place{Prefix: prefix, CIDR: cidr}
}

// A removal is a write by which this gateway takes another out of an exit.
type removal struct {
	Place place // as it was in the version that the write replaces
	Done  bool  // false while the write's outcome is unknown
}

// noteWrite must be saved before a write that gives a VM a role in an exit other than the first.
// It returns what takes the note back, for when the write is refused.
func (g *gateway) noteWrite(exit api.Prefix, vm string, r role) (undo func()) {
	if vm == g.VM {
		before := g.tenant.Places[exit.Name]
		after := before
		after.Least = min(before.Least, r)
		g.tenant.Places[exit.Name] = after
		undo = func() { g.tenant.Places[exit.Name] = before }
	} else {
		removals := g.tenant.Peers[vm].Removals
		before, had := removals[exit.Name]
		removals[exit.Name] = removal{Place: place{Prefix: exit.Name, CIDR: exit.CIDR, Seq: exit.Seq, Given: roleIn(exit, vm), Least: r, Mixed: g.tenant.isMixed(exit)}}
		undo = func() { delete(removals, exit.Name) }
		if had {
			undo = func() { removals[exit.Name] = before }
		}
	}
	g.unsaved = true
	return undo
}

// noteWritten is for when that write has been saved.
func (g *gateway) noteWritten(exit api.Prefix, vm string) {
	if vm != g.VM {
		removals := g.tenant.Peers[vm].Removals
		removals[exit.Name] = removal{Place: removals[exit.Name].Place, Done: true}
		g.peers.sendPlace(removed, removals[exit.Name].Place, g.tenant.Gateways[vm])
	}
	g.tenant.Places[exit.Name] = g.tenant.Places[exit.Name].seen(roleIn(exit, g.VM), exit.Seq)
	if vm == g.VM && roleIn(exit, vm) == out {
		for _, addr := range g.others() {
			g.peers.sendPlace(gone, g.tenant.Places[exit.Name], addr)
		}
	}
}

// hearDeparture keeps another gateway's own write as if this one had made it, since that one may return with an empty disk.
func (g *gateway) hearDeparture(m message) {
	for name, p := range g.tenant.Peers {
		if g.tenant.Gateways[name] == m.from {
			p.Removals[m.place.Prefix] = removal{Place: m.place}
			g.stale = true // the read sees that it is done
		}
	}
}

// tellRemovals answers each message of another gateway, which may have been off or out of reach at the time.
func (g *gateway) tellRemovals(vm string) {
	for _, r := range g.tenant.Peers[vm].Removals {
		if r.Done {
			g.peers.sendPlace(removed, r.Place, g.tenant.Gateways[vm])
		}
	}
}

// hearRemoval ignores one from before the VM was last in that exit, as the operator may have taken it out since.
func (g *gateway) hearRemoval(told place) {
	before := g.tenant.placeIn(told.Prefix, told.CIDR)
	after := before
	after.Left = false
	after = after.seen(told.Given, told.Seq)
	after.Least = out
	after.Left = true
	after.Mixed = told.Mixed
	if told.Seq >= g.tenant.Places[told.Prefix].Seq && after != before {
		g.tenant.Places[told.Prefix] = after
		g.unsaved = true
		g.stale = true
	}
}

// openRemovals returns those of another gateway's that it has not yet undone, going by the prefixes that have just been read.
func (g *gateway) openRemovals(vm string, prefixes []api.Prefix) map[string]removal {
	open := map[string]removal{}
	for _, p := range prefixes {
		r, exists := g.tenant.Peers[vm].Removals[p.Name]
		if !exists || r.Place.CIDR != p.CIDR || g.tenant.isGivenAway(p, r.Place) {
			continue
		}
		r.Done = roleIn(p, vm) == out
		if r.Done || p.Seq == r.Place.Seq && g.isLeaving(vm) {
			open[p.Name] = r
		}
	}
	return open
}
