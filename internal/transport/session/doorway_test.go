package session

import (
	"crypto/tls"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

func TestAHostWithNoFeedGoesBeforeStandbys(t *testing.T) { synctest.Test(t, testOrderOfTurns) }

func testOrderOfTurns(t *testing.T) {
	const each = 100
	d := newDoorway()
	d.lag.Store(new(func() time.Duration { return mostLag / 2 }))
	var standbys, standbysFirst atomic.Int32
	var hellos sync.WaitGroup
	for range each {
		hellos.Go(func() {
			var s socket
			if d.takeTurn(&s, true) == nil {
				standbys.Add(1)
				s.endTurn()
			}
		})
		hellos.Go(func() {
			var s socket
			if d.takeTurn(&s, false) != nil {
				t.Error("a host with no feed was turned away")
			}
			standbysFirst.Store(standbys.Load())
			s.endTurn()
		})
	}
	hellos.Wait()
	if standbysFirst.Load() > 0 || standbys.Load() != each {
		t.Errorf("of %d standbys, a node that lags served %d before the last host with no feed, and %d in all", each, standbysFirst.Load(), standbys.Load())
	}
}

// A reflector that wakes from a freeze lags by the whole freeze, but only for a moment.
func TestATurnEndsSoonAfterTheLagDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const catchUp = 20 * time.Millisecond
		woke := time.Now()
		d := newDoorway()
		d.lag.Store(new(func() time.Duration {
			if time.Since(woke) < catchUp {
				return 10 * time.Minute
			}
			return 0
		}))
		err := d.takeTurn(new(socket), false)
		waited := time.Since(woke)
		if err != nil || waited < catchUp || waited > 150*time.Millisecond {
			t.Errorf("the handshake began after %v: %v", waited, err)
		}
	})
}

func TestNoHandshakeWaitsInLineForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoorway()
		for range cap(d.turns) {
			d.turns <- struct{}{}
		}
		began := time.Now()
		var hellos sync.WaitGroup
		for _, standby := range []bool{false, true, true} {
			hellos.Go(func() {
				err := d.takeTurn(new(socket), standby)
				if err != errBusy || time.Since(began) != redial.TurnLimit {
					t.Errorf("standby %v: after %v: %v", standby, time.Since(began), err)
				}
			})
		}
		hellos.Wait()
	})
}

// The test holds the turn of one address, as a handshake does while it computes.
func TestOneAddressHasOneHandshakeComputedAtATime(t *testing.T) {
	e := must(Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1}))))
	defer e.Close()
	e.Listener("roster", pki.Host)
	dial := func(from string) <-chan error {
		d, result := dialer(authority, pki.Host), make(chan error, 1)
		d.From = netip.MustParseAddr(from)
		go func() {
			conn, err := d.Dial(t.Context(), roster.Member{Name: "control-1", Addr: e.Addr().String()}, pki.Control, "roster")
			if result <- err; err == nil {
				conn.Close()
			}
		}()
		return result
	}
	done := must(e.doorway.others.Take(t.Context(), netip.MustParseAddr("127.0.0.2")))
	defer done()
	second := dial("127.0.0.2")
	for range 2 { // so the first gave its turn back
		if err := <-dial("127.0.0.3"); err != nil {
			t.Errorf("another address got: %v", err)
		}
	}
	select {
	case err := <-second:
		if err == nil {
			t.Error("a second handshake from the same address was answered")
		}
	case <-time.After(100 * time.Millisecond):
	}
}

// Bug 242. Go's client sends a key only for the hybrid group, and would have to be asked for another.
func TestANodeAsksForNoSecondHello(t *testing.T) {
	e := must(Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1}))))
	defer e.Close()
	e.Listener("roster", pki.Host)
	conn, err := tls.Dial("tcp", e.Addr().String(), &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.SecP256r1MLKEM768, tls.X25519}})
	if err == nil {
		conn.Close()
		t.Error("a second hello was answered, which takes no turn")
	}
}
