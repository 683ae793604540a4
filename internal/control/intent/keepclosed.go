package intent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/policy/ruletext"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file narrows a state that has just been restored. The rule that it keeps: a VM of the backup
// passes a packet only if both the backup and the last state that the reflectors know allow that.
//
// Like all else that a restore brings, none of this takes a seq. Every host begins the epoch from a snapshot.

// KeptClosed names what a restore has not given back, each as TENANT/NAME.
type KeptClosed struct {
	NarrowedGroups []string `json:"narrowed_groups,omitempty"`
	RegroupedVMs   []string `json:"regrouped_vms,omitempty"`
}

// KeepClosed follows BeginRestoredEpoch, at level 11 or above. For each group and each port, the first word counts.
func (s *State) KeepClosed(heard []route.PortRules) (kept KeptClosed) {
	tenants := map[route.TenantID]*narrowing{}
	for _, h := range heard {
		if t := s.tenantByID[h.Tenant]; t != nil {
			if tenants[t.ID] == nil {
				tenants[t.ID] = newNarrowing(s, t, &kept)
			}
			tenants[t.ID].hear(&h)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(tenants)) {
		tenants[id].narrowGroups()
		tenants[id].regroupVMs()
	}
	return kept
}

// A narrowing is KeepClosed for one tenant.
type narrowing struct {
	s      *State
	t      *tenant
	kept   *KeptClosed
	backup groupStore

	lastRules map[route.SetID][]route.Rule          // by group
	lastOf    map[route.Port]*route.PortRules       // of the VMs that have changed since the backup
	lastNamed map[route.NameDigest]*route.PortRules // a group that has been made again has another id
	made      map[string]string                     // the names of the groups that have been made, by their bodies
	named     map[route.SetID]bool                  // the groups that a rule has named at either time
}

func newNarrowing(s *State, t *tenant, kept *KeptClosed) *narrowing {
	return &narrowing{s, t, kept, s.groups.clone(), map[route.SetID][]route.Rule{}, map[route.Port]*route.PortRules{}, map[route.NameDigest]*route.PortRules{}, map[string]string{}, map[route.SetID]bool{}}
}

func (n *narrowing) hear(h *route.PortRules) {
	n.noteNamed(h.Group())
	if len(h.Groups) == 1 {
		noteFirst(n.lastRules, h.Groups[0], slices.Collect(h.Group().Rules()))
	}
	if h.Name != 0 {
		noteFirst(n.lastNamed, h.Name, h)
	}
	for _, port := range h.Ports {
		noteFirst(n.lastOf, port, h)
	}
}

func (n *narrowing) noteNamed(by route.GroupSet) {
	for r := range by.Rules() {
		n.named[r.Group] = true
	}
}

// narrowGroups leaves each group what it allowed both in the backup and at its end, and what any later group of its name allows.
func (n *narrowing) narrowGroups() {
	ids := map[route.NameDigest]route.SetID{}
	for old := range n.backup.ofTenant(n.t.ID, "") {
		ids[route.DigestOfName(old.name)] = old.ID
	}
	for old := range n.backup.ofTenant(n.t.ID, "") {
		n.noteNamed(old.GroupSet)
		last, known := n.lastRules[old.ID]
		narrowed := known && n.narrow(old.ID, last)
		if later := n.lastNamed[route.DigestOfName(old.name)]; later != nil && !slices.ContainsFunc(later.Groups, n.predatesBackup) {
			narrowed = n.narrow(old.ID, rulesByName(later, ids)) || narrowed
		}
		if narrowed {
			n.kept.NarrowedGroups = append(n.kept.NarrowedGroups, n.t.name+"/"+old.name)
		}
	}
}

// predatesBackup reports whether the backup has a group, or knows it as deleted.
func (n *narrowing) predatesBackup(id route.SetID) bool { return n.backup.withID(n.t.ID, id) != nil }

// rulesByName returns a later group's rules. Each group that they name gets the id that the backup has for its name.
func rulesByName(later *route.PortRules, ids map[route.NameDigest]route.SetID) (rules []route.Rule) {
	for r := range later.Group().Rules() {
		r.Group = cmp.Or(ids[later.Peers[r.Group]], r.Group)
		rules = append(rules, r)
	}
	return rules
}

// narrow leaves a group only what some rules allow too, and reports whether it had more.
func (n *narrowing) narrow(id route.SetID, last []route.Rule) bool {
	g := *n.s.groups.withID(n.t.ID, id)
	rules := slices.Collect(g.Rules())
	if policy.CoverAll(last, rules) {
		return false
	}
	if !n.store(g, policy.Common(rules, last, api.MaxRules)) { // the parts of rules can be more than the limits allow
		n.store(g, slices.DeleteFunc(rules, func(r route.Rule) bool { return !policy.AnyCovers(last, r) }))
	}
	return true
}

// store gives a group some rules, unless that would pass a limit. A group with no id is a new one.
func (n *narrowing) store(g groupSet, rules []route.Rule) bool {
	parsed, _ := parseRules(n.spell(rules))
	old := n.s.groups.withID(n.t.ID, g.ID)
	// A VM that is to be closed needs a group, whatever the limits are.
	if n.s.makeRoomForRules(n.t, old, parsed.size) != nil && len(rules) > 0 {
		return false
	}
	n.s.giveRules(n.t, old, &g, parsed)
	n.s.groups.add(n.t, &g)
	return true
}

// spell leaves out the rules that name a group which the backup lacks, or that no client could have given.
func (n *narrowing) spell(rules []route.Rule) api.Rules {
	var spelled []api.Rule
	for _, r := range rules {
		rule := ruletext.Spell(r)
		if peer := n.backup.withID(n.t.ID, r.Group); peer != nil {
			rule.Group = peer.name
		}
		if (r.Group == 0 || rule.Group != "") && checkRules(api.RulesOf(rule)) == nil {
			spelled = append(spelled, rule)
		}
	}
	return api.RulesOf(spelled...)
}

// regroupVMs is for those whose groups have changed since the backup.
func (n *narrowing) regroupVMs() {
	type history struct {
		backup route.Groups
		last   *route.PortRules
	}
	chosen := map[history]route.Groups{}
	var left []route.Groups
	for v := range vmsOf(n.s.vms.Clone(), n.t.ID) {
		h := history{v.Groups, n.lastOf[v.Port]}
		if h.last == nil {
			continue
		}
		if _, known := chosen[h]; !known {
			chosen[h] = n.choose(h.backup, h.last)
		}
		if chosen[h] != v.Groups {
			n.regroup(v, chosen[h])
			left = append(left, v.Groups)
		}
	}
	for _, groups := range left { // only now, as that can end a combination which is chosen for another VM
		n.countVM(groups, -1)
	}
	n.s.trimIdleSets(n.t)
}

var allowAll = []route.Rule{{Direction: route.In}, {Direction: route.Out}}

// choose returns the groups for a VM. It stays in each of the backup's that gives it nothing which it had lost. If those
// lack some of what it was allowed at both times, a new group has that.
func (n *narrowing) choose(backup route.Groups, last *route.PortRules) route.Groups {
	had, has := allowAll, allowAll
	var groups []route.SetID
	if set := n.backup.withID(n.t.ID, backup.Set()); set != nil {
		groups = set.Groups()
		had = nil
	}
	for _, id := range groups {
		had = slices.AppendSeq(had, n.backup.withID(n.t.ID, id).Rules())
	}
	if last.Body != "" {
		has = slices.Collect(last.Group().Rules())
	}
	isOpen := policy.CoverAll(has, allowAll)
	if backup == 0 && isOpen {
		return 0
	}

	var names []string
	var allowed []route.Rule
	for _, id := range groups {
		g := n.s.groups.withID(n.t.ID, id)
		if rules := slices.Collect(g.Rules()); slices.Contains(last.Groups, id) || !n.named[id] && policy.CoverAll(has, rules) {
			names = append(names, g.name)
			allowed = append(allowed, rules...)
		}
	}
	wanted := policy.Common(had, has, api.MaxRules)
	if len(names) == 0 || !policy.CoverAll(allowed, wanted) {
		names = append(names, n.groupWith(wanted))
	}
	set, problem := n.s.findSet(n.t, api.Op{Groups: api.ListOf(names...)}, nil)
	if problem != nil { // a limit on combinations
		set, _ = n.s.groupAt(n.t, n.groupWith(wanted), 0)
	} else if set.ID == 0 {
		set.ID = n.s.issueSetID(n.t)
		set.seq = n.t.Seq
		set.since = n.t.Seq
		n.s.groups.add(n.t, set)
	}
	untracked := backup.Untracked() || last.Untracked && !isOpen
	if untracked && backup.Untracked() != last.Untracked {
		withoutFlows := has
		if backup.Untracked() {
			withoutFlows = had
		}
		untracked = !needsFlows(append(allowed, wanted...), withoutFlows)
	}
	return route.GroupsOf(set.ID, untracked)
}

// needsFlows reports whether some rules lack those for their replies, and the rules that the VM had while it was untracked allow all of those.
func needsFlows(rules, withoutFlows []route.Rule) bool {
	var replies []route.Rule
	for _, r := range rules {
		r.Direction = r.Direction.Reverse()
		r.Ports = route.PortRange{}
		replies = append(replies, r)
	}
	return !policy.CoverAll(rules, replies) && policy.CoverAll(withoutFlows, replies)
}

// groupWith returns the name of a new group that has some rules, or none if the tenant has no room for those.
//
// New sets have their tenant's seq. So a headless host does not wait for them, and closes the ports that they are for.
func (n *narrowing) groupWith(rules []route.Rule) string {
	body := route.NewGroup(0, 0, rules).Body
	for number := len(n.made) + 1; n.made[body] == ""; number++ {
		name := fmt.Sprint("restored-", number)
		if n.s.groups.byName.Has(groupNamed(n.t.ID, name)) {
			continue
		}
		if !n.store(groupSet{name: name, names: api.ListOf(name), seq: n.t.Seq, since: n.t.Seq}, rules) {
			name = n.groupWith(nil)
		}
		n.made[body] = name
	}
	return n.made[body]
}

func (n *narrowing) regroup(v vm, groups route.Groups) {
	n.countVM(groups, 1)
	v.Groups = groups
	n.s.vms.ReplaceOrInsert(v)
	n.s.storeObject(route.Label{Key: v.Key}.Object())
	if v.alias != 0 {
		alias := route.Alias{Key: v.Key, ID: v.alias, Set: groups.Set()}.Object()
		alias.Seq = n.t.Seq
		n.s.storeObject(alias)
	}
	n.kept.RegroupedVMs = append(n.kept.RegroupedVMs, n.t.name+"/"+v.name)
}

func (n *narrowing) countVM(in route.Groups, more int) {
	set := n.s.groups.withID(n.t.ID, in.Set())
	if set == nil {
		return
	}
	counted := *set
	counted.vms += more
	counted.idleSince = 0
	switch isLeft := counted.vms == 0 && set.Kind == route.KindCombination; {
	case isLeft && n.s.level < level.L12:
		n.s.groups.remove(n.t, set)
		return
	case isLeft:
		counted.idleSince = n.s.Seq()
	}
	n.s.groups.replace(n.t, set, &counted)
}
