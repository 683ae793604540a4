package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file keeps the combinations that no VM is in any more. Their ids are still in use: a host whose agent is away goes on
// sending its VM's old one, and a quiet flow has the one that its peer last sent. To other hosts an unknown id is in no group.
//
// Idle combinations do not count towards the limits on groups, and never get a write refused. They have the same limits
// again for themselves, and past those the tenant's oldest are deleted.

// keepIdle follows the change that takes the last VM out of a combination.
func (s *State) keepIdle(t *tenant, set *groupSet) {
	idle := *set
	idle.vms = 0
	idle.idleSince = s.Seq()
	s.groups.replace(t, set, &idle)
	s.trimIdleSets(t)
}

func (s *State) trimIdleSets(t *tenant) {
	for s.hasTooManyIdleSets(t) {
		s.dropGroupSet(t, s.groups.oldestIdle(t.ID))
	}
}

func (s *State) hasTooManyIdleSets(t *tenant) bool {
	has := t.security
	return has.idle > api.MaxTenantCombinations || has.idleCost > api.MaxTenantRules ||
		has.idle > api.AssuredGroups && s.groups.idle.Len() > api.MaxClusterGroups ||
		has.idleCost > api.AssuredRules && s.groups.idleCost > api.MaxClusterRules
}

// leaveIdleSets comes just before a group's deletion. Its combinations are all idle, and stay for as long as they have another group.
func (s *State) leaveIdleSets(t *tenant, g *groupSet) {
	isAnotherGroup := func(id route.SetID) bool { return id != g.ID && s.groups.withID(t.ID, id).Body != "" }
	var kept []*groupSet
	for _, c := range slices.Collect(s.groups.dependents(g, route.KindCombination)) {
		if slices.ContainsFunc(c.Groups(), isAnotherGroup) {
			kept = append(kept, c)
		} else {
			s.dropGroupSet(t, c)
		}
	}
	s.groups.resize(t, kept, ruleCount{}.plus(g.size, -1))
}

func (gs *groupStore) countIdle(t *tenant, g *groupSet, times int) {
	t.security.idle += times
	t.security.idleCost += times * g.size.cost
	gs.idleCost += times * g.size.cost
	if times > 0 {
		gs.idle.ReplaceOrInsert(g)
	} else {
		gs.idle.Delete(g)
	}
}

// oldestIdle is for a tenant that has an idle combination.
func (gs *groupStore) oldestIdle(tenant route.TenantID) (oldest *groupSet) {
	gs.idle.AscendGreaterOrEqual(setWithID(tenant, 0), func(g *groupSet) bool {
		oldest = g
		return false
	})
	return oldest
}
