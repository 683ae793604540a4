package rib

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// deletedGroups has the last rules of the groups that have been deleted, as a backup may have wider ones.
type deletedGroups struct {
	// The oldest is first. None has a seq, nor its name, which a backup may have for a later group.
	objects []route.Object
	bytes   int
}

const mostDeletedBytes = 1 << 20

func (d *deletedGroups) note(last route.Object) {
	const bytesPerGroup = 32
	if last.Kind != route.KindGroup {
		return
	}
	group, _ := last.GroupSet()
	o := route.NewGroup(group.Tenant, group.ID, slices.Collect(group.Rules())).Object()
	d.objects = append(d.objects, o)
	d.bytes += bytesPerGroup + len(o.Body)
	for d.bytes > mostDeletedBytes {
		d.bytes -= bytesPerGroup + len(d.objects[0].Body)
		d.objects = d.objects[1:]
	}
}

// lastSets returns, by id, the sets that exist and the deleted groups that are remembered.
func (r *RIB) lastSets() map[uint64]route.Object {
	sets := make(map[uint64]route.Object, len(r.deleted.objects)+len(r.groupSets))
	for _, o := range r.deleted.objects {
		sets[o.ID] = o
	}
	maps.Copy(sets, r.groupSets)
	return sets
}
