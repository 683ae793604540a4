package reflector

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay"
	"github.com/kestrel-mobile/perch/internal/transport/allowance"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// serve runs a session with a control server or a peer.
func (l *loop) serve(conn *session.Conn) error {
	isControl := conn.Peer.Role == pki.Control
	add := l.relay.AddPeer
	asksFirst := isControl && l.firstImage.claim()
	if isControl {
		add = l.relay.AddControl
		if asksFirst {
			defer l.firstImage.end()
		} else {
			<-l.firstImage.servers.opened
		}
	}
	take := l.begin(conn, l.urgent, func(link wire.Link) relay.Session {
		s := add(conn.Peer.ID, link, l.now())
		l.relay.SetUnread(s, conn.HasUnread)
		return s
	})
	if isControl { // whose image can take seconds, and hold up its keepalives
		conn.Arriving = func(time.Duration) {
			take(&wire.Keepalive{})
			if asksFirst {
				l.firstImage.arriving()
			}
		}
	}
	for {
		m, err := conn.Receive()
		if image, ok := m.(*wire.Image); ok && isControl {
			if asksFirst {
				l.firstImage.arrived()
			}
			l.takeImage(image, take)
			continue
		}
		take(m)
		if err != nil {
			return err
		}
	}
}

// serveHost leaves a host's session to the poller.
func (l *loop) serveHost(conn *session.Conn) {
	meter, err := l.allowances.Open(conn.Peer.ID, nil)
	if err != nil {
		conn.Abort(err)
		return
	}
	conn.Limit = allowance.HostBacklog
	conn.Screen = meter.Screen
	conn.Weigh = meter.Weigh
	l.poller.Add(conn, func() func(wire.Message) {
		return l.begin(conn, l.hosts, func(link wire.Link) relay.Session {
			if conn.Delayed() {
				l.relay.NoteQueue(l.now())
			}
			return l.relay.AddHost(route.HostID(conn.Peer.ID), meter.Watch(link), l.now())
		})
	})
}

// begin has the loop add a session. It returns what takes each of its messages,
// and nil at its end.
func (l *loop) begin(conn *session.Conn, queue chan<- event, add func(wire.Link) relay.Session) func(wire.Message) {
	s := new(relay.Session)
	l.post(queue, event{do: func() { *s = add(l.outbox.Link(conn)) }})
	return func(m wire.Message) {
		if m == nil {
			l.post(queue, event{do: func() { l.relay.Disconnect(*s) }})
			return
		}
		l.postFrame(queue, event{from: s, message: wire.Keep(m)}, conn.LastSize())
	}
}
