package route

import (
	"cmp"
	"slices"
)

// A seq alone does not identify a change. If every server's disk is rolled back
// to a snapshot, the servers issue the same seqs again, for other changes. The
// types in this file tell two such histories apart, as PostgreSQL's timelines do.

// A Branch is a stretch of the history in which the servers cannot have been
// rolled back. A new one, with a random id, begins whenever they might have been.
//
// A branch is listed again, with the same id, for each Raft term in which it got a
// change. A leader that is cut off and its successor give the same seqs to different
// changes, and a rollback can make either one's log the survivor.
type Branch struct {
	ID    uint64
	Term  uint64 // of its changes; the latest, if several terms were merged
	Span  uint64 // how far before Term the first of those was; zero unless terms were merged
	After Seq    // the branch has the steps above this, up to where the next one begins: see [Checkpoint.Step]
}

// Branches lists the branches of one epoch, oldest first. It is never changed in place.
type Branches []Branch

// Through returns the branches that have a seq up to the given one.
func (bs Branches) Through(seq Seq) Branches {
	n, _ := slices.BinarySearchFunc(bs, seq, func(b Branch, seq Seq) int { return cmp.Compare(b.After, seq) })
	return bs[:n:n]
}

// Of returns the id of the branch that has a seq, or zero if none has.
func (bs Branches) Of(seq Seq) uint64 { return bs.Through(seq).Last().ID }

// keptTerms is how many elections a list of branches keeps apart. Older ones are
// merged, so that elections cannot make the list grow without end.
const keptTerms = 16

// Begin returns the list with one more branch. A branch that has no change
// yet is in no checkpoint, so the new one replaces it.
func (bs Branches) Begin(b Branch) Branches {
	next := append(slices.Clone(bs.Through(b.After)), b)
	elections := 0
	for i := len(next) - 1; i > 0; i-- {
		if next[i].ID != next[i-1].ID {
			continue
		}
		elections++
		if elections > keptTerms {
			next[i-1].Span += next[i].Term - next[i-1].Term
			next[i-1].Term = next[i].Term
			next = slices.Delete(next, i, i+1)
		}
	}
	return next
}

// Last returns the latest branch, or the zero Branch if there is none.
func (bs Branches) Last() Branch {
	if len(bs) == 0 {
		return Branch{}
	}
	return bs[len(bs)-1]
}

// has reports whether a checkpoint's seq has the same branch and term in this list.
//
// Where terms were merged, any from the first to the last passes. That hides no lost change:
// a leader has every change that was committed before its term, so a log that lacks one
// has no later term either, until the servers restart and begin another branch.
func (bs Branches) has(c Checkpoint) bool {
	b := bs.Through(c.Step()).Last()
	return c.Branch == b.ID && b.Term-b.Span <= c.Term && c.Term <= b.Term
}

// A Checkpoint names one committed change of one history. Its zero value names
// the beginning, which all histories share.
type Checkpoint struct {
	Seq Seq
	// Edits counts this epoch's changes that take no seq, because routing
	// does not care for them: those of tokens, members and limits.
	Edits    Seq
	Branch   uint64 // the id of the branch that has the change
	Term     uint64 // the Raft term in which it was written
	LastHost HostID // no higher host id had been issued
	Sum      uint32 // of every command that led here: see [Sums]
	// Proof authenticates the fields above. Only control servers can make or check it.
	Proof uint64
	// Anchor may be left out, and is zero below level 12. It has a proof of its own.
	Anchor Anchor `json:",omitzero"`
}

// AnchorSteps is the distance between the steps whose sums the control servers keep for the whole epoch.
const AnchorSteps = KeptSums / 8

// An Anchor is a history's sum at a [Checkpoint.AnchorStep]. With it a checkpoint of
// any age shows that it is from another history, if the two parted before that step.
type Anchor struct {
	Sum   uint32
	Proof uint64 // of the sum and its step
}

// AnchorStep returns the last multiple of [AnchorSteps] that the checkpoint has reached.
func (c Checkpoint) AnchorStep() Seq { return c.Step() - c.Step()%AnchorSteps }

// A StepSum is a history's sum at one step.
type StepSum struct {
	Step Seq
	Sum  uint32
}

// Step numbers the changes of one history, whether or not they take a seq.
func (c Checkpoint) Step() Seq { return c.Seq + c.Edits }

// Edition rises with each edit and each epoch. So a token cannot be revoked while it stays the same.
func (c Checkpoint) Edition() uint64 { return uint64(c.Seq.Epoch())<<48 + uint64(c.Edits) }

// Sums has a running checksum of the history for each of its latest steps, oldest first.
// Servers that are resumed with their memory begin no branch, and may keep their term.
// Only these tell what they do then from what they had done before.
//
// It is only appended to, so a copy stays as it is while the one owner goes on.
type Sums []uint32

// KeptSums is for how many steps a history keeps its sums.
const KeptSums = HistoryLimit

// Append returns the list with more steps, less those that are now too old.
func (ss Sums) Append(more ...uint32) Sums { return append(ss, more...).Latest(KeptSums) }

// Latest returns the sums of the last steps, or all if there are fewer.
func (ss Sums) Latest(steps Seq) Sums { return ss[len(ss)-int(min(steps, Seq(len(ss)))):] }

// Last returns the latest sum, or zero if there is none.
func (ss Sums) Last() uint32 {
	if len(ss) == 0 {
		return 0
	}
	return ss[len(ss)-1]
}

// A SumRange has the sums of the steps that follow one step. It is never changed in place.
type SumRange struct {
	After Seq
	Sums  Sums
}

// A Lineage identifies a whole history: its last change, and the branches that led there.
type Lineage struct {
	Checkpoint
	Branches Branches
	Sums     Sums // they end with the checkpoint's; a host keeps none
	// Older has the earlier sums that are kept for absent hosts. Only control servers have those.
	Older []SumRange
	// Anchors has the sum at each multiple of [AnchorSteps], oldest first. Only control servers have those too.
	Anchors []StepSum
}

// AnchorSum returns this history's sum at a checkpoint's anchor step, or zero if that is not kept.
func (l Lineage) AnchorSum(c Checkpoint) uint32 {
	i, found := slices.BinarySearchFunc(l.Anchors, c.AnchorStep(), func(a StepSum, step Seq) int { return cmp.Compare(a.Step, step) })
	if !found {
		return 0
	}
	return l.Anchors[i].Sum
}

// AnchorDiffers reports whether a checkpoint's anchor is known not to be this history's.
func (l Lineage) AnchorDiffers(c Checkpoint) bool {
	own := l.AnchorSum(c)
	return own != 0 && c.Anchor.Sum != 0 && c.Anchor.Sum != own
}

// Contains reports whether a checkpoint is part of this history. That is false
// for one from another history, from another epoch, or from further on.
func (l Lineage) Contains(c Checkpoint) bool {
	return c.Seq <= l.Seq && c.Edits <= l.Edits && l.Branches.has(c) && l.sumAgrees(c) && !l.AnchorDiffers(c)
}

// sumAgrees reports whether a checkpoint that is no further on has this history's sum, as far as that is kept.
func (l Lineage) sumAgrees(c Checkpoint) bool {
	back := l.Step() - c.Step()
	if back == 0 {
		return c.Sum == l.Sum
	}
	if back < Seq(len(l.Sums)) {
		return c.Sum == l.Sums[len(l.Sums)-1-int(back)]
	}
	for _, r := range l.Older {
		if r.After < c.Step() && c.Step() <= r.After+Seq(len(r.Sums)) {
			return c.Sum == r.Sums[c.Step()-r.After-1]
		}
	}
	return true
}

// Outgrows reports whether a checkpoint of this epoch is older than all of the latest sums.
func (l Lineage) Outgrows(c Checkpoint) bool {
	return c.Step() != 0 && !l.Replaces(c) && c.Step()+KeptSums <= l.Step()
}

// Replaces reports whether a checkpoint is from an earlier epoch, whose history
// an operator has given up.
func (l Lineage) Replaces(c Checkpoint) bool { return c.Seq.Epoch() < l.Seq.Epoch() }

// Covers reports whether a checkpoint has nothing to add to this history: neither
// changes that it lacks, nor host ids that it might issue again.
func (l Lineage) Covers(c Checkpoint) bool {
	return l.Contains(c) || l.Replaces(c) && c.LastHost+LostHosts <= l.LastHost
}

// LostHosts is how many host ids are skipped beyond the highest that a lost history
// is known to have issued. They are for hosts that joined at its very end, or on
// servers that reached no reflector. Hosts index arrays by these ids, so they
// cannot jump as far as seqs and tenant ids do.
const LostHosts = 1024
