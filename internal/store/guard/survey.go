package guard

import "slices"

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

// RestsOnRestartedWitness reports whether a sure survey would not be sure without the
// word of a witness that has restarted. That word is wrong if the witness and a server
// have both gone back to snapshots, which neither can tell from a loss of power.
func (s Survey) RestsOnRestartedWitness() bool {
	s.FromWitnesses = slices.Clone(s.FromWitnesses)
	for w, answer := range s.FromWitnesses {
		if answer == Doubted {
			s.FromWitnesses[w] = Partial
		}
	}
	return !s.Sure()
}

// MayMissRollback reports whether a sure survey would be wrong if all who have restarted
// had gone back to snapshots. It would not if servers at work are part of every
// majority, or if the witnesses that have kept running are sure to have every note.
func (s Survey) MayMissRollback() bool { return s.mayMissRollbackIn(Half) || s.mayMissRollbackIn(Full) }

func (s Survey) mayMissRollbackIn(view Seat) bool {
	_, servers := s.servers(view, s.answered)
	whole, others := count(s.Servers, view, func(i int) bool { return s.FromServers[i] == Whole })
	running, witnesses := count(s.Witnesses, view, func(w int) bool { return s.FromWitnesses[w] == Whole })
	switch {
	case others == 0: // a single server has nobody to warn
		return false
	case whole > servers-majority(servers):
		return false
	case whole > 0 && running > witnesses-notes(witnesses):
		return false
	}
	return witnesses == 0 || running < witnesses
}

func (s Survey) sureIn(view Seat) bool {
	heard, servers := s.servers(view, s.answered)
	whole, others := count(s.Servers, view, func(i int) bool { return s.FromServers[i] == Whole })
	doubted := s.doubted(view)
	witnessesHeard, witnesses := count(s.Witnesses, view, func(w int) bool { return s.FromWitnesses[w] != Silent })
	// A witness that has restarted may have an old disk. A server that sees nothing
	// wrong with its own believes it even so, or no cluster would survive a loss of power.
	// But then all must have answered, so that one old disk among them hides no note.
	vouching, _ := count(s.Witnesses, view, func(w int) bool {
		return s.FromWitnesses[w] == Whole || s.FromWitnesses[w] == Doubted && !s.Doubted && witnessesHeard == witnesses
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
	case servers == 1:
		// It has only the witnesses, and any one of them may be all that noted a write.
		return witnesses > 0 && vouching == witnesses
	default:
		// What was relied on is at so many witnesses that one of these has it; or else on
		// every server, so on any good disk. In case no disk is good, what was confirmed
		// is at one witness too. So all must answer, unless a server is at work.
		return vouching > witnesses-notes(witnesses) && heard >= majority(servers) && heard > doubted &&
			(whole > 0 || witnessesHeard == witnesses)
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

// SurvivesRestart reports whether the owner, if it restarted with its own disk, would
// be sure of its floor with only these members' answers. It takes them to be whole.
func (c Council) SurvivesRestart(serverUp, witnessUp func(int) bool) bool {
	answers := func(members int, up func(int) bool) []Answer {
		from := make([]Answer, members)
		for i := range from {
			if up(i) {
				from[i] = Whole
			}
		}
		return from
	}
	return Survey{Council: c, FromServers: answers(len(c.Servers), serverUp), FromWitnesses: answers(len(c.Witnesses), witnessUp)}.Sure()
}
