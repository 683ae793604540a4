package session

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/listen"
	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// Bug 842.
func TestASwampedReflectorLeavesFallbacksToItsKernel(t *testing.T) {
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		e := must(Listen(addr, must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))))
		defer e.Close()
		e.PaceBy(func() time.Duration { return mostLag + 1 })
		e.fallbacks.handshakes.SetBurst(0)
		e.Listener(wire.HostProtocol, pki.Host)
		reflector := roster.Member{Name: "reflector-1", Addr: e.Addr().String()}
		dial := func(fallback bool) error {
			d := dialer(authority, pki.Host)
			d.Fallback = fallback
			conn, err := d.Dial(t.Context(), reflector, pki.Reflector, wire.HostProtocol)
			if err == nil {
				conn.Close()
			}
			return err
		}
		shedUntil := func(end time.Time) {
			e.shedder.mu.Lock()
			defer e.shedder.mu.Unlock()
			e.shedder.until = end
		}

		if err := dial(true); err == nil || outcomeOf(err) != redial.Ended {
			t.Fatalf("%s: the first host to fall back: %v", addr, err)
		}
		shedUntil(time.Now().Add(time.Hour))
		if err := dial(true); outcomeOf(err) != redial.Unreachable || (Dialer{}).Knock(t.Context(), reflector) {
			t.Errorf("%s: the next host's dial or knock has reached the reflector: %v", addr, err)
		}
		if err := dial(false); err != nil {
			t.Errorf("%s: a host with no pod: %v", addr, err)
		}

		shedUntil(time.Now())
		e.shedder.endIfDue()
		if !(Dialer{}).Knock(t.Context(), reflector) {
			t.Errorf("%s: the port stays closed", addr)
		}
	}
}

// Bug 1681.
func TestEitherMarkOfAFallbackIsEnoughForTheKernel(t *testing.T) {
	t.Parallel()
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		listener := must(listen.TCP(addr))
		defer listener.Close()
		s := newShedder(listener)
		s.noteRefusal(true)
		s.mu.Lock()
		s.until = time.Now().Add(time.Hour)
		s.mu.Unlock()

		connects := func(timeout time.Duration, mark func(syscall.RawConn)) bool {
			d := net.Dialer{Timeout: timeout, Control: func(_, _ string, raw syscall.RawConn) error { mark(raw); return nil }}
			conn, err := d.Dial("tcp", listener.Addr().String())
			if err == nil {
				conn.Close()
			}
			return err == nil
		}
		if connects(redial.ConnectTimeout, func(raw syscall.RawConn) { markAsFallback(raw); setTrafficClass(raw, 0) }) {
			t.Errorf("%s: a fallback whose class was cleared got in", addr)
		}
		if connects(redial.ConnectTimeout, func(raw syscall.RawConn) { setTrafficClass(raw, lowerEffort) }) {
			t.Errorf("%s: a fallback of the last release got in", addr)
		}
		if !connects(time.Minute, func(syscall.RawConn) {}) {
			t.Errorf("%s: a dial with no mark was dropped", addr)
		}
	}
}
