package control

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/settings"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// In rollCallProtocol a control server dials another, which sends one SelfReport
// as JSON and hangs up. It shares nothing with the store, so it works when that does not.
const rollCallProtocol = "perch-rollcall/1"

// A presence is a control server's answer to a roll call.
type presence struct {
	api.ControlHealth
	Due route.Seq `json:"due"`
	// Checked says that it has passed its start-up check for a rollback.
	Checked bool `json:"checked"`
	// Uptime is how long its process has run.
	Uptime time.Duration `json:"uptime"`
}

// presence returns what this server answers to a roll call.
func (ch *checker) presence() presence {
	seq, now := ch.machine.seq(), time.Now()
	unreached := append(ch.unreached.lasting(controlsDialWithin, now), ch.undialled.lasting(controlsDialWithin, now)...)
	return presence{api.ControlHealth{
		Leader: ch.store.Leader(), Waiting: ch.store.Waiting(), Seq: uint64(seq),
		Reflectors: ch.fleet.status(seq).Reflectors, Unreached: unreached, Expires: ch.node.Expires(),
		Program: describeRelease(wire.OwnRelease(settings.Version())),
	}, ch.ages.due(time.Now()), ch.store.Checked(), time.Since(ch.started)}
}

// answerRollCalls answers the other control servers, until the listener is closed.
func (ch *checker) answerRollCalls(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			if members, _ := ch.node.Roster(); members.Removed(session.Peer(conn).Name) {
				return
			}
			// If either fails, the caller counts this server as down.
			_ = conn.SetWriteDeadline(time.Now().Add(answerLimit))
			_ = json.NewEncoder(conn).Encode(ch.presence())
		}()
	}
}

// callRoll asks every control server how it is.
func (ch *checker) callRoll(members roster.Members) []api.ControlHealth {
	ctx, cancel := context.WithTimeout(context.Background(), answerLimit)
	defer cancel()
	answers := make([]*presence, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() { answers[i] = ch.call(ctx, member) })
	}
	asking.Wait()

	var due route.Seq // by whoever is furthest, since this server may be the one that is behind
	for _, p := range answers {
		if p != nil {
			due = max(due, p.Due)
		}
	}
	controls := make([]api.ControlHealth, len(members))
	for i, p := range answers {
		c := &controls[i]
		if p != nil {
			*c = p.ControlHealth
		}
		c.Name, c.Address, c.API = members[i].Name, members[i].Addr, members[i].API
		switch {
		case p == nil:
			c.State = api.Down
		case c.Waiting != "":
			c.State = api.Waiting
		case c.Leader == "":
			c.State = api.Adrift
		case c.Seq < uint64(due):
			c.State = api.Behind
		default:
			c.State = api.Current
		}
	}
	return controls
}

// call asks one control server, which may be this one, how it is. It returns nil if that does not answer.
func (ch *checker) call(ctx context.Context, member roster.Member) *presence {
	if member.Name == ch.node.Name {
		return new(ch.presence())
	}
	conn, err := ch.dialer.Dial(ctx, member, pki.Control, rollCallProtocol)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var p presence
	p.Program = describeRelease(wire.FirstRelease) // unless the answer names another
	if json.NewDecoder(io.LimitReader(conn, 64<<10)).Decode(&p) != nil {
		return nil
	}
	return &p
}
