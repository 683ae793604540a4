package intent

import (
	"cmp"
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
	senders, widened := map[route.SetID]route.SetID{}, map[route.SetID]bool{}
	for _, set := range slices.AppendSeq([]*groupSet{g}, s.groups.dependents(g, route.KindCombination)) {
		widened[set.ID] = true
		if set.vms > 0 {
			senders[set.ID] = set.ID
		}
	}
	var labels []route.Object
	for o := range s.objects.Each(route.KindLabel) {
		if o.ConcernsGroupsOf() == t.ID {
			labels = append(labels, o)
		}
	}
	slices.SortFunc(labels, func(a, b route.Object) int { return cmp.Compare(a.ID, b.ID) }) // all servers must choose the same sender
	for _, o := range labels {
		l, _ := o.Label()
		if sent := l.Sent.Set(); widened[sent] { // the VM may come back to that set
			senders[sent] = sent
		} else if widened[l.Set.Set()] {
			senders[sent] = l.Set.Set()
		}
	}
	for o := range s.objects.Each(route.KindAlias) {
		if o.Seq <= reach.Rules || o.ConcernsGroupsOf() != t.ID {
			continue
		}
		if a, _ := o.Alias(); widened[a.Set] {
			senders[a.ID] = a.Set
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
	if len(senders) > 0 && policy.LetsMoreOut(s.rulesOutToAddresses(t, to), s.rulesOutToAddresses(t, from)) {
		s.keepBaselines(t, senders, reach)
	}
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
