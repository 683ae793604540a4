package judge

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/check/record"
)

// A process is one run of a host's agent, from a start until it is killed.
type process struct {
	host    node
	started record.Time
}

func (s *state) process(h node) process { return process{h, s.started[h]} }

// firstConnected returns when a process first counted as connected, or never.
//
// A new process does not know how far the one before it had come, and must not
// go back. So besides its 10 s, it gets 3 s in which someone can tell it: either
// a majority that owes writes, or all the reflectors, if none can have forgotten.
func (s *schedule) firstConnected(p process) record.Time {
	if p.started == always {
		return always
	}
	if t, known := s.joined[p]; known {
		return t
	}
	byMajority := func(st *state, d duty) bool {
		for r := range s.Reflectors {
			if st.sessions[p.host].has(r) && st.isMajority(st.controlsOf(s.reflector(r))&d.serving) {
				return true
			}
		}
		return false
	}
	byReflectors := func(st *state, d duty) bool {
		return st.reachesInformed(p.host) && st.sessions[p.host].size() == s.Reflectors && !d.reflectorRestarted
	}
	earliest := p.started.Add(startup)
	t := min(s.heldFor3s(earliest, byMajority), s.heldFor3s(earliest, byReflectors))
	s.joined[p] = t
	return t
}

// heldFor3s returns the first time, from earliest on, at which a condition had
// surely held for 3 s, or never.
func (s *schedule) heldFor3s(earliest record.Time, holds func(*state, duty) bool) record.Time {
	q := s.quorum
	candidate := earliest
	for i := max(0, q.index(earliest.Add(-settle))); i < len(q.ticks); i++ {
		from := q.began.Add(time.Duration(i) * tick)
		until := from.Add(tick)
		if !s.surely(from, min(until, candidate), func(st *state) bool { return holds(st, q.ticks[i]) }) {
			candidate = max(earliest, until.Add(settle))
		} else if until >= candidate {
			return candidate
		}
	}
	return never
}
