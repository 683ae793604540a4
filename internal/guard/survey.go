package guard

// Answer is what a survey has had from one server or witness.
type Answer uint8

// The answers.
const (
	Silent  Answer = iota // none has come
	Partial               // its memory is neither of the next two
	Doubted               // see [Memory.Doubted]
	Whole                 // see [Memory.Whole]
)

// Answer returns what a memory is worth to a survey.
func (m Memory) Answer() Answer {
	switch {
	case m.Doubted:
		return Doubted
	case m.Whole:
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
	// Doubted is what the owner's own [Memory] says.
	Doubted bool
	// Founding says that the floor and the roster are those of a cluster that has
	// never had a leader. Empty disks are then no reason for doubt.
	Founding bool
}

// Sure reports whether the floor covers all that the server may have forgotten.
func (s Survey) Sure() bool { return s.sureIn(Half) && s.sureIn(Full) }

func (s Survey) sureIn(view Seat) bool {
	heard, servers := s.servers(view, s.answered)
	whole, others := count(s.Servers, view, func(i int) bool { return s.FromServers[i] == Whole })
	doubted := s.doubted(view)
	witnessesHeard, witnesses := count(s.Witnesses, view, func(w int) bool { return s.FromWitnesses[w] != Silent })
	// A witness that has restarted may have an old disk. A server that sees nothing
	// wrong with its own believes it even so, or no cluster would survive a loss of power.
	vouching, _ := count(s.Witnesses, view, func(w int) bool {
		return s.FromWitnesses[w] == Whole || s.FromWitnesses[w] == Doubted && !s.Doubted
	})
	switch {
	case others == 0 && doubted == 0:
		// Only the witnesses can know better. None is whole at the first start.
		return witnessesHeard == witnesses
	case heard == servers && doubted < majority(servers):
		// Every disk has been read, and only a minority may have gone bad. This is
		// also how a new cluster starts. But if none of the servers is at work, a
		// restore may have replaced them all, and any witness would refuse them.
		return whole > 0 || witnessesHeard > 0 || witnesses == 0
	case whole > servers-majority(servers):
		// Every majority includes one of these.
		return true
	default:
		// What was relied on is at one witness, so all must answer; or else
		// on every server, so on any good disk. A single server has only the witnesses.
		return witnesses > 0 && vouching == witnesses && heard >= majority(servers) && (heard > doubted || servers == 1)
	}
}

// doubted counts the servers, the owner among them, that are known to have a bad disk.
func (s Survey) doubted(view Seat) int {
	if s.Founding {
		return 0
	}
	doubted, _ := count(s.Servers, view, func(i int) bool { return s.FromServers[i] == Doubted })
	if s.Doubted && s.Own >= view {
		doubted++
	}
	return doubted
}

// HasMajority reports whether the server and those that answered are a majority.
func (s Survey) HasMajority() bool { return s.Majority(s.answered) }

func (s Survey) answered(server int) bool { return s.FromServers[server] != Silent }
