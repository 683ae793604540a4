package rib

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file remembers the last groups of the ports whose groups may have changed, as only those can be more open in a backup.
// No host's list has such a VM once it is parked or stopped, or the reflector has restarted.

// mostRegrouped bounds those. Past that, the older half is forgotten.
const mostRegrouped = 1 << 16

type regrouped struct {
	byPort  map[route.Port]placed
	changed route.Seq // the last change to those, or to any tenant's rules
}

func placedOf(vm route.VM) placed {
	return placed{vm.Key, vm.Seq, vm.Port, vm.MAC, vm.Groups, vm.Started}
}

// mayBeRegrouped is for a VM whose earlier groups are not known. One that is in none may have left a group that a rule names.
func (r *RIB) mayBeRegrouped(vm route.Key, groups route.Groups) bool {
	return groups != 0 || r.security[vm.Tenant()] != nil
}

// note takes a change, and what its VM's host had been given before.
func (g *regrouped) note(c route.Change, before placed, mayBeRegrouped bool) {
	if c.Object != nil {
		if _, isSet := c.Object.GroupSet(); isSet {
			g.changed = c.Seq
		}
	}
	last, known := g.byPort[c.Port]
	mayDiffer := c.Groups != before.groups
	if c.From == 0 { // it was parked, or it starts, maybe with another VM's port
		mayDiffer = mayBeRegrouped && (c.To == 0 || c.Started != 0)
	}
	if c.Port == 0 || !known && !mayDiffer {
		return
	}
	g.put(placed{c.Key, c.Seq, c.Port, c.MAC, c.Groups, cmp.Or(c.Started, last.started)})
	if !known || last.groups != c.Groups {
		g.changed = c.Seq
	}
}

func (g *regrouped) put(vm placed) {
	if g.byPort == nil {
		g.byPort = map[route.Port]placed{}
	}
	g.byPort[vm.port] = vm
	if len(g.byPort) > mostRegrouped {
		for _, old := range g.list().vms[:mostRegrouped/2] {
			delete(g.byPort, old.port)
		}
	}
}

func (g *regrouped) list() *list {
	return &list{vms: slices.SortedFunc(maps.Values(g.byPort), func(a, b placed) int { return cmp.Compare(a.seq, b.seq) })}
}

// GroupsChanged returns a seq since which LastGroups has had the same rules and groups.
func (r *RIB) GroupsChanged() route.Seq { return max(r.regrouped.changed, r.loaded) }

// LastGroups returns what a reflector must keep for a restore: an image with only the security groups, and the VMs whose groups have changed. It is in no order.
func (r *RIB) LastGroups() *wire.Image {
	image := &wire.Image{Seq: r.Intent(), Objects: slices.Collect(maps.Values(r.lastSets()))}
	for _, vm := range r.regrouped.byPort {
		image.Away = append(image.Away, route.VM{Placement: route.Placement{Key: vm.key, Seq: vm.seq}, Port: vm.port, Groups: vm.groups, Started: vm.started})
	}
	return image
}

// OfLastGroups returns a RIB that is good only for PortRules and Inherit.
func OfLastGroups(saved *wire.Image) *RIB {
	isDeleted := func(o route.Object) bool { return o.Kind == route.KindGroup && o.Seq == 0 }
	r := New(&wire.Image{Seq: saved.Seq, Objects: slices.DeleteFunc(slices.Clone(saved.Objects), isDeleted)}, 0)
	for _, o := range saved.Objects {
		if isDeleted(o) {
			r.deleted.note(o)
		}
	}
	for _, vm := range saved.Away {
		r.regrouped.put(placedOf(vm))
	}
	return r
}

// Inherit is for a RIB that has just been loaded from an image. It takes over which VMs an earlier one, which may be nil, knew to have changed their groups, and its deleted groups.
// Any VM that is parked, or that the image's history has placed where it was, may have changed its groups too.
func (r *RIB) Inherit(earlier *RIB, image *wire.Image) {
	var inherited map[route.Port]placed
	if earlier != nil {
		inherited = earlier.regrouped.byPort
	}
	if earlier != nil && earlier.Intent().Epoch() == image.Seq.Epoch() { // or else only those of the image count, as the others' sets may be lost
		r.regrouped.byPort = inherited
		r.deleted = earlier.deleted
	}
	if len(r.groupSets) == 0 {
		return
	}
	for _, c := range image.History {
		if c.From == c.To {
			r.regrouped.note(c, placed{}, r.mayBeRegrouped(c.Key, c.Groups))
		}
	}
	for _, vms := range [][]route.VM{image.Home, image.Away} {
		for _, vm := range vms {
			if _, known := r.regrouped.byPort[vm.Port]; known || inherited[vm.Port].port != 0 || vm.Host == 0 && r.mayBeRegrouped(vm.Key, vm.Groups) {
				r.regrouped.put(placedOf(vm))
			}
		}
	}
	if earlier == nil {
		r.guessRegrouped(image.Home)
		r.guessRegrouped(image.Away)
	}
}

// guessRegrouped fills the spare room with VMs that may have changed their groups before an image's history begins.
func (r *RIB) guessRegrouped(vms []route.VM) {
	for _, vm := range vms {
		if len(r.regrouped.byPort) >= mostRegrouped/2 {
			return
		}
		if route.Port(vm.Seq) != vm.Port && r.mayBeRegrouped(vm.Key, vm.Groups) {
			r.regrouped.put(placedOf(vm))
		}
	}
}
