package speaker

import "time"

// longFrames times a host's wait for a backlog or a table. An echo waits behind such a frame, and so cannot time
// an edge meanwhile (roundtrip.go). A reflector gives an edge only as many as that has lately passed on in 300 ms,
// so one that takes far longer shows a narrow link.
//
// All edges share one wait, since a host that is behind asks each in turn, and has no time to try each for that long.
type longFrames struct {
	waitingSince time.Duration // zero while the host waits for none
	lastBytes    time.Duration
}

// arriving notes that a part of a frame has come on a session.
func (l *longFrames) arriving(on *session, now time.Duration) {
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
		on.frameDue = max(l.waitingSince+longestEcho, now+trial) + on.latest.Lag
	}
	l.lastBytes = now
}

// keepalive ends a session's wait, since that follows the frames.
func (l *longFrames) keepalive(on *session) {
	if on.frameDue != 0 {
		on.frameDue = 0
		l.waitingSince = 0
	}
}

func (session *session) frameIsLate(now time.Duration) bool {
	return session.frameDue != 0 && now >= session.frameDue
}
