package intent

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A prefix is what hosts are told of it, with the names that they are not. It is replaced, and never changed.
type prefix struct {
	route.Prefix
	seq  route.Seq
	name string
	*memberNames
	// emptiedBy is the VM whose stop left the prefix with none. By that a gateway knows that no operator has shut it.
	// Below level 12 it is not stored, so servers may disagree on it, and only reads may depend on it.
	emptiedBy string
}

// memberNames are in the order of route.Prefix.VMs. The strings are shared with the VMs.
type memberNames struct{ via, standby []string }

func (m *memberNames) all() []string { return slices.Concat(m.via, m.standby) }

// membersOf names each VM of some of a tenant's prefixes once, though a thousand of them may share it.
func membersOf(prefixes []*prefix) (names []string) {
	seen := map[string]bool{}
	for _, p := range prefixes {
		for _, some := range [][]string{p.via, p.standby} {
			for _, name := range some {
				if !seen[name] {
					seen[name] = true
					names = append(names, name)
				}
			}
		}
	}
	return names
}

func (p *prefix) object() route.Object {
	o := p.Object()
	o.Seq = p.seq
	return o
}

// A membership says that a VM is a member or a standby of a prefix.
type membership struct {
	vm     route.Key
	prefix route.PrefixID
}

func (a membership) isBefore(b membership) bool {
	return cmp.Or(cmp.Compare(a.vm, b.vm), cmp.Compare(a.prefix, b.prefix)) < 0
}

// A prefixStore holds every tenant's prefixes. They are many, so unlike other objects they are in trees, whose clones cost nothing.
type prefixStore struct {
	byID        *btree.BTreeG[*prefix]
	byName      *btree.BTreeG[*prefix] // by tenant, and then by name
	memberships *btree.BTreeG[membership]
	former      *btree.BTreeG[formerMember]
}

func newPrefixStore() prefixStore {
	return prefixStore{
		byID: btree.NewG(treeDegree, func(a, b *prefix) bool { return a.ID < b.ID }),
		byName: btree.NewG(treeDegree, func(a, b *prefix) bool {
			return cmp.Or(cmp.Compare(a.ID.Tenant(), b.ID.Tenant()), cmp.Compare(a.name, b.name)) < 0
		}),
		memberships: btree.NewG(treeDegree, membership.isBefore),
		former:      btree.NewG(treeDegree, func(a, b formerMember) bool { return a.isBefore(b.membership) }),
	}
}

func (ps prefixStore) clone() prefixStore {
	return prefixStore{ps.byID.Clone(), ps.byName.Clone(), ps.memberships.Clone(), ps.former.Clone()}
}

func (ps prefixStore) add(t *tenant, p *prefix) {
	ps.byID.ReplaceOrInsert(p)
	ps.byName.ReplaceOrInsert(p)
	t.prefixes++
	for vm := range p.VMs() {
		ps.memberships.ReplaceOrInsert(membership{vm, p.ID})
		t.memberships++
	}
}

func (ps prefixStore) remove(t *tenant, p *prefix) {
	ps.byID.Delete(p)
	ps.byName.Delete(p)
	t.prefixes--
	for vm := range p.VMs() {
		ps.memberships.Delete(membership{vm, p.ID})
		t.memberships--
	}
}

func (ps prefixStore) withID(id route.PrefixID) (*prefix, bool) {
	return ps.byID.Get(&prefix{Prefix: route.Prefix{ID: id}})
}

// withCIDR returns the prefix that a tenant has for a masked CIDR, or nil.
func (ps prefixStore) withCIDR(t *tenant, cidr netip.Prefix) (found *prefix) {
	first, last := route.PrefixIDs(t.ID, cidr)
	ps.byID.AscendGreaterOrEqual(&prefix{Prefix: route.Prefix{ID: first}}, func(p *prefix) bool {
		if p.ID <= last && p.CIDR() == cidr {
			found = p
		}
		return p.ID < last
	})
	return found
}

// unused is route.NewPrefix, with an id that no prefix has. It reports false if there is none.
func (ps prefixStore) unused(t *tenant, cidr netip.Prefix) (route.Prefix, bool) {
	_, last := route.PrefixIDs(t.ID, cidr)
	for p := route.NewPrefix(t.ID, cidr); p.ID <= last; p.ID++ {
		if _, taken := ps.withID(p.ID); !taken {
			return p, true
		}
	}
	return route.Prefix{}, false
}

// prefixNamed returns what to look for in prefixStore.byName.
func prefixNamed(t *tenant, name string) *prefix {
	return &prefix{Prefix: route.NewPrefix(t.ID, t.CIDR), name: name}
}

// ofTenant yields those of a tenant's prefixes whose names come after a given one.
func (ps prefixStore) ofTenant(t *tenant, after string) iter.Seq[*prefix] {
	return func(yield func(*prefix) bool) {
		ps.byName.AscendGreaterOrEqual(prefixNamed(t, after+"\x00"), func(p *prefix) bool { return p.ID.Tenant() == t.ID && yield(p) })
	}
}

// ofVM returns the prefixes that name a VM.
func (ps prefixStore) ofVM(vm route.Key) (prefixes []*prefix) {
	ps.memberships.AscendRange(membership{vm: vm}, membership{vm: vm + 1}, func(m membership) bool {
		p, _ := ps.withID(m.prefix)
		prefixes = append(prefixes, p)
		return true
	})
	return prefixes
}

// A nameCoder codes the members of many prefixes. It spells each name out only once, since a gateway may be in thousands.
type nameCoder struct {
	names   []string
	indexes map[string]int // when writing
}

func (nc *nameCoder) members(c *coder, m **memberNames) {
	if c.reading {
		*m = &memberNames{}
	}
	list(c, &(*m).via, nc.name)
	list(c, &(*m).standby, nc.name)
}

func (nc *nameCoder) name(c *coder, name *string) {
	index, known := nc.indexes[*name]
	if !known {
		index = len(nc.names)
	}
	number(c, &index)
	if index == len(nc.names) {
		text(c, name)
		nc.names = append(nc.names, *name)
	}
	switch {
	case !c.reading && nc.indexes == nil:
		nc.indexes = map[string]int{*name: index}
	case !c.reading:
		nc.indexes[*name] = index
	case c.require(index < len(nc.names)):
		*name = nc.names[index]
	}
}

func (nc *nameCoder) prefix(c *coder, p *prefix) {
	o := p.object()
	c.object(&o)
	text(c, &p.name)
	nc.members(c, &p.memberNames)
	if c.version >= level.L12 && len(p.via)+len(p.standby) == 0 {
		text(c, &p.emptiedBy)
	}
	if c.reading {
		var isPrefix bool
		p.Prefix, isPrefix = o.Prefix()
		p.seq = o.Seq
		c.require(isPrefix && !o.Deleted())
	}
}

// restorePrefix reads one prefix of a snapshot, after its VMs.
func (s *State) restorePrefix(c *coder, nc *nameCoder) {
	p := new(prefix)
	nc.prefix(c, p)
	t := s.tenantByID[p.ID.Tenant()]
	if !c.require(t != nil) {
		return
	}
	_, keys, problem := s.findMembers(t, p.all())
	if c.require(problem == nil && slices.Equal(keys, slices.Collect(p.VMs())) && !s.prefixes.byID.Has(p) && !s.prefixes.byName.Has(p)) {
		s.prefixes.add(t, p)
	}
}
