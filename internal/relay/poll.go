package relay

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/liveness"
)

// The first leaves a keepalive of the 3 s in which delivery must end. The second
// leaves the time that a relay needs to redial the control servers after a cut.
const (
	timeToDial   = liveness.Hold - liveness.Keepalive
	timeToAnswer = liveness.Patience
)

// A poll is the time that hosts have to answer an image. A host that lacks stops
// from before the image's history drops whoever has not answered when it is over.
// It cannot wait for complete verdicts, which take longer than a stop may.
type poll struct {
	until  time.Duration // at the least
	coldAt time.Duration // when the feed was last cold
	over   bool
}

// extend gives the hosts so much time from now on.
func (p *poll) extend(length, now time.Duration) { p.until, p.over = max(p.until, now+length), false }

func (r *Relay) beatPoll() {
	p := &r.poll
	if !r.feed.warm {
		p.coldAt = r.now
	}
	if !r.verdicts.Informed {
		p.extend(timeToAnswer, r.now)
	}
	if p.over || r.now < max(p.until, timeToDial) || r.now-p.coldAt < window && r.answersWaitForFeed() {
		return
	}
	p.over = true
	for h := range r.eachHost {
		h.keepaliveAt = r.now
	}
}

// answersWaitForFeed reports whether some host has answered, and is not vouched for
// only because it has yet to be fed a marker. That delay is the relay's own.
func (r *Relay) answersWaitForFeed() bool {
	for h := range r.eachHost {
		if h.announced && (!r.verdicts.Up.Has(h.id) || r.holes.list.Unsure.Has(h.id)) {
			return true
		}
	}
	return false
}
