package speaker

import (
	"cmp"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	// trial is how long a new feed has to show what it can do.
	trial = 200 * time.Millisecond
	// The trial doubles with each feed in a row that fails it, up to this. When
	// all are slow, every switch only has a backlog sent once more.
	longestTrial = 8 * trial
	// holdDown keeps a host from going straight back to a feed that failed it.
	holdDown = 5 * time.Second

	// Any reflector can feed smallFleet hosts by itself. In a larger fleet each host puts up with a feed
	// that is behind for a time of its own, of up to longestPatience at largeFleet hosts: see patience.
	smallFleet, largeFleet = 4096, 4 * smallFleet
	longestPatience        = 2 * liveness.Keepalive

	none = -1
)

// A feed is the choice of the session that carries the routes. The others are
// open already, so a switch is one message, with no dial and no handshake.
type feed struct {
	from      int // a reflector that has a session, or none
	since     time.Duration
	began     route.Seq // the cursor that the host subscribed with
	trial     time.Duration
	stayUntil time.Duration // before which it is not left merely for a preferred one

	// missed is a seq that another reflector has said was due, and that the feed had not reached at missedAt.
	missed   route.Seq
	missedAt time.Duration
}

// Feed returns the name of the reflector that carries the feed, if any does.
func (s *Speaker) Feed() string {
	if s.feed.from == none {
		return ""
	}
	return s.roster.Reflectors[s.feed.from].Name
}

func (s *Speaker) feedReached() route.Seq {
	if s.feed.from == none {
		return s.table.Cursor()
	}
	return max(s.table.Cursor(), s.sessions[s.feed.from].reached)
}

// feedIsBehind reports whether the feed itself has failed to come as far as due.
// The table may have, with a standby's backup feed, but that does not last.
func (s *Speaker) feedIsBehind(due route.Seq) bool {
	return due > max(s.feed.began, s.sessions[s.feed.from].reached)
}

// feedStaysBehind takes another reflector's word on what is due, and reports whether the feed has failed
// to bring some such seq for as long as the host's patience. So it measures the feed's delay, and not how long that has lasted.
func (s *Speaker) feedStaysBehind(due route.Seq, now time.Duration) bool {
	if !s.feedIsBehind(due) {
		return false
	}
	if !s.feedIsBehind(s.feed.missed) {
		s.feed.missed = due
		s.feed.missedAt = now
	}
	return now-s.feed.missedAt >= s.patience()
}

// patience differs between hosts, so a slow reflector loses hosts in proportion to its delay. If all left at
// once, the reflector that they chose would be slower still, and the fleet would go round from one to the next.
func (s *Speaker) patience() time.Duration {
	fleet := cmp.Or(s.table.FleetSize(), int(s.history.LastHost)) // with no table, it knows only how far the ids go
	beyondSmall := min(max(fleet, smallFleet), largeFleet) - smallFleet
	longest := longestPatience * time.Duration(beyondSmall) / (largeFleet - smallFleet)
	const steps = 61 // a prime, so that they do not follow the hosts' preferences
	return longest * time.Duration(s.self%steps) / steps
}

// feedLeftHostBehind reports whether the feed has fallen silent before it brought the table as far as due.
// A host that waits for its first snapshot stays, since to switch would be to queue again.
func (s *Speaker) feedLeftHostBehind(due route.Seq, now time.Duration) bool {
	if feed := s.sessions[s.feed.from]; feed.frameIsLate(now) && feed.frameIsWorthKeeping(now) {
		return false
	}
	return s.hearsFor(s.feed.from, now) <= 0 && s.table.Cursor() != 0 && due > s.table.Cursor()
}

// chooseFeed leaves a feed that has ended or fallen behind, and otherwise
// drifts back to the reflector that this host prefers, which spreads the load.
func (s *Speaker) chooseFeed(now time.Duration) {
	if s.feed.from != none && s.sessions[s.feed.from] == nil {
		s.feed = feed{from: none, stayUntil: now + holdDown}
	}
	if former := s.longFrames.former; former != nil && s.feed.from != none && now < former.keepUntil {
		return // two copies are being compared, and a switch would bring a third
	}
	better := s.feed.from != none // the candidate is preferred to the feed
	for rank := range s.sessions {
		i := s.roster.Preference(uint32(s.self), rank)
		candidate := s.sessions[i]
		switch {
		case i == s.feed.from:
			better = false
			continue
		case candidate == nil || !candidate.greeted:
			continue
		case s.feed.from == none && candidate.edge != Direct && now < s.longFrames.directUntil:
			continue
		case s.feed.from == none:
		case s.withholds(i):
			continue
		case s.withholds(s.feed.from):
		case s.feedLeftHostBehind(candidate.latest.Due, now) && s.hearsFor(i, now) > 0:
			s.feed.stayUntil = now + holdDown
		case s.isQuickerThanFeed(candidate, now):
			s.feed.stayUntil = now + holdDown
			if s.sessions[s.feed.from].frameIsLate(now) && s.switchKeepingFrame(i, now) {
				return
			}
		case s.feedStaysBehind(candidate.latest.Due, now) && now-s.feed.since >= s.trial():
			if now >= s.feed.stayUntil {
				s.feed.trial = 0
			}
			s.feed.trial, s.feed.stayUntil = min(max(2*s.feed.trial, trial), longestTrial), now+holdDown
		case s.sessions[s.feed.from].frameDue != 0, s.sessions[s.feed.from].edge != Direct && s.table.Cursor() < candidate.latest.Due:
			continue // a backlog is on its way, and a preferred edge would send it again
		case better && s.ready && now >= s.feed.stayUntil && candidate.reached >= s.feedReached() && !candidate.isSlow(now):
			s.feed.trial = 0
		default:
			continue
		}
		s.switchFeed(i, now)
		return
	}
}

// withholds reports whether a reflector would feed this host nothing, for not being sound.
func (s *Speaker) withholds(reflector int) bool {
	v := s.verdicts[reflector]
	return s.ready && v != nil && !v.Sound
}

func (s *Speaker) switchFeed(to int, now time.Duration) {
	if s.feed.from != none {
		send(s.sessions[s.feed.from].link, &wire.Subscribe{})
	}
	s.feed.from, s.feed.since = to, now
	s.feed.began = s.table.Cursor()
	s.feed.missed = 0
	s.headlessOwed.restart()
	s.askNewFeed(s.sessions[to])
	if s.sessions[to] == s.longFrames.former { // to subscribe again would bring another copy
		s.longFrames.former = nil
		return
	}
	s.subscribe(s.sessions[to])
}

// trial is longer for a host that waits for its first snapshot, since to switch
// would be to queue again.
func (s *Speaker) trial() time.Duration {
	if s.table.Cursor() == 0 {
		return liveness.Silence
	}
	return max(s.feed.trial, trial)
}
