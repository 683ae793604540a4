package wire

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-mobile/perch/internal/route"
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
	// Checked is how far a host knows of every hole.
	Checked route.Seq
}

// Keepalive goes from a reflector to a host, and both ways between a reflector
// and a control server.
type Keepalive struct {
	Cursor route.Seq // how far the sender could feed the receiver
	Due    route.Seq // a feed that has not reached this is falling behind
	Intent route.Seq // the last change that the sender has
	// Current, from a reflector, says that it has caught up with a leader since
	// it started, so that it never fed anyone a change beyond Intent.
	Current bool

	// To a host:
	Holes   *Holes    // nil if they are as before; a session begins with none
	Checked route.Seq // they lack none up to this seq, and have none beyond it
	// Spilled names, once, the holes of the Spill that the host may not know of.
	Spilled []route.Placement
	// Wait says that many hosts were cut off with this one, and may still be on their way back.
	Wait bool
	// Polled says that every host has had time to answer the reflector's image.
	Polled bool
}

// Holes lists, by seq, the addresses whose VMs have stopped although their blocks'
// hosts have not confirmed it, and so may still deliver to them.
type Holes struct {
	// After is where the reflector's history began when it took its image. Of older
	// holes it knows only that the hosts it calls up have none, but for those in
	// Unsure: they were up when the image came, and have yet to answer it.
	After     route.Seq
	Unsure    route.HostSet
	Spill     Spill
	Addresses []route.Placement
}

// Spill sums up the oldest holes, which a list has no room for.
type Spill struct {
	First, Last route.Seq
	Hosts       route.HostSet
}

// Equal reports whether the two say the same.
func (s Spill) Equal(other Spill) bool {
	return s.First == other.First && s.Last == other.Last && s.Hosts.Equal(other.Hosts)
}

// Closes reports whether a hole is done with, by the word of a reflector that has
// this list, has checked that far, and calls those hosts up.
func (h *Holes) Closes(p route.Placement, checked route.Seq, up route.HostSet) bool {
	if h.Spill.First <= p.Seq && p.Seq <= h.Spill.Last && h.Spill.Hosts.Has(p.Host) {
		return false
	}
	_, listed := slices.BinarySearchFunc(h.Addresses, p.Seq, func(p route.Placement, seq route.Seq) int { return cmp.Compare(p.Seq, seq) })
	return !listed && p.Seq <= checked && (p.Seq > h.After || up.Has(p.Host) && !h.Unsure.Has(p.Host))
}

// Doubts returns the hosts that may have a hole up to a seq, though the reflector calls them up.
func (h *Holes) Doubts(upTo route.Seq) route.HostSet {
	doubted := slices.Clone(h.Unsure)
	if h.Spill.First <= upTo {
		doubted.AddAll(h.Spill.Hosts)
	}
	for _, p := range h.Addresses {
		if p.Seq <= upTo {
			doubted.Add(p.Host)
		}
	}
	return doubted
}

func (c *coder) holes(h *Holes) {
	c.seq(&h.After)
	c.hostSet(&h.Unsure)
	c.seq(&h.Spill.First)
	c.seq(&h.Spill.Last)
	c.hostSet(&h.Spill.Hosts)
	list(c, &h.Addresses, (*coder).placement)
}

func (h *Holes) String() string { return fmt.Sprint(*h) }

// Notification says why the sender is about to close the session.
type Notification struct{ Reason string }

// Verdicts is a reflector's word on who is alive, for hosts and control
// servers. It stands until the next one, or the end of the session. A control server
// begins a session by handing back what it believes.
type Verdicts struct {
	Sound    bool // false: the reflector may be the one that is cut off, and says nothing
	Complete bool // a host that is not in Up is down, and not just unknown
	Informed bool // it reaches a control majority, and so knows what hosts should be doing
	Up       route.HostSet
	// Awaited, if not empty, is those that it still listens for. A host that is in
	// neither set was down before, and has not been heard since.
	Awaited route.HostSet
}

// Equal reports whether both say the same.
func (m *Verdicts) Equal(o *Verdicts) bool {
	return m.OnlyAddsTo(o) && m.Up.Equal(o.Up) && m.Awaited.Equal(o.Awaited)
}

// OnlyAddsTo reports whether m says the same as o, but that more hosts may be up.
func (m *Verdicts) OnlyAddsTo(o *Verdicts) bool {
	return m.Sound == o.Sound && m.Complete == o.Complete && m.Informed == o.Informed && m.Up.HasAll(o.Up) &&
		(m.Awaited.Len() == 0) == (o.Awaited.Len() == 0)
}

// Barrier asks for a seq that the leader confirms after this message was sent.
// It gets no answer while there is no leader, so the sender repeats it.
type Barrier struct{ ID uint64 }

// Confirmed answers the Barrier with that ID: no change committed before that
// was sent has a seq above this one.
type Confirmed struct {
	ID  uint64
	Seq route.Seq
}

func (*Open) kind() kind { return kindOpen }
func (m *Open) fields(c *coder) {
	c.seq(&m.Cursor)
	c.uint32(&m.Fleet)
	c.seq(&m.Checked)
}

func (*Keepalive) kind() kind { return kindKeepalive }
func (m *Keepalive) fields(c *coder) {
	c.seq(&m.Cursor)
	c.seq(&m.Due)
	c.seq(&m.Intent)
	c.bool(&m.Current)
	optional(c, &m.Holes, (*coder).holes)
	c.seq(&m.Checked)
	list(c, &m.Spilled, (*coder).placement)
	c.bool(&m.Wait)
	c.bool(&m.Polled)
}

func (*Notification) kind() kind        { return kindNotification }
func (m *Notification) fields(c *coder) { c.string(&m.Reason) }

func (*Verdicts) kind() kind { return kindVerdicts }
func (m *Verdicts) fields(c *coder) {
	c.bool(&m.Sound)
	c.bool(&m.Complete)
	c.bool(&m.Informed)
	c.hostSet(&m.Up)
	c.hostSet(&m.Awaited)
}

func (*Barrier) kind() kind        { return kindBarrier }
func (m *Barrier) fields(c *coder) { c.uint64(&m.ID) }

func (*Confirmed) kind() kind { return kindConfirmed }
func (m *Confirmed) fields(c *coder) {
	c.uint64(&m.ID)
	c.seq(&m.Seq)
}
