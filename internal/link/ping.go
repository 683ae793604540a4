package link

import (
	"context"
	"net"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/session"
)

// Ping is both the question and the answer. It is exported for net/rpc's sake.
type Ping struct {
	Version uint64         // of the sender's roster
	Roster  *roster.Roster // only if the other end's is older
	Refused bool           // calls will not be answered
}

func newPing(rosters roster.Holder, theirs uint64) Ping {
	r, _ := rosters.Roster()
	if r.Version > theirs {
		return Ping{Version: r.Version, Roster: &r}
	}
	return Ping{Version: r.Version}
}

func (p Ping) offer(rosters roster.Holder) error {
	if p.Roster == nil {
		return nil
	}
	return rosters.Offer(*p.Roster)
}

// A pinger answers the pings on one connection.
type pinger struct {
	conn    net.Conn
	peer    string
	member  bool
	rosters roster.Holder
}

func (p pinger) Ping(got Ping, reply *Ping) error {
	if r, _ := p.rosters.Roster(); !r.Removed(p.peer) {
		_ = got.offer(p.rosters) // if it is not saved, it is brought again after a restart
	}
	*reply = newPing(p.rosters, got.Version)
	reply.Refused = !p.member
	return p.conn.SetDeadline(time.Now().Add(abandonAfter))
}

// AskRoster returns a member's roster, which it gives even to a control server
// that is not in it. From a reflector, one that is not signed is an error.
func AskRoster(ctx context.Context, from session.Dialer, to roster.Member, role pki.Role, protocol string) (r roster.Roster, err error) {
	reply, err := askOnce[Ping](ctx, from, to, role, protocol, pingerName+".Ping", Ping{})
	if err != nil || reply.Roster == nil {
		return r, err
	}
	if role != pki.Control && node.VerifyRoster(from.Credentials, *reply.Roster) != nil {
		return r, node.ErrUnsigned
	}
	return *reply.Roster, nil
}

const strangersName = "Strangers"

// AskAsStranger calls a method that a member offers even to a control server that is not in its roster.
func AskAsStranger[R any](ctx context.Context, from session.Dialer, to roster.Member, role pki.Role, protocol, method string, request any) (R, error) {
	return askOnce[R](ctx, from, to, role, protocol, strangersName+"."+method, request)
}

func askOnce[R any](ctx context.Context, from session.Dialer, to roster.Member, role pki.Role, protocol, method string, request any) (reply R, err error) {
	conn, err := from.Dial(ctx, to, role, protocol)
	if err != nil {
		return reply, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(abandonAfter))
	err = newClient(conn, role).Call(method, request, &reply)
	return reply, err
}
