package store

import (
	"errors"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/guard"
)

// An epoch begins whenever confirmed writes may have been given up: at a restore
// and at an override. It is the high half of Raft's term, so all that was
// stored or witnessed in an earlier one yields to it with no rule of its own.
// The roster's version goes along.
const epochShift = 32

// EpochOf returns the epoch of a term, or of a roster's version.
func EpochOf(term uint64) uint64 { return term >> epochShift }

// FirstOf returns the first term of an epoch.
func FirstOf(epoch uint64) uint64 { return epoch << epochShift }

var errGivenUp = errors.New("this server has writes that an override gave up while it was away. " +
	"Its log has been moved to " + asideDir + "/: start it again, and it will catch up")

// stopIfGivenUp looks at a part of a leader's log, and catches a server whose machine
// has applied other entries. Raft takes what is committed to match without looking.
func (n *node) stopIfGivenUp(term uint64, previous guard.Position, entries []*raft.Log) (stopped bool) {
	applied := n.store.machine.position()
	if EpochOf(term) <= EpochOf(applied.Term) || term < n.raft.CurrentTerm() {
		return false
	}
	contradicts := func(term, index uint64) bool {
		return index < applied.Index && term > applied.Term || index == applied.Index && term != applied.Term
	}
	stopped = contradicts(previous.Term, previous.Index) ||
		slices.ContainsFunc(entries, func(e *raft.Log) bool { return contradicts(e.Term, e.Index) })
	if stopped {
		n.stop(errGivenUp)
	}
	return stopped
}
