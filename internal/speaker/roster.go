package speaker

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

var errUnlisted = errors.New("the reflector is no longer in the host's roster")

// Roster returns the newest roster that the host has heard of.
func (s *Speaker) Roster() roster.Roster { return s.roster }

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

// floorFromAll finds a floor without a leader: whatever this host knew before
// it started, some reflector told it. The roster on its disk may be old, and the
// reflector that told it may be gone, but neither can pass unseen:
//
//   - A host learns of a roster only from a reflector that is in it, and in the one
//     before. So if it has ever been past this roster, a member of this one knows,
//     and has said so before it says that it is current.
//   - A reflector is current only once a leader has confirmed its intent since it
//     took its roster. A removed one was sent nothing from after its removal.
func (s *Speaker) floorFromAll() {
	var highest route.Seq
	for _, session := range s.sessions {
		if session == nil || !session.latest.Current || session.roster != s.roster.Version {
			return
		}
		highest = max(highest, session.latest.Intent)
	}
	s.floor = min(s.floor, highest)
}
