package host

import (
	"net/netip"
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
func (a *agent) TakePing(m wire.Message, from netip.AddrPort) []wire.Message {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch m := m.(type) {
	case *wire.Ping:
		if pong := a.speaker.Pong(m); pong != nil {
			return []wire.Message{pong}
		}
	case *wire.Pong:
		return a.pinger.Take(m)
	case *wire.Introduction:
		a.speaker.Meet(m, from, time.Since(a.started))
	}
	return nil
}
