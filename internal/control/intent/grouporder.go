package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file says which earlier changes the hosts should have before a change of security groups is saved. Below level 12, only that keeps
// a sender's new groups from a receiver's old rules. From then on labels.go does, and the order has two uses left: a VM that starts in a group
// does not meet that group's former rights, and one that changes its groups can send its new label at once, which a headless host then enforces.
//
// A write that needs a new combination is first rehearsed, which saves only that combination, and then follows it too.

// groupChanges has the last seq of each kind of change to a tenant's security groups. Below level 12
// it only makes writes wait, and is not stored, so servers need not agree on it.
type groupChanges struct {
	edited    route.Seq // the rules of a group that existed
	regrouped route.Seq // the groups of a VM
}

func startsInGroups(op Op) bool { return op.Verb == api.Start && !op.Groups.IsZero() }

// MarkReturns marks the moves that bring back a parked VM which is in a group. They are ordered as its start would be.
// A state that may be behind the log may lack a park, so it marks every move of a VM that is in a group.
func (s *State) MarkReturns(ops []Op, mayBeBehind bool) {
	followsPark := mayBeBehind
	for i, op := range ops {
		followsPark = followsPark || op.Verb == api.Park
		if t := s.tenants[op.Tenant]; op.Verb == api.Move && t != nil && t.security.groups > 0 {
			v, _ := s.findVM(t, op.VM)
			ops[i].ReturnsInGroups = v.Groups != 0 && (v.isParked() || followsPark)
		}
	}
}

func arrivesInGroups(op Op) bool { return startsInGroups(op) || op.ReturnsInGroups }

// ConcernGroups reports whether any of some ops may have to wait for an earlier change of security groups.
func ConcernGroups(ops []Op) bool {
	return slices.ContainsFunc(ops, func(op Op) bool { return op.Verb == api.SetGroups || op.Verb == api.PutGroup || arrivesInGroups(op) })
}

// FirstStage returns the ops of a batch up to the first that must wait for an earlier one of them.
func FirstStage(ops []Op) []Op {
	edited, regrouped := map[string]bool{}, map[string]bool{}
	for i, op := range ops {
		followsRules := op.Verb == api.SetGroups || arrivesInGroups(op)
		followsGroups := op.Verb == api.SetGroups || op.Verb == api.PutGroup
		if followsRules && edited[op.Tenant] || followsGroups && regrouped[op.Tenant] {
			return ops[:i]
		}
		if op.Verb == api.PutGroup {
			edited[op.Tenant] = true
		} else if op.Verb == api.SetGroups {
			regrouped[op.Tenant] = true
		}
	}
	return ops
}

// Unprepared returns a seq that the hosts should have before some ops are saved, and those of the ops that are to be rehearsed first.
func (s *State) Unprepared(ops []Op, atomic bool) (needed route.Seq, rehearse []Op) {
	for _, op := range ops {
		switch t := s.tenants[op.Tenant]; {
		case t == nil:
		case op.Verb == api.PutGroup:
			needed = max(needed, t.lastChanges.regrouped)
		case arrivesInGroups(op):
			needed = max(needed, t.lastChanges.edited)
		case op.Verb == api.SetGroups:
			needed = max(needed, t.lastChanges.regrouped, t.lastChanges.edited)
			if set, problem := s.findSet(t, op.Op, nil); problem != nil || set == nil {
				continue
			} else if set.ID != 0 {
				needed = max(needed, set.since)
			} else if s.level >= level.L12 {
				rehearse = append(rehearse, op)
			}
		}
	}
	if atomic && len(rehearse) > 0 {
		rehearse = ops
	}
	return min(needed, s.Seq()), rehearse
}

// rehearse tries a command's ops and takes them back. It then makes the new combinations of those that would have been saved, as idle ones.
func (s *State) rehearse(cmd Command) {
	var wouldBeSaved []Op
	s.setSavepoint(cmd.Ops)
	if !cmd.Atomic {
		for _, op := range cmd.Ops {
			op.InBatch = 0
			if _, problem := s.applyOnce(op, cmd.ShareBits); problem == nil {
				wouldBeSaved = append(wouldBeSaved, op)
			}
		}
	} else if _, _, problem := s.tryAll(cmd); problem == nil {
		wouldBeSaved = cmd.Ops
	}
	s.rollBack()

	for _, op := range wouldBeSaved {
		t := s.tenants[op.Tenant]
		if op.Verb != api.SetGroups || t == nil || s.checkSeqsLeft(op.Verb) != nil {
			continue
		}
		if set, problem := s.findSet(t, op.Op, nil); problem == nil && set != nil && set.ID == 0 {
			set.ID = s.issueSetID(t)
			set.idleSince = s.nextSeq()
			s.addGroupSet(t, set)
			s.trimIdleSets(t)
		}
	}
}
