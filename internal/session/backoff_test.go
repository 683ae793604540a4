package session

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/wire"
)

func TestOnlyABusyMemberBindsAHostToItsBackoff(t *testing.T) {
	e := must(Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))))
	defer e.Close()
	e.Listener(wire.HostProtocol, pki.Host)
	for range cap(e.doorway.turns) {
		e.doorway.turns <- struct{}{}
	}
	member := roster.Member{Name: "reflector-1", Addr: e.Addr().String()}
	_, busy := dialer(authority, pki.Host).Dial(t.Context(), member, pki.Reflector, wire.HostProtocol)

	var b backoff
	for range 6 {
		b.after(busy, 0)
	}
	if extra, binding := b.after(busy, 0); !binding || extra < longestIfBusy/2 {
		t.Errorf("after %v: %v, binding: %v", busy, extra, binding)
	}
	if extra, binding := b.after(context.DeadlineExceeded, 0); binding || extra == 0 || extra > longestBackoff {
		t.Errorf("after a handshake that timed out: %v, binding: %v", extra, binding)
	}
	if extra, _ := b.after(&net.OpError{Op: "dial", Err: syscall.ETIMEDOUT}, 0); extra != 0 {
		t.Errorf("behind a cut: %v", extra)
	}
}

func TestAReflectorThatThawsHearsItsHostsInTime(t *testing.T) {
	var b backoff
	for range 20 {
		extra, _ := b.after(fmt.Errorf("with reflector-1: %w", context.DeadlineExceeded), handshakeTimeout)
		if wait := extra + 2*redialPause; wait > 2500*time.Millisecond {
			t.Fatalf("the next dial may be %v away", wait)
		}
	}
}

// The member may have been frozen, and have restarted just as the handshake began.
// Blind hosts give this one 2.5 s from then. The simulator's dial counts on that.
func TestAHandshakeThatTimedOutIsSoonTriedAgain(t *testing.T) {
	frozen := must(net.Listen("tcp", "127.0.0.1:0"))
	defer frozen.Close()
	began := time.Now()
	_, err := dialer(authority, pki.Host).Dial(t.Context(), roster.Member{Name: "reflector-1", Addr: frozen.Addr().String()}, pki.Reflector, wire.HostProtocol)
	stood := time.Since(began)

	synctest.Test(t, func(t *testing.T) {
		var b backoff
		for range 100 {
			began := time.Now()
			if b.wait(t.Context(), err, stood); handshakeTimeout+time.Since(began) > 2350*time.Millisecond {
				t.Fatalf("after %v the pause was %v", err, time.Since(began))
			}
		}
	})
}
