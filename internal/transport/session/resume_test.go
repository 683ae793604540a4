package session

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// greet has a reflector say one thing to a host, which brings the host its ticket. It returns the reflector's end.
func greet(t testing.TB, caller Dialer, member roster.Member, listener net.Listener) tls.ConnectionState {
	near := must(caller.Dial(t.Context(), member, pki.Reflector, wire.HostProtocol))
	defer near.Close()
	far := must(listener.Accept())
	defer far.Close()
	must(far.Write([]byte{0}))
	must(near.Read([]byte{0}))
	if id := Peer(far); id != caller.Credentials.Identity {
		t.Errorf("the host passed for %v", id)
	}
	return far.(*tls.Conn).ConnectionState()
}

func TestASessionResumesAfterItsReflectorHasRestarted(t *testing.T) {
	identity := pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}
	first := must(authority.Issue(identity))
	dir := t.TempDir()
	for name, text := range first.Files() {
		os.WriteFile(filepath.Join(dir, name), text, 0o600)
	}
	restarted := must(pki.Load(dir))
	caller := dialer(authority, pki.Host)
	caller.tickets = new(ticketSlot)
	for _, c := range []struct {
		name    string
		creds   *pki.Credentials
		resumes bool
	}{
		{"the first session", first, false},
		{"after a restart", restarted, true},
		{"with another key", must(authority.Issue(identity)), false},
	} {
		e := must(Listen("127.0.0.1:0", c.creds))
		member := roster.Member{Name: identity.Name, Addr: e.Addr().String()}
		state := greet(t, caller, member, e.Listener(wire.HostProtocol, pki.Host))
		if state.DidResume != c.resumes {
			t.Errorf("%s: resumed is %v", c.name, state.DidResume)
		}
		e.Close()
	}
}

func TestATicketGivesAHostNoOtherRole(t *testing.T) {
	e := must(Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))))
	defer e.Close()
	e.Listener(wire.PeerProtocol, pki.Reflector)
	member := roster.Member{Name: "reflector-1", Addr: e.Addr().String()}
	caller := dialer(authority, pki.Host)
	caller.tickets = new(ticketSlot)
	greet(t, caller, member, e.Listener(wire.HostProtocol, pki.Host))

	conn, err := caller.Dial(t.Context(), member, pki.Reflector, wire.PeerProtocol)
	if err == nil {
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Minute))
		_, err = conn.Read([]byte{0}) // in TLS 1.3 a refusal may come after the dialler's handshake
	}
	if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "remote error" {
		t.Errorf("a host that resumes as a peer got %v", err)
	}
}

// Whoever has a reflector's key can forge its tickets, with any name and role in them.
func TestATicketLetsNobodyPassForAServer(t *testing.T) {
	stolen := must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))
	e := must(Listen("127.0.0.1:0", stolen))
	defer e.Close()
	e.Listener(wire.HostProtocol, pki.Host)
	controls := e.Listener(wire.ControlProtocol, pki.Control)
	go func() {
		conn, err := controls.Accept()
		if err == nil {
			conn.Write([]byte{0})
			conn.Close()
		}
	}()

	// The thief gives itself a ticket, for a certificate that the cluster never signed.
	thief := dialer(must(pki.NewAuthority()), pki.Control).Credentials
	admitAll := func(tls.ConnectionState) error { return nil }
	forger := tlsConfig(stolen, []string{wire.ControlProtocol}, nil)
	forger.VerifyConnection = admitAll
	issueTickets(forger, stolen)
	config := tlsConfig(thief, []string{wire.ControlProtocol}, nil)
	config.VerifyConnection = admitAll
	config.SessionTicketsDisabled = false
	config.ClientSessionCache = new(ticketSlot)
	forge := must(tls.Listen("tcp", "127.0.0.1:0", forger))
	defer forge.Close()
	go func() {
		conn := must(forge.Accept())
		conn.Write([]byte{0})
		conn.Close()
	}()
	first := must(tls.Dial("tcp", forge.Addr().String(), config))
	defer first.Close()
	must(first.Read([]byte{0}))

	conn := must(tls.Dial("tcp", e.Addr().String(), config))
	defer conn.Close()
	_, err := conn.Read([]byte{0})
	if err == nil {
		t.Error("a forged ticket passed for a control server")
	}
}

func BenchmarkResumption(b *testing.B) {
	for name, tickets := range map[string]*ticketSlot{"full": nil, "resumed": new(ticketSlot)} {
		b.Run(name, func(b *testing.B) {
			member, listener := listening(b)
			caller := dialer(authority, pki.Host)
			caller.tickets = tickets
			for b.Loop() {
				greet(b, caller, member, listener)
			}
		})
	}
}
