package fib

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A restore can put a headless host's VM back in a set that has been deleted since the backup. Nothing can
// bring the host that set, so it keeps the last few. It uses one only if that is just as the backup has it.

// deletedSetBytes bounds the sets that are kept. Each counts as its body and deletedSetHead.
const (
	deletedSetBytes = 1 << 20
	deletedSetHead  = 32
)

// deletedSets is only for a table that a kernel mirrors. The zero value is empty.
type deletedSets struct {
	edited map[uint64]route.Seq // the last change of each set that exists, by its object's id, if that is known
	sets   []deletedSet         // oldest first
	bytes  int
}

type deletedSet struct {
	route.GroupSet
	edited route.Seq
}

// note comes just before a set is put or deleted, at a seq that is zero if it is unknown.
func (d *deletedSets) note(live *groupSets, set route.GroupSet, seq route.Seq) {
	id := set.Object().ID
	edited := d.edited[id]
	delete(d.edited, id)
	if set.Body != "" && seq != 0 {
		if d.edited == nil {
			d.edited = map[uint64]route.Seq{}
		}
		d.edited[id] = seq
	}
	if set.Body != "" || edited == 0 {
		return
	}
	if last, found := live.get(set.Tenant, set.ID); found {
		d.sets = append(d.sets, deletedSet{last, edited})
		d.bytes += deletedSetHead + len(last.Body)
	}
	for d.bytes > deletedSetBytes {
		d.bytes -= deletedSetHead + len(d.sets[0].Body)
		d.sets[0] = deletedSet{}
		d.sets = d.sets[1:]
	}
}

// RevivedSets returns the deleted sets that a restore has given a tenant's VMs again, in order of id.
func (t *Table) RevivedSets(tenant route.TenantID) (sets []route.GroupSet) {
	if !t.HasGivenUpGroups(tenant) {
		return nil
	}
	deleted, revived := map[route.SetID]deletedSet{}, map[route.SetID]bool{}
	for _, set := range t.deletedSets.sets {
		if set.Tenant == tenant {
			deleted[set.ID] = set
		}
	}
	find := func(id route.SetID, inBackup route.Seq) route.GroupSet {
		set, isLive := t.groupsOf(tenant).sets.get(tenant, id)
		if last, kept := deleted[id]; !isLive && kept && last.edited <= inBackup {
			revived[id] = true
			return last.GroupSet
		}
		return set
	}
	for k, vm := range t.given.vms {
		if k.Tenant() == tenant && vm.groups != 0 {
			for _, group := range find(vm.groups.Set(), vm.rules).Groups() {
				find(group, vm.rules)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(revived)) {
		sets = append(sets, deleted[id].GroupSet)
	}
	return sets
}
