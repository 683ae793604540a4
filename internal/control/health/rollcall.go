package health

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/settings"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// In RollCallProtocol a control server dials another, which sends one SelfReport
// as JSON and hangs up. It shares nothing with the store, so it works when that does not.
const RollCallProtocol = "perch-rollcall/1"

// A SelfReport is a control server's answer to a roll call.
type SelfReport struct {
	api.ControlHealth
	Due route.Seq `json:"due"`
	// Checked says that it has passed its start-up check for a rollback.
	Checked bool `json:"checked"`
	// Uptime is how long its process has run.
	Uptime time.Duration `json:"uptime"`
}

// SelfReport returns what this server answers to a roll call.
func (ch *Checker) SelfReport() SelfReport {
	seq, now := ch.machine.Seq(), time.Now()
	unreached := append(ch.unreached.lasting(ControlsDialWithin, now), ch.undialled.lasting(ControlsDialWithin, now)...)
	return SelfReport{api.ControlHealth{
		Leader: ch.log.Leader(), Waiting: ch.log.Waiting(), Seq: uint64(seq),
		Reflectors: ch.fleet.Reflectors(), Unreached: unreached, Expires: ch.node.Expires(),
		Program: fleet.DescribeRelease(wire.OwnRelease(settings.Version())),
	}, ch.seqTimes.due(time.Now()), ch.log.Checked(), time.Since(ch.started)}
}

// AnswerRollCalls answers the other control servers, until the listener is closed.
func (ch *Checker) AnswerRollCalls(listener net.Listener) {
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
			_ = conn.SetWriteDeadline(time.Now().Add(AnswerLimit))
			_ = json.NewEncoder(conn).Encode(ch.SelfReport())
		}()
	}
}

// callRoll asks every control server how it is.
func (ch *Checker) callRoll(members roster.Members) []api.ControlHealth {
	ctx, cancel := context.WithTimeout(context.Background(), AnswerLimit)
	defer cancel()
	answers := make([]*SelfReport, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() { answers[i] = ch.AskServer(ctx, member) })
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

// AskServer asks one control server, which may be this one, how it is. It returns nil if that does not answer.
func (ch *Checker) AskServer(ctx context.Context, member roster.Member) *SelfReport {
	if member.Name == ch.node.Name {
		return new(ch.SelfReport())
	}
	conn, err := ch.dialer.Dial(ctx, member, pki.Control, RollCallProtocol)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var p SelfReport
	if json.NewDecoder(io.LimitReader(conn, 64<<10)).Decode(&p) != nil {
		return nil
	}
	return &p
}
