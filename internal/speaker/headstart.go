package speaker

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/route"
)

// Hosts that started behind a cut all return at once, and their standbys'
// handshakes would then compete with the snapshots. So the first reflector that
// an empty host reaches has a head start, for as long as it does its job.
const (
	// firstWords is how long it has to shake hands, and show that it reaches a leader.
	firstWords = 750 * time.Millisecond
	// headStart is the least that it then has. Hosts add up to standbySpread.
	headStart     = 2 * time.Second
	standbySpread = time.Second
)

// Reached notes that a reflector has answered a dial.
func (s *Speaker) Reached(now time.Duration) {
	if s.reachedAt == 0 && !s.ready {
		s.reachedAt = now
	}
}

// HoldOff returns how long to wait before dialling a reflector again, and to ask again then.
func (s *Speaker) HoldOff(now time.Duration) time.Duration {
	since := now - s.reachedAt
	switch end := headStart + standbySpread*time.Duration(s.self%64)/64; {
	case s.reachedAt == 0:
		return 0
	case s.wellFed(now):
		return min(max(end-since, 0), liveness.Keepalive)
	default:
		return max(firstWords-since, 0)
	}
}

func (s *Speaker) wellFed(now time.Duration) bool {
	return s.feed.from != none && s.floor != route.MaxSeq && now-s.sessions[s.feed.from].heard < 2*liveness.Keepalive
}
