package intent

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file gives a route.Alias to each VM that a prefix names, if its tenant has security groups. The VM keeps that until it stops.
// Hosts read it by their own cursors, as they do a label of labels.go.

// mostAliases bounds those of a tenant, as they take their ids from its sets. A VM that gets none sends the id of its set.
const mostAliases = 8000

// giveAliases gives one to each of some VMs that has none. Unless atOnce, they are not sent until every host has them.
func (s *State) giveAliases(t *tenant, names []string, atOnce bool) {
	if s.level < level.L12 || t.security.groups == 0 {
		return
	}
	for _, name := range names {
		v, _ := s.findVM(t, name)
		if v.alias != 0 || t.security.aliases == mostAliases {
			continue
		}
		if !atOnce {
			l := s.labelOf(v.Key)
			l.NewAlias = l.Sent == l.Set // or else a host that lacks the alias would see the new set
			s.putLabel(l)
		}
		t.security.aliases++
		v.alias = s.issueSetID(t)
		s.vms.ReplaceOrInsert(v)
		s.updateAlias(v)
	}
}

// giveAllAliases is giveAliases for the members of all of a tenant's prefixes.
func (s *State) giveAllAliases(t *tenant, atOnce bool) {
	s.giveAliases(t, membersOf(slices.Collect(s.prefixes.ofTenant(t, ""))), atOnce)
}

func (s *State) updateAlias(v vm) {
	if v.alias != 0 {
		o := route.Alias{Key: v.Key, ID: v.alias, Set: v.Groups.Set()}.Object()
		s.putObject(o.Kind, o.ID, o.Body)
	}
}

func (s *State) dropAlias(t *tenant, v vm) {
	if v.alias != 0 {
		t.security.aliases--
		s.putObject(route.KindAlias, route.AliasID(t.ID, v.alias), "")
	}
}

func (s *State) isAlias(t *tenant, id route.SetID) bool {
	_, is := s.objects.Get(route.KindAlias, route.AliasID(t.ID, id))
	return is
}

// beginLabels is for a cluster that has just been raised to level 12. Until now, servers have not had to agree on tenants' last changes.
func (s *State) beginLabels() {
	for _, id := range slices.Sorted(maps.Keys(s.tenantByID)) {
		t := s.tenantByID[id]
		t.lastChanges = groupChanges{}
		if t.security.groups > 0 {
			t.lastChanges = groupChanges{edited: s.Seq(), regrouped: s.Seq()}
			s.giveAllAliases(t, false)
		}
	}
}
