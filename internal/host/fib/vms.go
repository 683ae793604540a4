package fib

import (
	"cmp"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A resident is a VM that gets its packets on this host.
type resident struct {
	placed   route.Seq
	port     route.Port
	mac      route.MAC // zero unless its start named one
	groups   route.Groups
	started  route.Seq // see [route.VM.Started]
	rules    route.Seq // see Table.RulesSeq
	hasLabel bool
}

// A leaver is a VM that has moved away, to a host that has not announced it
// yet. It gets its packets here until there is a route to relay them on, or
// none is to be expected: make before break, so that a move loses none.
type leaver struct {
	resident
	left route.Seq
}

// letGo ends delivery to a VM that has left, if it had done so by a seq.
func (t *Table) letGo(k route.Key, by route.Seq) {
	if l, ok := t.leavers.get(k); ok && l.left <= by {
		delete(t.leavers, k)
	}
}

// MayHaveOtherGroups reports whether the VM that Port finds is a leaver which has changed again since. Its old host is not told its new groups.
func (t *Table) MayHaveOtherGroups(k route.Key) bool {
	l, isLeaver := t.leavers[k]
	if !isLeaver {
		return false
	}
	o, isLabelled := t.objects.Get(route.KindLabel, uint64(k))
	label, _ := o.Label()
	return t.owed[k].Seq > l.left || isLabelled && label.Set != l.groups
}

// Assigned returns the seq at which the host's list of VMs is known.
func (t *Table) Assigned() route.Seq { return t.assigned }

// Assign takes a host's own VMs from any reflector. Each session's assignments
// have no gap, so the list is always as the furthest of them says.
func (t *Table) Assign(m *wire.Assign) {
	// Until the feed has caught up, the table may have an older route for the address,
	// and must not relay by it. A stop counts however far the list is: a greeting may have
	// passed it, and this host is about to confirm it.
	for _, a := range m.VMs {
		if a.Action == wire.Stop || a.Action == wire.Run && a.Seq > t.assigned {
			t.runAhead(route.Route{Key: a.Key, Seq: a.Seq, Host: t.self})
		}
	}
	if m.Through <= t.assigned {
		return
	}
	if m.Whole {
		clear(t.vms)
	}
	for _, a := range m.VMs {
		if m.Whole || a.Seq > t.assigned {
			t.assign(a)
		}
	}
	t.assigned = m.Through
	t.dropGiven()
}

func (t *Table) assign(a wire.Assignment) {
	vm, running := t.vms[a.Key]
	delete(t.vms, a.Key)
	delete(t.leavers, a.Key)
	switch {
	case a.Action == wire.Run:
		rules := min(a.Seq, cmp.Or(a.Rules, a.Seq))
		epochStart, _ := a.Seq.Epoch().Start() // a table from before that has the rules of another history
		t.vms[a.Key] = resident{a.Seq, a.Port, a.MAC, a.Groups, a.Started, max(rules, epochStart), a.HasLabel}
	case a.Action == wire.Leave && running && a.Seq > max(t.cursor, t.ahead[a.Key].Seq):
		t.leavers.set(a.Key, leaver{vm, a.Seq})
	}
	if a.Action == wire.Leave && running {
		t.noteDeparture(a.Key)
	}
	if a.Action != wire.Leave && a.Seq > t.assigned {
		t.note(wire.EventVM, a.Seq)
	}
}

// Runs reports whether the VM placed by that change gets its packets here.
func (t *Table) Runs(k route.Key, placed route.Seq) bool {
	vm, ok := t.resident(k, false)
	return ok && vm.placed == placed
}

func (t *Table) local(k route.Key) (placed route.Seq, ok bool) {
	vm, ok := t.resident(k, t.given.forAll)
	return vm.placed, ok
}

func (t *Table) resident(k route.Key, withGiven bool) (resident, bool) {
	if vm, ok := t.given.vms[k]; ok && withGiven {
		return vm, true
	}
	vm, ok := t.vms[k]
	if !ok {
		var l leaver
		l, ok = t.leavers[k]
		vm = l.resident
	}
	if withGiven && t.given.isLost(vm) {
		return resident{}, false
	}
	return vm, ok
}

// Port returns the port of the VM that gets an address's packets here, which may be a leaver.
func (t *Table) Port(k route.Key) (route.Port, bool) {
	vm, ok := t.resident(k, t.given.forAll)
	return vm.port, ok
}

// Started returns [route.VM.Started] of the VM that Port finds, and the seq of its last change.
func (t *Table) Started(k route.Key) (started, placed route.Seq) {
	vm, _ := t.resident(k, t.given.forAll)
	return vm.started, vm.placed
}

// GuestMAC returns the Ethernet address of the VM that Port finds, as its guest has it.
func (t *Table) GuestMAC(k route.Key) route.MAC {
	vm, _ := t.resident(k, t.given.forAll)
	return t.PortMask.GuestMAC(vm.port, vm.mac)
}

// VMs returns the host's own VMs, oldest first.
func (t *Table) VMs() []route.Placement {
	vms := make([]route.Placement, 0, len(t.vms))
	for k, vm := range t.vms {
		vms = append(vms, route.Placement{Key: k, Seq: vm.placed, Host: t.self})
	}
	slices.SortFunc(vms, func(a, b route.Placement) int { return cmp.Compare(a.Seq, b.Seq) })
	return vms
}
