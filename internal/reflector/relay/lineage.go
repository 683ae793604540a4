package relay

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// history is a reflector's part in noticing a rollback of the servers' disks: see
// package lineage. It knows which history the intent belongs to, keeps that from
// hosts that hold another, and passes their claims to the control servers.
type history struct {
	lineage.Follower
	announcement *lineage.Announcement // of the Follower; nil until there is one
	claims       lineage.Claims
	told         wire.ClaimsSent // what every control server was last told
	halt         *wire.Halt      // the latest; nil if there was none

	save    func(route.Checkpoint) // may be nil
	saved   route.Checkpoint
	savedAt time.Duration
}

// saveCheckpointEvery bounds how far the checkpoint on disk is behind, and how often it is written for any change but a new host id.
const saveCheckpointEvery = time.Second

func newHistory(config Config) history {
	hi := history{save: config.SaveCheckpoint, saved: config.Checkpoint}
	hi.claims.Add(0, config.Checkpoint, hi.Lineage)
	return hi
}

// screen sees each message of a control server first, and fails for changes of
// another history. A checkpoint takes effect only with the changes or the image
// that follow it, so it is never of a later epoch than the intent.
func (hi *history) screen(m wire.Message, from *controlSession) error {
	switch m := m.(type) {
	case *wire.Checkpoint:
		from.offered = lineage.Receive(from.offered, m)
		// Nothing follows the checkpoint of a change that takes no seq.
		if m.Seq == hi.Seq && from.offered.Contains(hi.Checkpoint) {
			return hi.accept(from)
		}
	case *wire.Changes, *wire.Image, *PreparedImage:
		return hi.accept(from)
	case *wire.Halt:
		if hi.halt == nil || m.Seq > hi.halt.Seq {
			hi.halt = m
		}
	}
	return nil
}

func (hi *history) accept(from *controlSession) error {
	before := hi.Checkpoint
	err := hi.Follow(from.offered)
	if err != nil || hi.Checkpoint == before {
		return err
	}
	hi.announcement = lineage.Announce(hi.Lineage)
	hi.claims.Add(0, before, hi.Lineage) // a new epoch must skip the host ids of the last
	if hi.save != nil && hi.LastHost > hi.saved.LastHost {
		hi.saved = hi.Checkpoint
		hi.save(hi.Checkpoint)
	}
	return nil
}

// saveIfDue keeps the checkpoint for the next start, when it may be all that shows a rollback of the servers.
// It gives up no higher host id, and no change that the history lacks.
func (hi *history) saveIfDue(now time.Duration) {
	isDue := hi.save != nil && hi.Checkpoint != hi.saved && now-hi.savedAt >= saveCheckpointEvery
	if isDue && hi.LastHost >= hi.saved.LastHost && (hi.Contains(hi.saved) || hi.Replaces(hi.saved)) {
		hi.saved = hi.Checkpoint
		hi.savedAt = now
		hi.save(hi.Checkpoint)
	}
}

// HeldCheckpoints returns the checkpoints that the reflector's history lacks: those that hosts have shown, and the one on its disk.
// listening is true until the hosts have had their time to do that.
func (r *Relay) HeldCheckpoints() (held []route.Checkpoint, listening bool) {
	return r.history.claims.All(), !r.history.told.Listened
}

// claim takes the checkpoint that a host holds.
func (hi *history) claim(h *hostSession, c route.Checkpoint) {
	h.holds = c
	hi.claims.Add(h.id, c, hi.Lineage)
}

// halted reports whether the control servers have found this history to be rolled back.
func (hi *history) halted() bool { return hi.halt != nil && hi.Seq.Epoch() <= hi.halt.Seq.Epoch() }

// canGreet reports whether a host may be given assignments and routes. While the
// history is halted none may: a host that has restarted would take the older routes.
func (hi *history) canGreet(h *hostSession) bool { return !hi.halted() && hi.CanFeed(h.holds) }

// beginControl tells a control server that has just connected all that it may lack.
func (hi *history) beginControl(c *controlSession) {
	if hi.Step() != 0 {
		c.send(&wire.Claim{Checkpoint: hi.Checkpoint})
	}
	for _, claim := range hi.claims.All() {
		c.send(&wire.Claim{Checkpoint: claim})
	}
	c.send(&hi.told)
}

// report sends the control servers the new claims, and then how complete they are.
// It runs on a timer, so that the equal claims of many hosts are sent once.
func (hi *history) report(toControls func(wire.Message), current bool, hostsReadUntil time.Duration) {
	for _, claim := range hi.claims.TakeNew(hi.Lineage) {
		toControls(&wire.Claim{Checkpoint: claim})
	}
	sent := wire.ClaimsSent{Listened: hostsReadUntil >= lineage.ListenTime, Current: current}
	if sent != hi.told {
		hi.told = sent
		toControls(&sent)
	}
}

// A checkpointLink is the link to a host. From the greeting on, it puts the latest
// checkpoint ahead of whatever is queued, so the host never holds a change without
// the proof that it was committed.
type checkpointLink struct {
	wire.Link
	host    *hostSession
	history *history
	sender  lineage.Sender
}

func (l *checkpointLink) Queue(frame []byte) {
	if l.host.greeted {
		l.sender.Send(l.Link, l.history.announcement)
	}
	l.Link.Queue(frame)
}

// advance returns the checkpoint that the next frame must carry in its short form, or nil if Queue is to see to it.
func (l *checkpointLink) advance() *lineage.Announcement {
	if l.sender.Advance(l.history.announcement) {
		return l.history.announcement
	}
	return nil
}
