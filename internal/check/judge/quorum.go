package judge

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/check/record"
	"github.com/kestrel-mobile/perch/internal/workload"
)

// A quorum says which control servers had to take writes at each tick of a
// run. That is no function of one state, because a restarted server counts in
// full only after it has been part of a working cluster again.
type quorum struct {
	began   record.Time
	serving []group
}

const tick = 50 * time.Millisecond

// How long a restarted server must have been in touch with servers that take
// writes before it counts as any other.
const (
	rejoin = settle
	refill = 10 * time.Second // for a control server that lost data, and may need a snapshot
)

// A recovery is a server's way back from a restart.
type recovery struct {
	left     time.Duration // 0 once it is back
	lostData bool
}

func newQuorum(s *schedule, began, ended record.Time) quorum {
	q := quorum{began: began}
	servers := make([]recovery, s.Controls+s.Reflectors) // by node
	faults := s.faults
	for t := began; t <= ended; t = t.Add(tick) {
		for ; len(faults) > 0 && faults[0].Begin <= t.Add(tick); faults = faults[1:] {
			if f := faults[0]; f.Op == workload.Restart {
				named, _ := s.set(f.Nodes) // the schedule has accepted them
				for c := range servers {
					if named[c] {
						servers[c].restart(f.Disk == workload.DiskEmpty || f.Disk == workload.DiskOld, c < s.Controls)
					}
				}
			}
		}
		serving := s.serving(t, servers)
		q.serving = append(q.serving, serving)

		for c := range servers {
			inTouch := serving != 0 && s.surely(t, t.Add(tick), func(st *state) bool { return st.linkedToAll(node(c), serving) })
			if r := &servers[c]; inTouch {
				r.left = max(0, r.left-tick)
				r.lostData = r.lostData && r.left > 0
			}
		}
	}
	return q
}

func (r *recovery) restart(lostData, hasLog bool) {
	r.left = rejoin
	if r.lostData = r.lostData || lostData; r.lostData && hasLog {
		r.left = refill
	}
}

// serving returns the servers that belong to a majority which must take writes
// in the tick that begins at t.
func (s *schedule) serving(t record.Time, servers []recovery) (serving group) {
	from, until := t.Add(-settle), t.Add(tick)
	lostData := groupOf(s.Controls, func(c int) bool { return servers[c].lostData })
	restarted := groupOf(s.Controls, func(c int) bool { return servers[c].left > 0 })
	// A reflector that lost its disk cannot vouch for a restarted server.
	vouching := groupOf(s.Reflectors, func(r int) bool { return !servers[s.reflector(r)].lostData })
	all := group(1<<s.Controls - 1)
	for m := group(1); m <= all; m++ {
		if 2*(m&^lostData).size() <= s.Controls {
			continue
		}
		witnesses := group(1<<s.Reflectors - 1) // in touch with all of m, all the time
		inReach := witnesses                    // likewise, with most of the servers
		together := s.surely(from, until, func(st *state) bool {
			witnesses &= groupOf(s.Reflectors, func(r int) bool { return st.linkedToAll(s.reflector(r), m) })
			inReach &= groupOf(s.Reflectors, func(r int) bool {
				return 2*groupOf(s.Controls, func(c int) bool { return st.linked(s.reflector(r), node(c)) }).size() > s.Controls
			})
			return m&st.diskFull == 0 && m == m&groupOf(s.Controls, func(c int) bool { return st.linkedToAll(node(c), m) })
		})
		// All the servers together need no witness, unless all have restarted: a
		// restore may have replaced them. A single one has nobody to compare its disk with.
		if together && (m == all && s.Controls > 1 && (inReach != 0 || restarted != all) || (witnesses&vouching).size() == s.Reflectors || witnesses != 0 && m&restarted == 0) {
			serving |= m &^ lostData
		}
	}
	return serving
}

func (s *state) linkedToAll(n node, controls group) bool {
	return controls == controls&groupOf(s.Controls, func(c int) bool { return s.linked(n, node(c)) })
}

// owed reports whether a server had to take writes all the time from a to b.
func (q quorum) owed(server int, a, b record.Time) bool {
	first, last := int(a.Sub(q.began)/tick), int(b.Sub(q.began)/tick)
	if a < q.began || last >= len(q.serving) {
		return false
	}
	return !slices.ContainsFunc(q.serving[first:last+1], func(g group) bool { return !g.has(server - 1) })
}
