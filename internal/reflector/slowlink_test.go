package reflector

import (
	"net"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// newEmptyRig has the roster of one control server and one reflector, and runs no node.
func newEmptyRig(t *testing.T) *rig {
	r := &rig{T: t, authority: must(pki.NewAuthority()), subnet: claimSubnet(t), nodes: map[string]*daemon{}}
	server := r.member(pki.Control, 1)
	server.API = net.JoinHostPort(r.ip(pki.Control, 1).String(), "7400")
	r.roster = roster.Roster{Version: 1, Controls: roster.Members{server}, Reflectors: roster.Members{r.member(pki.Reflector, 1)}}
	return r
}

// trickle plays the first node of a role. It sends its first caller a message, a byte at a
// time, for longer than any session may be silent. It then asks a question, which must be answered.
func (r *rig) trickle(role, caller pki.Role, protocol string, start func(), m wire.Message) {
	endpoint := must(session.Listen(r.member(role, 1).Addr, r.credentials(role, 1)))
	defer endpoint.Close()
	listener := endpoint.Listener(protocol, caller)
	start()
	conn := must(listener.Accept())
	defer conn.Close()
	frame := wire.Encode(m)
	began, length := time.Now(), liveness.Silence+2*liveness.Keepalive
	for i := range frame {
		time.Sleep(time.Until(began.Add(length * time.Duration(i) / time.Duration(len(frame)))))
		if _, err := conn.Write(frame[i : i+1]); err != nil {
			r.Fatalf("the %s hung up after %v, while bytes were arriving: %v", caller, time.Since(began), err)
		}
	}
	far := session.NewConn(conn)
	far.Send(&wire.Query{ID: 1})
	for {
		m, err := far.Receive()
		if err != nil {
			r.Fatalf("the %s hung up: %v", caller, err)
		}
		if _, ok := m.(*wire.Answer); ok {
			return
		}
	}
}

func TestAMessageMayTakeLongerThanTheSilenceThatEndsASession(t *testing.T) {
	t.Run("a host's snapshot", func(t *testing.T) {
		t.Parallel()
		r := newEmptyRig(t)
		r.trickle(pki.Reflector, pki.Host, wire.HostProtocol, func() { r.startHost(r.create(pki.Host, 1, r.roster)) }, &wire.Update{To: 1, Snapshot: true})
	})
	t.Run("a reflector's image", func(t *testing.T) {
		t.Parallel()
		r := newEmptyRig(t)
		r.trickle(pki.Control, pki.Reflector, wire.ControlProtocol, func() { r.startReflector(1, r.roster) }, &wire.Image{})
	})
}
