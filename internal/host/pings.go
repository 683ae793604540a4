package host

import (
	"net/netip"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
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
		if result != nil && a.speaker.Level() >= level.L12 {
			a.pinger.Vouch(result)
		}
		a.mu.Unlock()
		if result != nil {
			reflector.Send(result)
		}
		if again > 0 {
			a.reportPongsAfter(again, reflector, round)
		}
	})
}

// takeAssign checks the signatures without the lock, and only those of news.
func (a *agent) takeAssign(m *wire.SignedAssign, from netip.AddrPort) {
	var news bool
	if a.step(func(time.Duration) { news = a.speaker.Lacks(m, from) }); !news {
		return
	}
	who, err := a.Node.Signer(m.Certificate, pki.AssignPurpose, m.Statement(), m.Signature)
	if err == nil && who.Role == pki.Reflector {
		a.step(func(time.Duration) { a.speaker.Give(m, who.ID) })
		a.plane.Follow()
	}
}

// takeGroups checks the signatures as takeAssign does.
func (a *agent) takeGroups(m *wire.SignedGroups, from netip.AddrPort) {
	a.mu.Lock()
	news := a.speaker.OfferGroups(m, from)
	a.mu.Unlock()
	if !news {
		return
	}
	who, err := a.Node.Signer(m.Certificate, pki.AssignPurpose, m.Statement(), m.Signature)
	if err == nil && who.Role == pki.Reflector {
		a.step(func(time.Duration) { a.speaker.TakeGroups(m, who.ID) })
		a.plane.Follow()
	}
}

// takeBroughtPod checks the signature as takeAssign does. It takes any sender's word, as an agent that has just started knows none.
func (a *agent) takeBroughtPod(m *wire.PodPart) {
	a.mu.Lock()
	pod, whole := a.podParts.Take(m)
	news := whole && a.speaker.IsNewPod(pod)
	a.mu.Unlock()
	if news && node.VerifyPod(a.Node.Credentials, pod) == nil {
		a.takePod(pod)
	}
}

// Level implements dataplane.Router.
func (a *agent) Level() level.Level {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.speaker.Level()
}

// TakePing implements dataplane.Router.
func (a *agent) TakePing(m wire.Message, from netip.AddrPort) []wire.Message {
	if m, ok := m.(*wire.Credential); ok {
		a.takeCredential(m, from)
		return nil
	}
	if m, ok := m.(*wire.SignedHost); ok {
		a.takeSignedHost(m, from)
		return nil
	}
	if m, ok := m.(*wire.SignedAssign); ok {
		a.takeAssign(m, from)
		return nil
	}
	if m, ok := m.(*wire.SignedGroups); ok {
		a.takeGroups(m, from)
		return nil
	}
	if m, ok := m.(*wire.PodPart); ok {
		a.takeBroughtPod(m)
		return nil
	}
	a.takeCheckAnswer(m)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.check.pairs.Take(m)
	switch m := m.(type) {
	case *wire.Ping:
		if pong := a.speaker.Pong(m); pong != nil {
			return []wire.Message{pong}
		}
		a.pinger.TakeEcho(m, from)
	case *wire.Pong:
		return a.pinger.Take(m)
	case *wire.Introduction:
		a.speaker.Meet(m, from, time.Since(a.started))
	case *wire.HostsUp:
		a.speaker.HearUp(m, from)
	case *wire.HostedPrefixes:
		a.speaker.HearHosted(m, from, time.Since(a.started))
		a.plane.Follow()
	}
	return nil
}

// A host signs its address, so that a copy of its credential is of no use from any other.
const addressPurpose pki.Purpose = "host's address"

// credential is called under the lock, and only once the table has this host.
func (a *agent) credential() *wire.Credential {
	if a.signed == nil {
		addr, _ := a.table.AddrOf(route.HostID(a.Node.ID))
		a.signed = a.Node.SignOwn(addressPurpose, []byte(addr.String()))
	}
	return &wire.Credential{Certificate: a.Node.Certificate().Leaf.Raw, Signature: a.signed}
}

// takeCredential checks the signatures without the lock, and only those of a stranger.
func (a *agent) takeCredential(m *wire.Credential, from netip.AddrPort) {
	var needed bool
	if a.step(func(now time.Duration) { needed = a.speaker.NeedsCredential(from, now) }); !needed {
		return
	}
	who, err := a.Node.Signer(m.Certificate, addressPurpose, []byte(from.String()), m.Signature)
	if err == nil && who.Role == pki.Host && who.ID <= uint32(route.MaxHost) {
		a.step(func(now time.Duration) { a.speaker.MeetStranger(route.HostID(who.ID), from, now) })
	}
}

// takeSignedHost checks the signatures as takeCredential does.
func (a *agent) takeSignedHost(m *wire.SignedHost, from netip.AddrPort) {
	var needed bool
	a.step(func(now time.Duration) { needed = m.Addr == from && a.speaker.NeedsCredential(from, now) })
	if !needed {
		return
	}
	who, err := a.Node.Signer(m.Certificate, pki.AssignPurpose, m.Statement(), m.Signature)
	if err == nil && who.Role == pki.Reflector {
		a.step(func(now time.Duration) { a.speaker.MeetSigned(m.Host, who.ID, from, now) })
	}
}
