package judge

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// A trial is a record, and the promises that it breaks. Each begins with the VM
// started at home on host-1, as seq 10, at time 0.
type trial struct {
	name   string
	breaks string
	draw   func(*sketch)
}

func try(t *testing.T, trials []trial) {
	for _, tr := range trials {
		t.Run(tr.name, func(t *testing.T) {
			s := new(sketch)
			s.start(0, 1, 10)
			tr.draw(s)
			v, err := Judge(s.record())
			if err != nil {
				t.Fatal(err)
			}
			if got := broken(v); got != tr.breaks || v.OK != (got == "") {
				t.Errorf("broke %q, want %q\n%+v", got, tr.breaks, v)
			}
		})
	}
}

func TestAPromiseLeftUntestedFails(t *testing.T) {
	s := new(sketch)
	s.start(0, 1, 10)
	s.probe(4, 5, forward(1, 0), deliver(10))
	s.fault(5, "kill host-9")
	r := s.record()
	r.Exercises = []string{Converged}
	if v, _ := Judge(r); v.OK || len(v.Problems) != 1 {
		t.Errorf("a promise checked only before the first fault counted as tested: %+v", v)
	}
}

func TestClockErrorWidensFaults(t *testing.T) {
	s := new(sketch)
	s.start(0, 1, 10)
	s.probe(9.9, 5, drop(0))
	s.fault(10, "kill host-1")
	r := s.record()
	for clockError, ok := range map[time.Duration]bool{0: false, 200 * time.Millisecond: true} {
		r.ClockError = clockError
		if v, _ := Judge(r); v.OK != ok {
			t.Errorf("with a clock error of %v, ok is %v", clockError, v.OK)
		}
	}
}

func TestUnknownFaultsAreRefused(t *testing.T) {
	for _, words := range []string{"melt host-1", "kill host-11", "kill leader"} {
		s := new(sketch)
		s.fault(1, words)
		if _, err := Judge(s.record()); err == nil {
			t.Errorf("%q was accepted", words)
		}
	}
}

func TestAStoryTellsTheWholeCase(t *testing.T) {
	s := new(sketch)
	s.start(0, 1, 10)
	s.fault(1, "kill reflector-2")
	s.move(2, 2, 20)
	s.probe(6, 5, forward(1, 0), forward(2, 20), deliver(20))
	v, _ := Judge(s.record())
	story := v.Promises[3].Stories[0]
	for _, want := range []string{"10.0.0.5 in red", "seq 20 (web on host-2)", "kill reflector-2", "hop 0: host-5 forwarded to host-1"} {
		if !strings.Contains(story, want) {
			t.Errorf("the story lacks %q:\n%s", want, story)
		}
	}
}

// FuzzFaults judges with any list of faults, since people write those by hand.
func FuzzFaults(f *testing.F) {
	f.Add(`{"begin":1000000001000000000,"op":"cut","nodes":["host-1..host-3"],"from":["reflectors"]}
{"begin":1000000002000000000,"end":1000000003000000000,"op":"restart","nodes":["control-2"],"disk":"old"}`)
	f.Fuzz(func(t *testing.T, faults string) {
		var s sketch
		s.start(0, 1, 10)
		s.probe(4, 5, forward(1, 0), deliver(10))
		r, path := s.record(), filepath.Join(t.TempDir(), "faults.jsonl")
		r.Ended = at(5)
		if err := os.WriteFile(path, []byte(faults), 0o600); err != nil {
			t.Fatal(err)
		}
		if r.AddFaults(path) == nil {
			Judge(r)
		}
	})
}
