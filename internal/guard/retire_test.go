package guard

import "testing"

// These tests show why a leader does not stop counting a dead witness by itself:
// see journal/suspending-a-witness.md. In both, witness 1 has been retired, so a
// survey does not ask it. Then it returns, and is the only witness that a majority
// reaches. `available` owes that majority writes.

func TestARetiredWitnessWhoseNotesCountLosesAWrite(t *testing.T) {
	for f, plan := range map[flaw]string{
		retiredWitnessNotes:   "FFF|F.",
		returningWitnessNotes: "FFF|F. FFF|Fh",
	} {
		t.Run(string(f), func(t *testing.T) {
			m := model{plan: plan, terms: 1, entries: 1, restarts: 1, losses: 1, flaw: f}
			_, wrong, story := m.explore()
			t.Logf("%v:\n%s", wrong, story)
			if wrong != lostWrite {
				t.Errorf("the model found %q, want a lost write", wrong)
			}
		})
	}
}

func TestARetiredWitnessWhoseNotesDoNotCountStopsWritesThatAreOwed(t *testing.T) {
	firstPeer := func(server int) bool { return server == 0 }
	secondWitness := func(w int) bool { return w == 1 }
	for seat, works := range map[Seat]bool{Full: true, Half: false, Out: false} {
		c := Council{Own: Full, Servers: []Seat{Full, Full}, Witnesses: []Seat{Full, seat}}
		if got := c.Works(firstPeer, secondWitness); got != works {
			t.Errorf("two servers and a witness with seat %d: writes work is %v, want %v", seat, got, works)
		}
	}
}

func TestSurvivesRestart(t *testing.T) {
	full := func(n int) (seats []Seat) {
		for range n {
			seats = append(seats, Full)
		}
		return seats
	}
	for name, test := range map[string]struct {
		servers, serversDown int
		lastWitness          Seat // it is down, and two others are up
		want                 bool
	}{
		"every server is up":       {3, 0, Full, true},
		"one of three is down":     {3, 1, Full, false},
		"the witness is half out":  {3, 1, Half, false},
		"the witness is suspended": {3, 1, Out, true},
		"one of five is down":      {5, 1, Full, true},
		"two of five are down":     {5, 2, Full, false},
		"a single server":          {1, 0, Full, false},
	} {
		c := Council{Own: Full, Servers: full(test.servers - 1), Witnesses: append(full(2), test.lastWitness)}
		got := c.SurvivesRestart(func(server int) bool { return server >= test.serversDown }, func(w int) bool { return w < 2 })
		if got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
