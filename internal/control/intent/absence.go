package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file keeps the decision on which hosts are absent. Package tally says how the leader makes it.

// Absence returns the decision that was in force at the end of the history.
func (h History) Absence() route.Absence { return h.absence }

// decideAbsence ignores a decision whose proposer had not seen the one before it.
func (s *State) decideAbsence(next route.Absence) {
	if next.Number == s.absence.Number+1 {
		gone := slices.Clone(next.Hosts)
		gone.RemoveAll(s.absence.Hosts)
		s.wantSumsFor(gone, nil)
		s.absence = next
		s.pruneFormerMembers()
	}
}

// forgetAbsence is for a new epoch, which may begin from a backup of any age.
func (s *State) forgetAbsence() {
	if s.absence.Number != 0 {
		s.absence = route.Absence{Number: s.absence.Number + 1}
		s.pruneFormerMembers()
	}
}

// isAbsent reports whether an op may not put a VM on a host.
func (s *State) isAbsent(h host, op Op) bool { return s.absence.Hosts.Has(h.ID) || op.callsDown(h) }

func (c *coder) absence(a *route.Absence) {
	if !c.since(level.L11, a.Number != 0 || len(a.Hosts) > 0) {
		return
	}
	number(c, &a.Number)
	c.hostSet(&a.Hosts)
}

func (c *coder) hostSet(set *route.HostSet) {
	hosts := string(*set)
	text(c, &hosts)
	if c.reading && hosts != "" && c.require(len(hosts) <= int(route.MaxHost/8)+1) {
		*set = route.HostSet(hosts)
	}
}

// IsAbsent reports whether the log has a host as absent.
func (s *State) IsAbsent(h route.HostID) bool { return s.absence.Hosts.Has(h) }
