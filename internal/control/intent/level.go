package intent

import (
	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// This file keeps the cluster's level, and refuses what needs a higher one.

// Level returns the cluster's level. It falls only with a new epoch that begins from an earlier state.
func (s *State) Level() level.Level { return s.level }

// Level returns the cluster's level when the snapshot was taken.
func (snap *Snapshot) Level() level.Level { return snap.level }

// Level returns the cluster's level at the end of the history.
func (h History) Level() level.Level { return h.level }

// IsBlank reports whether no command has ever been applied, so that the next one founds the cluster.
func (s *State) IsBlank() bool { return s.now == 0 && s.Seq() == 0 }

// verbsAdded has the level of each verb that the first release lacked.
var verbsAdded = map[api.Verb]level.Level{
	api.Drain: level.L11, api.Undrain: level.L11, api.PutEdge: level.L11, api.DeleteEdge: level.L11, api.SetPod: level.L11,
	api.Park: level.L11, api.PutPrefix: level.L11, api.DeletePrefix: level.L11, api.PutDHCP: level.L11, api.DeleteDHCP: level.L11,
	api.PutGroup: level.L11, api.DeleteGroup: level.L11, api.SetGroups: level.L11,
}

// rolesAdded is verbsAdded for tokens' roles.
var rolesAdded = map[api.Role]level.Level{api.OneHost: level.L11}

// Needs returns the lowest level at which a cluster can take the command. Below
// it, some control server may run a release that would stop at the command.
func (cmd Command) Needs() level.Level {
	cmd.Raise = 0 // whoever proposes that has made sure that every server can read it
	return versionOf(cmd.Encode())
}

// CheckLevel refuses a request that needs a higher level than the cluster's current one.
func CheckLevel(needs, current level.Level) *api.Problem {
	if needs <= current {
		return nil
	}
	return conflict(api.CodeUpgradeUnfinished,
		"the request uses a feature of level %d, and the cluster is at level %d: upgrade every node, and run 'perch upgrade finish'", needs, current)
}

// checkLevelOf refuses a command that is ahead of the cluster. Its proposer has checked
// that too, but perhaps in a history that has been given up since.
func (s *State) checkLevelOf(cmd Command) *api.Problem {
	if s.level == level.Highest {
		return nil
	}
	return CheckLevel(cmd.Needs(), s.level)
}

// raise counts as an edit, so that hosts can show that it has been rolled back.
// At a cluster's founding it does not: there is no earlier state to go back to.
func (s *State) raise(to level.Level, founding bool) {
	if to <= s.level {
		return
	}
	from := s.level
	s.level = to
	if from < level.L12 && to >= level.L12 {
		s.assumeWidened()
		s.beginLabels()
		for p := range all(s.prefixes.byID.Clone()) { // from here on the servers must agree
			s.forgetWhoEmptied(p)
		}
		s.hadHostTokens = s.keyring.last(func(t *Token) bool { return t.Role == api.OneHost }) != nil
	}
	if !founding {
		s.edits++
	}
}
