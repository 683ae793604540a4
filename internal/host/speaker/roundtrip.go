package speaker

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// longestEcho is how long the spin bit may take to come back, besides the reflector's own lag. Up to
// 650 ms of it pass before the reflector's next keepalive, and the rest is for the path.
const longestEcho = 1100 * time.Millisecond

// roundTrip times a session with a spin bit, as QUIC does (RFC 9000, section 17.4). The host flips
// a bit in its progress, and the reflector repeats the last one that it has read in its keepalives.
//
// That a session speaks shows only that old messages still arrive. A change crosses its
// path three times, so it is the round trip that says whether the host is kept current.
type roundTrip struct {
	spin      bool
	awaited   bool          // the reflector has yet to repeat spin
	since     time.Duration // when that wait began
	lag       time.Duration // the most that the reflector has reported since then
	lateUntil time.Duration // an echo that came late counts against the path until then
}

// flip begins the next measurement, unless one is under way.
func (r *roundTrip) flip(lag, now time.Duration) {
	if !r.awaited {
		*r = roundTrip{spin: !r.spin, awaited: true, since: now, lag: lag, lateUntil: r.lateUntil}
	}
}

func (r *roundTrip) take(m *wire.Keepalive, now time.Duration) {
	r.lag = max(r.lag, m.Lag)
	if !r.awaited || m.Spin != r.spin {
		return
	}
	if r.timeLeft(now) <= 0 {
		r.lateUntil = now + holdDown
	}
	r.awaited = false
}

// timeLeft returns how much longer the echo may take.
func (r *roundTrip) timeLeft(now time.Duration) time.Duration {
	if !r.awaited {
		return longestEcho
	}
	return r.since + longestEcho + r.lag - now
}

// worksFor returns for how much longer a session counts as working, if nothing more arrives on it.
// A direct one is judged by its silence alone, since there is no shorter path to try.
func (session *session) worksFor(now time.Duration) time.Duration {
	left := session.heard + quiet - now
	if session.edge != Direct {
		left = min(left, session.roundTrip.timeLeft(now))
	}
	if session.frameDue != 0 {
		left = min(left, session.frameDue-now)
	}
	return left
}

// isSlow reports whether a session's edge holds its messages up, or lately has.
func (session *session) isSlow(now time.Duration) bool {
	return session.edge != Direct && (session.roundTrip.timeLeft(now) <= 0 || now < session.roundTrip.lateUntil || session.frameIsLate(now))
}

// sendKeepalives sends each reflector the progress of a tick, unless it is overloaded, and has just said that it has yet to read an earlier tick's.
// More would only lengthen its queue. It counts a host's silence from when it reads the last message.
func (s *Speaker) sendKeepalives(now time.Duration) {
	for _, session := range s.sessions {
		if session == nil {
			continue
		}
		session.unread = session.latest.Overloaded && session.roundTrip.awaited && now-session.spoke < quiet
		if session.unread {
			continue
		}
		session.roundTrip.flip(session.latest.Lag, now)
		s.report(session)
	}
}

// isQuickerThanFeed reports whether the feed's edge is slow or silent, and another session is not, and has as much to give.
func (s *Speaker) isQuickerThanFeed(other *session, now time.Duration) bool {
	feed := s.sessions[s.feed.from]
	leave := s.ready && (feed.isSlow(now) || feed.edge != Direct && feed.worksFor(now) <= 0)
	if feed.frameIsLate(now) {
		leave = other.edge == Direct
	}
	return leave && !other.isSlow(now) && other.worksFor(now) > 0 && other.reached >= s.feedReached()
}
