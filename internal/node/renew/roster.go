package renew

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// RosterProtocol has a control server write its roster, and hang up. It is for a
// host whose reflectors have all been replaced, or cannot tell it of a new one.
const RosterProtocol = "perch-roster/1"

const (
	maxRoster   = 1 << 20
	rosterLimit = time.Second
)

// ServeRoster answers hosts until ctx ends.
func ServeRoster(ctx context.Context, endpoint *session.Endpoint, dir *node.Dir) {
	listener := endpoint.Listener(RosterProtocol, pki.Host)
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(rosterLimit))
			members, _ := dir.Roster()
			_, _ = conn.Write(node.EncodeRoster(members)) // the host asks again
		}()
	}
}

// AskRoster returns the roster of one control server, if its signature is good.
func AskRoster(ctx context.Context, dialer session.Dialer, server roster.Member) (members roster.Roster, err error) {
	conn, err := dialer.Dial(ctx, server, pki.Control, RosterProtocol)
	if err != nil {
		return members, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(rosterLimit))
	if err := json.NewDecoder(io.LimitReader(conn, maxRoster)).Decode(&members); err != nil {
		return members, err
	}
	return members, errors.Join(members.Check(), node.VerifyRoster(dialer.Credentials, members))
}
