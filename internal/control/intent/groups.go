package intent

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/policy/ruletext"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file sets, reads and deletes security groups. The rule that it keeps: whatever names a group names one that exists.

// These compile only while the API's limits fit what hosts can enforce.
const (
	_ = uint(policy.MaxRules - api.MaxRules)
	_ = uint(route.MaxCombined - api.MaxVMGroups)
	_ = route.MaxSet - api.MaxTenantGroups - 2*api.MaxTenantCombinations - 2*mostOverdrawn - mostAliases - 1 // idle ones too
)

// bytesPerSeq is how much of a group's body one seq stands for. Histories, backlogs and the admission window are
// all bounded by counts of changes. A larger group takes more seqs, so that those bound the bytes too.
const bytesPerSeq = 256

// skipSeqsFor comes just before the change that has a body of rules.
func (s *State) skipSeqsFor(body string) {
	for range (len(body) - 1) / bytesPerSeq {
		s.emitEvent(skipped, 0)
	}
}

// parsedRules are a group's rules, with names in place of groups' ids.
type parsedRules struct {
	rules   []route.Rule
	peers   []string // for each of them, the group that it names, if any
	spelled []api.Rule
	size    ruleCount
}

func parseRules(given api.Rules) (p parsedRules, _ *api.Problem) {
	for i, rule := range given.Items() {
		rules, spelled, err := ruletext.Parse(rule)
		if err != nil {
			return p, invalid("rules[%d]: %v", i, err)
		}
		if rule.Group != "" {
			if problem := checkGroupName(rule.Group); problem != nil {
				return p, invalid("rules[%d]: %s", i, problem.Detail)
			}
		}
		p.spelled = append(p.spelled, spelled)
		for _, r := range rules {
			p.rules = append(p.rules, r)
			p.peers = append(p.peers, rule.Group)
			p.size.each[r.Direction]++
			p.size.cost += policy.Cost(r)
		}
		if d := rules[0].Direction; p.size.each[d] > api.MaxRules {
			return p, invalid("a group may have at most %d rules %v, and each item of a list of ports counts as one: use ranges, or wider CIDRs", api.MaxRules, d)
		}
	}
	return p, nil
}

func checkRules(rules api.Rules) *api.Problem {
	_, problem := parseRules(rules)
	return problem
}

func checkGroupName(name string) *api.Problem {
	if strings.Contains(name, "/") {
		return invalid("%.140q is not the name of a group: only the tenant's own groups count, so give the name with no tenant", name)
	}
	return CheckName("group", name)
}

// putGroup changes nothing, and takes no seq, if the group has those rules already.
func (s *State) putGroup(t *tenant, op Op) (receipt, *api.Problem) {
	old, problem := s.groupAt(t, op.Name, op.IfMatch)
	if problem != nil && op.IfMatch != 0 {
		return receipt{}, problem
	}
	parsed, _ := parseRules(op.Rules)
	for _, name := range parsed.peers {
		if name != "" && name != op.Name && !s.groups.byName.Has(groupNamed(t.ID, name)) {
			return receipt{}, Refusal(http.StatusNotFound, api.CodeNoGroup,
				"a rule names the group %s, and tenant %s has none of that name: create it first, with no rules if it must name this one in turn", name, t.name)
		}
	}
	g := groupSet{name: strings.Clone(op.Name), names: api.ListOf(op.Name)}
	if old != nil && old.rules == api.RulesOf(parsed.spelled...) {
		return receipt{objectSeq: old.seq}, nil
	} else if old != nil {
		g = *old
	}
	if problem := s.makeRoomForRules(t, old, parsed.size); problem != nil {
		return receipt{}, problem
	}
	s.beginBatch(t)
	s.trimIdleSets(t) // first, so that hosts never have more rules than the limits allow
	widens := old != nil && s.level >= level.L12 && policy.LetsMoreOut(s.resolve(t, parsed, old), slices.Collect(old.Rules()))
	if widens {
		s.keepBaselinesOfGroup(t, old, op.Reach)
	}
	s.giveRules(t, old, &g, parsed)
	s.skipSeqsFor(g.Body)
	if widens {
		g.widened = s.nextSeq()
	}
	s.addGroupSet(t, &g)
	if old != nil {
		t.lastChanges.edited = g.seq
	} else if t.security.groups == 1 {
		s.giveAllAliases(t, true) // no host has a rule yet that names a group
	}
	return receipt{objectSeq: g.seq}, nil
}

// makeRoomForRules counts a group's next rules in its combinations, unless those would pass a limit. For a new group, old is nil.
func (s *State) makeRoomForRules(t *tenant, old *groupSet, size ruleCount) *api.Problem {
	if old == nil {
		return s.checkGroupLimits(t, groupUsage{groups: 1, cost: size.cost})
	}
	growth := size.plus(old.size, -1)
	more := groupUsage{cost: growth.cost}
	combinations := slices.Collect(s.groups.dependents(old, route.KindCombination))
	for _, c := range combinations {
		if c.isIdle() {
			continue
		}
		more.cost += growth.cost
		if problem := s.unlessJudgedAtEnd(t, checkCombinedRules(c.names, c.size.plus(growth, 1))); problem != nil {
			return problem
		}
	}
	if problem := s.checkGroupLimits(t, more); problem != nil {
		return problem
	}
	s.groups.resize(t, combinations, growth)
	return nil
}

// giveRules makes g ready to be added in place of old, which it removes. That may be nil.
func (s *State) giveRules(t *tenant, old, g *groupSet, parsed parsedRules) {
	if old != nil {
		s.groups.remove(t, old)
	} else {
		g.ID = s.issueSetID(t)
	}
	g.rules = api.RulesOf(parsed.spelled...)
	g.size = parsed.size
	g.GroupSet = route.NewGroup(t.ID, g.ID, s.resolve(t, parsed, g))
	if s.level >= level.L12 {
		g.GroupSet = g.Named(g.name)
	}
}

// resolve gives a group's rules the ids of the groups that they name.
func (s *State) resolve(t *tenant, parsed parsedRules, own *groupSet) []route.Rule {
	for i, name := range parsed.peers {
		if name == own.name {
			parsed.rules[i].Group = own.ID
		} else if name != "" {
			peer, _ := s.groups.byName.Get(groupNamed(t.ID, name))
			parsed.rules[i].Group = peer.ID
		}
	}
	return parsed.rules
}

// deleteGroup refuses one that is in use. To take a VM out of its last group would open it.
func (s *State) deleteGroup(t *tenant, op Op) (receipt, *api.Problem) {
	g, problem := s.groupAt(t, op.Name, op.IfMatch)
	if problem != nil {
		return receipt{}, problem
	}
	vms := g.vms
	for c := range s.groups.dependents(g, route.KindCombination) {
		vms += c.vms
	}
	if vms > 0 {
		return receipt{}, conflict(api.CodeNotEmpty, "group %s still has VMs (%d): take them out of it first", g.name, vms)
	}
	for other := range s.groups.dependents(g, route.KindGroup) {
		return receipt{}, conflict(api.CodeNeeded, "a rule of group %s names group %s: take that rule out first", other.name, g.name)
	}
	s.leaveIdleSets(t, g)
	s.dropGroupSet(t, g)
	return receipt{objectSeq: s.Seq()}, nil
}

// dropGroups comes just before the deletion of a tenant, which has no VMs and so only idle combinations.
func (s *State) dropGroups(t *tenant) {
	for t.security.idle > 0 {
		s.dropGroupSet(t, s.groups.oldestIdle(t.ID))
	}
	for _, g := range slices.Collect(s.groups.ofTenant(t.ID, "")) {
		s.dropGroupSet(t, g)
	}
	s.groups.forgetIDs(t.ID)
}

func (s *State) addGroupSet(t *tenant, g *groupSet) {
	g.seq = s.nextSeq()
	g.since = cmp.Or(g.since, g.seq)
	s.groups.add(t, g)
	s.emitGroupSet(g, g.Body)
}

func (s *State) dropGroupSet(t *tenant, g *groupSet) {
	s.groups.remove(t, g)
	s.emitGroupSet(g, "")
}

func (s *State) emitGroupSet(g *groupSet, body string) {
	e := s.entryFor(route.Object{Kind: g.Kind, ID: g.Object().ID, Seq: s.nextSeq(), Body: body}.Change(), g.name)
	if g.Kind == route.KindCombination {
		e.groups = &groupNames{names: g.names}
	}
	s.remember(e)
}

// groupAt returns a group, provided that its seq is ifMatch or that is zero.
func (s *State) groupAt(t *tenant, name string, ifMatch uint64) (*groupSet, *api.Problem) {
	g, ok := s.groups.byName.Get(groupNamed(t.ID, name))
	switch {
	case !ok:
		return nil, Refusal(http.StatusNotFound, api.CodeNoGroup, "tenant %s has no group named %s: check the name, or create the group first", t.name, name)
	case ifMatch != 0 && ifMatch != uint64(g.seq):
		return nil, Refusal(http.StatusPreconditionFailed, api.CodeSeqMismatch, "group %s is at seq %d, not %d: read it again before you change it", name, g.seq, ifMatch)
	}
	return g, nil
}

// groupSetBy returns the answer to a saved op that sets or deletes a group.
func groupSetBy(op api.Op, r receipt) *api.Group {
	parsed, _ := parseRules(op.Rules)
	return &api.Group{Tenant: op.Tenant, Name: op.Name, Rules: api.RulesOf(parsed.spelled...), Seq: uint64(r.objectSeq)}
}

func (g *groupSet) document(tenant string) api.Group {
	return api.Group{Tenant: tenant, Name: g.name, Rules: g.rules, Seq: uint64(g.seq)}
}

// Group returns a group.
func (s *State) Group(tenant, name string) (api.Group, *api.Problem) {
	t, problem := s.tenantNamed(tenant)
	if problem != nil {
		return api.Group{}, problem
	}
	g, problem := s.groupAt(t, name, 0)
	if problem != nil {
		return api.Group{}, problem
	}
	return g.document(tenant), nil
}

// A GroupList is a tenant's groups as they were when it was taken. Writes need not wait for its pages.
type GroupList struct {
	tenant *tenant // only what never changes is read
	groups groupStore
}

// Groups returns the list of a tenant's groups.
func (s *State) Groups(tenant string) (GroupList, *api.Problem) {
	t, problem := s.tenantNamed(tenant)
	return GroupList{t, s.groups.clone()}, problem
}

// Page returns up to limit groups whose names come after a given one. It ends early once it has api.MaxPage rules.
func (l GroupList) Page(after string, limit int) api.Page[api.Group] {
	page := api.Page[api.Group]{Items: []api.Group{}}
	rules := 0
	for g := range l.groups.ofTenant(l.tenant.ID, after) {
		if len(page.Items) == limit || rules >= api.MaxPage {
			page.Next = page.Items[len(page.Items)-1].Name
			break
		}
		page.Items = append(page.Items, g.document(l.tenant.name))
		rules += g.size.each[route.In] + g.size.each[route.Out]
	}
	return page
}
