package host

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/session"
	"github.com/kestrel-mobile/perch/internal/speaker"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// ping pings the hosts that a reflector asks about, and later tells it which have answered.
func (a *agent) ping(reflector *session.Conn, request *wire.PingRequest) {
	a.mu.Lock()
	round := a.pinger.Begin(request)
	a.mu.Unlock()
	a.plane.Ping(round.Pings)
	a.reportPongsAfter(liveness.PingWait, reflector, round)
}

func (a *agent) reportPongsAfter(wait time.Duration, reflector *session.Conn, round *speaker.PingRound) {
	time.AfterFunc(wait, func() {
		a.mu.Lock()
		result, again := a.pinger.Result(round)
		a.mu.Unlock()
		if result != nil {
			reflector.Send(result)
		}
		if again > 0 {
			a.reportPongsAfter(again, reflector, round)
		}
	})
}

// TakePing implements dataplane.Router.
func (a *agent) TakePing(m wire.Message) *wire.Pong {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch m := m.(type) {
	case *wire.Ping:
		return a.speaker.Pong(m)
	case *wire.Pong:
		a.pinger.Take(m)
	}
	return nil
}
