package publisher

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Barriers are the reflectors' requests that one barrier in the store can answer.
// Each session has only its latest here, whose answer covers its earlier ones too.
type Barriers []request

type request struct {
	from *Session
	id   uint64
}

// WantsBarrier reports whether TakeBarriers would return any.
func (p *Publisher) WantsBarrier() bool {
	return slices.ContainsFunc(p.sessions, func(s *Session) bool { return s.barrier != 0 })
}

// TakeBarriers returns the requests that have come since the last call. The caller
// then runs a barrier in the store and, if that succeeds, calls Publish and Confirm.
// If it fails the requests are dropped, and reflectors repeat them.
func (p *Publisher) TakeBarriers() (taken Barriers) {
	for _, s := range p.sessions {
		if s.barrier != 0 {
			taken = append(taken, request{s, s.barrier})
			s.barrier = 0
		}
	}
	return taken
}

// Confirm answers requests with the seq that was last published.
func (p *Publisher) Confirm(taken Barriers) {
	for _, r := range taken {
		if r.from.deferred.ID == 0 { // or a reflector that is always a little behind would never get an answer
			r.from.deferred = wire.Confirmed{ID: r.id, Seq: p.history.Seq()}
		}
		r.from.sendConfirmed()
	}
}

// sendConfirmed sends the answer to a barrier, once the changes that it covers have been sent.
func (s *Session) sendConfirmed() {
	if s.deferred.ID != 0 && !s.needsImage && s.sent >= s.deferred.Seq {
		s.Send(&s.deferred)
		s.deferred = wire.Confirmed{}
	}
}
