package link

import (
	"context"
	"errors"
	"io"
	"net"
	"net/rpc"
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

// Serve answers the calls of the roster's control servers until ctx ends. The
// service's methods have the form that net/rpc asks for, and run concurrently.
//
// Any other control server may only ping. That is how one that was removed
// learns of it, and how one that is new to this node brings the roster with it.
func Serve(ctx context.Context, ep *session.Endpoint, rosters roster.Holder, protocol string, service any) {
	accept(ctx, ep, rosters, protocol, func(conn net.Conn, member bool) {
		server := rpc.NewServer()
		err := server.RegisterName(pingerName, pinger{conn, session.Peer(conn).Name, member, rosters})
		if member {
			err = errors.Join(err, server.RegisterName(serviceName, service))
		}
		if err != nil {
			panic("link: the service has no methods that can be called")
		}
		server.ServeConn(conn)
	})
}

// Greeting is a ping, and its answer. It is exported for net/rpc's sake.
type Greeting struct {
	Version uint64         // of the sender's roster
	Roster  *roster.Roster // only if the other end's is older
	Refused bool           // calls will not be answered
}

func greet(rosters roster.Holder, theirs uint64) Greeting {
	r, _ := rosters.Roster()
	if r.Version > theirs {
		return Greeting{Version: r.Version, Roster: &r}
	}
	return Greeting{Version: r.Version}
}

func (g Greeting) offer(rosters roster.Holder) {
	if g.Roster != nil {
		_ = rosters.Offer(*g.Roster) // if it is not saved, it is brought again after a restart
	}
}

type pinger struct {
	conn    net.Conn
	peer    string
	member  bool
	rosters roster.Holder
}

func (p pinger) Ping(g Greeting, reply *Greeting) error {
	if r, _ := p.rosters.Roster(); !r.Removed(p.peer) {
		g.offer(p.rosters)
	}
	*reply = greet(p.rosters, g.Version)
	reply.Refused = !p.member
	return p.conn.SetDeadline(time.Now().Add(abandonAfter))
}

// ServeDetours joins other control servers to any member that the mesh has a
// link to, until the mesh ends. A detour opens with that member's name, behind
// one byte of length.
func (m *Mesh) ServeDetours() {
	accept(m.ctx, m.ep, m.rosters, detourProtocol, func(from net.Conn, member bool) {
		var length [1]byte
		if _, err := io.ReadFull(from, length[:]); err != nil || !member {
			return
		}
		name := make([]byte, length[0])
		_, err := io.ReadFull(from, name)
		target := m.Named(string(name))
		if err != nil || target == nil {
			return
		}
		dialing, cancel := context.WithTimeout(m.ctx, deadAfter)
		defer cancel()
		to, err := m.dial(dialing, target)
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
// A connection ends when its peer becomes a member, or ceases to be one.
func accept(ctx context.Context, ep *session.Endpoint, rosters roster.Holder, protocol string, handle func(conn net.Conn, member bool)) {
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
			peer := session.Peer(conn).Name
			isMember := func(r roster.Roster) bool { return r.Controls.Index(peer) >= 0 }
			r, _ := rosters.Roster()
			member := isMember(r)
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			go func() {
				roster.Await(ctx, rosters, func(r roster.Roster) bool { return isMember(r) != member })
				conn.Close()
			}()
			conn.SetDeadline(time.Now().Add(abandonAfter))
			handle(conn, member)
		})
	}
}

// AskRoster returns a member's roster, which it gives even to a control server
// that is not in it.
func AskRoster(ctx context.Context, from session.Dialer, to roster.Member, role pki.Role, protocol string) (r roster.Roster, err error) {
	conn, err := from.Dial(ctx, to, role, protocol)
	if err != nil {
		return r, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(abandonAfter))
	var reply Greeting
	if err = rpc.NewClient(conn).Call(pingerName+".Ping", Greeting{}, &reply); reply.Roster != nil {
		r = *reply.Roster
	}
	return r, err
}
