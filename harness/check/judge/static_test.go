package judge

import (
	"testing"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

func TestStatic(t *testing.T) {
	try(t, []trial{
		{"keeps its routes", "", func(s *sketch) { s.fault(5, "cut host-5"); s.move(6, 2, 20); s.probe(600, 5, forward(1, 0)) }},
		{"flushes them", "static", func(s *sketch) { s.fault(5, "cut host-5"); s.probe(9, 5, drop(0)) }},
		{"believes an island's reflector", "static", func(s *sketch) {
			s.fault(5, "cut host-5 reflector-1 from controls reflector-2 reflector-3 host-1..host-4 host-6..host-10")
			s.probe(12, 5, drop(0))
		}},
		{"forgets a death", "static", func(s *sketch) { s.fault(5, "kill host-1"); s.fault(16, "cut host-5"); s.probe(20, 5, forward(1, 0)) }},
		{"changes its mind", "static", func(s *sketch) {
			s.move(4.9, 2, 20)
			s.fault(5, "cut host-5")
			s.probe(9, 5, forward(2, 20))
			s.probe(12, 5, drop(20))
		}},
	})
}

// In these trials the VM changes at 4.9 s, and every reflector dies at 5 s.
// host-5 is seen to use the old route after that, and later does something else.
func TestStaticNews(t *testing.T) {
	move := func(s *sketch) { s.move(4.9, 2, 20) }
	stop := func(s *sketch) { s.stop(4.9, 1, 20) }
	takes := func(change func(*sketch), lastOld float64, choice record.Report) func(*sketch) {
		return func(s *sketch) {
			change(s)
			s.fault(5, "kill reflectors")
			s.probe(lastOld, 5, forward(1, 0))
			s.probe(20, 5, choice)
		}
	}
	letsGo := func(change func(*sketch)) func(*sketch) {
		return func(s *sketch) {
			s.move(1, 5, 20)
			change(s)
			s.fault(5, "kill reflectors")
			s.probe(5.1, 5, deliver(20))
			s.probe(20, 5, record.Report{Action: record.NoSuchVM, Tenant: 1, Seq: 20})
		}
	}
	try(t, []trial{
		{"a placement within 3 s", "", takes(move, 7.9, forward(2, 20))},
		{"a placement after 3 s", "static", takes(move, 8.1, forward(2, 20))},
		{"a route that only drops", "static", takes(move, 5.1, drop(20))},
		{"no route at all", "static", takes(move, 5.1, drop(0))},
		{"not ready", "static", takes(move, 5.1, notReady)},
		{"a stop within 3 s", "", takes(stop, 7.9, drop(20))},
		{"a stop after 3 s", "static", takes(stop, 8.1, drop(20))},
		{"a placement made after the reflectors died", "static", takes(func(s *sketch) { s.move(5.1, 2, 20) }, 5.2, forward(2, 20))},
		{"a stop made after they died", "static", takes(func(s *sketch) { s.stop(5.1, 1, 20) }, 5.2, drop(20))},
		{"a placement on a host that was lost", "", takes(func(s *sketch) { s.fault(4, "kill host-2"); move(s) }, 5.1, drop(20))},
		{"a drop that it may have had before", "", func(s *sketch) {
			move(s)
			s.probe(4.95, 5, forward(1, 0))
			s.fault(5, "kill reflectors")
			s.probe(5.1, 5, drop(20))
			s.probe(20, 5, drop(20))
		}},
		{"the announcement of such a route", "", func(s *sketch) {
			move(s)
			s.fault(5, "kill reflectors")
			s.probe(5.1, 5, drop(20))
			s.probe(20, 5, forward(2, 20))
		}},
		{"a stop, and then a route that only drops", "", takes(func(s *sketch) { s.stop(4.8, 1, 20); s.start(4.9, 2, 30).VM = "db" }, 5.1, drop(30))},
		{"the same two the other way round", "static", takes(func(s *sketch) { s.move(4.8, 2, 20); s.stop(4.9, 2, 30) }, 5.1, drop(20))},
		{"its own VM stops", "", letsGo(func(s *sketch) { s.stop(4.9, 5, 30) })},
		{"its own VM moves, and it does not follow", "static", letsGo(func(s *sketch) { s.move(4.9, 2, 30) })},
		{"a release", "", func(s *sketch) {
			stop(s)
			s.fault(5, "kill reflectors")
			s.probe(5.1, 5, drop(20))
			s.probe(20, 5, forward(1, 0), noSuchVM)
		}},
		{"an old stop is no news", "static", func(s *sketch) {
			s.stop(0.1, 1, 20)
			s.start(0.2, 1, 30).VM = "db"
			s.move(4.9, 2, 40).VM = "db"
			s.fault(5, "kill reflectors")
			s.probe(5.1, 5, forward(1, 0))
			s.probe(20, 5, drop(0))
		}},
		{"probes that overlap have no order", "", func(s *sketch) {
			move(s)
			s.fault(5, "kill reflectors")
			s.probe(5.1, 5, forward(2, 20))
			s.probe(5.1005, 5, forward(1, 0))
		}},
		{"a restart begins afresh", "", func(s *sketch) {
			s.fault(5, "kill reflectors")
			s.probe(9, 5, forward(1, 0))
			s.fault(10, "restart host-5")
			s.probe(30, 5, notReady)
		}},
	})
}

func TestStaticAndOtherHosts(t *testing.T) {
	// host-5 stops sending to host-1 after these faults, of which the last is at 5 s.
	dropsHost := func(lastOld float64, faults map[float64]string) func(*sketch) {
		return func(s *sketch) {
			for when, words := range faults {
				s.fault(when, words)
			}
			s.probe(lastOld, 5, forward(1, 0))
			s.probe(20, 5, drop(0))
		}
	}
	returns := func(back float64) func(*sketch) {
		return func(s *sketch) {
			s.fault(1, "kill host-1")
			s.fault(back, "restart host-1")
			s.fault(20, "kill reflectors")
			s.probe(20.1, 5, drop(0))
			s.probe(22, 5, forward(1, 0))
		}
	}
	type faults = map[float64]string
	try(t, []trial{
		{"it died before", "", dropsHost(7.9, faults{4.9: "kill host-1", 5: "kill reflectors"})},
		{"but the news is late", "static", dropsHost(8.1, faults{4.9: "kill host-1", 5: "kill reflectors"})},
		{"it died with the reflectors", "static", dropsHost(5.1, faults{5: "kill host-1 reflectors"})},
		{"it was cut off before", "", dropsHost(5.1, faults{4.9: "cut host-1", 5: "cut host-5"})},
		{"they were cut off together", "static", dropsHost(5.1, faults{5: "cut hosts from reflectors"})},
		{"it had been back for less than 3 s", "", dropsHost(5.1, faults{1: "cut host-1", 2.1: "heal", 5: "kill reflectors"})},
		{"it had been back for 3 s", "steady static", dropsHost(5.1, faults{1: "cut host-1", 1.9: "heal", 5: "kill reflectors"})},
		{"only the island's reflector had lost it", "static", dropsHost(5.1, faults{
			3:   "cut reflector-1 host-5 from reflector-2 reflector-3",
			3.1: "cut reflector-1 from host-1..host-4 host-6..host-10",
			5:   "cut reflector-1 from controls",
		})},
		{"a return while a reflector ran", "", returns(19.9)},
		{"a return after that", "static", returns(20.5)},
	})
}

func TestStaticAfterAHealOrAResume(t *testing.T) {
	// host-5 is away from 5 s to 30 s. The reflectors freeze at 10 s.
	back := func(leave, comeBack string, moved, lastOld float64) func(*sketch) {
		return func(s *sketch) {
			s.fault(5, leave)
			s.move(moved, 2, 20)
			s.fault(10, "pause reflectors")
			s.fault(30, comeBack)
			s.probe(lastOld, 5, forward(1, 0))
			s.probe(40, 5, forward(2, 20))
		}
	}
	try(t, []trial{
		{"within 3 s of a heal", "", back("cut host-5", "heal", 9.9, 32.9)},
		{"later", "static", back("cut host-5", "heal", 9.9, 33.1)},
		{"of a move after the freeze", "static", back("cut host-5", "heal", 10.1, 29)},
		{"a heal of another cut", "static", func(s *sketch) {
			s.fault(5, "cut host-5 from host-6")
			s.move(9.9, 2, 20)
			s.fault(10, "pause reflectors")
			s.probe(29, 5, forward(1, 0))
			s.fault(30, "heal")
			s.probe(40, 5, forward(2, 20))
		}},
		{"within 3 s of a resume", "", back("pause host-5", "resume host-5", 9.9, 32.9)},
		{"later than that", "static", back("pause host-5", "resume host-5", 9.9, 33.1)},
		{"a resumed host forgets its routes", "static", func(s *sketch) {
			s.fault(5, "pause host-5")
			s.fault(10, "kill reflectors")
			s.fault(30, "resume host-5")
			s.probe(31, 5, drop(0))
		}},
		{"a host that hears, and is not heard, reaches no reflector", "static", func(s *sketch) {
			s.fault(5, "cut host-5 from reflectors one-way")
			s.probe(8.1, 5, forward(1, 0))
			s.move(9, 2, 20)
			s.probe(10, 5, forward(2, 20))
		}},
	})
}

// In these trials no promise says what host-5 did as it was cut off, at 5 s.
func TestStaticJudgesAFirstChoice(t *testing.T) {
	chooses := func(before, after func(*sketch), choice record.Report) func(*sketch) {
		return func(s *sketch) {
			before(s)
			s.fault(5, "cut host-5")
			after(s)
			s.probe(20, 5, choice)
		}
	}
	move := func(s *sketch) { s.move(4.9, 2, 20) }
	stop := func(s *sketch) { s.stop(1, 1, 20) }
	nothing := func(*sketch) {}
	try(t, []trial{
		{"a move made within 3 s", "", chooses(move, func(s *sketch) { s.move(7.9, 3, 30) }, forward(3, 30))},
		{"a move made later", "static", chooses(move, func(s *sketch) { s.move(8.1, 3, 30) }, forward(3, 30))},
		{"a stop made later", "static", chooses(move, func(s *sketch) { s.stop(8.1, 2, 30) }, drop(30))},
		{"a start made later", "static", chooses(stop, func(s *sketch) { s.start(8.1, 3, 30).VM = "db" }, forward(3, 30))},
		{"not ready, though it was connected", "static", chooses(move, nothing, notReady)},
		{"not ready, and it had just restarted", "", chooses(func(s *sketch) { s.fault(1, "restart host-5") }, nothing, notReady)},
	})
}

func TestStaticTakesOnlyNewsOfWhatHappened(t *testing.T) {
	// host-1 dies at 14 s, for good, and the reflectors at 20 s.
	revives := func(before func(*sketch), seq uint64) func(*sketch) {
		return func(s *sketch) {
			before(s)
			s.fault(14, "kill host-1")
			s.fault(20, "kill reflectors")
			s.probe(20.1, 5, drop(seq))
			s.probe(22, 5, forward(1, seq))
		}
	}
	try(t, []trial{
		{"a new VM's address was never stopped", "static", func(s *sketch) {
			s.fault(1, "kill reflectors")
			s.probe(1.1, 5, forward(1, 0))
			s.probe(2, 5, drop(0))
		}},
		{"a stop that it has acted on is no news", "static", func(s *sketch) {
			s.stop(4, 1, 20)
			s.probe(4.1, 5, drop(20))
			s.start(4.2, 1, 30).VM = "db"
			s.fault(5, "kill reflectors")
			s.probe(5.1, 5, forward(1, 0))
			s.probe(6, 5, drop(20))
		}},
		{"a dead host did not return", "static", revives(func(*sketch) {}, 0)},
		{"unless just before it died", "", revives(func(s *sketch) { s.fault(5, "cut host-1"); s.fault(13, "heal") }, 0)},
		{"or it announced a VM just then", "", revives(func(s *sketch) { s.move(13, 2, 20); s.move(13.9, 1, 30) }, 30)},
	})
}
