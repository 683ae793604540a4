package rib

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file says which security groups a headless host must be brought, as it could not judge some packets without them.

// tenantSecurity is one tenant's security groups at the intent.
type tenantSecurity struct {
	objects route.ObjectSet
	// relabelled is the last change without which a host cannot tell some sender's set from its label.
	// An image does not say when a group was made, so each one that it has counts.
	relabelled route.Seq
}

func (r *RIB) indexSecurity(o route.Object) {
	tenant := o.ConcernsGroupsOf()
	if tenant == 0 || r.security[tenant] == nil && o.Deleted() {
		return
	}
	if r.security[tenant] == nil {
		r.security[tenant] = new(tenantSecurity)
	}
	t := r.security[tenant]
	_, existed := t.objects.Get(o.Kind, o.ID)
	isLabel := o.Kind == route.KindGroup || o.Kind == route.KindCombination || o.Kind == route.KindAlias
	if l, _ := o.Label(); l.Sent != l.Set || isLabel && !existed {
		t.relabelled = max(t.relabelled, o.Seq)
	}
	t.objects.Put(o)
	if _, exists := r.cidrs[tenant]; !exists && o.Deleted() { // a label can outlast its tenant
		delete(r.security, tenant)
	}
}

// GroupsNeeded returns the tenants whose security groups are too old in a host's table, in order, and a seq at which they are new enough.
// A host that lacks only edits goes on by the rules that it has, unless a VM is untracked: then no flow vouches for the replies that a new rule allows.
func (r *RIB) GroupsNeeded(h route.HostID, cursor route.Seq) (tenants []route.TenantID, asOf route.Seq) {
	epochStart, _ := r.Intent().Epoch().Start()
	for _, vm := range r.list(h).vms {
		id := vm.key.Tenant()
		t := r.security[id]
		if t == nil {
			continue
		}
		needed := max(t.relabelled, epochStart)
		if vm.groups.Untracked() {
			needed = max(needed, r.RulesSeq(id))
		}
		if needed > cursor {
			tenants = append(tenants, id)
			asOf = max(asOf, needed, vm.seq, r.RulesSeq(id)) // or it would stay in a state that may have lasted for a moment
		}
	}
	slices.Sort(tenants)
	return slices.Compact(tenants), asOf
}

// IsInBatch reports whether the intent stands in the middle of an atomic batch of such a tenant's.
func (r *RIB) IsInBatch(id route.TenantID) bool {
	return r.security[id].objects.Count(route.KindBatch) > 0
}

// GroupsAfter returns such a tenant's security groups at the intent, for a host's table of this epoch with a cursor, or for any with zero.
func (r *RIB) GroupsAfter(h route.HostID, id route.TenantID, cursor route.Seq) wire.TenantGroups {
	groups := wire.TenantGroups{Tenant: id}
	for _, vm := range r.list(h).vms {
		if vm.key.Tenant() == id {
			groups.VMs = append(groups.VMs, vm.key)
		}
	}
	for _, o := range r.security[id].objects.Sorted() {
		if set, isSet := o.GroupSet(); isSet && o.Seq <= cursor {
			groups.Kept = append(groups.Kept, set.ID)
		} else {
			groups.Objects = append(groups.Objects, o)
		}
	}
	return groups
}
