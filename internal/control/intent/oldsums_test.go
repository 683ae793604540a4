package intent

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// makeSteps returns the checkpoint of each step that it makes.
func makeSteps(s *State, steps int) (made []route.Checkpoint) {
	for range steps {
		s.Apply(Command{Members: true})
		made = append(made, s.Lineage().Checkpoint)
	}
	return made
}

// Bug 131.
func TestTheSumsAroundAHostsAbsenceAreKeptUntilItReturns(t *testing.T) {
	checkSumsAreKept(t, func(s *State, isAway bool) Command {
		next := route.Absence{Number: s.absence.Number + 1}
		if isAway {
			next.Hosts.Add(1)
		}
		return Command{Absence: next}
	})
}

// Bug 1843.
func TestTheSumsAroundAMembersAbsenceAreKeptUntilItReturns(t *testing.T) {
	checkSumsAreKept(t, func(_ *State, isAway bool) Command {
		if isAway {
			return Command{Away: &[]string{"reflector-1"}}
		}
		return Command{Away: new([]string)}
	})
}

func checkSumsAreKept(t *testing.T, decision func(s *State, isAway bool) Command) {
	for _, epoch := range []route.Epoch{0, 1} {
		s := afterOutage(cluster(2, "10.0.0.0/16"), time.Now())
		raise(s, level.L12)
		if epoch > 0 {
			s.BeginEpoch(epoch)
		}
		held := makeSteps(s, keptBeforeAbsence)
		viaLog(s, decision(s, true))
		s = copyOf(s)
		held = append(held, makeSteps(s, keptAfterAbsence)...)
		later := makeSteps(s, 2*route.KeptSums)
		viaLog(s, decision(s, false))
		makeSteps(s, rangeSteps) // its claim may take a while

		own := copyOf(s).Lineage()
		for i, c := range append(held, later...) {
			other := c
			other.Sum++
			if !own.Contains(c) || i < len(held) && own.Contains(other) {
				t.Fatalf("epoch %d, step %d: the history has its own checkpoint: %v, and another: %v", epoch, i, own.Contains(c), own.Contains(other))
			}
		}
		makeSteps(s, rangeSteps)
		if left := s.oldSums; len(left.wanted)+len(left.kept) > 0 {
			t.Errorf("with no host absent, %d ranges are wanted and %d are kept", len(left.wanted), len(left.kept))
		}
	}
}

func TestHostsThatNeverReturnKeepABoundedNumberOfSums(t *testing.T) {
	s := cluster(1, "10.0.0.0/16")
	raise(s, level.L12)
	for host := range route.HostID(mostRanges / 2) {
		var absent route.HostSet
		absent.AddAll(s.absence.Hosts)
		absent.Add(host + 1)
		s.Apply(Command{Absence: route.Absence{Number: s.absence.Number + 1, Hosts: absent}})
		s.edits += 3 * rangeSteps
		s.addSums(Command{}, 3*rangeSteps)
	}
	if kept := len(s.Lineage().Older); kept != mostRanges {
		t.Errorf("%d ranges are kept", kept)
	}
}
