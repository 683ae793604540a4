package intent

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file makes a route.Baseline just before a change lets more out of a VM whose label some host may lack. The rule
// that it keeps: such a host is never asked to believe a rule out that is newer than the label. settleLabel deletes the baseline.

// baselineCost bounds the rules that one change copies into baselines. Past that they have none, and a host that lacks the label drops all that it opens.
const baselineCost = 1024

// keepBaselinesOfGroup comes just before an edit that lets more out of a group.
func (s *State) keepBaselinesOfGroup(t *tenant, g *groupSet, reach Reach) {
	senders := map[route.SetID]route.SetID{}
	for _, set := range s.groups.setsWith(g) {
		if set.vms > 0 {
			senders[set.ID] = set.ID
		}
		for label := range s.readings.labelsOf(set) {
			if senders[label] != label && s.lacksBaseline(t, label, reach) {
				senders[label] = set.ID
			}
		}
	}
	s.keepBaselines(t, senders, reach)
}

// keepBaselinesOfVM comes just before a change of groups, for the labels that the VM goes on sending.
func (s *State) keepBaselinesOfVM(t *tenant, from, to route.SetID, reach Reach, labels []route.SetID) {
	senders := map[route.SetID]route.SetID{}
	for _, label := range labels {
		if s.lacksBaseline(t, label, reach) {
			senders[label] = from
		}
	}
	if len(senders) > 0 && s.letsMoreOut(t, from, to) {
		s.keepBaselines(t, senders, reach)
	}
}

// A setChange names two sets, with the rules that they had at some time.
type setChange struct {
	tenant   *tenant
	from, to route.SetID
	edited   route.Seq // see groupChanges
	issued   uint64    // see groupUsage; a later set may have the same id
}

// letsMoreOut compares each rule of one set with each of the other. A batch that takes many VMs the same way does that once.
func (s *State) letsMoreOut(t *tenant, from, to route.SetID) bool {
	change := setChange{t, from, to, t.lastChanges.edited, t.security.issued}
	widens, known := s.widenings[change]
	if !known {
		widens = policy.LetsMoreOut(s.rulesOutToAddresses(t, to), s.rulesOutToAddresses(t, from))
		if s.widenings == nil {
			s.widenings = map[setChange]bool{}
		}
		s.widenings[change] = widens
	}
	return widens
}

// keepBaselines is given some labels, each with the set that a sender of it is in.
func (s *State) keepBaselines(t *tenant, senders map[route.SetID]route.SetID, reach Reach) {
	room := baselineCost
	for _, label := range slices.Sorted(maps.Keys(senders)) {
		if !s.lacksBaseline(t, label, reach) {
			continue
		}
		set := senders[label]
		if own := s.groups.withID(t.ID, label); own != nil && own.vms > 0 { // whose own VMs must lose nothing
			set = label
		}
		var rules []route.Rule
		if room > 0 {
			rules = slices.DeleteFunc(s.rulesOutToAddresses(t, set), func(r route.Rule) bool {
				room -= policy.Cost(r)
				return room < 0
			})
		}
		o := route.Baseline{GroupSet: route.NewGroup(t.ID, label, rules)}.Object()
		s.skipSeqsFor(o.Body)
		s.putObject(o.Kind, o.ID, o.Body)
	}
}

// lacksBaseline reports whether a label has none, though some host may never have heard of it.
func (s *State) lacksBaseline(t *tenant, label route.SetID, reach Reach) bool {
	if _, has := s.objects.Get(route.KindBaseline, uint64(route.BaselineKey(t.ID, label))); has || label == 0 {
		return false
	}
	if set := s.groups.withID(t.ID, label); set != nil && set.Body != "" {
		return set.since > reach.Rules
	}
	alias, isAlias := s.objects.Get(route.KindAlias, route.AliasID(t.ID, label))
	return !isAlias || alias.Seq > reach.Rules
}

// rulesOutToAddresses returns a set's rules out, less those that name a group. No sender's host vouches for those.
func (s *State) rulesOutToAddresses(t *tenant, id route.SetID) (rules []route.Rule) {
	if id == 0 {
		return []route.Rule{{Direction: route.Out}}
	}
	for _, group := range s.groups.withID(t.ID, id).Groups() {
		for r := range s.groups.withID(t.ID, group).Rules() {
			if r.Direction == route.Out && r.Group == 0 {
				rules = append(rules, r)
			}
		}
	}
	return rules
}
