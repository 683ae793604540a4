// Package lineage keeps two histories apart after the disks of all servers have
// been rolled back together, and lets the hosts prove that this has happened.
//
// Every change travels behind a checkpoint, which says which history it belongs to:
//
//   - A control server authenticates each checkpoint with a [Prover], and a [Sender]
//     puts it on a session.
//   - A reflector or a host keeps the latest in a [Follower], which refuses those of
//     any other history.
//   - A reflector collects in [Claims] the checkpoints that hosts hold and that its
//     own history lacks, and passes them to the control servers.
//   - A control server checks their proofs in a [Hearing]. One that the log lacks
//     shows that committed changes are gone, and the cluster halts.
//
// It has no sockets or clocks. docs/rollback.md explains the whole.
package lineage

import (
	"errors"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// ErrOtherHistory ends a session whose changes must not be mixed with the node's own.
var ErrOtherHistory = errors.New("the two nodes hold different histories, as after a rollback of the servers' disks: see 'perch status'")

// A Follower is the history that a host or a reflector holds. Within an epoch it
// is only ever extended.
type Follower struct{ route.Lineage }

// Accept takes a session's next checkpoint. The caller keeps branches for that
// session. After an error it must take nothing more from the session.
func (f *Follower) Accept(m *wire.Checkpoint, branches *route.Branches) error {
	if len(m.Branches) > 0 {
		*branches = m.Branches
	}
	return f.Follow(route.Lineage{Checkpoint: m.Checkpoint, Branches: *branches})
}

// Advance is Accept for the short form of a checkpoint. The session's last whole one gives the other fields.
func (f *Follower) Advance(m wire.Advance, last route.Checkpoint, branches route.Branches) error {
	last.Seq = m.Seq
	last.Sum = m.Sum
	last.Proof = m.Proof
	return f.Follow(route.Lineage{Checkpoint: last, Branches: branches})
}

// Follow is Accept for a reflector, which keeps each session's whole lineage: see [Receive].
func (f *Follower) Follow(offered route.Lineage) error {
	switch {
	case offered.Contains(f.Checkpoint), offered.Replaces(f.Checkpoint):
		f.Lineage = offered
	case f.Contains(offered.Checkpoint): // the sender is only behind
	default:
		return ErrOtherHistory
	}
	return nil
}

// Receive returns a control server's lineage, from what it was and the session's next checkpoint.
func Receive(was route.Lineage, m *wire.Checkpoint) route.Lineage {
	if len(m.Branches) > 0 {
		was.Branches = m.Branches
	}
	if was.Step()+route.Seq(len(m.Sums)) != m.Step() {
		was.Sums = nil
	}
	return route.Lineage{Checkpoint: m.Checkpoint, Branches: was.Branches, Sums: was.Sums.Append(m.Sums...)}
}

// CanFeed reports whether a node that holds a checkpoint may be given changes of
// this history. One that is further on in the same branch may: it ignores them.
func (f *Follower) CanFeed(c route.Checkpoint) bool {
	return f.Contains(c) || f.Replaces(c) || c.Branch == f.Branch && c.Step() > f.Step() && c.Term >= f.Term
}

// An Announcement is a lineage as it is sent, encoded once for all sessions.
type Announcement struct {
	route.Lineage
	short []byte // for a session that has the branches
	full  []byte
}

// Announce encodes a lineage.
func Announce(l route.Lineage) *Announcement {
	return &Announcement{
		Lineage: l,
		short:   wire.Encode(&wire.Checkpoint{Checkpoint: l.Checkpoint}),
		full:    wire.Encode(&wire.Checkpoint{Checkpoint: l.Checkpoint, Branches: l.Branches}),
	}
}

// A Sender remembers which checkpoint one session was last sent.
type Sender struct {
	step route.Seq
	slowFields
}

// slowFields are those of a checkpoint that most changes leave as they are.
type slowFields struct {
	branch, term uint64
	edits        route.Seq
	lastHost     route.HostID
	anchor       route.Anchor
}

func slowFieldsOf(c *route.Checkpoint) slowFields {
	return slowFields{c.Branch, c.Term, c.Edits, c.LastHost, c.Anchor}
}

// Advance reports whether a.Advance() can stand for a checkpoint that the session lacks.
// If so, the caller must send that in its next frame.
func (s *Sender) Advance(a *Announcement) bool {
	if a == nil || s.step == 0 || a.Step() == s.step || a.Seq == 0 || s.slowFields != slowFieldsOf(&a.Checkpoint) {
		return false
	}
	s.step = a.Step()
	return true
}

// Advance returns the short form of the checkpoint.
func (a *Announcement) Advance() wire.Advance {
	return wire.Advance{Seq: a.Seq, Sum: a.Sum, Proof: a.Proof}
}

// Send queues a checkpoint, unless the session has it. Call it before queueing
// anything that depends on the changes up to there. A nil one is the beginning.
func (s *Sender) Send(link wire.Link, a *Announcement) {
	switch {
	case a == nil || a.Step() == s.step:
		return
	case a.Branch == s.branch && a.Term == s.term:
		link.Queue(a.short)
	default:
		link.Queue(a.full)
	}
	s.sent(a)
}

// SendWithSums is Send to a reflector, which checks the hosts' checkpoints against the sums.
func (s *Sender) SendWithSums(link wire.Link, a *Announcement) {
	if a == nil || a.Step() == s.step {
		return
	}
	m := wire.Checkpoint{Checkpoint: a.Checkpoint, Sums: a.Sums.Latest(a.Step() - s.step)}
	if a.Branch != s.branch || a.Term != s.term {
		m.Branches = a.Branches
	}
	link.Queue(wire.Encode(&m))
	s.sent(a)
}

func (s *Sender) sent(a *Announcement) {
	s.step = a.Step()
	s.slowFields = slowFieldsOf(&a.Checkpoint)
}
