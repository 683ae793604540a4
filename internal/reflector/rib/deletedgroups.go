package rib

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// deletedGroups has the last rules of the groups that have been deleted, as a backup may have wider ones.
type deletedGroups struct {
	// The oldest is first. None has a seq.
	objects []route.Object
	bytes   int
}

const mostDeletedBytes = 1 << 20

func (d *deletedGroups) note(last route.Object) {
	const bytesPerGroup = 32
	if last.Kind != route.KindGroup {
		return
	}
	last.Seq = 0
	d.objects = append(d.objects, last)
	d.bytes += bytesPerGroup + len(last.Body)
	for d.bytes > mostDeletedBytes {
		d.bytes -= bytesPerGroup + len(d.objects[0].Body)
		d.objects = d.objects[1:]
	}
}

// lastSets returns, by id, the sets that exist and the deleted groups that are remembered. Only the last group of each name has that name.
func (r *RIB) lastSets() map[uint64]route.Object {
	type name struct {
		tenant route.TenantID
		digest route.NameDigest
	}
	sets, taken := make(map[uint64]route.Object, len(r.groupSets)), map[name]bool{}
	for _, o := range slices.Backward(slices.AppendSeq(slices.Clone(r.deleted.objects), maps.Values(r.groupSets))) {
		if _, isReused := sets[o.ID]; isReused {
			continue
		}
		if group, _ := o.GroupSet(); o.Kind == route.KindGroup && group.Name() != 0 {
			own := name{group.Tenant, group.Name()}
			if taken[own] {
				o.Body = route.NewGroup(0, 0, nil).Body + group.EncodedRules()
			}
			taken[own] = true
		}
		sets[o.ID] = o
	}
	return sets
}
