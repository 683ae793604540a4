package session

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A headStarter has no feed. It gives the first reflector that it reaches a head start, which never runs out.
type headStarter struct {
	*adviser
	given           atomic.Bool
	inLine, dropped chan struct{}
}

func newHeadStarter() *headStarter {
	return &headStarter{adviser: newAdviser(false), inLine: make(chan struct{}, 1), dropped: make(chan struct{}, 1)}
}

func (a *headStarter) Reached() bool { return !a.given.Swap(true) }
func (a *headStarter) InLine()       { a.inLine <- struct{}{} }
func (a *headStarter) Dropped()      { a.dropped <- struct{}{} }

func (a *headStarter) HoldOff(time.Duration) time.Duration {
	if a.given.Load() {
		return time.Hour
	}
	return 0
}

func TestABusyReflectorSaysThatItRuns(t *testing.T) {
	t.Parallel()
	member, release := busyReflector(t)
	host := newHeadStarter()
	go func() {
		<-host.inLine
		release()
	}()
	caller := dialer(authority, pki.Host)
	caller.Adviser = host
	conn, err := caller.Dial(t.Context(), member, pki.Reflector, wire.HostProtocol)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestAHandshakeThatIsBrokenOffEndsTheHeadStart(t *testing.T) {
	t.Parallel()
	dying := must(net.Listen("tcp", "127.0.0.1:0"))
	defer dying.Close()
	host := newHeadStarter()
	caller := dialer(authority, pki.Host)
	caller.Adviser = host
	member := roster.Member{Name: "reflector-1", Addr: dying.Addr().String()}
	go caller.Maintain(t.Context(), member, pki.Reflector, wire.HostProtocol, slog.New(slog.DiscardHandler), nil)
	must(dying.Accept()).Close()
	select {
	case <-host.dropped:
	case <-time.After(10 * time.Second):
		t.Error("the host still holds off its other dials")
	}
}

func TestOnlyOneOfTheReflectorsThatReturnTogetherIsDialled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		host := newHeadStarter()
		redials := NewRedials()
		back := time.Now().Add(5 * time.Second)
		var connections atomic.Int32
		var dialers sync.WaitGroup
		for range 3 {
			dialers.Go(func() {
				b := backoff{adviser: host, redials: redials}
				for b.wait(ctx, errRefused, 0) {
					if time.Sleep(time.Millisecond); time.Now().After(back) {
						connections.Add(1)
						host.Reached()
					}
					b.endTurn()
				}
			})
		}
		dialers.Wait()
		if connections.Load() != 1 {
			t.Errorf("the host opened %d connections", connections.Load())
		}
	})
}

func TestBytesAreUnreadUntilTheyAreReceived(t *testing.T) {
	t.Parallel()
	e := must(Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1}))))
	defer e.Close()
	listener := e.Listener(wire.ControlProtocol, pki.Reflector)
	member := roster.Member{Name: "control-1", Addr: e.Addr().String()}
	near := NewConn(must(dialer(authority, pki.Reflector).Dial(t.Context(), member, pki.Control, wire.ControlProtocol)))
	defer near.Close()
	far := NewConn(must(listener.Accept()))
	far.Send(&wire.Keepalive{})
	for began := time.Now(); !near.HasUnread(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("a message that was sent never showed")
		}
	}
	must(near.Receive())
	if far.Close(); near.HasUnread() {
		t.Error("the message was received, and is still called unread")
	}
}
