package judge

import (
	"maps"
	"testing"
)

func TestConverged(t *testing.T) {
	try(t, []trial{
		{"straight by the block", "", func(s *sketch) { s.probe(4, 5, forward(1, 0), deliver(10)) }},
		{"relayed within 3 s", "", func(s *sketch) { s.move(5, 2, 20); s.probe(7.9, 5, forward(1, 0), forward(2, 20), deliver(20)) }},
		{"relayed after 3 s", "converged", func(s *sketch) { s.move(5, 2, 20); s.probe(8.1, 5, forward(1, 0), forward(2, 20), deliver(20)) }},
		{"the new host is cut off", "", func(s *sketch) { s.fault(4, "cut host-2"); s.move(5, 2, 20); s.probe(9, 5, forward(1, 0), deliver(10)) }},
		{"the two hosts' reflectors meet only through a control server", "converged", func(s *sketch) {
			s.fault(1, "cut reflector-1 from reflectors host-5")
			s.fault(1, "cut host-2 from reflector-2 reflector-3")
			s.move(5, 2, 20)
			s.probe(9, 5, drop(20))
		}},
		{"one of those reflectors reaches no majority", "", func(s *sketch) {
			s.fault(1, "cut reflector-1 from reflectors host-5 control-1 control-2")
			s.fault(1, "cut host-2 from reflector-2 reflector-3")
			s.move(5, 2, 20).Server = 2
			s.probe(9, 5, drop(20))
		}},
		{"a later change excuses no older one", "converged", func(s *sketch) { s.move(1, 2, 20); s.move(5, 3, 30); s.probe(6, 5, forward(1, 0)) }},
		{"delivered after a stop", "converged", func(s *sketch) { s.stop(1, 1, 20); s.probe(5, 5, forward(1, 0), deliver(10)) }},
		{"between hosts that could not know", "", func(s *sketch) {
			s.fault(0.5, "cut host-1 host-5 from reflectors")
			s.stop(1, 1, 20)
			s.probe(5, 5, forward(1, 0), deliver(10))
		}},
		{"a lost report", "", func(s *sketch) { s.probe(4, 5, forward(1, 0)) }},
		{"reports lost on every try", "converged steady", func(s *sketch) { s.probe(6, 5, forward(1, 0)).SilentSince = at(4) }},
		{"a mute host", "converged", func(s *sketch) { s.stop(1, 1, 20); p := s.probe(7, 5); p.SilentSince, p.Mute = at(5), true }},
		{"a dead host's silence", "", func(s *sketch) { s.fault(5, "kill host-5"); p := s.probe(6, 5); p.SilentSince, p.Mute = at(4), true }},
		{"not ready for 9 s", "", func(s *sketch) { s.fault(5, "restart host-5"); s.probe(14, 5, notReady) }},
		{"not ready for 11 s", "converged steady", func(s *sketch) {
			s.fault(5, "restart host-5")
			s.probe(16, 5, notReady)
		}},
	})
}

// host-5 restarts at 10 s, and is not ready at some later time.
func TestANewProcessCountsAsConnected(t *testing.T) {
	type faults = map[float64]string
	notReadyAt := func(t float64, faults faults) func(*sketch) {
		return func(s *sketch) {
			s.stop(0.5, 1, 20)
			s.fault(10, "restart host-5")
			for when, words := range faults {
				s.fault(when, words)
			}
			s.probe(t, 5, notReady)
		}
	}
	// Two restarted servers wait for the reflector that is away, until 30 s.
	waits := faults{1: "kill control-3 reflector-3", 2: "restart control-1 control-2", 30: "restart reflector-3"}
	// Here it waits for good: the third server has the only good copy of the log.
	stuck := faults{1: "kill control-3", 2: "restart control-2 empty"}
	with := func(base faults, when float64, words string) faults {
		all := maps.Clone(base)
		all[when] = words
		return all
	}
	try(t, []trial{
		{"not in its first 10 s", "", notReadyAt(19.9, waits)},
		{"but then, though the majority may wait", "converged", notReadyAt(20.1, waits)},
		{"or waits for good", "converged", notReadyAt(20.1, stuck)},
		{"and a reflector is out of reach", "converged", notReadyAt(20.1, with(stuck, 3, "cut host-5 from reflector-2"))},
		{"or has restarted", "converged", notReadyAt(20.1, with(stuck, 3, "restart reflector-2"))},
		{"not while no reflector reaches a majority", "", notReadyAt(40, faults{1: "kill control-2 control-3"})},
	})
}

func TestCaughtUp(t *testing.T) {
	healed := func(t float64) func(*sketch) {
		return func(s *sketch) {
			s.fault(4, "cut host-5")
			s.move(5, 2, 20)
			s.fault(60, "heal")
			s.probe(t, 5, forward(1, 0), forward(2, 20), deliver(20))
		}
	}
	try(t, []trial{{"within 3 s", "", healed(62.9)}, {"after 3 s", "converged caught-up", healed(63.1)}})
}

func TestSteady(t *testing.T) {
	try(t, []trial{
		{"lost with the majority", "steady", func(s *sketch) { s.fault(5, "kill controls"); s.probe(60, 5, drop(0)) }},
		{"it had just changed", "", func(s *sketch) { s.move(4, 2, 20); s.fault(5, "kill controls"); s.probe(60, 5, drop(20)) }},
		{"the host was restarted", "", func(s *sketch) { s.fault(5, "kill controls"); s.fault(6, "restart host-5"); s.probe(60, 5, notReady) }},
		{"a reflector is back, and condemns the fleet", "steady", func(s *sketch) {
			s.fault(5, "kill reflectors")
			s.fault(20, "restart reflector-1 empty")
			s.probe(21, 5, drop(0))
		}},
	})
}

func TestNoRevert(t *testing.T) {
	moved := func(s *sketch) { s.move(1, 2, 20); s.probe(1.1, 5, forward(2, 20), deliver(20)) }
	try(t, []trial{
		{"back to an older exception", "no-revert", func(s *sketch) {
			s.move(1, 2, 20)
			s.move(1.1, 3, 30)
			s.probe(1.2, 5, forward(3, 30))
			s.probe(1.3, 5, forward(2, 20))
		}},
		{"probes that overlap have no order", "", func(s *sketch) { moved(s); s.probe(1.1005, 5, forward(1, 0)) }},
		{"another host lags", "", func(s *sketch) { moved(s); s.probe(1.2, 6, forward(1, 0)) }},
		{"across a restart", "no-revert", func(s *sketch) {
			moved(s)
			s.fault(2, "restart host-5")
			s.probe(2.1, 5, notReady)
			s.probe(2.2, 5, forward(1, 0))
		}},
		{"a stop uncovers the block", "no-revert", func(s *sketch) { moved(s); s.stop(2, 2, 30); s.probe(6, 5, forward(1, 0), noSuchVM) }},
		{"a marker", "", func(s *sketch) { moved(s); s.stop(2, 2, 30); s.probe(6, 5, drop(30)) }},
		{"a release", "", func(s *sketch) { moved(s); s.stop(2, 2, 30); s.probe(603, 5, drop(0)) }},
		{"a release uncovers the block", "no-revert", func(s *sketch) { moved(s); s.stop(2, 2, 30); s.probe(603, 5, forward(1, 0), noSuchVM) }},
		{"the VM came home", "", func(s *sketch) {
			moved(s)
			s.move(2, 1, 30)
			s.stop(2.1, 1, 40)
			s.probe(6, 5, forward(1, 0), noSuchVM)
		}},
		{"but only later", "no-revert", func(s *sketch) { moved(s); s.probe(1.5, 5, forward(1, 0)); s.move(2, 1, 30) }},
	})
}

func TestIsolatedAndLoopFree(t *testing.T) {
	try(t, []trial{
		{"the VM says it is another tenant's", "isolated", func(s *sketch) { s.probe(1, 1, deliver(10)).Reports[0].Tenant = 2 }},
		{"the API says so", "isolated", func(s *sketch) { s.start(1, 2, 20).Tenant = "blue"; s.probe(2, 5, forward(2, 20), deliver(20)) }},
		{"back to where it began", "loop-free", func(s *sketch) { s.move(1, 2, 20); s.probe(1.1, 1, forward(2, 20), forward(1, 0)) }},
		{"relayed twice", "loop-free", func(s *sketch) {
			s.move(1, 2, 20)
			s.move(1.1, 3, 30)
			s.probe(1.2, 5, forward(1, 0), forward(2, 20), forward(3, 30), deliver(30))
		}},
	})
}

func TestWithdrawn(t *testing.T) {
	try(t, []trial{
		{"within 10 s", "", func(s *sketch) { s.fault(5, "kill host-1"); s.probe(14.9, 5, forward(1, 0)) }},
		{"after 10 s", "withdrawn", func(s *sketch) { s.fault(5, "kill host-1"); s.probe(15.1, 5, forward(1, 0)) }},
		{"with no majority too", "withdrawn", func(s *sketch) { s.fault(5, "kill host-1 controls"); s.probe(15.1, 5, forward(1, 0)) }},
		{"time with no reflector does not count", "", func(s *sketch) {
			s.fault(5, "kill host-1")
			s.fault(7, "kill reflectors")
			s.fault(20, "restart reflector-1")
			s.probe(27.9, 5, forward(1, 0))
		}},
		{"but the time before does", "withdrawn", func(s *sketch) {
			s.fault(5, "kill host-1")
			s.fault(7, "kill reflectors")
			s.fault(20, "restart reflector-1")
			s.probe(28.1, 5, forward(1, 0))
		}},
		{"a host that has just reconnected", "", func(s *sketch) {
			s.fault(4, "cut host-5")
			s.fault(5, "kill host-1")
			s.fault(30, "heal")
			s.probe(32.9, 5, forward(1, 0))
		}},
	})
}

func TestRelease(t *testing.T) {
	// host-5 has acted on the stop of a VM that was at home.
	stopped := func(then func(*sketch)) func(*sketch) {
		return func(s *sketch) {
			s.stop(1, 1, 20)
			s.probe(1.1, 5, drop(20))
			then(s)
		}
	}
	try(t, []trial{
		{"at once, to where the VM stopped", "", stopped(func(s *sketch) { s.probe(1.2, 5, forward(1, 0), noSuchVM) })},
		{"which still has the tombstone", "", stopped(func(s *sketch) { s.probe(1.2, 5, forward(1, 0), drop(20)) })},
		{"which still delivers", "no-revert", stopped(func(s *sketch) { s.probe(1.2, 5, forward(1, 0), deliver(10)) })},
		{"after a tombstone that has no seq", "no-revert", func(s *sketch) {
			s.stop(5, 1, 20)
			s.probe(5.1, 5, drop(0))
			s.probe(5.2, 5, forward(1, 0), deliver(10))
		}},
		{"after which nothing is delivered", "", func(s *sketch) {
			s.stop(5, 1, 20)
			s.probe(5.1, 5, drop(0))
			s.probe(5.2, 5, forward(1, 0), noSuchVM)
		}},
		{"or which may have been a next hop that was down", "", func(s *sketch) {
			s.fault(1, "cut host-1")
			s.fault(4, "heal")
			s.stop(5, 1, 20)
			s.probe(5.1, 5, drop(0))
			s.probe(5.2, 5, forward(1, 0), deliver(10))
		}},
		{"which delivers to the next VM", "", stopped(func(s *sketch) {
			s.start(1.15, 1, 30).VM = "db"
			s.probe(1.2, 5, forward(1, 0), deliver(30))
		})},
		{"to another host", "no-revert", stopped(func(s *sketch) { s.probe(600.9, 5, forward(2, 0), noSuchVM) })},
		{"to another host after 10 minutes", "no-revert", stopped(func(s *sketch) { s.probe(601.1, 5, forward(2, 0), noSuchVM) })},
		{"a host that has yet to hear of the stop", "", stopped(func(s *sketch) { s.probe(1.2, 6, forward(1, 0), deliver(10)) })},
		{"on the VM's own host", "", func(s *sketch) {
			s.stop(1, 1, 20)
			s.probe(1.1, 1, drop(20))
			s.probe(1.2, 1, noSuchVM)
		}},
		{"which relays to an older place that delivers", "no-revert", func(s *sketch) {
			s.move(1, 2, 20)
			s.move(1.1, 1, 30)
			s.stop(1.2, 1, 40)
			s.probe(1.3, 5, drop(40))
			s.probe(1.4, 5, forward(1, 0), forward(2, 20), deliver(20))
		}},
		{"a VM that comes home is an exception for a while", "", func(s *sketch) {
			s.move(1, 2, 20)
			s.move(1.1, 1, 30)
			s.probe(1.2, 5, forward(1, 30), deliver(30))
			s.probe(1.3, 5, forward(1, 0), deliver(30))
		}},
	})
}
