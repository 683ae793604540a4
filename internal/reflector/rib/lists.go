package rib

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A list is what one host was given.
type list struct {
	block   route.Share
	vms     []placed  // in order of seq
	changed route.Seq // vms has been the same since this seq
	// stopped has the stops at home that the host has not confirmed, and that are still
	// the last change of their addresses. A greeting repeats them.
	stopped map[route.Key]route.Seq // nil until there is one
	unwired []route.Seq             // the VMs that have no port, in order, as the host last said
	census  route.Census            // of vms, or zero; kept so that a helper cannot have it worked out again and again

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
	l.changed, l.recent = c.Seq, append(l.recent, wire.AssignmentOf(c, action))
}

// placed is what a list says of one VM.
type placed struct {
	key     route.Key
	seq     route.Seq
	port    route.Port
	mac     route.MAC
	groups  route.Groups
	started route.Seq
}

// after returns the VMs that the host was given after a seq.
func (l *list) after(seq route.Seq) []placed {
	return l.vms[sort.Search(len(l.vms), func(i int) bool { return l.vms[i].seq > seq }):]
}

// runs reports whether the list has the VM of a placement.
func (l *list) runs(p route.Placement) bool {
	vms := l.after(p.Seq - 1)
	return len(vms) > 0 && vms[0].seq == p.Seq && vms[0].key == p.Key
}

// remove takes out the VM that has an address, and returns it, or zero.
func (l *list) remove(k route.Key) placed {
	for i, vm := range l.vms {
		if vm.key == k {
			l.vms = slices.Delete(l.vms, i, i+1)
			return vm
		}
	}
	return placed{}
}

func (l *list) noteStop(k route.Key, seq route.Seq) {
	if l.stopped == nil {
		l.stopped = map[route.Key]route.Seq{}
	}
	l.stopped[k] = seq
}

// find returns a host's list, or nil if it has none.
func (r *RIB) find(h route.HostID) *list {
	if int(h) >= len(r.lists) {
		return nil
	}
	return r.lists[h]
}

// list returns a host's list, which it makes if there is none.
func (r *RIB) list(h route.HostID) *list {
	if l := r.find(h); l != nil {
		return l
	}
	if int(h) >= len(r.lists) { // loadVMs makes lists on several processors, and must not write r.lists itself
		r.lists = reach(r.lists, h)
	}
	r.lists[h] = &list{changed: r.oldest}
	return r.lists[h]
}

func (r *RIB) register(h route.Host) {
	if block := r.list(h.ID).block; r.owners[block] == h.ID {
		delete(r.owners, block)
	}
	if !h.Addr.IsValid() {
		r.registered.Remove(h.ID)
		r.lists[h.ID] = nil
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
		m.VMs = slices.Grow(m.VMs, len(l.vms))
		for _, vm := range l.vms {
			m.VMs = append(m.VMs, wire.Assignment{Key: vm.key, Seq: vm.seq, Action: wire.Run, Port: vm.port, MAC: vm.mac, Groups: vm.groups, Started: vm.started})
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
	for _, vm := range r.list(h).after(after) {
		vms = append(vms, route.VM{Placement: route.Placement{Key: vm.key, Seq: vm.seq, Host: h}, Port: vm.port, MAC: vm.mac, Groups: vm.groups, Started: vm.started})
	}
	return vms
}

// Census returns that of a registered host's VMs.
func (r *RIB) Census(h route.HostID) route.Census {
	l := r.list(h)
	if l.census == 0 {
		for _, vm := range l.vms {
			l.census.Add(vm.key, vm.port, vm.groups)
		}
	}
	return l.census
}

// Tenant returns a tenant that the intent has.
func (r *RIB) Tenant(id route.TenantID) route.Tenant { return r.cidrs[id] }

// RulesSeq returns the seq of the last change to a tenant's security groups, or zero if it has had none.
func (r *RIB) RulesSeq(id route.TenantID) route.Seq { return r.rulesSeqs[id] }

// HasLabel reports whether an address has a route.Label.
func (r *RIB) HasLabel(k route.Key) bool {
	_, has := r.labels.Get(route.KindLabel, uint64(k))
	return has
}

// RulesSeqOf is RulesSeq for only a VM's own set and its groups, and for its label if it is not to send the id of that set.
func (r *RIB) RulesSeqOf(vm route.VM) route.Seq {
	find := func(id route.SetID) route.Object {
		return r.groupSets[route.GroupSet{Tenant: vm.Key.Tenant(), ID: id}.Object().ID]
	}
	own := find(vm.Groups.Set())
	set, _ := own.GroupSet()
	seq := own.Seq
	o, _ := r.labels.Get(route.KindLabel, uint64(vm.Key))
	if label, _ := o.Label(); label.Sent != label.Set {
		seq = max(seq, o.Seq)
	}
	for _, group := range set.Groups() {
		seq = max(seq, find(group).Seq)
	}
	return seq
}

// Changed returns a seq since which a host's list of VMs has been the same.
func (r *RIB) Changed(h route.HostID) route.Seq {
	if l := r.find(h); l != nil {
		return l.changed
	}
	return 0
}

// noteStop keeps list.stopped up to date with a change.
func (r *RIB) noteStop(c route.Change) {
	if c.Effect == route.StopAtHome {
		r.list(c.From).noteStop(c.Key, c.Seq)
	} else if home := r.find(r.Home(c.Key)); home != nil {
		delete(home.stopped, c.Key)
	}
}

func (r *RIB) forgetStop(confirmed route.Placement) {
	if l := r.find(confirmed.Host); l != nil && l.stopped[confirmed.Key] == confirmed.Seq {
		delete(l.stopped, confirmed.Key)
	}
}

// forgetStopsOf follows a tenant's deletion. Peers then no longer list its stops as
// pending, and that must not be taken for a confirmation.
func (r *RIB) forgetStopsOf(deleted route.TenantID) {
	for _, l := range r.lists {
		if l != nil {
			maps.DeleteFunc(l.stopped, func(k route.Key, _ route.Seq) bool { return k.Tenant() == deleted })
		}
	}
}

// inForce reports whether a change that needs its host's confirmation is the last of its address.
func (r *RIB) inForce(p route.Placement) bool {
	l := r.find(p.Host)
	return l != nil && (l.runs(p) || l.stopped[p.Key] == p.Seq)
}
