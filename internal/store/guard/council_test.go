package guard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
)

func full(n int) []Seat { return slices.Repeat([]Seat{Full}, n) }

func first(n int) func(int) bool { return func(i int) bool { return i < n } }

func TestHowManyWitnessesAWriteNeeds(t *testing.T) {
	for witnesses, most := range []int{0, 1, 2, 2, 3, 3, 4, 4} {
		c := Council{Own: Full, Servers: full(2), Witnesses: full(witnesses)}
		for up := range witnesses + 1 {
			if got, want := c.Confirms(first(2), first(up)), up >= min(1, witnesses); got != want {
				t.Errorf("every server, and %d witnesses of %d: %v", up, witnesses, got)
			}
			if got, want := c.Confirms(first(1), first(up)), up >= most; got != want {
				t.Errorf("two servers of three, and %d witnesses of %d: %v", up, witnesses, got)
			}
			if c.Confirms(first(0), first(up)) {
				t.Errorf("one server of three, and %d witnesses of %d, confirm a write", up, witnesses)
			}
		}
	}
}

// Bug 80. A server that is resumed from a snapshot of its running machine takes no survey,
// so only a witness that has the notes of both histories can stop it.
func TestAnyTwoSetsOfNotesMeet(t *testing.T) {
	for witnesses := 1; witnesses <= 7; witnesses++ {
		c := Council{Own: Full, Servers: full(2), Witnesses: full(witnesses)}
		for some := range uint8(1) << witnesses {
			if c.Witnessed(isSet(some)) && c.Witnessed(isSet(^some)) {
				t.Fatalf("of %d witnesses, those in %b are enough, and so are the others", witnesses, some)
			}
		}
	}
}

// A single witness stands in for a server alone, and so may be all that knows.
func TestOneOldServerAndTheOnlyWitnessLoseNothing(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "01", Failure: lostWrite.String()}, func() error {
		m := model{servers: 3, witnesses: 1, terms: 1, entries: 1, restarts: 1, losses: 1, wipes: 1, oldWitness: true}
		if _, wrong, story := m.explore(); wrong != sound {
			return fmt.Errorf("%v:\n%s", wrong, story)
		}
		return nil
	})
}

func TestSurvivesRestart(t *testing.T) {
	for name, test := range map[string]struct {
		servers, serversUp, witnesses, witnessesUp int
		want                                       bool
	}{
		"every server is up":            {3, 3, 3, 1, true},
		"one of three is down, of each": {3, 2, 3, 2, true},
		"two of three witnesses are":    {3, 2, 3, 1, false},
		"one of four is":                {3, 2, 4, 3, true},
		"one of five servers is down":   {5, 4, 3, 1, true},
		"two of five are down":          {5, 3, 3, 1, false},
		"a single server":               {1, 1, 3, 2, false},
	} {
		c := Council{Own: Full, Servers: full(test.servers - 1), Witnesses: full(test.witnesses)}
		if got := c.SurvivesRestart(first(test.serversUp-1), first(test.witnessesUp)); got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
