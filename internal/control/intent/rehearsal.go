package intent

import (
	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// To a host that lacks a sender's set of groups, the sender is in none. So a running VM must not enter a set before the hosts have that.
// Its write is first rehearsed, which saves only the new combinations, and is saved itself once those have converged.

// Unprepared returns a seq that the hosts should have before some ops are saved, and those of the ops that are to be rehearsed first.
func (s *State) Unprepared(ops []Op, atomic bool) (needed route.Seq, rehearse []Op) {
	for _, op := range ops {
		t := s.tenants[op.Tenant]
		if op.Verb != api.SetGroups || t == nil || op.Groups.IsZero() {
			continue
		}
		set, problem := s.findSet(t, op.Op, nil)
		if problem == nil && set.ID != 0 {
			needed = max(needed, s.neededToJoin(set))
		} else if s.level >= level.L12 { // a refusal may only mean that this server is behind
			rehearse = append(rehearse, op)
		}
	}
	if atomic && len(rehearse) > 0 {
		rehearse = ops
	}
	return needed, rehearse
}

// neededToJoin returns the seq from which a host knows a set, and all that its VMs may send.
func (s *State) neededToJoin(set *groupSet) route.Seq {
	return max(set.since, s.lastWidened(set))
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
