package judge

import "github.com/kestrel-mobile/perch/harness/check/record"

// headless reports whether the promise of that name owed delivery from one host to
// another all the time from a to b, for a placement that was acknowledged at acked.
//
// It is owed from the moment of the cut until the host counts as connected again.
// Hosts have no sessions with control servers, so a cut from the reflectors is enough.
func (s *schedule) headless(fromID, toID uint32, acked, a, b record.Time) bool {
	if !s.has(fromID) || !s.has(toID) || s.connected(toID, a, b) || !s.connected(fromID, a, b) {
		return false
	}
	to := s.host(toID)
	lost := s.lastConnected(toID, a)
	if acked.Add(settle) > lost {
		return false
	}
	process := s.periods[s.first(lost)].process(to)
	intact := func(st *state) bool { return st.runs(to) && st.process(to) == process && !st.cutFromAHost(to) }
	keepsAReflector := func(st *state) bool { return st.cutFrom(to).size() < st.Reflectors }
	return s.surely(lost, b, intact) && !s.surely(lost, b, keepsAReflector)
}

// mayReturnHeadless reports whether a host can have gone from down to headless between from and
// latest, as another saw it whose outage began at lost. Pings must have been able to reach the
// process that last had a reflector, and a fault must have kept that from being old news.
func (s *schedule) mayReturnHeadless(observer, id uint32, from, lost, latest record.Time) bool {
	h := s.host(id)
	lastInTouch, _ := s.lapse(latest, func(st *state) bool { return st.sessions[h] == 0 })
	if lastInTouch < 0 {
		return false
	}
	process := s.periods[lastInTouch].process(h)
	notHeadless := func(st *state) bool {
		return st.sessions[h] != 0 || !st.reachesAHost(h) || st.process(h) != process
	}
	intact := func(st *state) bool { return st.runs(h) && !st.cutFromAHost(h) }
	oldNews := s.surely(from, latest, intact) && s.connected(observer, from, lost)
	if oldNews {
		return false
	}
	// To an observer that was connected, only a change for the better is news.
	wasAway := !s.connected(observer, from, lost)
	for _, p := range s.periods[s.first(from) : s.last(latest)+1] {
		away := notHeadless(p.state)
		if wasAway && !away {
			return true
		}
		wasAway = wasAway || away
	}
	return false
}

// reachesAHost reports whether a host exchanges packets with one that a sound reflector can ask to ping it.
func (s *state) reachesAHost(h node) bool {
	for other := s.host(1); int(other) < s.size(); other++ {
		if other != h && s.linked(h, other) && s.reachesSound(other) {
			return true
		}
	}
	return false
}

// lastConnected returns the last time up to t at which a host counted as connected, or always.
func (s *schedule) lastConnected(id uint32, t record.Time) record.Time {
	for t > always && !s.connected(id, t, t) {
		t = max(always, s.periods[s.last(t)].from-1)
	}
	return t
}

// cutFromAHost reports whether a cut parts a host from any other host, in either direction.
func (s *state) cutFromAHost(h node) bool {
	hasAnother := func(side []bool) bool {
		for other := s.host(1); int(other) < s.size(); other++ {
			if side[other] && other != h {
				return true
			}
		}
		return false
	}
	for _, c := range s.cuts {
		if c.nodes[h] && hasAnother(c.from) || c.from[h] && hasAnother(c.nodes) {
			return true
		}
	}
	return false
}
