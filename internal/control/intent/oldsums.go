package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// If all servers and reflectors are resumed from snapshots of their memory, only the sums show that a host's checkpoint
// is from the lost history. That host may return after the latest sums have passed it. But the resumed servers
// found it absent soon after the snapshot, so the sums around that step are kept for as long as it stays away.
// The same goes for a control server or a reflector. A checkpoint that is beyond those has an anchor from after the snapshot: see [route.Anchor].

const (
	// rangeSteps is the length of the ranges in which sums are kept. Each begins after a multiple of it.
	rangeSteps = route.AnchorSteps
	// A host's checkpoint can be before the step at which it was found absent, by the changes that were made until it was
	// missed. It can be after it by the changes that were lost. These are the least numbers of steps that are kept on each side.
	keptBeforeAbsence = rangeSteps
	keptAfterAbsence  = 2 * rangeSteps
	// AwayEvery is after how many steps the leader must say again which members are away. It is well within keptBeforeAbsence.
	AwayEvery = rangeSteps / 4
	// mostRanges bounds the sums at 8 MB. Beyond it, the oldest are dropped.
	mostRanges = 128
)

// oldSums has the sums that are kept for absent hosts. Nothing in it is changed in place.
type oldSums struct {
	wanted  []wantedRange    // oldest first
	kept    []route.SumRange // for the first of the wanted ranges, in their order: those that have left the latest sums, or are about to
	anchors []route.StepSum  // see [route.Lineage]
	away    []string         // see [Command.Away]
}

type wantedRange struct {
	after   route.Seq
	hosts   route.HostSet
	members []string
}

// AwayMembers returns the latest [Command.Away].
func (s *State) AwayMembers() []string { return s.oldSums.away }

func (s *State) isAway(member string) bool { return slices.Contains(s.oldSums.away, member) }

func (s *State) setAwayMembers(away []string) {
	s.wantSumsFor(nil, slices.DeleteFunc(slices.Clone(away), s.isAway))
	s.oldSums.away = away
}

// wantSumsFor notes which sums the hosts and members that have just become absent will need.
func (s *State) wantSumsFor(hosts route.HostSet, members []string) {
	if s.level < level.L12 || hosts.Len()+len(members) == 0 {
		return
	}
	wanted := slices.Clone(s.oldSums.wanted)
	first := s.step() - min(s.step(), keptBeforeAbsence)
	for after := first - first%rangeSteps; after < s.step()+keptAfterAbsence; after += rangeSteps {
		if len(wanted) == 0 || wanted[len(wanted)-1].after < after {
			wanted = append(wanted, wantedRange{after: after})
		}
	}
	for i, w := range wanted {
		if w.after+rangeSteps > first {
			wanted[i].hosts = slices.Clone(w.hosts)
			wanted[i].hosts.AddAll(hosts)
			wanted[i].members = slices.Concat(w.members, members)
		}
	}
	s.oldSums.wanted = wanted
}

func (s *State) keepAnchor(step route.Seq, sum uint32) {
	if s.level >= level.L12 {
		s.oldSums.anchors = append(slices.Clip(s.oldSums.anchors), route.StepSum{Step: step, Sum: sum})
	}
}

// keepOldestSums is called whenever the latest sums end with a whole range, at a step. The oldest range in them is about to go.
func (s *State) keepOldestSums(step route.Seq) {
	if step < route.KeptSums {
		return
	}
	leaving := step - route.KeptSums
	var next oldSums
	for i, w := range s.oldSums.wanted {
		stillWanted := wantedRange{w.after, s.absentOf(w.hosts), s.awayOf(w.members)}
		switch {
		case w.after > leaving:
			next.wanted = append(next.wanted, stillWanted)
		case w.hosts.Len()+len(w.members) == 0:
			// They had all returned at the last call, so their claims have had time to reach the log.
		case w.after == leaving:
			next.wanted = append(next.wanted, stillWanted)
			next.kept = append(next.kept, s.oldestSums(step))
		case i < len(s.oldSums.kept):
			next.wanted = append(next.wanted, stillWanted)
			next.kept = append(next.kept, s.oldSums.kept[i])
		}
	}
	excess := max(len(next.kept)-mostRanges, 0)
	s.oldSums.wanted = slices.Delete(next.wanted, 0, excess)
	s.oldSums.kept = slices.Delete(next.kept, 0, excess)
}

// oldestSums returns the sums that the next range will push out. In an epoch's first range, those are fewer than its steps.
func (s *State) oldestSums(step route.Seq) route.SumRange {
	count := max(len(s.sums)-(route.KeptSums-rangeSteps), 0)
	return route.SumRange{After: step - route.Seq(len(s.sums)), Sums: append(route.Sums(nil), s.sums[:count]...)}
}

// absentOf returns those of some hosts that are absent.
func (s *State) absentOf(hosts route.HostSet) (absent route.HostSet) {
	for h := range hosts.All() {
		if s.IsAbsent(h) {
			absent.Add(h)
		}
	}
	return absent
}

func (s *State) awayOf(members []string) (away []string) {
	for _, name := range members {
		if s.isAway(name) {
			away = append(away, name)
		}
	}
	return away
}

func (c *coder) memberNames(names *[]string) { list(c, names, text) }

func (c *coder) oldSums(o *oldSums) {
	if !c.since(level.L12, len(o.wanted)+len(o.anchors)+len(o.away) > 0) {
		return
	}
	list(c, &o.wanted, func(c *coder, w *wantedRange) {
		number(c, &w.after)
		c.hostSet(&w.hosts)
		c.memberNames(&w.members)
	})
	c.memberNames(&o.away)
	list(c, &o.kept, func(c *coder, r *route.SumRange) {
		number(c, &r.After)
		list(c, (*[]uint32)(&r.Sums), number)
	})
	list(c, &o.anchors, func(c *coder, a *route.StepSum) {
		number(c, &a.Step)
		number(c, &a.Sum)
	})
}
