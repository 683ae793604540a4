package session

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// fedAdviser is a host that has a feed.
type fedAdviser struct{ Adviser }

func (fedAdviser) Reached() bool            { return false }
func (fedAdviser) HasFeed() bool            { return true }
func (fedAdviser) Changed() <-chan struct{} { return nil }

func TestOnlyHostsThatFallBackAreCapped(t *testing.T) {
	e := must(Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))))
	defer e.Close()
	e.fallbacks.handshakes.SetBurst(4)
	e.fallbacks.handshakes.SetLimit(1e12) // so only the number counts
	listener := e.Listener(wire.HostProtocol, pki.Host)
	var taken []*Conn
	check := func(who string, d Dialer, want int) {
		t.Helper()
		got := 0
		for range 5 {
			conn, err := d.Dial(t.Context(), roster.Member{Name: "reflector-1", Addr: e.Addr().String()}, pki.Reflector, wire.HostProtocol)
			if err == nil {
				t.Cleanup(func() { conn.Close() })
				taken = append(taken, NewConn(must(listener.Accept())))
				t.Cleanup(taken[len(taken)-1].Close)
				got++
			}
		}
		if got != want {
			t.Errorf("%d of five %s got in, want %d", got, who, want)
		}
	}
	plain := dialer(authority, pki.Host)
	unfed := plain
	unfed.Fallback = true
	standby := unfed
	standby.Adviser = fedAdviser{}

	check("standbys", standby, 2)
	check("hosts with no feed", unfed, 2)
	check("hosts with no pod", plain, 5)
	taken[0].Close()
	taken[0].Close()
	check("hosts that follow one that left", unfed, 1)
	if connected, refused := e.Fallbacks(); connected != 4 || refused != 10 {
		t.Errorf("%d are connected, and %d were refused", connected, refused)
	}
}

func TestFallbacksThatEndAtOnceAreLimitedInRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFallbacks()
		admitted := func(standby bool) (n int) {
			for host := range 40_000 {
				if leave, err := f.enter(addressOf(host), standby); err == nil {
					leave()
					n++
				}
			}
			return n
		}
		if standbys, unfed := admitted(true), admitted(false); standbys+unfed != assuredFallbacks || unfed < assuredFallbacks/2-1 {
			t.Errorf("at first %d standbys got in, and then %d hosts with no feed", standbys, unfed)
		}
		time.Sleep(time.Second)
		if standbys, unfed := admitted(true), admitted(false); standbys != 0 || unfed != fallbackRate {
			t.Errorf("a second later, %d and %d", standbys, unfed)
		}
	})
}

func addressOf(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)})
}

// fallBack has hosts dial every second for a time, and returns how many are then still refused.
func fallBack(hosts, expected int, length time.Duration, keepsUp bool) (left int) {
	e := Endpoint{fallbacks: newFallbacks()}
	e.ExpectFallbacks(expected)
	e.fallbacks.ceiling = 32_768 // as under systemd
	e.TakeMoreFallbacksWhile(func() bool { return keepsUp })
	for range length/time.Second + 1 {
		for hosts > 0 {
			if _, err := e.fallbacks.enter(addressOf(hosts), false); err != nil {
				break
			}
			hosts--
		}
		time.Sleep(time.Second)
	}
	return hosts
}

// A third of a fleet of 40,000 is what each of three reflectors gets if every edge fails.
const thirdOfAFleet = 13_334

// Bug 770.
func TestAReflectorThatKeepsUpTakesEveryHostThatHasNoFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if left := fallBack(thirdOfAFleet, 0, 20*time.Second, true); left > 0 {
			t.Errorf("%d hosts stay without a feed", left)
		}
		if left := fallBack(thirdOfAFleet, 0, 20*time.Second, false); left != thirdOfAFleet-assuredFallbacks {
			t.Errorf("a reflector that is behind has refused %d hosts", left)
		}
	})
}

func TestAFleetThatLosesEveryEdgeIsFedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if left := fallBack(thirdOfAFleet, 3*thirdOfAFleet, 3*time.Second, true); left > 0 {
			t.Errorf("%d hosts have no feed after 3 s", left)
		}
		if left := fallBack(thirdOfAFleet, 3*thirdOfAFleet, 3*time.Second, false); left != thirdOfAFleet-assuredFallbacks {
			t.Errorf("a reflector that is behind has refused %d hosts", left)
		}
	})
}

// Bug 772.
func TestOneAddressCannotUseUpTheHandshakesOfHostsThatFallBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFallbacks()
		for range 10 {
			for range 2 * assuredFallbacks {
				if leave, err := f.enter(addressOf(0), false); err == nil {
					leave()
				}
			}
			time.Sleep(100 * time.Millisecond)
		}
		const pod = 2000
		refused := 0
		for host := range pod {
			if _, err := f.enter(addressOf(1+host), false); err != nil {
				refused++
			}
		}
		if refused > pod/50 { // about two share the flood's limit, and then dial another reflector
			t.Errorf("%d hosts of %d were refused", refused, pod)
		}
	})
}
