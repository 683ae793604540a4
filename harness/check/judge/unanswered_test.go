package judge

import (
	"testing"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

func TestASeqThatOnlyAnIfMatchShows(t *testing.T) {
	// Either of two moves, to host-2 at 1 s or to host-3 at 3 s, made seq 20.
	either := func(s *sketch) (first *record.Attempt) {
		first = doubt(s)
		second := s.ask(3, record.Move, 3, 504, 0)
		first.IfMatch, second.IfMatch = 10, 10
		s.move(9, 4, 40).IfMatch = 20
		return first
	}
	other := func(s *sketch, t float64) { s.start(t, 1, 30).Tenant = "blue" }
	try(t, []trial{
		{"the first write made it", "", func(s *sketch) { either(s); s.probe(5, 5, forward(2, 20), deliver(20)) }},
		{"the second did", "", func(s *sketch) { either(s); s.probe(5, 5, forward(3, 20), deliver(20)) }},
		{"neither did", "saved", func(s *sketch) { either(s); s.probe(5, 5, forward(6, 20), deliver(20)) }},
		{"both did", "saved", func(s *sketch) { either(s); s.probe(5, 5, forward(2, 20)); s.probe(6, 6, forward(3, 20)) }},
		{"the second did, before it was sent", "saved", func(s *sketch) { either(s); s.probe(2, 5, forward(3, 20)) }},
		{"the first did, against its own If-Match", "saved", func(s *sketch) { either(s).IfMatch = 9; s.probe(5, 5, forward(2, 20)) }},
		{"a higher seq came between the two", "", func(s *sketch) { either(s); other(s, 2) }},
		{"and yet the second made it", "saved", func(s *sketch) { either(s); other(s, 2); s.probe(5, 5, forward(3, 20)) }},
		{"a higher seq came before both", "saved", func(s *sketch) { either(s); other(s, 0.5) }},
	})
}

func TestAStartThatOnlyALaterWriteShows(t *testing.T) {
	// The address is freed as seq 15. db is started on host-2 at 1 s with no answer, and moved as seq 40.
	started := func(s *sketch) (start *record.Attempt) {
		s.stop(0.5, 1, 15)
		start = doubt(s)
		start.Verb, start.VM = record.Start, "db"
		s.move(9, 4, 40).VM = "db"
		return start
	}
	seen := func(t float64, host uint32, seq uint64) func(*sketch) {
		return func(s *sketch) { started(s); s.probe(t, 5, forward(host, seq), deliver(seq)) }
	}
	// Hosts act on that start as seq 20, and then on another write without an answer.
	then := func(verb record.Verb, host uint32, ifMatch, seq uint64) func(*sketch) {
		return func(s *sketch) {
			seen(2, 2, 20)(s)
			next := s.ask(3, verb, host, 504, 0)
			next.VM, next.IfMatch = "db", ifMatch
			s.probe(5, 5, forward(host, seq), deliver(seq))
		}
	}
	try(t, []trial{
		{"hosts act on it", "", seen(5, 2, 20)},
		{"on another host", "saved", seen(5, 3, 20)},
		{"before it was sent", "saved", seen(0.8, 2, 20)},
		{"with a seq below the stop's", "saved", seen(5, 2, 12)},
		{"with a seq above the move's", "saved", seen(5, 2, 41)},
		{"with two seqs", "saved", func(s *sketch) { seen(5, 2, 20)(s); s.probe(6, 6, forward(2, 21)) }},
		{"with a seq from before it was sent", "saved", func(s *sketch) { seen(5, 2, 20)(s); s.start(0.7, 1, 30).Tenant = "blue" }},
		{"long after the move", "converged steady", func(s *sketch) { started(s); s.probe(13, 5, forward(2, 20), deliver(20)) }},
		{"and on an unknown move after it", "", then(record.Move, 3, 0, 30)},
		{"on two starts with no stop between", "saved", then(record.Start, 3, 0, 30)},
		{"on two such starts on one host", "saved", then(record.Start, 2, 0, 30)},
		{"on an unknown move with a lower seq", "saved", then(record.Move, 3, 0, 18)},
		{"on an unknown move whose If-Match held", "", then(record.Move, 3, 20, 30)},
		{"on one whose If-Match did not", "saved", then(record.Move, 3, 21, 30)},
		{"on a second start of the running VM", "saved", func(s *sketch) {
			doubt(s).Verb = record.Start
			s.move(9, 4, 40)
			s.probe(5, 5, forward(2, 20))
		}},
	})
}

func TestUnansweredWritesDoNotExcuseEverything(t *testing.T) {
	twoMoves := func(s *sketch) {
		doubt(s).IfMatch = 10
		s.ask(3, record.Move, 3, 504, 0).IfMatch = 20
	}
	// db is started on host-2 and stopped, both with no answer, and is not there in the end.
	gone := func(s *sketch) {
		start := doubt(s)
		start.Verb, start.VM = record.Start, "db"
		s.ask(3, record.Stop, 0, 504, 0).VM = "db"
		s.ask(20, record.Read, 0, 404, 0).VM = "db"
	}
	try(t, []trial{
		{"a seq below its own If-Match", "saved", func(s *sketch) { twoMoves(s); s.probe(5, 5, forward(3, 15)) }},
		{"an If-Match that did not hold", "saved", func(s *sketch) {
			twoMoves(s)
			s.probe(2, 5, forward(2, 25))
			s.probe(5, 5, forward(3, 30))
		}},
		{"a VM is reached long after it went", "saved", func(s *sketch) {
			s.stop(0.5, 1, 15)
			gone(s)
			s.probe(60, 5, forward(2, 20), deliver(20))
		}},
		{"it is reached at another's address", "saved", func(s *sketch) { gone(s); s.probe(2, 5, forward(2, 20), deliver(20)) }},
	})
}

func TestAVMWhoseStartAndStopWentUnanswered(t *testing.T) {
	// The address is freed on host-1 as seq 15. db is started on host-2 at 1 s and stopped at 3 s, and is not there at 20 s.
	hidden := func(then func(s *sketch)) func(*sketch) {
		return func(s *sketch) {
			s.stop(0.5, 1, 15)
			start := doubt(s)
			start.Verb, start.VM = record.Start, "db"
			s.ask(3, record.Stop, 0, 504, 0).VM = "db"
			s.ask(20, record.Read, 0, 404, 0).VM = "db"
			s.probe(0.8, 5, drop(15))
			then(s)
		}
	}
	seen := func(s *sketch) { s.probe(2, 5, forward(2, 20), deliver(20)) }
	try(t, []trial{
		{"hosts act on it", "", hidden(seen)},
		{"and on its stop", "", hidden(func(s *sketch) { seen(s); s.probe(5, 5, drop(30)) })},
		{"only on its stop", "", hidden(func(s *sketch) { s.probe(5, 5, drop(30)) })},
		{"only on its stop at home", "", hidden(func(s *sketch) { s.probe(5, 5, forward(2, 0), noSuchVM) })},
		{"on another host", "saved", hidden(func(s *sketch) { s.probe(2, 5, forward(3, 20), deliver(20)) })},
		{"on another host's block", "no-revert", hidden(func(s *sketch) { s.probe(5, 5, forward(3, 0), noSuchVM) })},
		{"before it was sent", "saved", hidden(func(s *sketch) { s.probe(0.9, 5, forward(2, 20), deliver(20)) })},
		{"on its stop before that was sent", "no-revert", hidden(func(s *sketch) { s.probe(2, 5, drop(30)) })},
		{"with two seqs", "saved", hidden(func(s *sketch) { seen(s); s.probe(2.5, 6, forward(2, 21)) })},
		{"at two addresses", "saved", hidden(func(s *sketch) { seen(s); s.probe(2.5, 6, forward(2, 21)).Address = theAddress.Next() })},
		{"with a seq from before it was sent", "saved", hidden(func(s *sketch) { seen(s); s.start(0.7, 1, 30).Tenant = "blue" })},
		{"on its stop, and on its start again", "no-revert", hidden(func(s *sketch) { s.probe(5, 5, drop(30)); s.probe(6, 5, forward(2, 20)) })},
		{"also long after it went", "converged", hidden(func(s *sketch) { seen(s); s.probe(60, 5, forward(2, 20), deliver(20)) })},
	})
}
