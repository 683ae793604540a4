package host

import (
	"cmp"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// lostAfter is how long a host goes without any session before it asks for help.
const lostAfter = 5 * time.Second

// serve runs one session with a reflector, through the edge with an id or speaker.Direct.
// It returns nil if the session has ended only because the host has a better one.
func (a *agent) serve(conn *session.Conn, reflector, edge uint32) (err error) {
	conn.SmallRecords = true
	m, err := a.awaitProof(conn, reflector)
	if err != nil {
		return err
	}
	var link wire.Link
	a.step(func(now time.Duration) {
		link = a.outbox.Link(conn)
		a.speaker.ConnectVia(reflector, edge, link, now)
	})
	conn.Arriving = func(left time.Duration) {
		a.step(func(now time.Duration) {
			if a.speaker.Uses(reflector, link) {
				a.speaker.Arriving(reflector, left, now)
			}
		})
	}
	defer a.step(func(now time.Duration) {
		if a.speaker.Uses(reflector, link) {
			a.speaker.Disconnect(reflector, now)
		} else if a.speaker.HasSession(reflector) || edge == speaker.Direct && a.speaker.IsFallback(reflector) {
			err = nil
		}
		if edge != speaker.Direct {
			a.feedWatch.wake() // the direct dial may now be due
		}
	})
	for ; ; m = nil {
		if m == nil {
			if m, err = conn.Receive(); err != nil {
				return err
			}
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
			if a.speaker.Uses(reflector, link) { // or else the speaker has ended the session, and Receive is about to fail
				err = a.receive(reflector, m, now)
			}
		})
		if err != nil {
			conn.Abort(err)
			return err
		}
		a.plane.Follow()
	}
}

// awaitProof returns a new connection's first message, if the host has a session with that reflector by another path.
// That session goes on until the new one is known to work. A reflector speaks first, with its roster.
func (a *agent) awaitProof(conn *session.Conn, reflector uint32) (wire.Message, error) {
	var hasSession bool
	a.step(func(time.Duration) { hasSession = a.speaker.HasSession(reflector) })
	if !hasSession {
		return nil, nil
	}
	conn.Flush() // which takes up an edge's offer of a session
	defer time.AfterFunc(liveness.Silence, conn.Close).Stop()
	return conn.Receive()
}

// receive gives the speaker a message, and keeps the node's directory in step with it.
func (a *agent) receive(reflector uint32, m wire.Message, now time.Duration) error {
	wasReady := a.speaker.Ready()
	rosterVersion := a.speaker.Roster().Version
	podVersion := a.speaker.Pod().Version
	a.heardAt = now
	a.lost = false
	if err := cmp.Or(a.verifyRoster(m), a.verifyPod(m)); err != nil {
		return err
	}
	err := a.speaker.Receive(reflector, m, now)
	if !wasReady && a.speaker.Ready() {
		a.Logger.Info("ready", "cursor", a.table.Cursor(), "after", now, "cache", cmp.Or(a.speaker.CacheOutcome(), "none"))
	}
	if members := a.speaker.Roster(); members.Version != rosterVersion {
		a.saveRoster(members)
	}
	if pod := a.speaker.Pod(); pod.Version != podVersion {
		a.savePod(pod)
	}
	return err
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
