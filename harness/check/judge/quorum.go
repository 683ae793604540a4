package judge

import (
	"time"

	"github.com/kestrel-mobile/perch/harness/check/record"
	"github.com/kestrel-mobile/perch/harness/workload"
)

// A quorum says which control servers had to take writes at each tick of a
// run. That is no function of one state, because a restarted server counts in
// full only after it has been part of a working cluster again.
type quorum struct {
	began record.Time
	ticks []duty
}

// A duty is what the control servers owed during one tick.
type duty struct {
	serving group // they had to take writes
	// waiting had to take writes too, or else say that they awaited one of the
	// servers that were away, or one of the reflectors that had lost their disks.
	// That is what is left of bug 49, when most reflectors have.
	waiting, away, emptied group
	// promised had to take writes by the promise's words. Those that are neither
	// serving nor waiting lack the reflectors that a write needs: that is bug P1.
	promised group
}

const tick = 50 * time.Millisecond

// How long a restarted server must have been in touch with servers that take
// writes before it counts as any other, unless it owes writes itself before that.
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
		d := s.duty(t, servers)
		serving := d.serving
		q.ticks = append(q.ticks, d)

		for c := range servers {
			inTouch := serving != 0 && s.surely(t, t.Add(tick), func(st *state) bool { return st.isMajority(st.controlsOf(node(c)) & serving) })
			r := &servers[c]
			if serving.has(c) {
				r.left = 0
			} else if inTouch {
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

// duty works out what the control servers owed in the tick that begins at t.
func (s *schedule) duty(t record.Time, servers []recovery) (d duty) {
	from, until := t.Add(-settle), t.Add(tick)
	lostData := groupOf(s.Controls, func(c int) bool { return servers[c].lostData })
	restarted := groupOf(s.Controls, func(c int) bool { return servers[c].left > 0 })
	// A reflector that lost its disk cannot vouch for a restarted server.
	d.emptied = groupOf(s.Reflectors, func(r int) bool { return servers[s.reflector(r)].lostData })
	unrefilled := groupOf(s.Reflectors, func(r int) bool { return servers[s.reflector(r)].left > 0 })
	all := group(1<<s.Controls - 1)
	allReflectors := group(1<<s.Reflectors - 1)
	most := func(reflectors group) bool { return 2*reflectors.size() > s.Reflectors }
	half := func(reflectors group) bool { return 2*reflectors.size() >= s.Reflectors }
	for m := group(1); m <= all; m++ {
		if 2*(m&^lostData).size() <= s.Controls {
			continue
		}
		witnesses := allReflectors // in touch with all of m, all the time
		inReach := allReflectors   // likewise, with most of the servers
		byDetour := allReflectors  // likewise, with any of them
		away := all &^ m           // in touch with none of m, all the time
		together := s.surely(from, until, func(st *state) bool {
			witnesses &= groupOf(s.Reflectors, func(r int) bool { return st.linkedToAll(s.reflector(r), m) })
			inReach &= groupOf(s.Reflectors, func(r int) bool { return st.isMajority(st.controlsOf(s.reflector(r))) })
			byDetour &= groupOf(s.Reflectors, func(r int) bool { return st.controlsOf(s.reflector(r)) != 0 })
			away &= groupOf(s.Controls, func(c int) bool { return st.controlsOf(node(c))&m == 0 })
			return !st.rolledBack && m&st.diskFull == 0 && m == m&groupOf(s.Controls, func(c int) bool { return st.linkedToAll(node(c), m) })
		})
		if together && (witnesses == allReflectors || witnesses != 0 && m&restarted == 0) {
			d.promised |= m &^ lostData
		}
		switch {
		case !together:
		// All the servers together need one witness. A single one has nobody to compare its disk with.
		case m == all && s.Controls > 1 && (inReach != 0 || byDetour != 0 && restarted != all),
			m == all && witnesses != 0 && (restarted == 0 || witnesses == allReflectors),
			// Fewer need most of them, and one that has restarted needs the word of half.
			m&restarted == 0 && most(witnesses),
			m&^restarted != 0 && most(witnesses) && half(witnesses&^unrefilled),
			witnesses == allReflectors && half(witnesses&^d.emptied):
			d.serving |= m &^ lostData
		case witnesses == allReflectors && m|away == all:
			d.waiting |= m &^ lostData
			d.away |= away
		}
	}
	return d
}

func (s *state) linkedToAll(n node, controls group) bool { return controls == controls&s.controlsOf(n) }

// index returns the number of the tick that t is in.
func (q quorum) index(t record.Time) int { return int(t.Sub(q.began) / tick) }

// during returns what was owed all the time from a to b, and all that was awaited at some time.
func (q quorum) during(a, b record.Time) duty {
	if a < q.began || q.index(b) >= len(q.ticks) {
		return duty{}
	}
	all := duty{serving: ^group(0), waiting: ^group(0), promised: ^group(0)}
	for _, d := range q.ticks[q.index(a) : q.index(b)+1] {
		all.serving &= d.serving
		all.waiting &= d.waiting
		all.promised &= d.promised
		all.away |= d.away
		all.emptied |= d.emptied
	}
	return all
}
