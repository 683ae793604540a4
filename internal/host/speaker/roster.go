package speaker

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// adriftAfter is in ticks. It leaves time to dial a reflector again.
const adriftAfter = 3

var errUnlisted = errors.New("the reflector is no longer in the host's roster")

// Roster returns the newest roster that the host has heard of.
func (s *Speaker) Roster() roster.Roster { return s.roster }

// SetRoster takes a roster from a control server, if it is newer.
func (s *Speaker) SetRoster(members roster.Roster, now time.Duration) {
	if members.Version > s.roster.Version {
		s.follow(members, now)
	}
}

// Adrift reports whether, for a few ticks, none of the host's reflectors has reached a control
// majority. The host would then not hear of a new one, and should ask the control servers.
func (s *Speaker) Adrift() bool { return s.uninformedTicks >= adriftAfter }

// Served reports whether a reflector that has the host's own roster reaches a majority of its control servers now.
func (s *Speaker) Served(now time.Duration) bool {
	for i, session := range s.sessions {
		if session != nil && now-session.heard < liveness.Silence && session.roster == s.roster.Version && s.verdicts[i] != nil && s.verdicts[i].Informed {
			return true
		}
	}
	return false
}

func (s *Speaker) countUninformed() {
	s.uninformedTicks++
	if slices.ContainsFunc(s.verdicts, func(v *wire.Verdicts) bool { return v != nil && v.Informed }) {
		s.uninformedTicks = 0
	}
}

// index returns a reflector's place in the roster, or none.
func (s *Speaker) index(id uint32) int {
	return slices.IndexFunc(s.roster.Reflectors, func(m roster.Member) bool { return m.ID == id })
}

// follow takes a newer roster. The sessions of reflectors that stay go on, and
// so does the feed, if it is one of those.
func (s *Speaker) follow(next roster.Roster, now time.Duration) {
	old := *s
	s.roster, s.feed.from = next, none
	s.sessions, s.verdicts = make([]*session, len(next.Reflectors)), make([]*wire.Verdicts, len(next.Reflectors))
	for was, m := range old.roster.Reflectors {
		if i := s.index(m.ID); i != none {
			if s.sessions[i], s.verdicts[i] = old.sessions[was], old.verdicts[was]; was == old.feed.from {
				s.feed.from = i
			}
		} else if session := old.sessions[was]; session != nil {
			session.link.Abort(errUnlisted)
		}
	}
	s.chooseFeed(now)
}
