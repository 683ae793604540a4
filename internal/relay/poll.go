package relay

import "time"

// A poll is the time that hosts have to answer an image. A host that lacks stops
// from before the image's history drops whoever has not answered when it is over.
// It cannot wait for complete verdicts, which take longer than a stop may.
type poll struct {
	began  time.Duration // with the image, or when the relay was last not informed
	coldAt time.Duration // when the feed was last cold
	over   bool
}

func (r *Relay) restartPoll() { r.poll = poll{began: r.now, coldAt: r.now} }

func (r *Relay) beatPoll() {
	p := &r.poll
	if !r.feed.warm {
		p.coldAt = r.now
	}
	if !r.verdicts.Informed {
		r.restartPoll()
	}
	if p.over || r.now-p.began < answerLimit || r.now-p.coldAt < window && r.answersWaitForFeed() {
		return
	}
	p.over = true
	for h := range r.eachHost {
		h.keepaliveAt = r.now
	}
}

// answersWaitForFeed reports whether some host has answered, and is not called up
// only because it has yet to be fed a marker. That delay is the relay's own.
func (r *Relay) answersWaitForFeed() bool {
	for h := range r.eachHost {
		if h.announced && !r.verdicts.Up.Has(h.id) {
			return true
		}
	}
	return false
}
