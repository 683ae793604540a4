package intent

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// withLabels returns a state in which so many VMs have gone from group a to b, and no host is known to have heard of that.
func withLabels(t *testing.T, n int) *State {
	s := withVMs(n)
	raise(s, level.L12)
	mustDo(t, s, setGroup("a"), setGroup("b"), setGroup("empty"))
	for i := 1; i <= n; i++ {
		mustDo(t, s, inGroups(vmOp(api.SetGroups, i, ""), "a"), inGroups(vmOp(api.SetGroups, i, ""), "b"))
	}
	if labels := s.objects.Count(route.KindLabel); labels != n {
		t.Fatalf("%d VMs have %d labels", n, labels)
	}
	return s
}

// Bug 2100. To read a label allocates, so allocations count the work whatever the machine's load.
func TestAnEditOfAGroupReadsNoLabelsOfOtherGroups(t *testing.T) {
	allocations := func(labels int) float64 {
		s := withLabels(t, labels)
		return testing.AllocsPerRun(20, func() { mustDo(t, s, setGroup("empty"), setGroup("empty", api.Rule{Direction: "out"})) })
	}
	if few, many := allocations(1), allocations(1000); many > 2*few {
		t.Errorf("two edits allocate %v times beside one label, and %v times beside 1,000", few, many)
	}
}

// Bug 2100.
func TestAnEditOfAGroupIsChargedForItsAliases(t *testing.T) {
	s := withLabels(t, 200)
	for i := 1; i <= 200; i++ {
		mustDo(t, s, setPrefix("p", "100.64.0.0/24", fmt.Sprint("vm-", i), ""))
	}
	for group, isHeavy := range map[string]bool{"b": true, "empty": false} {
		if _, work, _ := weighed(s, false, setGroup(group, api.Rule{Direction: "out"})); (work > 0) != isHeavy {
			t.Errorf("an edit of %s is %d of work", group, work)
		}
	}
}

func TestReadingsFollowRollbacksRestoresAndTheEndsOfLabels(t *testing.T) {
	s := withLabels(t, 3)
	mustDo(t, s, setPrefix("p", "100.64.0.0/24", "vm-1", ""))
	readings := func(s *State) []reading { return slices.Collect(all(s.readings.tree)) }
	want := readings(s)
	atomically(s, putFirstIn("empty"), vmOp(api.Stop, 2, ""), vmOp(api.Stop, 9, ""))
	restored := must(Restore(bytes.NewReader(written(s.Snapshot()))))
	if len(want) == 0 || !slices.Equal(readings(s), want) || !slices.Equal(readings(restored), want) {
		t.Errorf("%v became %v by a rollback, and %v by a restore", want, readings(s), readings(restored))
	}
	mustDo(t, s, vmOp(api.Stop, 1, ""))
	for range 4 {
		s.Apply(Command{Labels: s.SettledLabels(HostProgress{Converged: s.Seq()}, 100)()})
	}
	if left := readings(s); len(left) > 0 {
		t.Errorf("with no label or alias, %v is left", left)
	}
}

// Bug 2101.
func TestABatchComparesTwoSetsOnce(t *testing.T) {
	allocations := func(rules int) float64 {
		s := withLabels(t, 1)
		var out []api.Rule
		for i := range rules {
			out = append(out, api.Rule{Direction: "out", Protocol: "tcp", Ports: fmt.Sprint(1 + 2*i)})
		}
		mustDo(t, s, setGroup("a", out...), setGroup("b", out...), setPrefix("p", "100.64.0.0/24", "vm-1", ""))
		batch := slices.Repeat([]Op{{Op: putFirstIn("a")}, {Op: putFirstIn("b")}}, 100)
		return testing.AllocsPerRun(2, func() { s.Apply(Command{Ops: batch}) })
	}
	if few, many := allocations(1), allocations(500); many > few+200 {
		t.Errorf("200 changes allocate %v times with one rule, and %v times with 500", few, many)
	}
}

func TestADeadHostKeepsNoLabelsOfStoppedVMs(t *testing.T) {
	const vms = 100
	s := withLabels(t, vms)
	for i := 2; i <= vms; i++ {
		mustDo(t, s, vmOp(api.Stop, i, ""))
	}
	for range 4 {
		hosts := HostProgress{Converged: s.Seq(), Absent: map[route.HostID]route.Seq{1: 0}}
		s.Apply(Command{Labels: s.SettledLabels(hosts, 2*vms)()})
	}
	knownbug.Expect(t, knownbug.Bug{ID: "2102", Failure: "labels for one VM"}, func() error {
		if labels := s.objects.Count(route.KindLabel); labels > 1 {
			return fmt.Errorf("the hosts are sent %d labels for one VM", labels)
		}
		return nil
	})
}

func TestAnEditOfAnotherGroupRepeatsNoComparison(t *testing.T) {
	s := withLabels(t, 1)
	mustDo(t, s, setPrefix("p", "100.64.0.0/24", "vm-1", ""))
	var batch []Op
	for i := range 10 {
		edit := setGroup("empty", api.Rule{Direction: "in", Protocol: "tcp", Ports: fmt.Sprint(1 + i)})
		batch = append(batch, Op{Op: putFirstIn("a")}, Op{Op: putFirstIn("b")}, Op{Op: edit})
	}
	s.Apply(Command{Ops: batch})
	knownbug.Expect(t, knownbug.Bug{ID: "2101", Failure: "two sets were compared"}, func() error {
		if times := len(s.widenings); times > 2 {
			return fmt.Errorf("two sets were compared %d times", times)
		}
		return nil
	})
}
