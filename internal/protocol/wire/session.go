package wire

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the messages that more than one kind of session uses.

// Open is the first message from a host to a reflector, and from a reflector
// to a control server. Who speaks is in the certificate, not here.
type Open struct {
	// Cursor, from a reflector, is the last change it has: zero asks for an
	// Image. From a host it is how far its list of VMs goes (Assign.Through).
	Cursor route.Seq
	// Fleet is how many hosts a host knows of. From it, a reflector that reaches
	// no control server can still tell whether it hears most of them.
	Fleet uint32
	// Waited is how long a host put this session off, to try another reflector first.
	Waited time.Duration
	// Holds is the latest checkpoint that a host has been given.
	Holds route.Checkpoint
	// Release is the sender's. It is zero from the first release.
	Release Release
	// PodVersion and Edges, from a host, are the version and the EdgesDigest of the roster.Pod that it holds.
	PodVersion, Edges uint64
}

// Keepalive goes from a reflector to a host, and both ways between a reflector
// and a control server.
type Keepalive struct {
	Cursor route.Seq // how far the sender could feed the receiver
	Due    route.Seq // a feed that has not reached this is falling behind
	Intent route.Seq // the last change that the sender has
	// Current, from a reflector, says that it has caught up with a leader since
	// it started, so that it never fed anyone a change beyond Intent. It is false in a halt.
	Current bool

	// The rest is from a reflector to a host.
	Spin       bool          // of the last Progress that it has read
	Lag        time.Duration // how long hosts' messages have lately waited for it, up to LongestLag
	Overloaded bool          // it lacks processor time, and has for a while
}

// LongestLag is the most that a Keepalive can report.
const LongestLag = time.Minute

// Notification says why the sender is about to close the session.
type Notification struct{ Reason string }

// Verdicts is a reflector's report on which hosts are alive, for hosts and control
// servers. It stands until the next one, or the end of the session.
type Verdicts struct {
	Sound    bool // false: the reflector may be the one that is cut off, and says nothing
	Informed bool // it reaches a control majority, and so knows what hosts should be doing
	// Dialled says that every host has had time to dial the reflector. A host that is
	// not in Up is down if the receiver has long had no news of it.
	Dialled bool
	// Complete says that the reflector has listened for longer than the hold time too.
	// A host that is not in Up is down.
	Complete bool
	Up       route.HostSet

	// The rest is what other hosts' pings have shown of the hosts that are not in Up.
	Headless    route.HostSet // they answer, and keep their VMs' traffic
	Unreachable route.HostSet // they do not answer, which counts even if the report is not complete
	// Pinging says that some host is in none of the three sets, and is being pinged.
	// Meanwhile only the hosts in Unreachable lose their traffic.
	Pinging bool

	// Number counts the reflector's reports, from 1. A host gives it back in Progress.Believed.
	Number uint64

	// Absent has the hosts that the log has as absent, and that are not in Up. The receiver
	// checks the source addresses of their packets, even if another report has them as up.
	Absent route.HostSet

	// Base, unless it is zero, is the Number of the session's last report. Each set
	// then has only the hosts in which it differs from that one's: see After.
	Base uint64
}

// Equal reports whether both say the same.
func (m *Verdicts) Equal(o *Verdicts) bool {
	return m.Pinging == o.Pinging && m.Absent.Equal(o.Absent) && m.OnlyAddsTo(o) && o.OnlyAddsTo(m)
}

// OnlyAddsTo reports whether m says the same as o, but that more hosts may be up or headless.
// It does not compare Absent, which changes no route.
func (m *Verdicts) OnlyAddsTo(o *Verdicts) bool {
	sameFlags := m.Sound == o.Sound && m.Informed == o.Informed && m.Dialled == o.Dialled && m.Complete == o.Complete
	reachable := slices.Clone(m.Up)
	reachable.AddAll(m.Headless)
	return sameFlags && m.Up.HasAll(o.Up) && reachable.HasAll(o.Headless) && o.Unreachable.HasAll(m.Unreachable)
}

// Barrier asks for a seq that the leader confirms after this message was sent.
// It gets no seq while there is no leader, so the sender repeats it.
type Barrier struct{ ID uint64 }

// Confirmed answers the Barrier with that ID: no change committed before that
// was sent has a seq above this one. With route.MaxSeq, it says only that the reflector has been sound since.
type Confirmed struct {
	ID  uint64
	Seq route.Seq
}

func (*Open) kind() kind { return kindOpen }
func (m *Open) fields(c *coder) {
	c.seq(&m.Cursor)
	c.uint32(&m.Fleet)
	number(c, &m.Waited, time.Minute)
	c.anchoredCheckpoint(&m.Holds)
	c.since(level.L11, func() {
		c.release(&m.Release)
		c.uint64(&m.PodVersion)
		c.uint64(&m.Edges)
	})
}

func (*Keepalive) kind() kind { return kindKeepalive }
func (m *Keepalive) fields(c *coder) {
	c.seq(&m.Cursor)
	c.seq(&m.Due)
	c.seq(&m.Intent)
	c.bool(&m.Current)
	c.since(level.L11, func() {
		c.bool(&m.Spin)
		number(c, &m.Lag, LongestLag)
		c.bool(&m.Overloaded)
	})
}

func (*Notification) kind() kind        { return kindNotification }
func (m *Notification) fields(c *coder) { c.string(&m.Reason) }

func (*Verdicts) kind() kind { return kindVerdicts }
func (m *Verdicts) fields(c *coder) {
	c.bool(&m.Sound)
	c.bool(&m.Complete)
	c.bool(&m.Informed)
	c.bool(&m.Dialled)
	c.compactHostSet(&m.Up)
	c.compactHostSet(&m.Headless)
	c.compactHostSet(&m.Unreachable)
	c.bool(&m.Pinging)
	c.uint64(&m.Number)
	c.since(level.L11, func() {
		c.compactHostSet(&m.Absent)
		c.uint64(&m.Base)
	})
}

func (*Barrier) kind() kind        { return kindBarrier }
func (m *Barrier) fields(c *coder) { c.uint64(&m.ID) }

func (*Confirmed) kind() kind { return kindConfirmed }
func (m *Confirmed) fields(c *coder) {
	c.uint64(&m.ID)
	c.seq(&m.Seq)
}
