package mirror

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file gives each of a tenant's sets its policy. A combination's mostly has the rules of all its groups, so that a packet needs
// one search. But then an edit of a group rewrites all its combinations. Where that would be much work, the group is a part by itself.

// mostRewritten is the cost of a group's combinations above which it is such a part.
const mostRewritten = 4 * part

func costOf(rules []route.Rule) (cost int) {
	for _, r := range rules {
		cost += policy.Cost(r)
	}
	return cost
}

// A securityGroup is what its combinations need of one.
type securityGroup struct {
	own       policy.Part
	cost      int
	rewritten int // the cost of all its combinations
}

func groupSetsOf(tenant route.TenantID, inTable []route.GroupSet, networks []netip.Prefix, withParts bool) GroupSets {
	partOf := func(rules []route.Rule) policy.Part {
		p := policy.Policy{Rules: rules, Networks: networks}
		return policy.Part{Policy: p, Digest: p.Digest(tenant)}
	}
	sets := GroupSets{}
	groups := map[route.SetID]*securityGroup{}
	for _, s := range inTable {
		sets[0] = GroupSet{}
		if s.Kind == route.KindGroup {
			own := partOf(slices.Collect(s.Rules()))
			groups[s.ID] = &securityGroup{own: own, cost: costOf(own.Rules)}
			sets[s.ID] = GroupSet{Policy: own.Policy}
		}
	}
	inTable = slices.DeleteFunc(inTable, func(s route.GroupSet) bool { return s.Kind == route.KindGroup })
	members := make([][]*securityGroup, len(inTable)) // those that have rules
	for i, s := range inTable {
		cost := 0
		for _, id := range s.Groups() {
			if g := groups[id]; g != nil && g.cost > 0 {
				members[i] = append(members[i], g)
				cost += g.cost
			}
		}
		for _, g := range members[i] {
			g.rewritten += cost
		}
	}
	for i, s := range inTable {
		set := GroupSet{Policy: policy.Policy{Networks: networks}, Groups: s.Groups()}
		var rest []route.Rule
		var apart []*securityGroup
		if withParts {
			apart = costliest(members[i])
		}
		for _, g := range members[i] {
			if slices.Contains(apart, g) {
				set.Parts = append(set.Parts, g.own)
			} else {
				rest = append(rest, g.own.Rules...)
			}
		}
		if len(set.Parts) == 0 {
			set.Rules = rest
		} else if len(rest) > 0 {
			set.Parts = append(set.Parts, partOf(rest))
		}
		sets[s.ID] = set
	}
	return sets
}

// costliest returns those of a combination's groups that are to be parts by themselves. It leaves one part for all the others.
func costliest(groups []*securityGroup) []*securityGroup {
	apart := slices.DeleteFunc(slices.Clone(groups), func(g *securityGroup) bool { return g.rewritten <= mostRewritten })
	slices.SortStableFunc(apart, func(a, b *securityGroup) int { return cmp.Compare(b.rewritten, a.rewritten) })
	return apart[:min(len(apart), policy.MaxParts-1)]
}
