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

// In rollCallProtocol a control server dials another, which sends one presence
// as JSON and hangs up. It shares nothing with the store, so it works when that does not.
const rollCallProtocol = "perch-rollcall/1"

// A presence is a control server's word on itself.
type presence struct {
	api.ControlHealth
	Due route.Seq `json:"due"`
	// Checked says that it has passed its start-up check for a rollback.
	Checked bool `json:"checked"`
	// Uptime is how long its process has run.
	Uptime time.Duration `json:"uptime"`
}

func (s *server) presence() presence {
	seq, now := s.machine.seq(), time.Now()
	unreached := append(s.unreached.lasting(controlsDialWithin, now), s.undialled.lasting(controlsDialWithin, now)...)
	return presence{api.ControlHealth{
		Leader: s.store.Leader(), Waiting: s.store.Waiting(), Seq: uint64(seq),
		Reflectors: s.fleet.status(seq).Reflectors, Unreached: unreached, Expires: s.cfg.Node.Expires(),
		Program: describeRelease(wire.OwnRelease(settings.Version())),
	}, s.ages.due(time.Now()), s.store.Checked(), time.Since(s.started)}
}

// answerRollCalls returns when the listener is closed.
func (s *server) answerRollCalls(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			if members, _ := s.cfg.Node.Roster(); members.Removed(session.Peer(conn).Name) {
				return
			}
			// If either fails, the caller counts this server as down.
			_ = conn.SetWriteDeadline(time.Now().Add(answerLimit))
			_ = json.NewEncoder(conn).Encode(s.presence())
		}()
	}
}

// callRoll asks every control server how it is.
func (s *server) callRoll(members roster.Members) []api.ControlHealth {
	ctx, cancel := context.WithTimeout(context.Background(), answerLimit)
	defer cancel()
	answers := make([]*presence, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() { answers[i] = s.call(ctx, member) })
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
		switch c.Name, c.Address, c.API = members[i].Name, members[i].Addr, members[i].API; {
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

// call returns nil if the server does not answer.
func (s *server) call(ctx context.Context, member roster.Member) *presence {
	if member.Name == s.name {
		return new(s.presence())
	}
	conn, err := s.dialer.Dial(ctx, member, pki.Control, rollCallProtocol)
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
