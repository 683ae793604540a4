package judge

import "testing"

// host-1 loses its reflectors at 5 s and never comes back in any sense. They all die at 30 s. Then host-5 sends to it again.
func TestStaticTakesNoReturnThatNeverHappened(t *testing.T) {
	never := func(when float64, faults ...string) func(*sketch) {
		return func(s *sketch) {
			s.fault(5, "cut host-1 from reflectors")
			for _, words := range faults {
				s.fault(when, words)
			}
			s.fault(30, "kill reflectors")
			s.probe(30.1, 5, drop(0))
			s.probe(40, 5, forward(1, 0))
		}
	}
	try(t, []trial{
		{"it died at 21 s", "static", never(21, "kill host-1")},
		{"it froze at 21 s", "static", never(21, "pause host-1")},
		{"it was cut from everyone at 21 s", "static", never(21, "cut host-1")},
		{"it has been on an island with host-2 since 6 s", "static", never(6, "cut host-1..host-2 from reflectors controls host-3..host-10")},
	})
}
