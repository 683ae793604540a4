package intent

import (
	"cmp"
	"iter"
	"slices"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A groupSet is a security group or a combination, with what hosts are not told of it. It is replaced, and never changed.
// One with no body has been deleted, and only keeps its id from being used again soon: see issueSetID.
type groupSet struct {
	route.GroupSet
	seq   route.Seq
	since route.Seq // of its creation
	name  string    // a group's; empty for a combination
	names api.List  // of its groups, in order, as a VM shows them
	rules api.Rules // a group's, as answers spell them
	size  ruleCount // a combination's is the sum of its groups'
	vms   int       // that are in just this set, parked ones too
	// idleSince is set while no VM is in a combination, to the seq at which the last left; see idlesets.go.
	idleSince route.Seq
	// widened is the seq of the last edit that had a group let more out, or zero. It is kept from level 12 on.
	widened route.Seq
}

func (g *groupSet) isIdle() bool { return g.idleSince != 0 }

// ruleCount measures rules for the limits.
type ruleCount struct {
	each [2]int // by direction
	cost int    // see policy.Cost
}

func (c ruleCount) plus(other ruleCount, times int) ruleCount {
	return ruleCount{[2]int{c.each[0] + times*other.each[0], c.each[1] + times*other.each[1]}, c.cost + times*other.cost}
}

// groupUsage is what a tenant has.
type groupUsage struct {
	groups, combinations int
	cost                 int
	idle, idleCost       int    // of the idle combinations, which the fields above leave out
	issued               uint64 // how far issueSetID has counted
	aliases              int
}

// A reference says that a set depends on a group: it is a combination with that group, or another group whose rules name it.
type reference struct {
	tenant    route.TenantID
	group, by route.SetID
}

// A groupStore holds every tenant's sets, in trees whose clones cost nothing.
type groupStore struct {
	byID           *btree.BTreeG[*groupSet]
	byName         *btree.BTreeG[*groupSet] // by tenant; then the combinations by their bodies, and the groups by name
	references     *btree.BTreeG[reference]
	idle           *btree.BTreeG[*groupSet] // by tenant, and then oldest first
	cost, idleCost int                      // of all tenants
}

func newGroupStore() groupStore {
	return groupStore{
		byID: btree.NewG(treeDegree, func(a, b *groupSet) bool { return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.ID, b.ID)) < 0 }),
		byName: btree.NewG(treeDegree, func(a, b *groupSet) bool {
			if order := cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.name, b.name)); order != 0 || a.name != "" {
				return order < 0
			}
			return a.Body < b.Body
		}),
		references: btree.NewG(treeDegree, func(a, b reference) bool {
			return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.group, b.group), cmp.Compare(a.by, b.by)) < 0
		}),
		idle: btree.NewG(treeDegree, func(a, b *groupSet) bool {
			return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.idleSince, b.idleSince), cmp.Compare(a.ID, b.ID)) < 0
		}),
	}
}

func (gs *groupStore) clone() groupStore {
	return groupStore{gs.byID.Clone(), gs.byName.Clone(), gs.references.Clone(), gs.idle.Clone(), gs.cost, gs.idleCost}
}

func (g *groupSet) object() route.Object {
	o := g.Object()
	o.Seq = g.seq
	return o
}

func (g *groupSet) references() (all []reference) {
	groups := g.Groups()
	for r := range g.Rules() {
		groups = append(groups, r.Group)
	}
	for _, group := range groups {
		if group != 0 && group != g.ID {
			all = append(all, reference{g.Tenant, group, g.ID})
		}
	}
	return all
}

func (gs *groupStore) add(t *tenant, g *groupSet) {
	gs.update(g)
	gs.count(t, g, 1)
	for _, r := range g.references() {
		gs.references.ReplaceOrInsert(r)
	}
}

func (gs *groupStore) remove(t *tenant, g *groupSet) {
	gs.byID.ReplaceOrInsert(setWithID(t.ID, g.ID))
	gs.byName.Delete(g)
	gs.count(t, g, -1)
	for _, r := range g.references() {
		gs.references.Delete(r)
	}
}

// update stores a set. By itself it is only for one whose body and size are as before.
func (gs *groupStore) update(g *groupSet) {
	gs.byID.ReplaceOrInsert(g)
	gs.byName.ReplaceOrInsert(g)
}

// replace stores a set in place of one that has the same body.
func (gs *groupStore) replace(t *tenant, old, g *groupSet) {
	gs.count(t, old, -1)
	gs.count(t, g, 1)
	gs.update(g)
}

// resize follows a change in the rules of a group that some combinations have.
func (gs *groupStore) resize(t *tenant, combinations []*groupSet, growth ruleCount) {
	for _, c := range combinations {
		grown := *c
		grown.size = c.size.plus(growth, 1)
		gs.replace(t, c, &grown)
	}
}

// count adds a set to the counts once, or takes it out with -1.
func (gs *groupStore) count(t *tenant, g *groupSet, times int) {
	if g.isIdle() {
		gs.countIdle(t, g, times)
		return
	}
	if g.Kind == route.KindGroup {
		t.security.groups += times
	} else {
		t.security.combinations += times
	}
	t.security.cost += times * g.size.cost
	gs.cost += times * g.size.cost
}

func setWithID(tenant route.TenantID, id route.SetID) *groupSet {
	return &groupSet{GroupSet: route.GroupSet{Tenant: tenant, ID: id}}
}

func groupNamed(tenant route.TenantID, name string) *groupSet {
	return &groupSet{GroupSet: route.GroupSet{Tenant: tenant}, name: name}
}

// withID returns nil for the empty set.
func (gs *groupStore) withID(tenant route.TenantID, id route.SetID) (g *groupSet) {
	if id != 0 {
		g, _ = gs.byID.Get(setWithID(tenant, id))
	}
	return g
}

// ofTenant yields those of a tenant's groups whose names come after a given one.
func (gs *groupStore) ofTenant(tenant route.TenantID, after string) iter.Seq[*groupSet] {
	return func(yield func(*groupSet) bool) {
		gs.byName.AscendRange(groupNamed(tenant, after+"\x00"), groupNamed(tenant+1, ""), yield)
	}
}

// dependents yields the sets of one kind that refer to a group.
func (gs *groupStore) dependents(g *groupSet, kind route.Kind) iter.Seq[*groupSet] {
	return func(yield func(*groupSet) bool) {
		gs.references.AscendRange(reference{g.Tenant, g.ID, 0}, reference{g.Tenant, g.ID + 1, 0}, func(r reference) bool {
			by := gs.withID(r.tenant, r.by)
			return by.Kind != kind || yield(by)
		})
	}
}

// setsWith returns a group, and then its combinations in order of id.
func (gs *groupStore) setsWith(g *groupSet) []*groupSet {
	return slices.AppendSeq([]*groupSet{g}, gs.dependents(g, route.KindCombination))
}

// forgetIDs is for a tenant whose sets have all been deleted.
func (gs *groupStore) forgetIDs(tenant route.TenantID) {
	deleted := func(yield func(*groupSet) bool) {
		gs.byID.AscendRange(setWithID(tenant, 0), setWithID(tenant+1, 0), yield)
	}
	for _, g := range slices.Collect(deleted) {
		gs.byID.Delete(g)
	}
}

// issueSetID goes round a tenant's ids. A host that is far behind would take a new set for the last one with its id.
// So a deleted set's id is passed over once, which also ends the idle combinations that still have it,
// and each epoch starts far from where a history that was given up has counted.
func (s *State) issueSetID(t *tenant) route.SetID {
	const epochStride = 12_007
	for {
		id := route.SetID((t.security.issued+uint64(s.Epoch())*epochStride)%uint64(route.MaxSet)) + 1
		t.security.issued++
		if s.isAlias(t, id) {
			continue
		}
		if g := s.groups.withID(t.ID, id); g == nil {
			return id
		} else if g.Body == "" {
			for _, idle := range slices.Collect(s.groups.dependents(g, route.KindCombination)) {
				s.dropGroupSet(t, idle)
			}
			s.groups.byID.Delete(g)
		}
	}
}

func (c *coder) groupSet(g *groupSet) {
	number(c, &g.Tenant)
	number(c, &g.ID)
	text(c, &g.Body)
	if g.Body == "" {
		return
	}
	number(c, &g.Kind)
	number(c, &g.seq)
	number(c, &g.since)
	text(c, &g.name)
	c.lists(&g.names, &g.rules.Fields)
	for _, n := range []*int{&g.size.each[0], &g.size.each[1], &g.size.cost, &g.vms} {
		number(c, n)
	}
	if c.since(level.L12, g.isIdle() || g.widened != 0) {
		number(c, &g.idleSince)
		number(c, &g.widened)
	}
}

// restoreGroupSets reads those of a snapshot, and makes sure that they are all that its VMs need.
func (s *State) restoreGroupSets(c *coder) {
	c.each(func() {
		g := new(groupSet)
		c.groupSet(g)
		switch t := s.tenantByID[g.Tenant]; {
		case !c.require(t != nil && !s.groups.byID.Has(g)):
		case g.Body == "":
			s.groups.byID.ReplaceOrInsert(g)
		default:
			_, isSet := g.Object().GroupSet()
			if c.require(isSet && g.Object().Valid() && !s.groups.byName.Has(g)) {
				s.groups.add(t, g)
			}
		}
	})
	exists := map[reference]bool{}
	for g := range all(s.groups.byName) {
		exists[reference{tenant: g.Tenant, group: g.ID}] = true
	}
	for r := range all(s.groups.references) {
		c.require(exists[reference{tenant: r.tenant, group: r.group}] || s.groups.withID(r.tenant, r.by).isIdle())
	}
	for v := range all(s.vms) {
		c.require(v.Groups == 0 || exists[reference{tenant: v.Key.Tenant(), group: v.Groups.Set()}])
	}
}

func (c *coder) groups(g *route.Groups) {
	if c.since(level.L11, *g != 0) {
		number(c, g)
	}
}

// groupNames codes those of a receipt or of the history. Many have the same, so one coder spells each list out only once.
func (c *coder) groupNames(g *groupNames) {
	if !c.since(level.L11, *g != groupNames{}) {
		return
	}
	index, known := c.namesIndex[*g] // from 1
	if !known && *g != (groupNames{}) {
		index = len(c.namesSeen) + 1
	}
	number(c, &index)
	switch {
	case index == len(c.namesSeen)+1:
		c.lists(&g.names)
		c.bool(&g.untracked)
		c.namesSeen = append(c.namesSeen, *g)
		if c.namesIndex == nil {
			c.namesIndex = map[groupNames]int{}
		}
		c.namesIndex[*g] = index
	case c.reading && index > 0 && c.require(index <= len(c.namesSeen)):
		*g = c.namesSeen[index-1]
	}
}

func (c *coder) groupDocument(g *api.Group) {
	text(c, &g.Tenant)
	text(c, &g.Name)
	c.lists(&g.Rules.Fields)
	number(c, &g.Seq)
}
