package intent

import (
	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file holds security groups to their limits. From level 12 an atomic batch may pass them on its way, as hosts take it in one step.

// mostOverdrawn bounds the groups, and the combinations, that a tenant may have beyond its limit in the middle of such a batch. Each needs an id.
const mostOverdrawn = 64

func checkCombinedRules(groups api.List, size ruleCount) *api.Problem {
	for d, n := range size.each {
		if n > api.MaxRules {
			return conflict(api.CodeOverQuota, "a VM in the groups %.300s would have %d rules %v, and may have %d: use fewer rules, or fewer groups",
				groups, n, route.Direction(d), api.MaxRules)
		}
	}
	return nil
}

// checkGroupLimits refuses a tenant's growth past a limit.
func (s *State) checkGroupLimits(t *tenant, more groupUsage) *api.Problem {
	return s.unlessJudgedAtEnd(t, s.checkGroupUsage(t, more, more))
}

// checkGroupUsage is also given the part of that growth which has not been counted yet.
func (s *State) checkGroupUsage(t *tenant, more, uncounted groupUsage) *api.Problem {
	has, moreSets := t.security, more.groups+more.combinations
	has.groups += uncounted.groups
	has.combinations += uncounted.combinations
	has.cost += uncounted.cost
	allSets := s.groups.byName.Len() - s.groups.idle.Len() + uncounted.groups + uncounted.combinations
	switch {
	case more.groups > 0 && has.groups > api.MaxTenantGroups:
		return conflict(api.CodeOverQuota, "tenant %s may have at most %d groups: delete one", t.name, api.MaxTenantGroups)
	case more.combinations > 0 && has.combinations > api.MaxTenantCombinations:
		return conflict(api.CodeOverQuota, "the VMs of tenant %s may be in at most %d different combinations of groups: put more of them in the same groups", t.name, api.MaxTenantCombinations)
	case more.cost > 0 && has.cost > api.MaxTenantRules:
		return conflict(api.CodeOverQuota, "tenant %s would have %d rules, and may have %d. A group's count again for each combination that it is in, and a range of ports counts several times: use fewer",
			t.name, has.cost, api.MaxTenantRules)
	case moreSets > 0 && has.groups+has.combinations > api.AssuredGroups && allSets > api.MaxClusterGroups,
		more.cost > 0 && has.cost > api.AssuredRules && s.groups.cost+uncounted.cost > api.MaxClusterRules:
		return conflict(api.CodeFull, "a cluster may have at most %d groups and %d rules, and beyond that only %d groups and %d rules for each tenant: delete some first",
			api.MaxClusterGroups, api.MaxClusterRules, api.AssuredGroups, api.AssuredRules)
	}
	return nil
}

// unlessJudgedAtEnd returns the refusal of an op that passes a limit, or nil if checkOverdrawnGroups is to decide.
func (s *State) unlessJudgedAtEnd(t *tenant, problem *api.Problem) *api.Problem {
	sp := s.savepoint
	hasIDs := t.security.groups < api.MaxTenantGroups+mostOverdrawn && t.security.combinations < api.MaxTenantCombinations+mostOverdrawn
	if problem == nil || sp == nil || sp.overdrawn == nil || s.level < level.L12 || !hasIDs {
		return problem
	}
	sp.overdrawn[t] = true
	sp.changedInSteps[t.name] = true
	return nil
}

// checkOverdrawnGroups follows the last op of an atomic batch in which a tenant has passed a limit.
func (s *State) checkOverdrawnGroups(t *tenant, before groupUsage) *api.Problem {
	now := t.security
	grown := groupUsage{groups: now.groups - before.groups, combinations: now.combinations - before.combinations, cost: now.cost - before.cost}
	problem := s.checkGroupUsage(t, grown, groupUsage{})
	s.groups.byID.AscendRange(setWithID(t.ID, 0), setWithID(t.ID+1, 0), func(set *groupSet) bool {
		if problem == nil && set.Kind == route.KindCombination && set.vms > 0 {
			problem = checkCombinedRules(set.names, set.size)
		}
		return problem == nil
	})
	return problem
}
