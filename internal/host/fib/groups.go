package fib

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// groupSets holds every tenant's security groups and combinations. Every host has all of them,
// so they are packed, and each takes only five bytes more than its body. The zero value is empty.
type groupSets struct {
	pages  map[route.TenantID][]groupPage // each for setsPerPage ids; the last is not empty
	digest uint64                         // the sum of the objects' digests
}

// A groupPage has sets in order of id: each has its id, its kind, the length of its body, and that body.
type groupPage []byte

const (
	setsPerPage = 32
	setHead     = 2 + 1 + 2
)

// These three read the first set of a page.

func (p groupPage) id() route.SetID { return route.SetID(binary.BigEndian.Uint16(p)) }
func (p groupPage) size() int       { return setHead + int(binary.BigEndian.Uint16(p[3:])) + 1 }
func (p groupPage) set(tenant route.TenantID) route.GroupSet {
	return route.GroupSet{Tenant: tenant, ID: p.id(), Kind: route.Kind(p[2]), Body: string(p[setHead:p.size()])}
}

// find returns where the set with an id is, or would be.
func (p groupPage) find(id route.SetID) (at int, found bool) {
	for at < len(p) && p[at:].id() < id {
		at += p[at:].size()
	}
	return at, at < len(p) && p[at:].id() == id
}

func (g *groupSets) get(tenant route.TenantID, id route.SetID) (route.GroupSet, bool) {
	if pages, n := g.pages[tenant], int(id/setsPerPage); n < len(pages) {
		if at, found := pages[n].find(id); found {
			return pages[n][at:].set(tenant), true
		}
	}
	return route.GroupSet{}, false
}

// put adds, replaces or deletes a set.
func (g *groupSets) put(s route.GroupSet) {
	n := int(s.ID / setsPerPage)
	pages := g.pages[s.Tenant]
	pages = append(pages, make([]groupPage, max(0, n+1-len(pages)))...)
	at, found := pages[n].find(s.ID)
	end := at
	if old := pages[n][at:]; found {
		g.digest -= old.set(s.Tenant).Object().Digest()
		end += old.size()
	}
	var record groupPage
	if s.Body != "" {
		g.digest += s.Object().Digest()
		record = append(binary.BigEndian.AppendUint16(make(groupPage, 0, 256), uint16(s.ID)), byte(s.Kind))
		record = append(binary.BigEndian.AppendUint16(record, uint16(len(s.Body)-1)), s.Body...)
	}
	pages[n] = slices.Replace(pages[n], at, end, record...)
	if len(pages[n]) == 0 {
		pages[n] = nil
	}
	for len(pages) > 0 && pages[len(pages)-1] == nil {
		pages = pages[:len(pages)-1]
	}
	switch {
	case len(pages) == 0:
		delete(g.pages, s.Tenant)
	case g.pages == nil:
		g.pages = map[route.TenantID][]groupPage{s.Tenant: pages}
	default:
		g.pages[s.Tenant] = pages
	}
}

func (g *groupSets) of(tenant route.TenantID) iter.Seq[route.GroupSet] {
	return func(yield func(route.GroupSet) bool) {
		for _, rest := range g.pages[tenant] {
			for ; len(rest) > 0; rest = rest[rest.size():] {
				if !yield(rest.set(tenant)) {
					return
				}
			}
		}
	}
}

func (g *groupSets) objects() (objects []route.Object) {
	for _, tenant := range slices.Sorted(maps.Keys(g.pages)) {
		for s := range g.of(tenant) {
			objects = append(objects, s.Object())
		}
	}
	return objects
}

// clone returns sets that later changes to these leave alone.
func (g *groupSets) clone() groupSets {
	clone := groupSets{make(map[route.TenantID][]groupPage, len(g.pages)), g.digest}
	for tenant, pages := range g.pages {
		for _, page := range pages {
			clone.pages[tenant] = append(clone.pages[tenant], slices.Clone(page))
		}
	}
	return clone
}

// GroupSets yields a tenant's security groups and combinations, in order of id. Like the next three, it goes by GroupsCursor.
func (t *Table) GroupSets(tenant route.TenantID) iter.Seq[route.GroupSet] {
	return t.groupsOf(tenant).sets.of(tenant)
}

// Labels returns a tenant's labels and aliases, in order of id.
func (t *Table) Labels(tenant route.TenantID) ([]route.Label, []route.Alias) {
	return objectsOf(t, tenant, route.KindLabel, route.Object.Label), objectsOf(t, tenant, route.KindAlias, route.Object.Alias)
}

// Baselines returns those of a tenant.
func (t *Table) Baselines(tenant route.TenantID) []route.Baseline {
	return objectsOf(t, tenant, route.KindBaseline, route.Object.Baseline)
}

func objectsOf[T any](t *Table, tenant route.TenantID, kind route.Kind, decode func(route.Object) (T, bool)) (all []T) {
	var objects []route.Object
	for o := range t.groupsOf(tenant).others.Each(kind) {
		if o.ConcernsGroupsOf() == tenant {
			objects = append(objects, o)
		}
	}
	slices.SortFunc(objects, func(a, b route.Object) int { return cmp.Compare(a.ID, b.ID) })
	for _, o := range objects {
		decoded, _ := decode(o)
		all = append(all, decoded)
	}
	return all
}

// IsInBatch reports whether the cursor stands between two changes that one atomic batch makes to a tenant's security groups.
func (t *Table) IsInBatch(tenant route.TenantID) bool {
	_, is := t.groupsOf(tenant).others.Get(route.KindBatch, uint64(tenant))
	return is
}

// HasLabel reports whether the VM that Port finds had a route.Label when it was assigned.
func (t *Table) HasLabel(k route.Key) bool {
	vm, _ := t.resident(k, t.given.forAll)
	return vm.hasLabel
}

// Groups returns those of the VM that Port finds.
func (t *Table) Groups(k route.Key) route.Groups {
	vm, _ := t.resident(k, t.given.forAll)
	return vm.groups
}

// IsRestored reports whether the VM that Port finds was placed in a later epoch than that of its tenant's GroupsCursor.
func (t *Table) IsRestored(k route.Key) bool {
	vm, _ := t.resident(k, t.given.forAll)
	return vm.placed.Epoch() > t.GroupsCursor(k.Tenant()).Epoch()
}

// RulesSeq returns the first cursor at which the table has every change of rules from before the VM that Port finds
// was placed. A host hears of its own VMs ahead of the feed.
func (t *Table) RulesSeq(k route.Key) route.Seq {
	vm, _ := t.resident(k, t.given.forAll)
	return vm.rules
}
