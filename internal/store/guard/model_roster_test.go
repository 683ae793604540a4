package guard

import (
	"cmp"
	"slices"
	"strings"
)

// The steps by which the model's roster changes.
//
// A plan lists rosters. Each has a letter for every server and then, behind a
// bar, for every witness: Full, half, or a dot for out. Server 0 leads at first.
// A server that goes back to a shorter log also goes back to that log's roster,
// and nobody tells it of a newer one but by the marks in its survey.
const (
	oneToTwo      = "F.|F Fh|F FF|F"
	twoToOne      = "FF|F hF|F .F|F"
	twoToThree    = "FF.|F FFh|F FFF|F"
	threeToTwo    = "FFF|F FFh|F FF.|F"
	threeToFour   = "FFF.|F FFFh|F FFFF|F"
	fourToThree   = "FFFF|F FFFh|F FFF.|F"
	firstWitness  = "FFF|. FFF|h FFF|F"
	secondWitness = "FFF|F. FFF|Fh FFF|FF"
	witnessLeaves = "FFF|FF FFF|Fh FFF|F."
	thirdWitness  = "FFF|FF. FFF|FFh FFF|FFF"
	thirdLeaves   = "FFF|FFF FFF|FFh FFF|FF."
	fourthWitness = "FFF|FFF. FFF|FFFh FFF|FFFF"
	fourthLeaves  = "FFF|FFFF FFF|FFFh FFF|FFF."

	oneToThree      = "F..|F Fh.|F FF.|F FFh|F FFF|F"
	witnessReplaced = "FF|F. FF|Fh FF|FF FF|hF FF|.F"
)

// convene works out the councils, once.
func (m *model) convene() {
	seats := func(letters string) (seats []Seat) {
		for _, letter := range letters {
			seats = append(seats, Seat(strings.IndexRune(".hF", letter)))
		}
		return seats
	}
	for roster := range strings.FieldsSeq(cmp.Or(m.plan, strings.Repeat("F", m.servers)+"|"+strings.Repeat("F", m.witnesses))) {
		servers, witnesses, _ := strings.Cut(roster, "|")
		m.servers, m.witnesses = len(servers), len(witnesses)
		var councils []Council
		for i, own := range seats(servers) {
			councils = append(councils, Council{own, slices.Delete(seats(servers), i, i+1), seats(witnesses)})
		}
		m.councils = append(m.councils, councils)
	}
}

// council returns the roster that is in force at server i.
func (m model) council(s *state, i int) Council { return m.councils[s.servers[i].log.roster()][i] }

// kind is the same for neighbours that have the same seat throughout the plan.
func (m model) kind(i int) uint64 {
	if i > 0 && !slices.ContainsFunc(m.councils, func(c []Council) bool { return c[i].Own != c[i-1].Own }) {
		return m.kind(i - 1)
	}
	return uint64(i)
}

// changeRoster has a leader append the plan's next roster, unless that removes it.
func (m model) changeRoster(s *state, i int, emit emit) {
	n := *s
	v := &n.servers[i]
	roster := v.log.roster()
	// The plan's first roster is final from the start, but only in the first term.
	final := v.log.upTo(v.gate.final).roster() == roster && (v.gate.final > 0 || v.term == 1)
	if int(roster)+1 < len(m.councils) && m.councils[roster+1][i].Own != Out && (final || m.flaw == changeTooSoon) {
		v.log[v.log.len()], v.gate = entryOf(v.term, roster+1), gate{final: v.gate.final}
		emit(step{"server %d appends roster %d", i, int(roster + 1)}, n)
	}
}

// mayLose reports whether server i can lose its disk, and a majority's worth of
// disks still not be bad in any roster. One in which it was alone does not count
// once a later one is committed: it may go back even to that.
func (m model) mayLose(s *state, i int) bool {
	for roster, councils := range m.councils {
		for _, view := range views {
			lost, of := councils[i].servers(view, func(p int) bool { return s.servers[other(i, p)].lost })
			if lost >= majority(of) && (of > 1 || roster >= int(s.committed.roster())) {
				return false
			}
		}
	}
	return true
}
