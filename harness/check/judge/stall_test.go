package judge

import (
	"testing"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

func (s *sketch) stall(from, until float64) { s.fault(from, "stall").End = at(until) }

// slowly adds a move that gets a 504 after so many seconds.
func (s *sketch) slowly(t, seconds float64) {
	s.ask(t, record.Move, 2, 504, 0).Answered = at(t + seconds)
}

func TestAStallOfTheMachineMovesTheDeadlinesThatSpanIt(t *testing.T) {
	try(t, []trial{
		{"an answer is late with no stall", Available, func(s *sketch) { s.slowly(9.9, 10.2) }},
		{"an answer is late by a stall", "", func(s *sketch) {
			s.stall(10, 20)
			s.slowly(9.9, 10.2)
		}},
		{"an answer was overdue before the stall", Available, func(s *sketch) {
			s.stall(10, 20)
			s.slowly(4.9, 15.2)
		}},
		{"a write fails within 3 s of a stall", "", func(s *sketch) {
			s.stall(10, 20)
			s.ask(22.9, record.Move, 2, 503, 0)
		}},
		{"a write fails later", Available, func(s *sketch) {
			s.stall(10, 20)
			s.ask(23.1, record.Move, 2, 503, 0)
		}},
		{"a server hangs after a stall", Available, func(s *sketch) {
			s.stall(10, 20)
			s.slowly(23.1, 5.1)
		}},
		{"a dead host's 10 s leave out a stall", "", func(s *sketch) {
			s.fault(6, "kill host-1")
			s.stall(10, 20)
			s.probe(25.9, 5, forward(1, 0))
		}},
		{"and do not begin again", Withdrawn, func(s *sketch) {
			s.fault(6, "kill host-1")
			s.stall(10, 20)
			s.probe(26.1, 5, forward(1, 0))
		}},
		{"a move spreads within 3 s of a stall", "", func(s *sketch) {
			s.move(9, 2, 20)
			s.stall(10, 20)
			s.probe(22.9, 5, forward(1, 0), forward(2, 20), deliver(20))
		}},
		{"a move spreads later", "converged caught-up", func(s *sketch) {
			s.move(9, 2, 20)
			s.stall(10, 20)
			s.probe(23.1, 5, forward(1, 0), forward(2, 20), deliver(20))
		}},
	})
}

func TestAStallExcusesNoWrongAnswer(t *testing.T) {
	for _, tr := range []trial{
		{"a stale read", Saved, func(s *sketch) {
			s.move(9, 2, 20)
			s.read(15, 1, 10)
		}},
		{"a host goes back", NoRevert, func(s *sketch) {
			s.move(9, 2, 20)
			s.probe(9.5, 5, forward(2, 20), deliver(20))
			s.probe(15, 5, forward(1, 10))
		}},
		{"a packet reaches another tenant", Isolated, func(s *sketch) {
			s.probe(15, 5, forward(1, 0), deliver(10)).Reports[1].Tenant = 2
		}},
		{"a packet loops", LoopFree, func(s *sketch) { s.probe(15, 5, forward(1, 0), forward(5, 0)) }},
		{"a cut-off server acknowledges", Majority, func(s *sketch) {
			s.fault(5, "cut control-1")
			s.move(15, 2, 20)
		}},
		{"a cut-off host forgets a route", Static, func(s *sketch) {
			s.fault(5, "cut host-5")
			s.probe(9, 5, forward(1, 0))
			s.probe(15, 5, drop(0))
		}},
		// In a machine that crawls, nodes do run. So what only a paused node must not do is not held against them.
		{"a write is saved and spreads", "", func(s *sketch) {
			s.probe(11, 5, forward(1, 0), deliver(10))
			s.move(15, 2, 20)
			s.probe(16, 5, forward(2, 20), deliver(20))
		}},
	} {
		try(t, []trial{{tr.name, tr.breaks, func(s *sketch) {
			s.stall(10, 20)
			tr.draw(s)
		}}})
	}
}

func TestAStallResumesNoNodeThatAScriptPaused(t *testing.T) {
	try(t, []trial{{"paused", "", func(s *sketch) {
		s.fault(5, "pause control-1")
		s.stall(10, 20)
		s.slowly(25, 6)
	}}})
}

func TestAStallIsToldAndPutsNoPromiseToTheTest(t *testing.T) {
	s := new(sketch)
	s.start(0, 1, 10)
	s.stall(10, 20)
	s.probe(24, 5, forward(1, 0), deliver(10))
	r := s.record()
	r.Exercises = []string{Converged}
	if v, _ := Judge(r); !v.OK || len(v.Stalls) != 1 || v.Faults != 0 {
		t.Errorf("with no other fault: %+v", v)
	}
	s.fault(30, "kill host-9")
	r.Faults = s.faults
	if v, _ := Judge(r); v.OK {
		t.Errorf("a promise that was checked only after a stall counted as tested under a fault: %+v", v)
	}
}

func TestAStallDoesNotUseUpTheTimeAfterAFault(t *testing.T) {
	for probed, ok := range map[float64]bool{27.9: true, 28.1: false} {
		s := new(sketch)
		s.start(0, 1, 10)
		s.fault(4, "cut host-5")
		s.fault(8, "heal")
		s.stall(10, 20)
		s.probe(probed, 5, forward(1, 0), deliver(10))
		r := s.record()
		r.Exercises = []string{Converged}
		if v, _ := Judge(r); v.OK != ok {
			t.Errorf("a probe at %v s counted as made just after the fault: %v", probed, v.OK)
		}
	}
}
