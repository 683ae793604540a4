package speaker

import "time"

// catchUpTime is what a host has in order to catch up. To fall back begins a frame again, perhaps over the
// same narrow link. So a host does that only if the frame would otherwise come too late.
const catchUpTime = 3 * time.Second

// longFrames times a host's wait for a backlog or a table. An echo waits behind such a frame, and so cannot time
// an edge meanwhile (roundtrip.go). A reflector gives an edge only as many as that has lately passed on in 300 ms,
// so one that takes far longer shows a narrow link.
//
// All edges share one wait, since a host that is behind may ask each in turn, and has no time to try each for that long.
// A late frame moves the feed only to a direct session. The narrow link may be the host's own, and each edge would send one more copy.
type longFrames struct {
	waitingSince time.Duration // zero while the host waits for none
	lastBytes    time.Duration
	directUntil  time.Duration // before then, a host with no feed waits for the greeting of its direct session
}

// arriving notes that a part of a frame has come on a session, and how long the rest is likely to take.
func (l *longFrames) arriving(on *session, left, now time.Duration) {
	if on.edge == Direct {
		if now < on.keepUntil { // the narrow link may be the host's own, and each move would begin the frame again
			on.keepUntil = now + holdDown
		}
		return
	}
	if on.frameDue == 0 {
		if l.waitingSince == 0 || now-l.lastBytes >= quiet {
			l.waitingSince = now
		}
		on.frameSince = now
	}
	allowed := catchUpTime
	if now+left > l.waitingSince+catchUpTime {
		allowed = longestEcho
	}
	on.frameDue = max(l.waitingSince+allowed, on.frameSince+trial) + on.latest.Lag
	l.lastBytes = now
}

// keepalive ends a session's wait, since that follows the frames.
func (l *longFrames) keepalive(on *session) {
	if on.frameDue != 0 {
		on.frameDue = 0
		l.waitingSince = 0
	}
}

// frameIsLate is false once the session has fallen silent, which is a failure of another kind.
func (session *session) frameIsLate(now time.Duration) bool {
	return session.frameDue != 0 && now >= session.frameDue && now-session.heard < quiet
}
