package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file keeps the last seq of each earlier epoch that was not lost: see api.Placement.EpochEnds.

// knownEpochEnds returns those seqs, oldest first.
func (s *State) knownEpochEnds() []route.Seq {
	ends := slices.Clip(s.epochEnds)
	for _, b := range s.branches {
		if b == endMarker(b.After) {
			ends = append(ends, b.After)
		}
	}
	return ends
}

// endMarker holds an epoch's end below level 12, whose snapshots have no field for it. It is a branch
// that comes before all of this epoch's, so no checkpoint names it. The previous release carries it along.
func endMarker(end route.Seq) route.Branch { return route.Branch{ID: ^uint64(end), After: end} }

// markEpochEnds is only for a restore. An override is applied by every server, and those of the previous release would add no marker.
func (s *State) markEpochEnds() {
	var markers route.Branches
	for _, end := range s.epochEnds {
		markers = append(markers, endMarker(end))
	}
	s.branches = append(markers, s.branches...)
	s.epochEnds = nil
}

// lastSharedSeq returns the last seq that this history shares with the one that a rollback has lost.
// The two parted when the servers started from their old disks, and began a branch that the lost history lacks.
func (s *State) lastSharedSeq() route.Seq {
	if s.lost == (route.Checkpoint{}) {
		return s.Seq()
	}
	parted := s.step()
	for i := 1; i < len(s.branches); i++ {
		before, b := s.branches[i-1], s.branches[i]
		if b.ID == s.lost.Branch {
			parted = s.step() // unless another branch follows, the servers were resumed with their memory
		} else if b.ID != before.ID {
			parted = b.After
			if before.ID == s.lost.Branch {
				break
			}
		}
	}
	return min(s.Seq()-min(s.step()-parted, s.Seq()), s.lost.Seq) // some of the later steps may have taken no seq, which only lowers the answer
}
