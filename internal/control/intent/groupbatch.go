package intent

import (
	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Each op of an atomic batch has a seq of its own, and a host's cursor can stand between two of them. The groups and rules there are
// no state that a client could see. So such changes lie between the making and the deletion of a route.KindBatch, and hosts take them in one step.

// tenantsChangedInSteps returns the tenants whose security groups an atomic batch may change by more than one op.
func tenantsChangedInSteps(ops []Op) map[string]bool {
	steps, changes := map[string]int{}, map[string]bool{}
	for _, op := range ops {
		if op.Verb == api.PutGroup || op.Verb == api.SetGroups {
			changes[op.Tenant] = true
			steps[op.Tenant]++
		} else if startsInGroups(op) {
			steps[op.Tenant]++
		}
	}
	for tenant := range changes {
		changes[tenant] = steps[tenant] > 1
	}
	return changes
}

// beginBatch comes before each change of a tenant's rules, or of who is in its groups.
func (s *State) beginBatch(t *tenant) {
	if s.level >= level.L12 && s.savepoint != nil && s.savepoint.changedInSteps[t.name] {
		s.putObject(route.KindBatch, uint64(t.ID), "\x00")
	}
}

func (s *State) isInBatch(t *tenant) bool {
	_, is := s.objects.Get(route.KindBatch, uint64(t.ID))
	return is
}

// endBatch follows the last op of an atomic batch.
func (s *State) endBatch() {
	for _, o := range s.objects.OfKind(route.KindBatch) {
		s.putObject(o.Kind, o.ID, "")
	}
}
