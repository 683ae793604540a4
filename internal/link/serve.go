package link

import (
	"context"
	"io"
	"net"
	"net/rpc"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/session"
)

const (
	serviceName    = "Service"
	pingerName     = "Link"
	detourProtocol = "perch-detour/1"
	// abandonAfter frees a connection whose caller has vanished.
	abandonAfter = 10 * time.Second
)

// Serve answers control servers' calls until ctx ends. The service's methods
// have the form that net/rpc asks for, and run concurrently.
func Serve(ctx context.Context, ep *session.Endpoint, protocol string, service any) {
	accept(ctx, ep, protocol, func(conn net.Conn) {
		server := rpc.NewServer()
		if server.RegisterName(serviceName, service) != nil || server.RegisterName(pingerName, pinger{conn}) != nil {
			panic("link: the service has no methods that can be called")
		}
		server.ServeConn(conn)
	})
}

type pinger struct{ conn net.Conn }

func (p pinger) Ping(bool, *bool) error { return p.conn.SetDeadline(time.Now().Add(abandonAfter)) }

// ServeDetours joins other control servers to any of the targets, until ctx
// ends. A detour opens with the target's name, behind one byte of length.
func ServeDetours(ctx context.Context, ep *session.Endpoint, targets []Target) {
	accept(ctx, ep, detourProtocol, func(from net.Conn) {
		var length [1]byte
		if _, err := io.ReadFull(from, length[:]); err != nil {
			return
		}
		name := make([]byte, length[0])
		_, err := io.ReadFull(from, name)
		i := slices.IndexFunc(targets, func(t Target) bool { return t.Name == string(name) })
		if err != nil || i < 0 {
			return
		}
		dialing, cancel := context.WithTimeout(ctx, deadAfter)
		defer cancel()
		to, err := ep.Dial(dialing, targets[i].Member, targets[i].Role, targets[i].Protocol)
		if err != nil {
			return
		}
		go pipe(from, to)
		pipe(to, from)
	})
}

func dialDetour(ctx context.Context, ep *session.Endpoint, relay roster.Member, target string) (net.Conn, error) {
	conn, err := ep.Dial(ctx, relay, pki.Control, detourProtocol)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Write(append([]byte{byte(len(target))}, target...)); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// pipe copies until either end fails or falls silent.
func pipe(to, from net.Conn) {
	defer to.Close()
	for buf := make([]byte, 16<<10); ; {
		from.SetDeadline(time.Now().Add(abandonAfter))
		n, readErr := from.Read(buf)
		if _, err := to.Write(buf[:n]); err != nil || readErr != nil {
			return
		}
	}
}

// accept handles each connection, and returns once ctx and all of them have ended.
func accept(ctx context.Context, ep *session.Endpoint, protocol string, handle func(net.Conn)) {
	listener := ep.Listener(protocol, pki.Control)
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		handlers.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			conn.SetDeadline(time.Now().Add(abandonAfter))
			handle(conn)
		})
	}
}
