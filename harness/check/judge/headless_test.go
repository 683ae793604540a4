package judge

import "testing"

// The VM is on host-1, which loses its reflectors at 5 s.
func TestHeadless(t *testing.T) {
	cut := func(then func(*sketch)) func(*sketch) {
		return func(s *sketch) {
			s.fault(5, "cut host-1 from reflectors controls")
			then(s)
		}
	}
	dropsAfter := func(faults ...string) func(*sketch) {
		return cut(func(s *sketch) {
			for i, words := range faults {
				s.fault(6+float64(i), words)
			}
			s.probe(30, 5, drop(0))
		})
	}
	try(t, []trial{
		{"delivered", "", cut(func(s *sketch) { s.probe(30, 5, forward(1, 0), deliver(10)) })},
		{"dropped at once", "headless", cut(func(s *sketch) { s.probe(5.1, 5, drop(0)) })},
		{"dropped later", "headless", dropsAfter()},
		{"dropped by the host itself", "headless", cut(func(s *sketch) { s.probe(9, 5, forward(1, 0), noSuchVM) })},
		{"one lost report", "", cut(func(s *sketch) { s.probe(9, 5, forward(1, 0)) })},
		{"reports lost on every try", "headless", cut(func(s *sketch) { s.probe(9, 5, forward(1, 0)).SilentSince = at(7) })},
		{"dropped just after the heal", "headless", cut(func(s *sketch) { s.fault(20, "heal"); s.probe(21, 5, drop(0)) })},
		{"after the reflectors restarted", "headless", dropsAfter("restart reflectors")},
		{"by a sender that restarted", "headless", dropsAfter("restart host-5")},
		{"it was frozen", "", dropsAfter("pause host-1", "resume host-1")},
		{"it was restarted", "", dropsAfter("restart host-1")},
		{"it is cut from a host", "", dropsAfter("cut host-9 from host-1 one-way")},
		{"another host is cut from all", "", dropsAfter("cut host-9")},
		{"two other hosts are cut apart", "headless", dropsAfter("cut host-8 from host-9")},
		{"the sender is not connected", "", dropsAfter("cut reflectors from controls")},
		{"the VM may have moved", "", cut(func(s *sketch) { s.move(6, 2, 20); s.probe(7, 5, drop(20)) })},
		{"the VM came less than 3 s before", "", func(s *sketch) {
			s.move(2.5, 2, 20)
			s.fault(5, "cut host-2 from reflectors")
			s.probe(30, 5, drop(20))
		}},
		{"it keeps a reflector that has no majority", "", func(s *sketch) {
			s.fault(5, "cut reflector-1 from controls")
			s.fault(5, "cut host-1 from reflector-2 reflector-3")
			s.probe(30, 5, drop(0))
		}},
		{"it was not connected yet", "", func(s *sketch) {
			s.fault(4, "restart host-1")
			s.fault(9, "cut host-1 from reflectors")
			s.probe(30, 5, drop(0))
		}},
	})
}

// host-1 loses its reflectors at 5 s, and they all die at 30 s. Only then does host-5 send to it again.
func TestStaticTakesAReturnAsHeadless(t *testing.T) {
	returns := func(lastOld float64, away string, left float64, back string, came float64) func(*sketch) {
		return func(s *sketch) {
			s.fault(5, "cut host-1 from reflectors")
			s.fault(left, away)
			if back != "" {
				s.fault(came, back)
			}
			s.fault(30, "kill reflectors")
			s.probe(lastOld, 5, drop(0))
			s.probe(40, 5, forward(1, 0))
		}
	}
	try(t, []trial{
		{"it woke while a reflector ran", "", returns(30.1, "pause host-1", 6, "resume host-1", 29)},
		{"but the news is late", "static", returns(33.1, "pause host-1", 6, "resume host-1", 29)},
		{"it woke after that", "static", returns(30.1, "pause host-1", 6, "resume host-1", 30.5)},
		{"it woke so long ago that it is no news", "static", returns(30.1, "pause host-1", 6, "resume host-1", 10)},
		{"it never woke", "static", returns(30.1, "pause host-1", 6, "", 0)},
		{"it restarted, and so is not ready", "static", returns(30.1, "kill host-1", 6, "restart host-1", 29)},
		{"it is cut from every host", "static", returns(30.1, "cut host-1", 6, "", 0)},
	})
}
