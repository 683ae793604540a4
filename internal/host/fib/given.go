package fib

import (
	"maps"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// given is what a headless host has been assigned by way of other hosts: the VMs that were
// placed on it before its silence was noticed. They take the packets that other hosts send
// here. The table itself stays as it is, as it must while no reflector feeds it.
type given struct {
	vms     map[route.Key]resident // each was placed after Table.assigned, and hides that key in Table.vms
	tenants map[route.TenantID]route.Tenant
	through route.Seq // see wire.Reached.Given
	asOf    route.Seq
	// renewed is the epoch in which vms came to be the host's whole list, or zero. A VM that
	// was placed in an earlier one, and is not in vms, is of a history that was given up.
	renewed route.Epoch

	// forAll is set if those VMs get this host's own packets too. A kernel has one table for both.
	forAll bool
}

// ShareGiven is for a table that a kernel mirrors: see given.forAll.
func (t *Table) ShareGiven() { t.given.forAll = true }

// Lacks reports whether an assignment carries on from those that the host has had, and goes further.
func (t *Table) Lacks(m *wire.SignedAssign) bool {
	shown := max(t.cursor, t.given.through) // by its pongs; what else it was assigned may not have been announced
	return m.To == t.self && m.After <= max(shown, t.assigned) && shown < m.Through
}

// Give takes an assignment whose signature is good.
func (t *Table) Give(m *wire.SignedAssign) {
	if !t.Lacks(m) {
		return
	}
	g := &t.given
	if g.vms == nil {
		g.vms, g.tenants = map[route.Key]resident{}, map[route.TenantID]route.Tenant{}
	}
	for _, tenant := range m.Tenants {
		g.tenants[tenant.ID] = tenant
	}
	for i, vm := range m.VMs {
		// No feed is to come. So a reflector that does not say which rules the VM needs leaves it to those that the table has.
		var rules route.Seq
		if i < len(m.Rules) {
			rules = min(vm.Seq, m.Rules[i])
		}
		if own, ok := t.vms[vm.Key]; ok && own.placed == vm.Seq && (rules != 0 || own.hasLabel && own.groups == 0) { // the cut came between its assignment and the feed
			own.rules = rules
			t.vms[vm.Key] = own
		}
		if vm.Seq > max(t.cursor, t.assigned, g.vms[vm.Key].placed) {
			g.vms[vm.Key] = resident{vm.Seq, vm.Port, vm.MAC, vm.Groups, vm.Started, rules, rules != 0} // in no group, only a label gives it rules to wait for
		}
	}
	g.through, g.asOf = m.Through, max(g.asOf, m.AsOf)
	if m.Last {
		g.renewed = m.Through.Epoch()
		maps.DeleteFunc(g.vms, func(_ route.Key, vm resident) bool { return g.isLost(vm) })
	}
}

func (g *given) isLost(vm resident) bool { return vm.placed.Epoch() < g.renewed }

// hides reports whether one of the table's own VMs gets no packets from other hosts.
func (g *given) hides(k route.Key, vm resident) bool {
	_, replaced := g.vms[k]
	return replaced || g.isLost(vm)
}

// Renewed returns the field of wire.Reached that has this name.
func (t *Table) Renewed() route.Epoch { return t.given.renewed }

// Given returns the fields of wire.Reached that have these names.
func (t *Table) Given() (given, asOf route.Seq) {
	if t.given.through == 0 {
		return 0, 0
	}
	return t.given.through, max(t.given.asOf, t.assigned)
}

// GivenVMs returns the VMs that Give has added to those of VMs, in no order.
func (t *Table) GivenVMs() (vms []route.VM) {
	for k, vm := range t.given.vms {
		vms = append(vms, route.VM{Placement: route.Placement{Key: k, Seq: vm.placed, Host: t.self}, Port: vm.port, MAC: vm.mac, Groups: vm.groups, Started: vm.started})
	}
	return vms
}

// dropGiven lets go of what the host's own list and its table have caught up with.
func (t *Table) dropGiven() {
	for k, vm := range t.given.vms {
		if vm.placed <= t.assigned {
			delete(t.given.vms, k)
			// The VM may have left again, and the table may still lead to where it was before.
			t.runAhead(route.Route{Key: k, Seq: vm.placed, Host: t.self})
		}
	}
	if len(t.given.vms) == 0 && t.given.through <= t.cursor {
		t.given = given{forAll: t.given.forAll}
	}
}

// tenant returns a tenant of the table, or else one that only a given VM has.
func (t *Table) tenant(id route.TenantID, withGiven bool) (route.Tenant, bool) {
	if tenant, ok := t.tenants[id]; ok || !withGiven {
		return tenant, ok
	}
	tenant, ok := t.given.tenants[id]
	restored := t.given.asOf.Epoch() > t.cursor.Epoch()
	return tenant, ok && (tenant.Seq > t.cursor || restored) // or else it has been deleted
}
