package store

import (
	"context"
	"errors"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
)

var (
	errNotLeading = errors.New("this server does not lead")
	errRosterLost = errors.New("the log lacks a roster that was committed")
	errWentBack   = errors.New("this server went back to an old disk and an old roster, and carried on apart from the cluster. " +
		"Its log has been moved to " + asideDir + "/: start it again, and it will catch up")
)

// steward is the leader's standing duty to the roster. It finishes what another
// leader left halfway, and lets members count once they have caught up.
func (n *node) steward() {
	var earlier guard.Position // applied one round ago
	for ; sleep(n.ctx, watchEvery); earlier = n.store.machine.position() {
		n.store.rememberRemoved(n.store.Roster())
		n.store.passOnConsent(n.ctx)
		if n.raft.State() != raft.Leader || n.store.withholdsRoster() {
			continue
		}
		mark, latest := n.disk.seated()
		ready := n.readyToEnter(latest.Roster, earlier, withoutConsent)
		if ready == nil {
			ready = n.readyToLeaveAgain(latest.Roster)
		}
		undone := halfway(latest.Roster) != nil || latest.stray() != "" || overriddenSince(mark, latest)
		if ready == nil && !undone && latest.Version >= n.store.Roster().Version {
			continue
		}
		// Whatever fails here is found undone in the next round, or by the next leader.
		_, _ = n.reseat(n.ctx, func(r roster.Roster) (*seat, error) {
			if r.Version != latest.Version {
				return nil, nil
			}
			return ready, nil
		})
	}
}

// readyToEnter returns the next seat of a joining member that has come as
// far as a position, unless the cluster could not commit once that member counts.
func (n *node) readyToEnter(r roster.Roster, at guard.Position, operator consent) *seat {
	for _, s := range seatsOf(r) {
		if l := n.store.mesh.Named(s.Name); seatOf[s.State] != guard.Out || l == nil || !l.Up() {
			continue
		}
		s.State = roster.Entering
		c := n.store.convene(with(r, s))
		present := c.attendance(n.ctx)
		if s.Role == pki.Reflector && operator == withoutConsent && n.store.convene(r).lacksEveryWitness(present) {
			continue
		}
		if present[s.Name].Whole && !present[s.Name].Last.Before(at) && c.works(present) {
			return &s
		}
	}
	return nil
}

// readyToLeaveAgain returns the next seat of a server whose removal an override has undone, if it can be done without.
func (n *node) readyToLeaveAgain(r roster.Roster) *seat {
	for _, m := range r.Controls {
		if _, gone := n.store.gone.Load(m.Name); gone {
			if next, err := n.planRemoval(n.ctx, r, m.Name); err == nil {
				return next
			}
		}
	}
	return nil
}

// halfway returns the last step of the member that is entering or leaving, if any.
func halfway(r roster.Roster) *seat {
	seats := seatsOf(r)
	i := slices.IndexFunc(seats, func(s seat) bool { return seatOf[s.State] == guard.Half })
	if i < 0 {
		return nil
	}
	next := seats[i]
	switch next.State {
	case roster.Entering:
		next.State = roster.Full
	case roster.Leaving:
		next.Removed = true
	}
	return &next
}

// reseat changes one seat after another until plan asks for no more, and returns
// the roster. Plan sees only rosters that are committed, and have nobody halfway.
func (n *node) reseat(ctx context.Context, plan func(roster.Roster) (*seat, error)) (roster.Roster, error) {
	select {
	case n.changing <- struct{}{}:
		defer func() { <-n.changing }()
	case <-ctx.Done():
		return roster.Roster{}, ctx.Err()
	}
	for {
		known := n.store.Roster()
		mark, latest := n.disk.seated()
		// Raft's word that a roster is committed will not do: a single server gives
		// it before the second has been asked. An entry behind it passes the gate.
		err := n.await(ctx, func() error {
			if n.store.append(blank(mark.Term)).Fate != saved {
				return errNotLeading
			}
			return nil
		})
		if _, now := n.disk.seated(); err != nil || now != latest || n.store.withholdsRoster() {
			return roster.Roster{}, errNotLeading
		}

		var step func() raft.IndexFuture
		switch next, stray := halfway(latest.Roster), latest.stray(); {
		case overriddenSince(mark, latest): // rosters may have been given up, and must yield to this one
			again := afterOverride(latest.Roster, known, EpochOf(mark.Term))
			step = func() raft.IndexFuture { return n.raft.AddNonvoter(rosterID, rosterAddress(again), latest.index, 0) }
		case known.Version > latest.Version:
			n.stopIfWentBack() // whose reason, being the first, would stand
			n.stop(errRosterLost)
			return roster.Roster{}, errRosterLost
		case next != nil && next.Removed && next.Name == n.store.name:
			n.store.HandOver() // see gate.follower
			return roster.Roster{}, errNotLeading
		case stray != "":
			step = func() raft.IndexFuture { return n.appendStray(latest, stray) }
		default:
			if next == nil {
				if next, err = plan(latest.Roster); next == nil {
					return latest.Roster, err
				}
			}
			step = func() raft.IndexFuture { return n.appendSeat(latest, *next) }
		}
		if err := n.await(ctx, func() error { return step().Error() }); err != nil {
			return roster.Roster{}, err
		}
	}
}

// appendSeat changes a seat. Raft refuses, here and below, if another change has come between.
func (n *node) appendSeat(latest *seating, s seat) raft.IndexFuture {
	n.store.logger.Info("changing the roster", "member", s.Name, "state", s.describe(), "version", latest.Version+1)
	id, after := raft.ServerID(s.Name), latest.index
	switch {
	case s.Role == pki.Control && s.State == roster.Entering:
		return n.raft.AddVoter(id, raft.ServerAddress(id), after, 0)
	case s.Removed && latest.Controls.Counted().Index(s.Name) >= 0:
		return n.raft.RemoveServer(id, after, 0)
	default:
		return n.raft.AddNonvoter(rosterID, rosterAddress(with(latest.Roster, s)), after, 0)
	}
}

// stray returns a control server without a vote that only one of Raft and the
// roster has, or "".
func (s *seating) stray() string {
	for _, m := range slices.Concat(s.Controls, s.RemovedControls) {
		if inRaft := indexOf(s.configuration, m.Name) >= 0; inRaft == s.Removed(m.Name) {
			return m.Name
		}
	}
	return ""
}

// appendStray has Raft begin, or cease, to send its log to a server without a vote.
func (n *node) appendStray(latest *seating, name string) raft.IndexFuture {
	if latest.Removed(name) {
		return n.raft.RemoveServer(raft.ServerID(name), latest.index, 0)
	}
	return n.raft.AddNonvoter(raft.ServerID(name), raft.ServerAddress(name), latest.index, 0)
}

func (s seat) describe() string {
	switch {
	case s.Removed:
		return "removed"
	case s.State == roster.Full:
		return "full"
	}
	return string(s.State)
}

// await does not outlast the node, as some of Raft's futures do.
func (n *node) await(ctx context.Context, job func() error) error {
	done := make(chan error, 1)
	go func() { done <- job() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return errStopped
	}
}

func overriddenSince(mark guard.Mark, latest *seating) bool {
	return EpochOf(mark.Term) > EpochOf(latest.Version)
}

// stopIfWentBack catches a server that has started as a cluster of one, and then
// hears of a roster that it never made. Its log may have the same terms as the
// cluster's with other entries, which Raft could not tell apart.
func (n *node) stopIfWentBack() (stopped bool) {
	if _, latest := n.disk.seated(); n.floor.Load() != nil || !n.aloneIn(latest.Roster) {
		return false
	}
	known := n.store.Roster() // first, for the log is ahead of it
	mark, latest := n.disk.seated()
	switch {
	case !n.aloneIn(latest.Roster) || known.Version <= latest.Version || overriddenSince(mark, latest):
		return false
	case n.aloneIn(known) || known.Controls.Index(n.store.name) < 0: // nobody would refill it, so its log stays
		n.stop(errRosterLost)
	default:
		n.store.forks.strayed.Store(true)
		n.stop(errWentBack)
	}
	return true
}

func (n *node) aloneIn(r roster.Roster) bool {
	return len(r.Controls) > 0 && !slices.ContainsFunc(r.Controls, func(m roster.Member) bool {
		return m.Name != n.store.name && m.State != roster.Joining
	})
}
