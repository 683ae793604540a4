package guard

import (
	"slices"
	"testing"
)

// flaw leaves out one rule, to show that it is needed and that the model can tell.
type flaw string

const (
	believeDisk         flaw = "believe the disk, as plain Raft does"
	ignoreFloorTerm     flaw = "ignore the floor's term"
	ignoreFloorEntry    flaw = "ignore the floor's entry"
	oneWitnessVouches   flaw = "ask one witness, not all"
	blankWitnessCounts  flaw = "let an empty witness vouch"
	behindServerCounts  flaw = "count a server that has not caught up"
	noNoteOfEntries     flaw = "commit without a note"
	noNoteOfVotes       flaw = "win an election without a note"
	noRollForEntries    flaw = "commit without a roll call"
	noRollForVotes      flaw = "win an election without a roll call"
	noFullRoll          flaw = "win by every vote without a roll call"
	noteTooSoon         flaw = "note what no majority has"
	refillWhenDeposed   flaw = "let a deposed leader refill"
	refillBeforeCommit  flaw = "refill before the term's first commit"
	keepOwnRoster       flaw = "survey under the roster on the disk"
	noHalfWitness       flaw = "let a new witness count at once"
	changeTooSoon       flaw = "change the roster before the last change is final"
	pairNeedsNoWitness  flaw = "go from one server to two without a note"
	oldWitnessVouches   flaw = "let a witness that has restarted vouch for a bad disk"
	copiedWitnessCounts flaw = "let a witness whose disk is a copy vouch"
	badServersCount     flaw = "take no notice of the other servers' bad disks"
	floorEndsDoubt      flaw = "take a bad disk for good once it has reached its floor"

	// These two are tried in retire_test.go.
	retiredWitnessNotes   flaw = "let a retired witness note a write"
	returningWitnessNotes flaw = "let a retired witness alone note the roster that counts it again"
)

// takesNoteFrom reports whether the flaw makes do with a note by a witness in that seat.
func (f flaw) takesNoteFrom(seat Seat) bool {
	return f == retiredWitnessNotes && seat == Out || f == returningWitnessNotes && seat == Half
}

func (f flaw) skipsNote(voting bool) bool {
	return f == noNoteOfVotes && voting || f == noNoteOfEntries && !voting
}

func (f flaw) skipsRoll(voting bool) bool {
	return f == noRollForVotes && voting || f == noRollForEntries && !voting
}

// floor returns the floor of server i, if its survey is sure.
func (m model) floor(i int, v *server) (floor Mark, sure bool) {
	own := v.memory().Mark
	floor = own.Join(v.floor.real())
	survey := m.answers(i, v, floor.Roster)
	mistake := func(answers []Answer, is, takenFor Answer) {
		for i := range answers {
			if answers[i] == is {
				answers[i] = takenFor
			}
		}
	}
	switch m.flaw {
	case believeDisk:
		return own, true
	case keepOwnRoster:
		survey = m.answers(i, v, own.Roster)
	case oneWitnessVouches:
		survey.Witnesses, survey.FromWitnesses = []Seat{Full}, []Answer{slices.Max(survey.FromWitnesses)}
	case behindServerCounts:
		mistake(survey.FromServers, Partial, Whole)
	case blankWitnessCounts:
		mistake(survey.FromWitnesses, Partial, Whole)
	case oldWitnessVouches:
		mistake(survey.FromWitnesses, Doubted, Whole)
	case badServersCount:
		mistake(survey.FromServers, Doubted, Partial)
	case ignoreFloorTerm:
		floor.Term = own.Term
	case ignoreFloorEntry:
		floor.Last = own.Last
	}
	return floor, survey.Sure()
}

func TestEveryRuleIsNeeded(t *testing.T) {
	basic := model{servers: 3, witnesses: 1, terms: 2, entries: 1, restarts: 1, losses: 1}
	pair, wiped, twice := basic, basic, basic
	pair.witnesses, wiped.wipes, twice.restarts, twice.losses = 2, 1, 2, 2
	longer := wiped
	longer.terms = 3
	for f, m := range map[flaw]model{
		believeDisk: basic, ignoreFloorTerm: basic, ignoreFloorEntry: basic, noteTooSoon: basic,
		noNoteOfEntries: basic, noNoteOfVotes: basic, noRollForEntries: basic, noRollForVotes: basic,
		oneWitnessVouches: pair, noFullRoll: twice,
		blankWitnessCounts: wiped, copiedWitnessCounts: wiped, refillWhenDeposed: wiped,
		refillBeforeCommit: longer,
		oldWitnessVouches:  {servers: 3, witnesses: 1, terms: 2, entries: 1, restarts: 1, losses: 1, wipes: 1, copies: true},
		badServersCount:    {servers: 3, witnesses: 1, terms: 2, entries: 1, restarts: 2, losses: 2, copies: true},
		floorEndsDoubt:     {servers: 3, witnesses: 1, terms: 2, entries: 1, restarts: 2, losses: 2, copies: true},
		keepOwnRoster:      {plan: secondWitness, terms: 2, entries: 2, restarts: 1, losses: 1},
		noHalfWitness:      {plan: "FFF|F. FFF|FF", terms: 2, entries: 1, restarts: 1, losses: 1},
		changeTooSoon:      {plan: secondWitness, terms: 2, entries: 2, restarts: 1, losses: 1},
		pairNeedsNoWitness: {plan: oneToTwo, terms: 2, entries: 2, restarts: 1, losses: 1},
		behindServerCounts: {servers: 5, witnesses: 1, terms: 1, entries: 1, restarts: 2, losses: 2},
	} {
		t.Run(string(f), func(t *testing.T) {
			t.Parallel()
			m.flaw = f
			states, wrong, story := m.explore()
			if t.Logf("%v, after %d states:\n%s", wrong, states, story); wrong == sound {
				t.Error("the model found nothing wrong")
			}
		})
	}
}
