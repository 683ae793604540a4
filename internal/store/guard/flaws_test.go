package guard

import (
	"slices"
	"testing"
)

// flaw leaves out one rule, to show that it is needed and that the model can tell.
type flaw string

const (
	believeDisk          flaw = "believe the disk, as plain Raft does"
	ignoreFloorTerm      flaw = "ignore the floor's term"
	ignoreFloorEntry     flaw = "ignore the floor's entry"
	oneWitnessVouches    flaw = "ask one witness of three"
	blankWitnessCounts   flaw = "let an empty witness vouch"
	behindServerCounts   flaw = "count a server that has not caught up"
	noNoteOfEntries      flaw = "commit without a note"
	noNoteOfVotes        flaw = "win an election without a note"
	noRollForEntries     flaw = "commit without a roll call"
	noRollForVotes       flaw = "win an election without a roll call"
	noFullRoll           flaw = "win by every vote without a roll call"
	noteTooSoon          flaw = "note what no majority has"
	refillWhenDeposed    flaw = "let a deposed leader refill"
	refillBeforeCommit   flaw = "refill before the term's first commit"
	keepOwnRoster        flaw = "survey under the roster on the disk"
	noHalfWitness        flaw = "let a new witness count at once"
	changeTooSoon        flaw = "change the roster before the last change is final"
	pairNeedsNoWitness   flaw = "go from one server to two without a note"
	oldWitnessVouches    flaw = "let a witness that has restarted vouch for a bad disk"
	copiedWitnessCounts  flaw = "let a witness whose disk is a copy vouch"
	badServersCount      flaw = "take no notice of the other servers' bad disks"
	floorEndsDoubt       flaw = "take a bad disk for good once it has reached its floor"
	oneNoteIsEnough      flaw = "let one witness of three stand in for a server"
	halfIsEnough         flaw = "let one witness of two stand in for a server"
	oldWitnessOutvotes   flaw = "count a witness that has restarted while another is silent"
	confirmUnnoted       flaw = "confirm a write that no witness has noted"
	rollBeforeAttesting  flaw = "ask the servers for their records before the note"
	mostWitnessesSuffice flaw = "do without a witness although no server is at work"
	singleAsksMost       flaw = "let a single server do without a witness"
)

// witnessed is [Council.Witnessed], for the witnesses that have a bit.
func (m model) witnessed(c Council, notes uint8) bool {
	return c.Witnessed(isSet(notes)) || m.flaw == oneNoteIsEnough || m.flaw == halfIsEnough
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
	// A server that has heard all the others waits only a moment for the witnesses. If those that
	// noted a write stay silent, and every server that had it has gone back, nobody can notice.
	if m.mostGoBack && m.servers > 1 && !slices.Contains(survey.FromServers, Silent) && slices.Contains(survey.FromWitnesses, Silent) {
		return floor, false
	}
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
	case oneNoteIsEnough, halfIsEnough: // with the survey that goes with it
		if slices.Contains(survey.FromServers, Silent) && (slices.Contains(survey.FromWitnesses, Silent) || slices.Contains(survey.FromWitnesses, Partial)) {
			return floor, false
		}
	case oldWitnessOutvotes, mostWitnessesSuffice:
		if atWork := slices.Contains(survey.FromServers, Whole); atWork == (m.flaw == oldWitnessOutvotes) {
			mistake(survey.FromWitnesses, Silent, Partial)
		}
	case singleAsksMost:
		if w := slices.Index(survey.FromWitnesses, Silent); w >= 0 {
			survey.FromWitnesses[w] = Whole
		}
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
	three, wiped, twice := basic, basic, basic
	three.witnesses, wiped.wipes, twice.restarts, twice.losses = 3, 1, 2, 2
	longer := wiped
	longer.terms = 3
	for f, m := range map[flaw]model{
		believeDisk: basic, ignoreFloorTerm: basic, ignoreFloorEntry: basic, noteTooSoon: basic,
		noNoteOfEntries: basic, noNoteOfVotes: basic, noRollForEntries: basic, noRollForVotes: basic,
		oneWitnessVouches: three, noFullRoll: twice,
		blankWitnessCounts: wiped, copiedWitnessCounts: wiped, refillWhenDeposed: wiped,
		refillBeforeCommit:   longer,
		oldWitnessVouches:    {servers: 3, witnesses: 1, terms: 2, entries: 1, restarts: 1, losses: 1, wipes: 1, copies: true},
		badServersCount:      {servers: 3, witnesses: 1, terms: 2, entries: 1, restarts: 2, losses: 2, copies: true},
		floorEndsDoubt:       {servers: 3, witnesses: 1, terms: 2, entries: 1, restarts: 2, losses: 2, copies: true},
		keepOwnRoster:        {plan: thirdWitness, terms: 1, entries: 2, restarts: 1, losses: 1},
		noHalfWitness:        {plan: "FFF|FF. FFF|FFF", terms: 1, entries: 1, restarts: 1, losses: 1},
		changeTooSoon:        {plan: thirdWitness, terms: 1, entries: 2, restarts: 1, losses: 1},
		pairNeedsNoWitness:   {plan: oneToTwo, terms: 2, entries: 2, restarts: 1, losses: 1},
		oneNoteIsEnough:      {servers: 3, witnesses: 3, terms: 1, entries: 1, restarts: 1, losses: 1, wipes: 1, oldWitness: true},
		oldWitnessOutvotes:   {servers: 3, witnesses: 3, terms: 1, entries: 1, restarts: 1, losses: 1, wipes: 1, oldWitness: true},
		halfIsEnough:         {servers: 3, witnesses: 2, terms: 1, entries: 1, restarts: 1, losses: 1, wipes: 1, oldWitness: true},
		confirmUnnoted:       {servers: 3, witnesses: 1, terms: 1, entries: 1, restarts: 2, losses: 2, mostGoBack: true},
		rollBeforeAttesting:  {servers: 3, witnesses: 1, terms: 1, entries: 1, restarts: 2, losses: 2, mostGoBack: true},
		mostWitnessesSuffice: {servers: 3, witnesses: 3, terms: 1, entries: 1, restarts: 2, losses: 2, mostGoBack: true},
		singleAsksMost:       {servers: 1, witnesses: 3, terms: 1, entries: 1, restarts: 1, losses: 1, mostGoBack: true},
		behindServerCounts:   {servers: 5, witnesses: 1, terms: 1, entries: 1, restarts: 2, losses: 2},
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
