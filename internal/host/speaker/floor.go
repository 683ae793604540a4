package speaker

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// recallAfter is how long a host tries for a floor that is current, before it makes do with what it recalls.
const recallAfter = time.Second

// Recall says that no earlier agent of this host acted on a later seq, or with zero that this is not known.
// It must come from where no old copy can come back, and so never outlasts a boot.
func (s *Speaker) Recall(seq route.Seq, now time.Duration) {
	s.recalled, s.startedAt = seq, now
}

// History returns the history that the host holds, for RecallHistory.
func (s *Speaker) History() route.Lineage { return s.history.Lineage }

// RecallHistory has a new agent hold what the last one did. A seq alone would not tell it
// from a history that has gone back and grown again, and is no proof to show the servers.
func (s *Speaker) RecallHistory(held route.Lineage) { s.history.Lineage = held }

// RecallSaved takes a checkpoint that this host has once held, from its disk. The disk may be an old copy,
// so this sets no floor. But the change was committed, and control servers that lack it have gone back.
func (s *Speaker) RecallSaved(held route.Checkpoint) { s.saved = held }

// furthestHeld returns the checkpoint to show to a reflector.
func (s *Speaker) furthestHeld() route.Checkpoint {
	if s.saved.Step() > s.history.Step() {
		return s.saved
	}
	return s.history.Checkpoint
}

// ListedEpoch is the fib.Table.ListedEpoch of what the kernel has, for the host's next agent.
func (s *Speaker) ListedEpoch() route.Epoch {
	if s.kernel == nil {
		return 0
	}
	return s.kernel.listed
}

// caughtUp reports whether the table is past all that the host can have known before it started.
// To be past what it recalls shows that, but not that the table is current. So the host first tries for a
// floor, and then takes only the routes of a sound reflector, as it would have if it had kept running.
func (s *Speaker) caughtUp(now time.Duration) bool {
	if s.table.Cursor() >= s.floor {
		return true
	} else if s.recalled == 0 || s.table.Cursor() < s.recalled || now < s.startedAt+recallAfter || s.feed.from == none {
		return false
	}
	report := s.verdicts[s.feed.from]
	return report != nil && report.Sound
}

// floorFromAll finds a floor without a leader, and without the wait for recallAfter: the highest
// intent of all reflectors, once each is current in the host's roster.
//
// That is no proof by itself. The host may have had a newer roster from a control server, and lost it
// with its disk, and none of these reflectors need know. So a host that recalls nothing waits for a leader.
func (s *Speaker) floorFromAll() {
	var highest route.Seq
	for _, session := range s.sessions {
		if session == nil || !session.latest.Current || session.roster != s.roster.Version {
			return
		}
		highest = max(highest, session.latest.Intent)
	}
	if s.recalled != 0 && highest >= s.recalled {
		s.floor = min(s.floor, highest)
	}
}
