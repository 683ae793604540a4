package resolve

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func useLookUp(t *testing.T, f func(context.Context, string) ([]netip.Addr, error)) {
	t.Cleanup(UseLookUp(f))
}

// Bug 430.
func TestANameThatWasFoundOutlastsItsNameservers(t *testing.T) {
	type answer struct {
		after time.Duration
		ip    string // or else it fails
	}
	var next atomic.Pointer[answer]
	useLookUp(t, func(context.Context, string) ([]netip.Addr, error) {
		a := next.Load()
		time.Sleep(a.after)
		if a.ip == "" {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{netip.MustParseAddr(a.ip)}, nil
	})
	synctest.Test(t, func(t *testing.T) {
		expect := func(when string, a answer, want string, within time.Duration) {
			t.Helper()
			next.Store(&a)
			began, got := time.Now(), ""
			if all, err := Addresses(t.Context(), "server:1", netip.Addr{}); err == nil {
				got = all[0].Addr().String()
			}
			if took := time.Since(began); got != want || took > within {
				t.Errorf("%s: got %q after %v, want %q within %v", when, got, took, want, within)
			}
		}
		expect("a name that does not exist", answer{0, ""}, "", 0)
		expect("the first nameserver is dead", answer{5 * time.Second, "192.0.2.1"}, "192.0.2.1", 5*time.Second)
		expect("it still is", answer{5 * time.Second, "192.0.2.1"}, "192.0.2.1", freshWait)
		time.Sleep(lookupLimit)
		expect("the lookup fails", answer{0, ""}, "192.0.2.1", 0)
		expect("the name has moved", answer{time.Millisecond, "192.0.2.2"}, "192.0.2.2", time.Millisecond)
		expect("it moves again, and the nameserver is slow", answer{time.Second, "192.0.2.3"}, "192.0.2.2", freshWait)
		time.Sleep(time.Second)
		expect("the slow answer has come", answer{time.Second, "192.0.2.3"}, "192.0.2.3", freshWait)
		time.Sleep(lookupLimit)

		names.Clear()
		time.AfterFunc(time.Second+askAgain/2, func() { next.Store(&answer{0, "192.0.2.4"}) })
		expect("a cut from the nameserver heals", answer{10 * time.Second, ""}, "192.0.2.4", time.Second+askAgain)
		time.Sleep(lookupLimit)
	})
}

func TestTheDialersTimeoutLeavesOutTheLookup(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const timeout = time.Second
	useLookUp(t, func(context.Context, string) ([]netip.Addr, error) {
		time.Sleep(timeout)
		// Nothing listens at the first.
		return []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("::ffff:127.0.0.1"), netip.MustParseAddr("::1")}, nil
	})
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	from := netip.MustParseAddr("127.0.0.3")
	conn, err := Dial(t.Context(), net.Dialer{Timeout: timeout}, from, "server:"+port)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got := conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr(); got != from {
		t.Errorf("it came from %v", got)
	}
}
