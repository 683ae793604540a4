package session

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// An adviser answers as it was last told to.
type adviser struct {
	mu      sync.Mutex
	fed     bool
	changed chan struct{}
}

func newAdviser(fed bool) *adviser { return &adviser{fed: fed, changed: make(chan struct{})} }

func (a *adviser) set(fed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.fed = fed
	close(a.changed)
	a.changed = make(chan struct{})
}

func (a *adviser) Reached() bool { return false }
func (a *adviser) InLine()       {}
func (a *adviser) Dropped()      {}
func (a *adviser) HasFeed() bool { return a.Fed() }

func (a *adviser) Fed() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.fed
}

func (a *adviser) Changed() <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.changed
}

func (a *adviser) HoldOff(backoff time.Duration) time.Duration {
	if !a.Fed() {
		return 0
	}
	return backoff
}

var (
	errRefused  = &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	errCut      = &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
	errSilent   = &net.OpError{Op: "read", Err: syscall.ETIMEDOUT}
	errRejected = &net.OpError{Op: "remote error", Err: tls.AlertError(80)}
)

func TestTheLongestPauseBetweenDials(t *testing.T) {
	for _, c := range []struct {
		name        string
		fed         bool
		err         error
		stood, most time.Duration
		mostAtFirst time.Duration // the first pause is random, to spread the hosts out
	}{
		{"no feed, and the reflector is stopped", false, errRefused, 0, 400 * time.Millisecond, 500 * time.Millisecond},
		{"no feed, and it turns the host away", false, errRejected, time.Second, 500 * time.Millisecond, 500 * time.Millisecond},
		{"fed, and it is stopped", true, errRefused, 0, time.Second, 1100 * time.Millisecond},
		{"fed, and behind a cut", true, errCut, redial.ConnectTimeout, 0, 500 * time.Millisecond},
		// It may have restarted just as the handshake began, and gives its hosts 2.5 s from then.
		{"fed, and its machine falls silent", true, errSilent, redial.HandshakeTimeout, 250 * time.Millisecond, 250 * time.Millisecond},
		{"fed, and it is frozen, and may thaw at any time", true, context.DeadlineExceeded, redial.HandshakeTimeout + redial.TurnLimit, 250 * time.Millisecond, 250 * time.Millisecond},
		{"fed, and it turns the host away", true, errRejected, time.Second, redial.LongestBackoff + 500*time.Millisecond, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := backoff{adviser: newAdviser(c.fed)}
			for range 100 {
				b = backoff{adviser: b.adviser}
				began := time.Now()
				b.wait(t.Context(), c.err, c.stood)
				if pause := time.Since(began); pause > c.mostAtFirst {
					t.Fatalf("%s: a first pause of %v; want %v at most", c.name, pause, c.mostAtFirst)
				}
			}
			for range 100 {
				began := time.Now()
				b.wait(t.Context(), c.err, c.stood)
				if pause := time.Since(began); pause > c.most {
					t.Fatalf("%s: a pause of %v; want %v at most", c.name, pause, c.most)
				}
			}
		})
	}
}

func TestAHostWithAFeedBacksOffFromHandshakesThatFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := backoff{adviser: newAdviser(true)}
		for range 6 {
			b.wait(t.Context(), errRejected, 0)
		}
		began := time.Now()
		b.wait(t.Context(), errRejected, 0)
		if pause := time.Since(began); pause < redial.LongestBackoff/2 {
			t.Errorf("after seven failures the pause was only %v", pause)
		}
	})
}

// Only hosts wait in line. The pause that follows is in TestTheLongestPauseBetweenDials.
func TestAServerGivesUpAHandshakeThatIsNotAnswered(t *testing.T) {
	t.Parallel()
	frozen := must(net.Listen("tcp", "127.0.0.1:0"))
	defer frozen.Close()
	ctx, cancel := context.WithTimeout(t.Context(), redial.TurnLimit)
	defer cancel()
	member := roster.Member{Name: "reflector-1", Addr: frozen.Addr().String()}
	_, err := dialer(authority, pki.Reflector).Dial(ctx, member, pki.Reflector, wire.PeerProtocol)
	if !timedOut(err) || ctx.Err() != nil {
		t.Errorf("the dial ended with %v", err)
	}
}

// The reflector was frozen, and restarts just as the handshake has begun. It gives its hosts 2.5 s from then.
func TestAHandshakeWithAReflectorThatRestartsIsSoonTriedAgain(t *testing.T) {
	t.Parallel()
	frozen := must(net.Listen("tcp", "127.0.0.1:0"))
	defer frozen.Close()
	go func() {
		if conn, err := frozen.Accept(); err == nil {
			conn.Read(make([]byte, 1))
			conn.Close()
		}
	}()
	member := roster.Member{Name: "reflector-1", Addr: frozen.Addr().String()}
	_, err := dialer(authority, pki.Host).Dial(t.Context(), member, pki.Reflector, wire.HostProtocol)
	if err == nil || timedOut(err) {
		t.Fatalf("the dial did not end with the reflector, but with %v", err)
	}
	synctest.Test(t, func(t *testing.T) {
		for i := range 200 {
			b, began := backoff{adviser: newAdviser(i%2 == 0)}, time.Now()
			if b.wait(t.Context(), err, 0); time.Since(began) > time.Second {
				t.Fatalf("after %v the pause was %v", err, time.Since(began))
			}
		}
	})
}

func TestABackoffEndsWithTheFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newAdviser(true)
		b := backoff{adviser: host}
		for range 4 { // until the back-off is at its longest
			b.wait(t.Context(), errRejected, 0)
		}
		time.AfterFunc(time.Second, func() { host.set(false) })
		began := time.Now()
		b.wait(t.Context(), errRejected, 0)
		if pause := time.Since(began); pause != time.Second {
			t.Errorf("the feed was lost after 1s, and the next dial came after %v", pause)
		}
	})
}

// busyReflector returns one that begins no handshake with a host until it is released.
func busyReflector(t *testing.T) (member roster.Member, release func()) {
	e := must(Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))))
	t.Cleanup(func() { e.Close() })
	e.Listener(wire.HostProtocol, pki.Host)
	for range cap(e.doorway.turns) {
		e.doorway.turns <- struct{}{}
	}
	return roster.Member{Name: "reflector-1", Addr: e.Addr().String()}, func() { <-e.doorway.turns }
}

func TestAHostWaitsForAReflectorThatIsBusy(t *testing.T) {
	t.Parallel()
	member, release := busyReflector(t)
	time.AfterFunc(redial.HandshakeTimeout+time.Second, release)
	conn, err := dialer(authority, pki.Host).Dial(t.Context(), member, pki.Reflector, wire.HostProtocol)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestAHostLeavesTheLineWhenItGainsOrLosesItsFeed(t *testing.T) {
	t.Parallel()
	member, _ := busyReflector(t)
	for _, fed := range []bool{false, true} {
		host := &changingAdviser{newAdviser(fed)}
		caller := dialer(authority, pki.Host)
		caller.Adviser = host
		_, err := caller.Dial(t.Context(), member, pki.Reflector, wire.HostProtocol)
		if !errors.Is(err, context.Canceled) {
			t.Errorf("with fed %v at first: %v", fed, err)
		}
	}
}

// A changingAdviser changes its mind once a handshake waits for it to.
type changingAdviser struct{ *adviser }

func (a *changingAdviser) Changed() <-chan struct{} {
	changed := a.adviser.Changed()
	a.set(!a.Fed())
	return changed
}

// A host waits long in line, so it must be the kernel that notices a cut.
func TestAHostsConnectionEndsSoonAfterItsPeerFallsSilent(t *testing.T) {
	member, _ := listening(t)
	conn := must(dialer(authority, pki.Host).Dial(t.Context(), member, pki.Reflector, wire.HostProtocol))
	defer conn.Close()
	conn.(*tls.Conn).NetConn().(*socket).raw.Control(func(fd uintptr) {
		option := func(name int) int { return must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, name)) }
		on := must(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE))
		idle := option(unix.TCP_KEEPIDLE) + option(unix.TCP_KEEPINTVL)
		unacknowledged := option(unix.TCP_USER_TIMEOUT)
		if on == 0 || idle > 2 || unacknowledged == 0 || unacknowledged > 2000 {
			t.Errorf("keepalives %d, which take %d s; a limit of %d ms on unacknowledged data", on, idle, unacknowledged)
		}
	})
}
