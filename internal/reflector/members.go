package reflector

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// followRoster gives the relay each roster that the node hears of, until the
// loop ends or the reflector has been removed.
func (l *loop) followRoster(config Config) error {
	for {
		members, changed := config.Node.Roster()
		if !members.Reflectors.Has(config.Node.Name, config.Node.ID) {
			return fmt.Errorf("%s has been %w: to use this machine again, join it afresh under a new name", config.Node.Name, node.ErrRemoved)
		}
		config.Logger.Info("following the roster", "version", members.Version, "controls", members.Controls.String(), "reflectors", members.Reflectors.String())
		l.post(l.urgent, event{do: func() { l.relay.SetRoster(members, l.now()) }})
		select {
		case <-changed:
		case <-l.ctx.Done():
			return nil
		}
	}
}

// dial keeps a session with each control server, or with the peers whose names
// sort after this reflector's: of each pair, one dials.
func (l *loop) dial(config Config, dialer session.Dialer, role pki.Role, protocol string) {
	session.Follow(l.ctx, func() (roster.Members, <-chan struct{}) {
		members, changed := config.Node.Roster()
		if role == pki.Control {
			return members.Controls, changed
		}
		return slices.DeleteFunc(slices.Clone(members.Reflectors), func(m roster.Member) bool { return m.Name <= config.Node.Name }), changed
	}, func(listed context.Context, m roster.Member) {
		dialer.Maintain(listed, m, role, protocol, config.Logger, l.serve)
	})
}

// servePeer runs a session that another reflector has dialled. One that is
// refused is told the roster, from which it sees whether it has been removed.
func (l *loop) servePeer(config Config, conn *session.Conn) {
	defer context.AfterFunc(l.ctx, conn.Close)()
	if members, _ := config.Node.Roster(); !members.Reflectors.Has(conn.Peer.Name, conn.Peer.ID) {
		conn.Send(&wire.Roster{Roster: members})
		conn.Abort(members.Lacks(conn.Peer.Name))
		return
	}
	l.serve(conn)
}
