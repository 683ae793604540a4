package tally

import (
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func setOf(hosts ...route.HostID) route.HostSet { return complete(hosts...).Up }

// decide does what a leader and the log do, and reports whether there was anything to decide.
func decide(t *Tally[string]) bool {
	next, due := t.NextDecision()
	if due {
		t.Follow(level.L11, next)
	}
	return due
}

func TestAHostIsAbsentOnceAViewMissesItAndNoneHasItUp(t *testing.T) {
	f := newFleet(t)
	f.Follow(level.L11, route.Absence{})
	f.settles("a", 1, 9)
	f.settles("a", 2, 5)
	partial := complete(1)
	partial.Informed = false
	for _, step := range []struct {
		what   string
		do     func()
		absent bool // host 2
	}{
		{"nothing is known", func() {}, false},
		{"a reflector with no majority misses it", func() { f.Judge("a", partial) }, false},
		{"another server objects", func() { f.TakeView("c", View{Up: setOf(2)}, 0); f.Judge("a", complete(1)) }, false},
		{"that server has gone silent", func() { f.ExpireViews(ViewLife) }, true},
		{"no report is complete any more", func() { f.Judge("a", &wire.Verdicts{Sound: true, Up: setOf(1)}) }, true},
		{"only another server has it back", func() { f.TakeView("c", View{Up: setOf(2)}, ViewLife) }, false},
		{"only that server misses it, and a removed host", func() { f.TakeView("c", View{Missing: setOf(2, 3)}, ViewLife) }, true},
		{"this one has it up", func() { f.Judge("a", complete(1, 2)) }, false},
	} {
		step.do()
		if !f.Absent(2) {
			f.wantConverged(5, step.what+", before any decision")
		}
		decide(f.Tally)
		if f.Absent(2) != step.absent || f.Absent(1) || f.Absent(3) || f.RefusesAlone(2) || (f.Converged() == 9) != step.absent {
			t.Fatalf("%s: absent are %08b, and converged is %d", step.what, f.absence.Hosts, f.Converged())
		}
	}
}

func TestAVMHasDepartedOnceItsHostHasTheChangeOrAllCheckThatHost(t *testing.T) {
	f := newFleet(t)
	f.Follow(level.L11, route.Absence{})
	judge := func(number uint64, absent route.HostSet, up ...route.HostID) {
		v := complete(up...)
		v.Number, v.Absent = number, absent
		f.Judge("a", v)
	}
	believes := func(number uint64) { f.host("a", wire.HostReport{Host: 1, Settled: 5, Believed: number}) }
	for _, step := range []struct {
		what string
		do   func()
		want bool
	}{
		{"its host lacks the change", func() { judge(1, nil, 1, 2); believes(1) }, false},
		{"the other host has a report that lacks it", func() { judge(2, nil, 1); believes(2) }, false},
		{"the log has it as absent", func() { decide(f.Tally) }, false},
		{"so has the reflector", func() { judge(3, setOf(2), 1) }, false},
		{"so has the other host", func() { believes(3) }, true},
		{"it is up again, without the change", func() { judge(4, nil, 1, 2) }, false},
		{"it has the change", func() { f.settles("a", 2, 5) }, true},
	} {
		step.do()
		if f.Departed(2, 5) != step.want {
			t.Fatalf("%s: departed is %v", step.what, !step.want)
		}
	}
}

// Bug 641. With no majority, the decision may be long in coming.
func TestAnAbsentHostIsWaitedForAsSoonAsItIsCalledUp(t *testing.T) {
	f := newFleet(t)
	f.Follow(level.L11, route.Absence{})
	f.Judge("a", complete(1))
	f.settles("a", 1, 9)
	f.settles("a", 2, 5)
	decide(f.Tally)
	f.TakeView("c", View{Up: setOf(2)}, 0)
	f.wantConverged(5, "host 2 is "+string(f.State(2)))
	f.ExpireViews(ViewLife)
	f.wantConverged(9, "host 2 is "+string(f.State(2)))
}

func largeFleet() (t *Tally[string], hosts []route.HostID) {
	for h := range route.HostID(40000) {
		hosts = append(hosts, h+1)
	}
	t = New[string]()
	t.Register(hosts)
	t.Follow(level.L11, route.Absence{})
	t.Join("a")
	return t, hosts
}

func TestAWholeFleetGoesInOneDecisionAndReturnsInOne(t *testing.T) {
	tally, hosts := largeFleet()
	for _, up := range [][]route.HostID{nil, hosts} {
		tally.Judge("a", complete(up...))
		if !decide(tally) || decide(tally) || tally.absence.Hosts.Len() != len(hosts)-len(up) || tally.Converged() != 0 {
			t.Errorf("with %d hosts up, decision %d has %d absent, and converged is %d", len(up), tally.absence.Number, tally.absence.Hosts.Len(), tally.Converged())
		}
	}
}

// BenchmarkDecision is the tally's work for one report and the decision that follows, as 40,000 hosts go or return.
func BenchmarkDecision(b *testing.B) {
	tally, hosts := largeFleet()
	reports := []*wire.Verdicts{complete(), complete(hosts...)}
	for b.Loop() {
		tally.Judge("a", reports[0])
		decide(tally)
		slices.Reverse(reports)
	}
}

// Bug 1665.
func TestAWriteWaitsForANewServersFirstDecisionOnAHeadlessHost(t *testing.T) {
	f := newFleet(t)
	f.Follow(level.L11, route.Absence{})
	report := complete(1)
	report.Informed = false
	report.Headless = setOf(2)
	f.Judge("a", report)
	if f.State(2) != Headless || !f.DecisionDue(2) || f.DecisionDue(1) {
		t.Fatalf("the host is %v, and a decision is due: %v", f.State(2), f.DecisionDue(2))
	}
	f.Judge("a", complete(1))
	if !decide(f.Tally) || f.DecisionDue(2) {
		t.Error("the wait outlasts the decision")
	}
}

// Bug 1665. A reflector's report is complete until it takes the new epoch, which can be before there is a leader to decide.
func TestAReportThatTheLogNeverFollowedEndsNoWaitForAHeadlessHost(t *testing.T) {
	f := newFleet(t)
	f.Follow(level.L11, route.Absence{})
	for _, isComplete := range []bool{true, false} {
		report := complete(1)
		report.Complete = isComplete
		report.Headless = setOf(2)
		f.Judge("a", report)
	}
	if f.State(2) != Headless || !f.DecisionDue(2) || !f.RefusesAlone(2) || f.RefusesAlone(1) {
		t.Errorf("the host is %v; a decision is due: %v; it is refused: %v", f.State(2), f.DecisionDue(2), f.RefusesAlone(2))
	}
}
