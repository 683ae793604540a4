package intent

import (
	"cmp"
	"iter"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file indexes labels and aliases by the sets that they stand for. While one host is absent
// there can be a label for each of a tenant's addresses, so an edit of a group must not go through them all.

// A reading says that packets with a label may come from a VM in a set.
type reading struct {
	tenant     route.TenantID
	set, label route.SetID
	objects    int // that say so
}

type readingIndex struct{ tree *btree.BTreeG[reading] }

func newReadingIndex() readingIndex {
	return readingIndex{btree.NewG(treeDegree, func(a, b reading) bool {
		return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.set, b.set), cmp.Compare(a.label, b.label)) < 0
	})}
}

func (ri readingIndex) clone() readingIndex { return readingIndex{ri.tree.Clone()} }

// count adds an object's readings, or with -1 takes them away.
func (ri readingIndex) count(o route.Object, more int) {
	for _, r := range readingsOf(o) {
		old, _ := ri.tree.Get(r)
		r.objects = old.objects + more
		if r.objects == 0 {
			ri.tree.Delete(r)
		} else {
			ri.tree.ReplaceOrInsert(r)
		}
	}
}

func readingsOf(o route.Object) []reading {
	if o.Deleted() {
		return nil
	}
	if l, is := o.Label(); is {
		sent := l.Sent.Set()
		return []reading{
			{tenant: l.Key.Tenant(), set: l.Set.Set(), label: sent},
			{tenant: l.Key.Tenant(), set: sent, label: sent}, // the VM may come back to that set
		}
	}
	if a, is := o.Alias(); is {
		return []reading{{tenant: a.Key.Tenant(), set: a.Set, label: a.ID}}
	}
	return nil
}

// labelsOf yields the labels that may stand for a set.
func (ri readingIndex) labelsOf(set *groupSet) iter.Seq[route.SetID] {
	return func(yield func(route.SetID) bool) {
		ri.tree.AscendGreaterOrEqual(reading{tenant: set.Tenant, set: set.ID}, func(r reading) bool {
			return r.tenant == set.Tenant && r.set == set.ID && yield(r.label)
		})
	}
}
