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
	standbySpread = 2 * time.Second
)

// A host whose timers fire late is short of processor time, perhaps because
// thousands beside it shake hands. If all went on dialling, their sessions would
// time out and be dialled again for good. So it makes do with one for a while.
const (
	lateTick = 200 * time.Millisecond
	// strainSpread is the most that hosts wait after that, so as not to dial together.
	strainSpread = 8 * time.Second
	// strainedDial is how often a host that is always late adds a standby all the same.
	strainedDial = 30 * time.Second
)

// dialling is what a host needs to space its dials. A zero time is never.
type dialling struct {
	firstReached time.Duration // any reflector, while the host was not ready
	lastReached  time.Duration
	lastDialled  time.Duration
	lateAt       time.Duration // the last late tick
	strainedAt   time.Duration // the last that closely followed another, and so was no mere pause
}

// Woke is to be told how late each tick is.
func (s *Speaker) Woke(late, now time.Duration) {
	if d := &s.dialling; late >= lateTick {
		if until(d.lateAt, late+3*liveness.Keepalive, now) > 0 {
			d.strainedAt = now
		}
		d.lateAt = now
	}
}

// Reached notes that a reflector has answered a dial.
func (s *Speaker) Reached(now time.Duration) {
	d := &s.dialling
	if d.lastReached = now; d.firstReached == 0 && !s.ready {
		d.firstReached = now
	}
}

// HoldOff returns how long to wait before dialling a reflector again, and to ask
// again then. Only a host that is well fed keeps to a back-off.
func (s *Speaker) HoldOff(backoff, now time.Duration) (wait time.Duration) {
	d := &s.dialling
	spread := func(most time.Duration) time.Duration { return most * time.Duration(s.self%64) / 64 }
	strained := until(d.strainedAt, liveness.Silence, now) > 0
	if trusted := s.feedTrusted(strained, now); trusted > 0 {
		calm := min(until(d.strainedAt, liveness.Silence+spread(strainSpread), now), until(d.lastDialled, strainedDial, now))
		wait = min(max(until(d.firstReached, headStart+spread(standbySpread), now), backoff, calm), trusted, liveness.Keepalive)
	} else if wait = until(d.firstReached, firstWords, now); strained {
		wait = max(wait, until(d.lastDialled, liveness.Keepalive, now), until(d.lastReached, liveness.Silence, now))
	}
	if wait == 0 {
		d.lastDialled = now
	}
	return wait
}

// until returns what is left of a time that began at from.
func until(from, length, now time.Duration) time.Duration {
	if from == 0 {
		return 0
	}
	return max(from+length-now, 0)
}

// feedTrusted returns for how much longer the host can do with its feed alone, if
// it hears no more. Unless it is strained, that ends well before others would miss it.
func (s *Speaker) feedTrusted(strained bool, now time.Duration) time.Duration {
	i := s.feed.from
	if i == none || s.floor == route.MaxSeq || s.verdicts[i] == nil || !s.verdicts[i].Informed {
		return 0
	} else if strained {
		return s.sessions[i].heard + liveness.Silence - now
	}
	return s.sessions[i].heard + 2*liveness.Keepalive - now
}
