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
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// RosterProtocol has a control server write its roster, then a host's pod, and hang up. It is for
// a host or an edge whose reflectors have all been replaced, or cannot tell it of a change.
const RosterProtocol = "perch-roster/1"

const (
	maxRoster   = 1 << 20
	rosterLimit = time.Second
)

// ServeRoster answers hosts and edges until ctx ends.
func ServeRoster(ctx context.Context, endpoint *session.Endpoint, dir *node.Dir, podOf PodOf) {
	listener := endpoint.Listener(RosterProtocol, pki.Host, pki.Edge)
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
			_, _ = conn.Write(node.EncodeRoster(members)) // the caller asks again
			if peer := session.Peer(conn); peer.Role == pki.Host {
				_ = json.NewEncoder(conn).Encode(podOf(route.HostID(peer.ID)))
			}
		}()
	}
}

// AskRoster returns the roster of one control server, if its signature is good. It also returns the
// caller's pod, if that is a host's and has a good signature, and otherwise the zero one.
func AskRoster(ctx context.Context, dialer session.Dialer, server roster.Member) (members roster.Roster, pod roster.Pod, err error) {
	conn, err := dialer.Dial(ctx, server, pki.Control, RosterProtocol)
	if err != nil {
		return members, pod, err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(rosterLimit))
	answer := json.NewDecoder(io.LimitReader(conn, maxRoster))
	if err := answer.Decode(&members); err != nil {
		return members, pod, err
	}
	if answer.Decode(&pod) != nil || node.VerifyPod(dialer.Credentials, pod) != nil {
		pod = roster.Pod{}
	}
	return members, pod, errors.Join(members.Check(), node.VerifyRoster(dialer.Credentials, members))
}
