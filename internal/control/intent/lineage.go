package intent

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the state's part in noticing a rollback of the servers' disks.
// Package lineage has the rest.

// A NewBranch is committed by a server that has started and cannot be sure that the
// log has not been rolled back, before it takes any request.
type NewBranch struct {
	ID uint64 // random
	// SkipIDs says that a lost history has not been ruled out, so the next tenant
	// and the next host must not get the ids that it would have issued.
	SkipIDs bool
}

// Lineage returns what identifies this history. Its checkpoint has no proof.
func (s *State) Lineage() route.Lineage {
	branches := s.branches.Through(s.step())
	last := branches.Last()
	return route.Lineage{
		Checkpoint: route.Checkpoint{Seq: s.Seq(), Edits: s.edits, Branch: last.ID, Term: last.Term, LastHost: s.hostIDs.last, Sum: s.sums.Last()},
		Branches:   branches,
		Sums:       s.sums,
		Older:      s.oldSums.kept,
		Anchors:    s.oldSums.anchors,
	}
}

func (s *State) step() route.Seq { return s.Seq() + s.edits }

// addSums gives a sum to each step that a command has made. Two histories
// that differ in one such command, if only in its time, differ in every later sum.
func (s *State) addSums(cmd Command, steps route.Seq) {
	if steps == 0 {
		return
	}
	digest := sha256.Sum256(cmd.Encode())
	sum := 31*s.sums.Last() + binary.BigEndian.Uint32(digest[:]) // an odd factor keeps two sums apart
	for step := s.step() - steps + 1; step <= s.step(); step++ {
		s.sums = s.sums.Append(sum)
		if step%rangeSteps == 0 {
			s.keepAnchor(step, sum)
			s.keepOldestSums(step)
		}
	}
}

// Rollback returns the rollback that has halted the cluster, or nil.
func (s *State) Rollback() *api.Rollback {
	if s.lost.Step() == 0 {
		return nil
	}
	return &api.Rollback{Seq: uint64(s.Seq()), LostSeq: uint64(s.lost.Seq)}
}

// Halted returns the answer to every write and read while a rollback has halted the cluster, or nil.
func (s *State) Halted() *api.Problem {
	if s.lost.Step() == 0 {
		return nil
	}
	return Refusal(http.StatusServiceUnavailable, api.CodeRolledBack,
		"the cluster has halted, because some node holds a saved change (seq %d) that the control servers lack: 'perch status' says how to go on", s.lost.Seq)
}

func (s *State) applyLineage(cmd Command) {
	if last := s.branches.Last(); cmd.Term > last.Term {
		s.branches = s.branches.Begin(route.Branch{ID: last.ID, Term: cmd.Term, After: s.step()})
	}
	if cmd.Claim != nil {
		s.applyClaim(*cmd.Claim)
	}
	if cmd.Branch != nil {
		s.branches = s.branches.Begin(route.Branch{ID: cmd.Branch.ID, Term: cmd.Term, After: s.step()})
		if cmd.Branch.SkipIDs {
			s.tenantIDs.mustJump = true
			s.hostIDs.mustSkip = true
		}
	}
}

// applyClaim judges a checkpoint. It was made for a committed change, and before this
// command was proposed. So unless the log has been rolled back, the state has that change.
func (s *State) applyClaim(c route.Checkpoint) {
	own := s.Lineage()
	if own.Contains(c) {
		return
	}
	s.hostIDs.skipTo(uint64(c.LastHost) + uint64(s.lostHosts()))
	if !own.Replaces(c) && c.Step() > s.lost.Step() {
		s.lost = c
	}
}

// branchOfEpoch returns the id of the first branch of an epoch that begins from
// this state. Every server must find the same, so it cannot be random. If the same
// epoch is ever begun from another state, it gets another id.
func (s *State) branchOfEpoch(epoch route.Epoch) uint64 {
	sum := sha256.Sum256(fmt.Append(nil, epoch, s.Seq(), s.branches.Through(s.step()).Last()))
	return binary.BigEndian.Uint64(sum[:])
}

func (c *coder) newBranch(b *NewBranch) {
	number(c, &b.ID)
	c.bool(&b.SkipIDs)
}

func (c *coder) branch(b *route.Branch) {
	number(c, &b.ID)
	number(c, &b.Term)
	number(c, &b.Span)
	number(c, &b.After)
}

func (c *coder) checkpoint(p *route.Checkpoint) {
	number(c, &p.Seq)
	number(c, &p.Edits)
	number(c, &p.Branch)
	number(c, &p.Term)
	number(c, &p.LastHost)
	number(c, &p.Sum)
	number(c, &p.Proof)
	if c.since(level.L12, p.Anchor != route.Anchor{}) {
		number(c, &p.Anchor.Sum)
		number(c, &p.Anchor.Proof)
	}
}
