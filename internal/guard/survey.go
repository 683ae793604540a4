package guard

// Answer is what a survey has had from one server or witness.
type Answer uint8

// The answers.
const (
	Silent Answer = iota
	Partial
	Whole // see [Memory]
)

// Answer returns what a memory is worth to a survey.
func (m Memory) Answer() Answer {
	if m.Whole {
		return Whole
	}
	return Partial
}

// Survey is who has answered a server since it started. The highest mark among
// their answers and its own disk is the server's floor.
//
// A server with a floor acts as if it had voted in the floor's term, and helps
// only the candidates that the floor [Mark.Admits]. One without takes no part.
type Survey struct {
	// Council is the roster that the floor names, whichever the server began
	// with. Had a later one come into force, the entry that led to it would be
	// final in a view of this one, and so a sure survey would have a higher floor.
	Council
	FromServers, FromWitnesses []Answer // in the council's order
}

// Sure reports whether the floor covers all that the server may have forgotten.
func (s Survey) Sure() bool { return s.sureIn(Half) && s.sureIn(Full) }

func (s Survey) sureIn(view Seat) bool {
	heard, servers := s.servers(view, s.answered)
	whole, others := count(s.Servers, view, func(i int) bool { return s.FromServers[i] == Whole })
	witnessesHeard, witnesses := count(s.Witnesses, view, func(w int) bool { return s.FromWitnesses[w] != Silent })
	witnessesWhole, _ := count(s.Witnesses, view, func(w int) bool { return s.FromWitnesses[w] == Whole })
	switch {
	case others == 0:
		// Only the witnesses can know better. None is whole at the first start.
		return witnessesHeard == witnesses
	case heard == servers:
		// Every disk has been read, and only a minority may have gone bad.
		// This is also how a new cluster starts.
		return true
	case whole > servers-majority(servers):
		// Every majority includes one of these.
		return true
	default:
		// What was relied on is at one witness, so all must answer; or else
		// on every server, so on a good disk in any majority.
		return witnesses > 0 && witnessesWhole == witnesses && heard >= majority(servers)
	}
}

// HasMajority reports whether the server and those that answered are a majority.
func (s Survey) HasMajority() bool { return s.Majority(s.answered) }

func (s Survey) answered(server int) bool { return s.FromServers[server] != Silent }
