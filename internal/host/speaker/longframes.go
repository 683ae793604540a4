package speaker

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// catchUpTime is what a host has in order to catch up. To fall back begins a frame again, perhaps over the
// same narrow link. So a host does that only if the frame would otherwise come too late.
const catchUpTime = 3 * time.Second

// directTrial is how long a host that falls back waits for a direct session before it tries another edge, which puts its dials off.
const directTrial = 300 * time.Millisecond

// longFrames times a host's wait for a backlog or a table. An echo waits behind such a frame, and so cannot time
// an edge meanwhile (roundtrip.go). A reflector gives an edge only as many as that has lately passed on in 300 ms,
// so one that takes far longer shows a narrow link.
//
// All edges share one wait, since a host that is behind may ask each in turn, and has no time to try each for that long.
// The narrow link may be the host's own. So it ends the session that it leaves, which stops that copy (but see keptframe.go), and leaves each edge only once.
type longFrames struct {
	waitingSince time.Duration // zero while the host waits for none
	lastBytes    time.Duration
	directUntil  time.Duration // before then, a host with no feed waits for the greeting of its direct session

	abandoned   []uint32  // the edges that the host has left in mid-frame, until it gets further
	abandonedAt route.Seq // its cursor then

	former *session // the last feed, while it stays subscribed so that its copy can be compared with the new feed's
}

// arriving notes that a part of a frame has come on a session, and how long the rest is likely to take.
// It reports whether another edge is worth a try: just before the host would fall back, or once that has brought nothing.
func (l *longFrames) arriving(on *session, left, now time.Duration) (tryAnother bool) {
	if left > 0 {
		on.frameEnds = now + left
	}
	if on.edge == Direct {
		if now < on.keepUntil { // the narrow link may be the host's own, and each move would begin the frame again
			on.keepUntil = now + holdDown
		}
		return false
	}
	if on.frameDue == 0 {
		if l.waitingSince == 0 || now-l.lastBytes >= quiet {
			l.waitingSince = now
		}
		on.frameSince = now
	}
	tooLate := now+left > l.waitingSince+catchUpTime
	allowed := catchUpTime
	if tooLate || len(l.abandoned) > 0 && on.frameSince > l.waitingSince {
		allowed = longestEcho
	}
	on.frameDue = max(l.waitingSince+allowed, on.frameSince+trial, on.bestUntil) + on.latest.Lag
	l.lastBytes = now

	fallBackAt := l.waitingSince + allowed + on.latest.Lag
	aboutToFallBack := now >= fallBackAt-trial && now < fallBackAt && now >= on.frameSince+trial
	kept := now < max(on.keepUntil, on.bestUntil)
	return tooLate && !kept && left > trial && (aboutToFallBack || now >= on.frameDue+directTrial)
}

// tryAnotherEdge abandons the feed's frame, if an idle edge that has not had its try could send it instead.
func (s *Speaker) tryAnotherEdge(now time.Duration) {
	narrow := s.feed.from
	for rank := range s.sessions {
		i := s.roster.Preference(uint32(s.self), rank)
		other := s.sessions[i]
		if other == nil || other.frameDue != 0 || slices.Contains(s.longFrames.abandoned, other.edge) {
			continue
		}
		if s.couldFeed(i, now) && !s.withholds(i) && other.reached >= s.feedReached() {
			s.abandon(s.sessions[narrow])
			s.feed.stayUntil = now + holdDown
			if !s.switchKeepingFrame(i, now) {
				s.switchFeed(i, now)
				s.endSession(narrow, errOtherPath, now)
			}
			return
		}
	}
}

// abandon notes that a session's edge has had its try.
func (s *Speaker) abandon(tried *session) {
	s.longFrames.abandoned = append(s.longFrames.abandoned, tried.edge)
	s.longFrames.abandonedAt = s.table.Cursor()
}

// keepalive ends a session's wait, since that follows the frames.
func (l *longFrames) keepalive(on *session, cursor route.Seq) {
	if cursor != l.abandonedAt {
		l.abandoned = nil
	}
	on.frameEnds = 0
	on.bestUntil = 0
	if on.frameDue != 0 {
		on.frameDue = 0
		l.waitingSince = 0
	}
}

// frameIsLate is false once the session has fallen silent, which is a failure of another kind.
func (session *session) frameIsLate(now time.Duration) bool {
	return session.frameDue != 0 && now >= session.frameDue && now-session.heard < quiet
}
