package session

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var authority = must(pki.NewAuthority())

func dialer(a *pki.Authority, role pki.Role) Dialer {
	return Dialer{Credentials: must(a.Issue(pki.Identity{Role: role, Name: "caller", ID: 7}))}
}

// listening returns a reflector that takes hosts.
func listening(t testing.TB) (roster.Member, net.Listener) {
	e := must(Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))))
	t.Cleanup(func() { e.Close() })
	return roster.Member{Name: "reflector-1", Addr: e.Addr().String()}, e.Listener(wire.HostProtocol, pki.Host)
}

func pair(t *testing.T) (host, reflector *Conn) {
	member, listener := listening(t)
	host = NewConn(must(dialer(authority, pki.Host).Dial(t.Context(), member, pki.Reflector, wire.HostProtocol)))
	reflector = NewConn(must(listener.Accept()))
	t.Cleanup(host.Close)
	t.Cleanup(reflector.Close)
	return host, reflector
}

// Bug 431.
func TestANodeDialsAMemberOfTheOtherAddressFamily(t *testing.T) {
	member, _ := listening(t)
	d := dialer(authority, pki.Host)
	d.From = netip.MustParseAddr("2001:db8::1")
	conn, err := d.connect(t.Context(), member, "")
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestOnlyTheRightNodesConnect(t *testing.T) {
	member, _ := listening(t)
	stranger := must(pki.NewAuthority())
	for name, c := range map[string]struct {
		Dialer
		to       roster.Member
		role     pki.Role
		protocol string
	}{
		"another cluster's host": {dialer(stranger, pki.Host), member, pki.Reflector, wire.HostProtocol},
		"the wrong role dials":   {dialer(authority, pki.Control), member, pki.Reflector, wire.HostProtocol},
		"the wrong role answers": {dialer(authority, pki.Host), member, pki.Control, wire.HostProtocol},
		"the wrong name answers": {dialer(authority, pki.Host), roster.Member{Name: "reflector-2", Addr: member.Addr}, pki.Reflector, wire.HostProtocol},
		"another version":        {dialer(authority, pki.Host), member, pki.Reflector, "perch-host/99"},
	} {
		conn, err := c.Dial(t.Context(), c.to, c.role, c.protocol)
		if err == nil { // in TLS 1.3 a client learns of its rejection when it reads
			_, err = conn.Read(make([]byte, 1))
		}
		if err == nil {
			t.Errorf("%s: connected", name)
		}
	}
}

func TestSendingNeverWaitsAndLosesNothing(t *testing.T) {
	host, reflector := pair(t)
	if want := (pki.Identity{Role: pki.Host, Name: "caller", ID: 7}); reflector.Peer != want {
		t.Errorf("the peer is %v", reflector.Peer)
	}
	const count = 3000 // some 20 MB, more than the kernel holds
	size := func(i int) int { return i * i * i % 2000 << (i % 2 * 4) }
	for i := range count {
		reflector.Send(&wire.Answer{ID: uint64(i), Feed: strings.Repeat("x", size(i)*(1+i%1000/999*50))})
	}
	for i := range count {
		m := must(host.Receive()).(*wire.Answer)
		if m.ID != uint64(i) || len(m.Feed) != size(i)*(1+i%1000/999*50) {
			t.Fatalf("message %d came as %d, with %d bytes", i, m.ID, len(m.Feed))
		}
	}
}

// Bug 317. A host could otherwise never be sent a large table.
func TestOneFrameMayBeLargerThanTheLimitOnWhatWaits(t *testing.T) {
	host, reflector := pair(t)
	reflector.Limit = 1 << 20
	sent := []wire.Message{&wire.Barrier{}, &wire.Answer{Feed: strings.Repeat("x", 2<<20)}, &wire.Barrier{}}
	for _, m := range sent {
		reflector.Queue(wire.Encode(m))
	}
	reflector.Flush()
	for i := range sent {
		if _, err := host.Receive(); err != nil {
			t.Fatalf("message %d: %v", i, err)
		}
	}
}

func TestAPeerThatNeverReadsIsDropped(t *testing.T) {
	_, reflector := pair(t)
	reflector.Limit = 1 << 20
	frame := wire.Encode(&wire.Answer{Feed: strings.Repeat("x", 10000)})
	for range 10000 {
		reflector.Queue(frame)
		reflector.Flush()
	}
	if _, err := reflector.Receive(); !errors.Is(err, ErrBacklog) {
		t.Errorf("the session ended with %v", err)
	}
}

func TestAMalformedFrameEndsTheSession(t *testing.T) {
	for name, frame := range map[string][]byte{
		"unknown kind": {200, 0, 0, 0, 0},
		"too long":     {1, 255, 255, 255, 255},
		"bad field":    {1, 0, 0, 0, 1, 0x80},
	} {
		host, reflector := pair(t)
		host.Queue(frame)
		host.Flush()
		if _, err := reflector.Receive(); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := host.Receive(); err == nil {
			t.Errorf("%s: the session is still open", name)
		}
	}
}

func TestAbortSaysWhy(t *testing.T) {
	host, reflector := pair(t)
	reflector.Abort(errors.New("you lied"))
	if _, err := host.Receive(); err == nil || !strings.Contains(err.Error(), "you lied") {
		t.Errorf("the session ended with %v", err)
	}
}

func TestAPollerReadsAndNoticesEitherEnd(t *testing.T) {
	poller := must(NewPoller())
	go poller.Run(t.Context())
	for _, closer := range []string{"host", "reflector"} {
		host, reflector := pair(t)
		host.Send(&wire.Barrier{ID: 1})
		got := make(chan wire.Message, 2)
		poller.Add(reflector, func() func(wire.Message) { return func(m wire.Message) { got <- m } })

		large := &wire.Answer{Feed: strings.Repeat("x", 10<<20)}
		host.Send(large)
		reflector.Send(large)
		if (<-got).(*wire.Barrier).ID != 1 || (<-got).(*wire.Answer).Feed != large.Feed || must(host.Receive()).(*wire.Answer).Feed != large.Feed {
			t.Fatal("a message was damaged")
		}
		reflector.Send(large) // and is still writing
		map[string]*Conn{"host": host, "reflector": reflector}[closer].Close()
		if m := <-got; m != nil {
			t.Errorf("after the %s closed: %T", closer, m)
		}
	}
}

// FuzzFrames feeds a connection any bytes, in pieces of any size.
func FuzzFrames(f *testing.F) {
	f.Add(slices.Concat(wire.Encode(&wire.Open{Cursor: 7}), wire.Encode(&wire.Keepalive{})), uint8(2))
	f.Fuzz(func(t *testing.T, stream []byte, piece uint8) {
		far, conn := pair(t)
		conn.Limit = 1 << 20
		go func() {
			defer far.Close()
			for chunk := range slices.Chunk(stream, 1+int(piece)) {
				far.tls.Write(chunk)
			}
		}()
		for rest := stream; ; rest = rest[conn.LastSize():] {
			got, err := conn.Receive()
			if err != nil {
				return
			}
			if want, err := new(wire.Decoder).Decode(rest[:conn.LastSize()]); err != nil || !bytes.Equal(wire.Encode(got), wire.Encode(want)) {
				t.Fatalf("received %#v in place of %#v, %v", got, want, err)
			}
		}
	})
}

// Bug 2080.
func TestAFailedWriteDoesNotHideThePeersReason(t *testing.T) {
	host, reflector := pair(t)
	reflector.Abort(errors.New("go away"))
	for host.Backlog() == 0 { // a frame stays there only if its write fails
		host.Send(&wire.Progress{})
	}
	if _, err := host.Receive(); !errors.Is(err, Refusal("go away")) {
		t.Errorf("the session ended with %v", err)
	}
}
