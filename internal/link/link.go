// Package link carries calls from a control server to another, or to a witness.
//
// A link is one connection that many calls share. It proves itself with pings,
// because TCP takes minutes to notice a silent cut and many seconds to recover
// from one. While the direct path is down it takes a detour through another
// control server, so one cut pair of machines is no fault at all to its users.
package link

import (
	"context"
	"errors"
	"net"
	"net/rpc"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/session"
)

const (
	pingEvery = 100 * time.Millisecond
	// deadAfter is how long a ping or a dial may take. It is below the second
	// that TCP waits before it repeats a lost SYN.
	deadAfter = 700 * time.Millisecond
	// A detour is tried less often than the direct path, which costs no
	// handshake while the target is dead.
	redialDirect = 50 * time.Millisecond
	redialDetour = 250 * time.Millisecond
	// linger lets the calls on a detour finish once the direct path is back.
	linger = time.Second
)

// ErrDown means that a call was certainly not sent. After any other error it
// may have been carried out.
var ErrDown = errors.New("no connection")

// Target is the far end of a link.
type Target struct {
	roster.Member
	Role     pki.Role
	Protocol string
}

// Link is a connection to one target, kept up for as long as its context lasts.
type Link struct {
	Name string // the target's
	// paths has the direct path, then the detours. Each is nil while it is down.
	paths []atomic.Pointer[rpc.Client]
}

// Open starts to connect. The servers in via must run [ServeDetours].
func Open(ctx context.Context, ep *session.Endpoint, to Target, via roster.Members) *Link {
	l := &Link{Name: to.Name, paths: make([]atomic.Pointer[rpc.Client], 1+len(via))}
	go l.keep(ctx, 0, redialDirect, func(ctx context.Context) (net.Conn, error) {
		return ep.Dial(ctx, to.Member, to.Role, to.Protocol)
	})
	for i, relay := range via {
		if relay.Name != to.Name {
			go l.keep(ctx, 1+i, redialDetour, func(ctx context.Context) (net.Conn, error) {
				return dialDetour(ctx, ep, relay, to.Name)
			})
		}
	}
	return l
}

// Direct returns the same link without its detours.
func (l *Link) Direct() *Link { return &Link{l.Name, l.paths[:1]} }

func (l *Link) client() *rpc.Client {
	for i := range l.paths {
		if c := l.paths[i].Load(); c != nil {
			return c
		}
	}
	return nil
}

// Call calls a method of the service that the target passed to [Serve]. It does
// not wait for a link that is down.
func Call[Reply any](ctx context.Context, l *Link, method string, args any) (reply Reply, err error) {
	client := l.client()
	if client == nil || ctx.Err() != nil {
		return reply, ErrDown
	}
	late := new(Reply) // may be written after we have given up
	select {
	case call := <-client.Go(serviceName+"."+method, args, late, make(chan *rpc.Call, 1)).Done:
		if call.Error == rpc.ErrShutdown {
			return reply, ErrDown
		}
		return *late, call.Error
	case <-ctx.Done():
		return reply, ctx.Err()
	}
}

// keep holds one path up for as long as it is wanted.
func (l *Link) keep(ctx context.Context, path int, redial time.Duration, dial func(context.Context) (net.Conn, error)) {
	wanted := func() bool { return path == 0 || l.paths[0].Load() == nil }
	for ; ctx.Err() == nil; time.Sleep(redial) {
		if !wanted() {
			continue
		}
		dialing, cancel := context.WithTimeout(ctx, deadAfter)
		conn, err := dial(dialing)
		cancel()
		if err == nil {
			l.use(ctx, path, conn, wanted)
		}
	}
}

// use offers a connection to callers until it fails a ping.
func (l *Link) use(ctx context.Context, path int, conn net.Conn, wanted func() bool) {
	// The client itself is never closed, only its connection. That way
	// rpc.ErrShutdown is returned for no call that was sent.
	client := rpc.NewClient(conn)
	hangUp := func() {
		l.paths[path].CompareAndSwap(client, nil)
		go conn.Close() // saying goodbye can block
	}
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	for lastWanted := time.Now(); time.Since(lastWanted) < linger; time.Sleep(pingEvery) {
		conn.SetDeadline(time.Now().Add(pingEvery + deadAfter))
		if client.Call(pingerName+".Ping", true, new(bool)) != nil {
			return
		}
		l.paths[path].Store(client)
		if wanted() {
			lastWanted = time.Now()
		}
	}
}
