package bench

import (
	"fmt"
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

// writesAreOwed reports whether enough members are in touch that a write must succeed.
func (s *schedule) writesAreOwed(controls, reflectors []string) bool {
	restarted := slices.ContainsFunc(s.faults, func(f workload.Fault) bool {
		return f.Op == workload.Restart && slices.ContainsFunc(f.Nodes, func(node string) bool { return slices.Contains(controls, node) })
	})
	return slices.ContainsFunc(controls, func(server string) bool {
		servers, witnesses := s.inTouch(server, controls), s.inTouch(server, reflectors)
		switch {
		case 2*servers <= len(controls):
			return false
		case restarted:
			return witnesses == len(reflectors)
		case servers == len(controls):
			return witnesses > 0
		}
		return 2*witnesses > len(reflectors)
	})
}

// clockStart returns from when a change's wait counts: when it was due, unless the faults then let writes wait.
func (s *schedule) clockStart(c *change) moment {
	if out := overlap(s.writeOutages, c.due, c.acked); out != nil {
		return min(c.acked, out.until)
	}
	return c.due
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
