package rib

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A list is what one host was given.
type list struct {
	block   route.Share
	vms     map[route.Key]placed
	changed route.Seq // vms has been the same since this seq
	// stopped has the stops at home that the host has not confirmed, and that are still
	// the last change of their addresses. A greeting repeats them.
	stopped map[route.Key]route.Seq
	unwired []route.Seq  // the VMs that have no port, in order, as the host last said
	census  route.Census // of vms, or zero; kept so that a helper cannot have it worked out again and again

	// recent has every change to vms after the seq recentAfter, if it has any.
	recent      []wire.Assignment
	recentAfter route.Seq
}

// mostRecent covers what can come between a host's Open and its greeting.
const mostRecent = 4

func (l *list) note(c route.Change, action wire.Action) {
	l.census = 0
	switch len(l.recent) {
	case 0:
		l.recentAfter = l.changed
	case mostRecent:
		l.recentAfter = l.recent[0].Seq
		l.recent = slices.Delete(l.recent, 0, 1)
	}
	l.changed, l.recent = c.Seq, append(l.recent, wire.Assignment{Key: c.Key, Seq: c.Seq, Action: action, Port: c.Port, MAC: c.MAC})
}

// placed is what a list says of one VM.
type placed struct {
	seq  route.Seq
	port route.Port
	mac  route.MAC
}

func (r *RIB) list(h route.HostID) *list {
	l := r.lists[h]
	if l == nil {
		l = &list{vms: map[route.Key]placed{}, stopped: map[route.Key]route.Seq{}, changed: r.oldest}
		r.lists[h] = l
	}
	return l
}

func (r *RIB) register(h route.Host) {
	if block := r.list(h.ID).block; r.owners[block] == h.ID {
		delete(r.owners, block)
	}
	if !h.Addr.IsValid() {
		r.registered.Remove(h.ID)
		delete(r.lists, h.ID)
		return
	}
	r.registered.Add(h.ID)
	if r.list(h.ID).block = h.Block; h.Block != route.NoShare {
		r.owners[h.Block] = h.ID
	}
}

// Registered reports whether the intent has a host.
func (r *RIB) Registered(h route.HostID) bool { return r.registered.Has(h) }

// Home returns the host whose block holds an address, or zero.
func (r *RIB) Home(k route.Key) route.HostID {
	t, ok := r.cidrs[k.Tenant()]
	if !ok {
		return 0
	}
	return r.owners[t.Share(k)]
}

// Greeting returns the first Assign for a host whose list of VMs goes as far as
// has. It leaves out a list that the host knows already. One that is a moment
// behind gets the changes, since a whole list does not say when a VM went, or
// that it has moved and must be served until its new host has it.
func (r *RIB) Greeting(h route.HostID, has route.Seq) *wire.Assign {
	l := r.list(h)
	m := &wire.Assign{Through: r.Intent(), Greeting: true, Block: l.block, Whole: has < l.changed}
	if m.Whole && len(l.recent) > 0 && has >= max(l.recentAfter, 1) {
		m.Whole, m.VMs = false, slices.DeleteFunc(slices.Clone(l.recent), func(a wire.Assignment) bool { return a.Seq <= has })
	} else if m.Whole {
		for k, vm := range l.vms {
			m.VMs = append(m.VMs, wire.Assignment{Key: k, Seq: vm.seq, Action: wire.Run, Port: vm.port, MAC: vm.mac})
		}
	}
	for k, seq := range l.stopped {
		m.VMs = append(m.VMs, wire.Assignment{Key: k, Seq: seq, Action: wire.Stop})
	}
	slices.SortFunc(m.VMs, func(a, b wire.Assignment) int { return cmp.Compare(a.Seq, b.Seq) })
	m.VMs = slices.CompactFunc(m.VMs, func(a, b wire.Assignment) bool { return a.Seq == b.Seq })
	return m
}

// PlacedAfter returns those of a host's VMs that it was given after a seq, oldest first.
func (r *RIB) PlacedAfter(h route.HostID, after route.Seq) (vms []route.VM) {
	for k, vm := range r.list(h).vms {
		if vm.seq > after {
			vms = append(vms, route.VM{Placement: route.Placement{Key: k, Seq: vm.seq, Host: h}, Port: vm.port, MAC: vm.mac})
		}
	}
	slices.SortFunc(vms, func(a, b route.VM) int { return cmp.Compare(a.Seq, b.Seq) })
	return vms
}

// Census returns that of a registered host's VMs.
func (r *RIB) Census(h route.HostID) route.Census {
	l := r.list(h)
	if l.census == 0 {
		for k, vm := range l.vms {
			l.census.Add(k, vm.port)
		}
	}
	return l.census
}

// Tenant returns a tenant that the intent has.
func (r *RIB) Tenant(id route.TenantID) route.Tenant { return r.cidrs[id] }

// Changed returns a seq since which a host's list of VMs has been the same.
func (r *RIB) Changed(h route.HostID) route.Seq {
	if l := r.lists[h]; l != nil {
		return l.changed
	}
	return 0
}

// noteStop keeps list.stopped up to date with a change.
func (r *RIB) noteStop(c route.Change) {
	if c.Effect == route.StopAtHome {
		r.list(c.From).stopped[c.Key] = c.Seq
	} else if home := r.lists[r.Home(c.Key)]; home != nil {
		delete(home.stopped, c.Key)
	}
}

func (r *RIB) forgetStop(confirmed route.Placement) {
	if l := r.lists[confirmed.Host]; l != nil && l.stopped[confirmed.Key] == confirmed.Seq {
		delete(l.stopped, confirmed.Key)
	}
}

// forgetStopsOf follows a tenant's deletion. Peers then no longer list its stops as
// pending, and that must not be taken for a confirmation.
func (r *RIB) forgetStopsOf(deleted route.TenantID) {
	for _, l := range r.lists {
		maps.DeleteFunc(l.stopped, func(k route.Key, _ route.Seq) bool { return k.Tenant() == deleted })
	}
}

// inForce reports whether a change that needs its host's confirmation is the last of its address.
func (r *RIB) inForce(p route.Placement) bool {
	l := r.lists[p.Host]
	return l != nil && (l.vms[p.Key].seq == p.Seq || l.stopped[p.Key] == p.Seq)
}
