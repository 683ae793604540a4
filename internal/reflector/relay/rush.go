package relay

import "time"

const (
	// queueMemory is how long one delayed handshake counts as a sign that more are waiting.
	queueMemory = time.Second
	// longestRush bounds the wait, however many hosts keep coming.
	longestRush = 20 * time.Second
)

// A rush is the time after a start or a freeze in which hosts still queue for their
// handshakes. That is the reflector's own delay, and says nothing about those hosts.
// So it calls none down. It also puts off pinging them, and feeding their routes as pending,
// which would give every host more work just when time is short.
type rush struct {
	until time.Duration
	// queueUntil is the same for any queue, such as that after a cut. It only puts off pings.
	queueUntil time.Duration
}

// note takes a handshake that was delayed. The reflector started or woke at began.
func (s *rush) note(began, now time.Duration) {
	s.queueUntil = now + queueMemory
	s.until = min(s.queueUntil, began+longestRush)
}

func (s *rush) lasts(now time.Duration) bool { return now < s.until }

// NoteQueue says that a host with no feed had to wait long for its handshake.
func (r *Relay) NoteQueue(now time.Duration) {
	r.advance(now)
	r.rush.note(r.wokeAt, r.now)
	r.judge.HostsWaitUntil(r.rush.until)
}
