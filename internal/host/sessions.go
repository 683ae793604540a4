package host

import (
	"context"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// lostAfter is how long a host goes without any session before it asks for help.
const lostAfter = 5 * time.Second

// dial keeps a session with every reflector of the roster, until ctx ends.
func (a *agent) dial(ctx context.Context, dialer session.Dialer) {
	dialer.Adviser = a
	dialer.Redials = session.NewRedials()
	session.Follow(ctx, func() (roster.Members, <-chan struct{}) {
		members, changed := a.Node.Roster()
		return members.Reflectors, changed
	}, func(listed context.Context, reflector roster.Member) {
		dialer.Maintain(listed, reflector, pki.Reflector, wire.HostProtocol, a.Logger, a.serve)
	})
}

// serve runs one session with a reflector.
func (a *agent) serve(conn *session.Conn) error {
	reflector := conn.Peer.ID
	conn.SmallRecords = true
	conn.Arriving = func() { a.step(func(now time.Duration) { a.speaker.Arriving(reflector, now) }) }
	a.step(func(now time.Duration) { a.speaker.Connect(reflector, a.outbox.Link(conn), now) })
	defer a.step(func(now time.Duration) { a.speaker.Disconnect(reflector, now) })
	for {
		m, err := conn.Receive()
		if err != nil {
			return err
		}
		switch m := m.(type) {
		case *wire.Query:
			conn.Send(a.answer(m))
			continue
		case *wire.PingRequest:
			a.ping(conn, m)
			continue
		}
		a.step(func(now time.Duration) {
			wasReady, had := a.speaker.Ready(), a.speaker.Roster().Version
			a.heardAt, a.lost = now, false
			err = a.verifyRoster(m)
			if err != nil {
				return
			}
			err = a.speaker.Receive(reflector, m, now)
			if !wasReady && a.speaker.Ready() {
				a.Logger.Info("ready", "cursor", a.table.Cursor(), "after", now)
			}
			if members := a.speaker.Roster(); members.Version != had {
				a.saveRoster(members)
			}
		})
		if err != nil {
			conn.Abort(err)
			return err
		}
		a.plane.Follow()
	}
}

// Reached implements session.Adviser.
func (a *agent) Reached() (first bool) {
	a.step(func(now time.Duration) {
		a.reachedAt = now
		first = a.speaker.Reached(now)
	})
	return first
}

// InLine implements session.Adviser.
func (a *agent) InLine() { a.step(func(time.Duration) { a.speaker.InLine() }) }

// Dropped implements session.Adviser.
func (a *agent) Dropped() {
	a.step(func(time.Duration) {
		a.speaker.Dropped()
		a.feedWatch.wake()
	})
}

// Fed implements session.Adviser.
func (a *agent) Fed() (fed bool) {
	a.step(func(now time.Duration) { fed = a.speaker.Fed(now) })
	return fed
}

// HoldOff implements session.Adviser.
func (a *agent) HoldOff(backoff time.Duration) (wait time.Duration) {
	a.step(func(now time.Duration) { wait = a.speaker.HoldOff(backoff, now) })
	return wait
}

// HasFeed implements session.Adviser.
func (a *agent) HasFeed() (has bool) {
	a.step(func(time.Duration) { has = a.speaker.HasFeed() })
	return has
}

// Changed implements session.Adviser.
func (a *agent) Changed() (changed <-chan struct{}) {
	a.step(func(time.Duration) { changed = a.feedWatch.channel() })
	return changed
}

// feedWatch wakes the dials that are waiting, when the host gains or loses its feed.
type feedWatch struct {
	fed, hasFeed bool
	waiters      chan struct{} // nil while nobody waits
}

func (w *feedWatch) channel() <-chan struct{} {
	if w.waiters == nil {
		w.waiters = make(chan struct{})
	}
	return w.waiters
}

func (w *feedWatch) wake() {
	if w.waiters != nil {
		close(w.waiters)
		w.waiters = nil
	}
}

func (w *feedWatch) update(fed, hasFeed bool) {
	if fed != w.fed || hasFeed != w.hasFeed {
		w.wake()
	}
	w.fed = fed
	w.hasFeed = hasFeed
}

// verifyRoster refuses a message that has a newer roster without a good signature.
func (a *agent) verifyRoster(m wire.Message) error {
	offer, ok := m.(*wire.Roster)
	if !ok || offer.Version <= a.speaker.Roster().Version {
		return nil
	}
	if err := a.Node.VerifyRoster(offer.Roster); err != nil {
		return session.Refusal(err.Error()) // which is logged even during an outage
	}
	return nil
}

// saveRoster puts a roster that the speaker has taken in the node's directory,
// from where dial has it. The feed does not wait for the disk.
func (a *agent) saveRoster(members roster.Roster) {
	a.Logger.Info("the roster has changed", "version", members.Version, "reflectors", members.Reflectors.String())
	a.Node.OfferAhead(members, a.Logger)
}

// checkLost says, once for each outage, that no reflector answers.
func (a *agent) checkLost(now time.Duration) {
	if !a.lost && now-a.heardAt >= lostAfter {
		a.lost = true
		a.Logger.Error("no reflector answers, so this host's table stands still. Check the network, and 'perch status'. "+
			"If all of these reflectors have been replaced, and this host reaches none of the control servers that it knows, copy "+node.RosterFile+" from a control server's node directory, and restart this host",
			"reflectors", a.speaker.Roster().Reflectors.String(), "roster", filepath.Join(a.Node.Path, node.RosterFile))
	}
}
