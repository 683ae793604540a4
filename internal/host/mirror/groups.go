package mirror

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file keeps the kernel's security groups.
//
// A tenant's sets go to the kernel as a version: all of them, as the table had them at one cursor. A port is given its groups
// and a version in one write, and only a version that has every change of rules from before its VM was placed. Until there is
// one, a new port stays closed, and a wired one keeps both its old groups and its old version. So a port never has
// a mix of groups and rules that the intent never had.

// A GroupSet is what a kernel needs of a group or a combination. It has the rules of those that no VM of
// this host is in too, as a packet's receiver checks the sender's rules again.
type GroupSet struct {
	policy.Policy
	Groups []route.SetID // of a combination
	// Unfilled stands in for a Policy that the kernel has yet to be given. A sender in such a set is not checked again.
	Unfilled bool
}

// GroupSets are those of one tenant. If it has any groups, there is also the empty set.
type GroupSets map[route.SetID]GroupSet

func (s GroupSets) has(id route.SetID) bool {
	_, found := s[id]
	return found
}

// securityGroups is what the kernel has.
type securityGroups struct {
	portGroups map[Wiring]portGroups // of the ports that are wired, or about to be
	groupSets  map[route.TenantID]*tenantSets
	level      level.Level // see SetLevel
}

type portGroups struct {
	groups  route.Groups
	version int       // of its tenant's sets
	asOf    route.Seq // that version was the table's up to this cursor
}

// tenantSets is the newest version of a tenant's sets that the kernel has.
type tenantSets struct {
	version  int
	asOf     route.Seq            // it was the table's up to this cursor
	ids      map[route.SetID]bool // nil until there is a version that a port may be given
	policies map[policy.Digest]bool
	inKernel bool // the kernel has any set of the tenant's

	next     *nextVersion     // nil unless one is being filled
	stale    bool             // the table has changed since the last version was begun
	networks []netip.Prefix   // of that version
	revived  []route.GroupSet // see fib.Table.RevivedSets
	givenUp  bool             // see fib.Table.HasGivenUpGroups
}

// A nextVersion is one that no port has yet. One edit can change thousands of combinations, and
// every other change waits for a plan. So their policies are filled a part at a time.
type nextVersion struct {
	sets     GroupSets
	asOf     route.Seq
	policies map[policy.Digest]bool
	due      []dueSet
	// previewSuffices is set if the kernel has a preview of it that drops nothing which it would pass; see previewVersion.
	previewSuffices bool
}

// A dueSet has a policy, or parts, that the kernel may lack.
type dueSet struct {
	id      route.SetID
	entries int // roughly
}

func (g *securityGroups) adopt(s *State) {
	g.portGroups = make(map[Wiring]portGroups, len(s.PortGroups))
	for w, groups := range s.PortGroups {
		g.portGroups[w] = portGroups{groups: groups}
	}
	g.groupSets = map[route.TenantID]*tenantSets{}
	for id := range s.WithGroups {
		g.groupSets[id] = &tenantSets{inKernel: true, stale: true}
	}
}

// SetLevel says which level the cluster is at. Below level 12 the host may go back to a release whose program cannot follow a policy's parts.
func (m *Mirror) SetLevel(cluster level.Level) {
	if cluster != m.level { // a restore can lower it
		m.level = cluster
		for _, t := range m.groupSets {
			t.stale = true
		}
	}
}

// Enforced returns the seq up to which every wired port has had each change of rules and groups, once the last plan is done.
// The host must not report more progress than that.
func (m *Mirror) Enforced() route.Seq {
	enforced := route.MaxSeq
	for w := range m.wirings {
		enforced = min(enforced, m.portGroups[w].asOf)
	}
	return enforced
}

// hasRulesFor reports whether the kernel's newest version is one that the port of a VM of this host may be given.
func (p *plan) hasRulesFor(w Wiring, k route.Key) bool {
	t, groups := p.groupSets[w.Tenant], p.table.Groups(k)
	if t.ids == nil || p.table.MayHaveOtherGroups(k) {
		return false
	}
	if groups == 0 && p.portGroups[w].groups == 0 && !p.table.HasLabel(k) {
		return true
	}
	// A headless host can be brought a set that only a backup has. That closes the port, as its old groups are of a history that was given up.
	return (t.ids[groups.Set()] || groups == 0 || p.table.IsRestored(k)) && t.asOf >= p.table.RulesSeq(k)
}

// compareGroups gives the ports their VMs' groups, and the newest version of their tenants' sets.
func (p *plan) compareGroups(wanted map[Wiring]route.Key) {
	ports := make(map[Wiring]portGroups, len(wanted))
	for w, k := range wanted {
		t, port := p.groupSets[w.Tenant], p.portGroups[w]
		_, wired := p.wirings[w]
		if p.hasRulesFor(w, k) {
			groups := p.table.Groups(k)
			if wired && (groups != port.groups || t.version != port.version) {
				p.add(regroupPorts, Step{Op: Regroup, Wiring: w, Groups: groups})
			}
			port.groups = groups
			port.version = t.version
		}
		if port.version == t.version && port.groups == p.table.Groups(k) {
			port.asOf = t.asOf
		}
		ports[w] = port
	}
	p.portGroups = ports
}

// compareGroupSets brings each tenant's sets up to the table, or a part of the way.
func (p *plan) compareGroupSets(brought []route.TenantID) {
	changed := maps.Clone(p.whole)
	for _, id := range brought {
		changed[id] = true
	}
	for _, o := range p.objects {
		changed[o.ConcernsGroupsOf()] = true
	}
	for id, tenant := range p.tenants {
		t := p.groupSets[id]
		if t == nil {
			t = &tenantSets{stale: true}
			p.groupSets[id] = t
		}
		t.stale = t.stale || changed[id] || t.inKernel && !slices.Equal(t.networks, p.networksOf(tenant))
		if revived := p.table.RevivedSets(id); !slices.Equal(revived, t.revived) {
			t.revived = revived
			t.stale = true
		}
		if givenUp := p.table.HasGivenUpGroups(id); givenUp != t.givenUp {
			t.givenUp = givenUp
			t.stale = true
		}
		isInBatch := p.table.IsInBatch(id)
		if t.stale && t.next == nil && !isInBatch { // one that has been begun is finished first, or constant edits would never take effect
			p.beginVersion(tenant, t)
		}
		if t.next != nil && !t.inKernel && t.next.entries() > part {
			p.previewVersion(id, t)
		} else if t.next != nil {
			p.fillVersion(id, t)
		}
		if t.stale && !isInBatch || t.next != nil {
			p.unfinished = true
		}
		if !t.stale && (t.next == nil || t.next.previewSuffices) {
			t.asOf = p.table.GroupsCursor(id)
		}
	}
	for id, t := range p.groupSets {
		if p.tenants[id] != nil {
			continue
		}
		if t.inKernel {
			p.add(setGroupSets, Step{Op: SetGroupSets, Tenant: id, GroupSets: &GroupSets{}})
		}
		delete(p.groupSets, id)
	}
}

func (p *plan) networksOf(t *tenant) []netip.Prefix {
	if ipv6 := p.table.IPv6(t.ID); !ipv6.IsZero() {
		return []netip.Prefix{t.CIDR, ipv6.CIDR()}
	}
	return []netip.Prefix{t.CIDR}
}

func (p *plan) beginVersion(tenant *tenant, t *tenantSets) {
	t.stale = false
	t.networks = p.networksOf(tenant)
	t.next = &nextVersion{
		sets:     groupSetsOf(tenant.ID, slices.AppendSeq(slices.Clone(t.revived), p.table.GroupSets(tenant.ID)), t.networks, p.level >= level.L12),
		asOf:     p.table.GroupsCursor(tenant.ID),
		policies: map[policy.Digest]bool{},
	}
	for _, b := range p.table.Baselines(tenant.ID) {
		t.next.sets[b.ID+policy.BaselineSet] = GroupSet{Policy: policy.Policy{Rules: slices.Collect(b.Rules())}}
	}
	labels, aliases := p.table.Labels(tenant.ID)
	relabellings := RelabellingsOf(tenant.Tenant, labels, aliases)
	if t.givenUp { // the other hosts may have none of these labels
		relabellings = slices.DeleteFunc(relabellings, func(r policy.Relabelling) bool { return r.Direction == route.Out })
	}
	if len(relabellings) > 0 {
		t.next.sets[0] = GroupSet{Policy: policy.Policy{Relabellings: relabellings}}
	}
	for id, set := range t.next.sets {
		due := dueSet{id: id}
		for _, p := range append(slices.Clip(set.Parts), policy.Part{Policy: set.Policy, Digest: set.Digest(tenant.ID)}) {
			if !t.policies[p.Digest] && !t.next.policies[p.Digest] {
				due.entries += 1 + costOf(p.Rules) + len(p.Relabellings)
			}
			t.next.policies[p.Digest] = true
		}
		if due.entries > 0 {
			t.next.due = append(t.next.due, due)
		}
	}
}

func (v *nextVersion) entries() (sum int) {
	for _, due := range v.due {
		sum += due.entries
	}
	return sum
}

// previewVersion gives the kernel a first version that has the rules of only this host's own VMs. So
// a tenant's first VM here need not wait for seconds, while those of all the tenant's other sets are filled.
func (p *plan) previewVersion(id route.TenantID, t *tenantSets) {
	t.ids = map[route.SetID]bool{0: true}
	for k := range p.local {
		if set := p.table.Groups(k).Set(); k.Tenant() == id && t.next.sets.has(set) {
			t.ids[set] = true
		}
	}
	for _, r := range t.next.sets[0].Relabellings {
		if r.ReadsEmptySet() { // such a packet cannot say that it is unsettled
			t.ids[r.With] = true
		}
	}
	preview := maps.Clone(t.next.sets)
	t.next.previewSuffices = true
	for set, whole := range preview {
		if set >= policy.BaselineSet {
			t.next.previewSuffices = false // what that does not allow comes unsettled
			continue
		}
		if t.ids[set] {
			continue
		}
		preview[set] = GroupSet{Groups: whole.Groups, Unfilled: true}
		if letsOutToAGroup(whole.Policy) {
			t.next.previewSuffices = false // only the receiver's host can let such packets pass
		}
	}
	p.add(setGroupSets, Step{Op: SetGroupSets, Tenant: id, GroupSets: &preview})
	t.version++
	t.asOf = t.next.asOf
	t.inKernel = true
}

func letsOutToAGroup(p policy.Policy) bool {
	return slices.ContainsFunc(p.Rules, func(r route.Rule) bool { return r.Direction == route.Out && r.Group != 0 }) ||
		slices.ContainsFunc(p.Parts, func(part policy.Part) bool { return letsOutToAGroup(part.Policy) })
}

// fillVersion fills a part of the next version's policies. If that is all of them, it makes that version the newest.
func (p *plan) fillVersion(id route.TenantID, t *tenantSets) {
	next, some := t.next, GroupSets{}
	for entries := 0; len(next.due) > 0 && entries < part; next.due = next.due[1:] {
		due := next.due[0]
		some[due.id] = next.sets[due.id]
		entries += due.entries
	}
	if len(next.due) > 0 {
		p.add(fillPolicies, Step{Op: FillPolicies, Tenant: id, GroupSets: &some})
		t.inKernel = true
		return
	}
	if t.inKernel || len(next.sets) > 0 {
		p.add(setGroupSets, Step{Op: SetGroupSets, Tenant: id, GroupSets: &next.sets})
		t.version++
	}
	t.asOf = next.asOf
	t.ids = make(map[route.SetID]bool, len(next.sets))
	for set := range next.sets {
		t.ids[set] = true
	}
	t.policies = next.policies
	t.inKernel = len(next.sets) > 0
	t.next = nil
}
