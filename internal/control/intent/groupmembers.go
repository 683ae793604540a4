package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file puts VMs in security groups. A VM has the id of its set of groups. Other hosts than its own hear only of a change: see labels.go.
// The rule that it keeps: a combination exists before its first VM is in it, and after its last has left; see idlesets.go.

// groupNames is a route.Groups as users see it.
type groupNames struct {
	names     api.List
	untracked bool
}

func (gs *groupStore) namesOf(tenant route.TenantID, groups route.Groups) groupNames {
	if groups == 0 {
		return groupNames{}
	}
	return groupNames{gs.withID(tenant, groups.Set()).names, groups.Untracked()}
}

// sortedGroups returns the groups of an op, each once.
func sortedGroups(op api.Op) []string {
	return slices.Compact(slices.Sorted(slices.Values(op.Groups.Items())))
}

func checkGroups(op api.Op) *api.Problem {
	if op.Groups.IsZero() && !op.Untracked {
		return nil
	}
	names := sortedGroups(op)
	if len(names) == 0 {
		return invalid("a VM in no group has no flows to leave untracked: name its groups, or leave untracked out")
	} else if len(names) > api.MaxVMGroups {
		return invalid("a VM cannot be in %d groups: name at most %d", len(names), api.MaxVMGroups)
	}
	for _, name := range names {
		if problem := checkGroupName(name); problem != nil {
			return problem
		}
	}
	return nil
}

// findSet returns the set of an op's groups: nil if it names none, and one with no id if that is a new combination.
// leaves is the set that the VM is in now, or nil.
func (s *State) findSet(t *tenant, op api.Op, leaves *groupSet) (*groupSet, *api.Problem) {
	if op.Groups.IsZero() {
		return nil, nil
	}
	names := sortedGroups(op)
	combination := &groupSet{names: api.ListOf(names...)}
	var ids []route.SetID
	for _, name := range names {
		g, problem := s.groupAt(t, name, 0)
		if problem != nil || len(names) == 1 {
			return g, problem
		}
		ids = append(ids, g.ID)
		combination.size = combination.size.plus(g.size, 1)
	}
	combination.GroupSet = route.NewCombination(t.ID, 0, ids)
	if existing, ok := s.groups.byName.Get(combination); ok && !existing.isIdle() {
		return existing, nil
	} else if ok { // the limits do not count it yet
		combination = existing
	}
	if problem := s.unlessJudgedAtEnd(t, checkCombinedRules(combination.names, combination.size)); problem != nil {
		return nil, problem
	}
	more := groupUsage{combinations: 1, cost: combination.size.cost}
	if leaves != nil && leaves.endsWithNextVM() {
		more = groupUsage{cost: more.cost - leaves.size.cost}
	}
	return combination, s.checkGroupLimits(t, more)
}

func (g *groupSet) endsWithNextVM() bool { return g.Kind == route.KindCombination && g.vms == 1 }

// joinSet counts one more VM in what findSet has returned. A new combination takes a seq, ahead of its VM's change.
func (s *State) joinSet(t *tenant, set *groupSet, untracked bool) route.Groups {
	if set == nil {
		return 0
	}
	s.beginBatch(t)
	joined := *set
	joined.vms++
	joined.idleSince = 0
	if joined.ID == 0 {
		joined.ID = s.issueSetID(t)
		s.addGroupSet(t, &joined)
	} else {
		s.groups.replace(t, set, &joined)
	}
	return route.GroupsOf(joined.ID, untracked)
}

// leaveSet follows the change that takes a VM out of a set.
func (s *State) leaveSet(t *tenant, groups route.Groups) {
	switch set := s.groups.withID(t.ID, groups.Set()); {
	case set == nil:
	case set.endsWithNextVM() && s.level < level.L12:
		s.dropGroupSet(t, set)
	case set.endsWithNextVM():
		s.keepIdle(t, set)
	default:
		left := *set
		left.vms--
		s.groups.update(&left)
	}
}

// setGroups looks to reflectors and hosts like a move to the host that the VM is on, or for a parked VM like one more park.
// It changes nothing, and takes no seq, if the VM is in those groups already.
func (s *State) setGroups(t *tenant, op Op) (receipt, *api.Problem) {
	v, problem := s.vmAt(t, op.VM, op.IfMatch)
	if problem != nil {
		return receipt{}, problem
	}
	before := v.Groups
	leaves := s.groups.withID(t.ID, before.Set())
	set, problem := s.findSet(t, op.Op, leaves)
	if problem != nil {
		return receipt{}, problem
	}
	op.Untracked = op.Untracked || op.KeepUntracked && set != nil && before.Untracked()
	if set == leaves && op.Untracked == before.Untracked() {
		return s.unchanged(t, v), nil
	}
	change := route.Change{Key: v.Key, From: v.Host, To: v.Host, Port: v.Port, MAC: v.MAC, Effect: route.SetMarker}
	if !v.isParked() {
		h := s.hostWithID(v.Host)
		if s.isAbsent(h, op) {
			return receipt{}, conflict(api.CodeHostDown, "VM %s is on host %s, which is down or headless, and so could not enforce its new groups: move or park the VM, or wait for the host", v.name, h.name)
		}
		change.Started = v.Started
		change.Effect = s.arrival(t, v.Key, h, !s.isAtHome(t, v))
	}
	s.beginBatch(t)
	v.Groups = s.joinSet(t, set, op.Untracked)
	s.relabel(t, v, before, v.Groups, op.Reach)
	s.updateAlias(v)
	change.Groups = v.Groups
	s.skipNamedPorts()
	s.place(v, v.Host)
	r := s.record(t, v.name, change, v.isParked())
	s.history.at(uint64(r.seq)).regrouped = true
	t.lastChanges.regrouped = r.seq
	s.leaveSet(t, before)
	return r, nil
}

// hostOfVM returns zero if the VM is parked, or does not exist.
func (s *State) hostOfVM(tenant, name string) route.HostID {
	t := s.tenants[tenant]
	if t == nil {
		return 0
	}
	v, _ := s.findVM(t, name)
	return v.Host
}
