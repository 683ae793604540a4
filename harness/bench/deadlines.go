package bench

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/harness/workload"
)

// This file holds a round to the deadlines of docs/promises.md. The times to the last host leave
// out hosts that a fault has disconnected, so they alone would hide a slow recovery.

// withdrawalDeadline is how long hosts may forward to one that has died.
const withdrawalDeadline = 10 * time.Second

// owedAt returns when a host must have a change: 3 s after the acknowledgement,
// or once both that host and the VM's count as connected again.
func (s *schedule) owedAt(host uint32, c *change) moment {
	owed := c.acked.add(deadline)
	for owed != never {
		out := s.outage(host, owed, owed)
		if out == nil && c.running {
			out = s.outage(c.host, owed, owed)
		}
		if out == nil {
			break
		}
		owed = out.until
	}
	return owed
}

// owingServers returns control servers that are in touch with enough members that a write must succeed, or nil.
// It follows the table in "How many reflectors a write needs".
func (s *schedule) owingServers() []string {
	controls, _ := s.fleet.Expand([]string{"controls"}) // groups always expand
	reflectors, _ := s.fleet.Expand([]string{"reflectors"})
	for _, server := range controls {
		group := slices.DeleteFunc(slices.Clone(controls), func(other string) bool { return s.inTouch(server, []string{other}) == 0 })
		intact, steady := 0, 0
		for _, member := range group {
			if !s.lostDisk[member] {
				intact++
			}
			if !s.justRestarted[member] {
				steady++
			}
		}
		switch witnesses := s.inTouch(server, reflectors); {
		case intact == len(controls) && steady > 0 && witnesses > 0,
			2*steady > len(controls) && 2*witnesses > len(reflectors),
			2*intact > len(controls) && witnesses == len(reflectors):
			return group
		}
	}
	return nil
}

// noteRestarts is called before a fault takes effect. Servers that have owed writes since the last one have caught up.
func (s *schedule) noteRestarts(next workload.Fault) {
	if n := len(s.faults); n > 0 && next.Began.Sub(s.faults[n-1].Done) >= deadline {
		for _, server := range s.owingServers() {
			delete(s.justRestarted, server)
			delete(s.lostDisk, server)
		}
	}
	if next.Op != workload.Restart {
		return
	}
	maps.Copy(s.justRestarted, setOf(next.Nodes))
	if next.Disk == workload.DiskEmpty || next.Disk == workload.DiskOld {
		maps.Copy(s.lostDisk, setOf(next.Nodes))
	}
}

// clockStart returns from when a change's wait counts: when it was due, unless the faults then let writes wait.
// An outage that began after the write's deadline does not excuse it.
func (s *schedule) clockStart(c *change) moment {
	start := c.due
	for start < c.acked {
		out := overlap(s.writeOutages, start, min(c.acked, start.add(deadline)))
		if out == nil {
			break
		}
		start = min(c.acked, out.until)
	}
	return start
}

// missedDeadlines returns a sentence for each kind of deadline that a round has missed.
func missedDeadlines(e *evidence, m *measurement, figures Figures) (missed []string) {
	var slow, overdue []time.Duration
	for i := range e.changes {
		c := &e.changes[i]
		took := max(c.acked, m.last[i]).since(e.faults.clockStart(c))
		switch {
		case !c.timed, m.last[i] == never: // the second counts as wrong
		case took > deadline:
			slow = append(slow, took)
		case m.overdue[i] > 0:
			overdue = append(overdue, m.overdue[i])
		}
	}
	if len(slow) > 0 {
		missed = append(missed, fmt.Sprintf("%d changes took more than 3 s while writes were owed, and one %.1f s", len(slow), slices.Max(slow).Seconds()))
	}
	if len(overdue) > 0 {
		missed = append(missed, fmt.Sprintf("%d changes came after a host's time to catch up, by up to %.1f s", len(overdue), slices.Max(overdue).Seconds()))
	}
	if took := figures["withdrawn_ms"]; took > millis(withdrawalDeadline) {
		missed = append(missed, fmt.Sprintf("hosts forwarded to a dead one for %.1f s", took/1000))
	}
	return missed
}
