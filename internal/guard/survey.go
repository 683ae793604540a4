package guard

// Survey is what a server has heard since it started.
type Survey struct {
	Servers, Witnesses int // how many the cluster has

	Own           Mark     // what its own disk says
	FromServers   []Memory // one for each other server that answered
	FromWitnesses []Memory // one for each witness that answered
}

// Floor returns the highest mark that was heard, and whether that is sure to
// cover all that the server may have forgotten.
//
// A server with a floor acts as if it had voted in Floor.Term, and helps only
// the candidates that the floor [Mark.Admits]. One without takes no part at all.
func (s Survey) Floor() (floor Mark, sure bool) {
	floor = s.Own
	servers, witnesses := 0, 0 // that are whole
	for _, m := range s.FromServers {
		if floor = floor.Join(m.Mark); m.Whole {
			servers++
		}
	}
	for _, m := range s.FromWitnesses {
		if floor = floor.Join(m.Mark); m.Whole {
			witnesses++
		}
	}
	switch {
	case s.Servers == 1:
		// Only the witnesses can know better. None is whole at the first start.
		return floor, len(s.FromWitnesses) == s.Witnesses
	case len(s.FromServers) == s.Servers-1:
		// Every disk has been read, and only a minority may have gone bad.
		// This is also how a new cluster starts.
		return floor, true
	case servers > s.Servers-Majority(s.Servers):
		// Every majority that this server was part of includes one of these.
		return floor, true
	default:
		// What was relied on is at one witness, so all must answer; or else
		// on every server, so on a good disk in any majority.
		return floor, s.Witnesses > 0 && witnesses == s.Witnesses && s.HasMajority()
	}
}

// HasMajority reports whether the server and those that answered are a majority.
func (s Survey) HasMajority() bool { return 1+len(s.FromServers) >= Majority(s.Servers) }
