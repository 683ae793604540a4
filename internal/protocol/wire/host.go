package wire

import (
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the messages between a host and a reflector, in the order in
// which a move uses them.

// Assign tells a host which VMs are its own. The first one of a session is a
// greeting, to which the host announces its block and all its VMs. After it the
// session carries every change to that list, in order, and before any Update
// that passes the change.
type Assign struct {
	Through  route.Seq // the host's list is now as it was at this seq
	Greeting bool
	Whole    bool        // VMs is the whole list, not changes to it
	Block    route.Share // in a greeting
	VMs      []Assignment
}

// Assignment is one change to a host's list of VMs.
type Assignment struct {
	Key     route.Key
	Seq     route.Seq
	Action  Action
	Port    route.Port   // for Run
	MAC     route.MAC    // likewise; zero unless the VM's start named one
	Groups  route.Groups // likewise
	Started route.Seq    // likewise: see [route.VM.Started]
	// Rules is for Run too: a seq since which the tenant's security groups had not changed at Through. Zero is not known.
	Rules route.Seq
	// HasLabel says that the address has a route.Label, so that even a VM in no group needs Rules.
	HasLabel bool
}

// AssignmentOf tells a host what a change of a VM means for it.
func AssignmentOf(c route.Change, action Action) Assignment {
	return Assignment{Key: c.Key, Seq: c.Seq, Action: action, Port: c.Port, MAC: c.MAC, Groups: c.Groups, Started: c.Started}
}

// Action is what a host is to do with a VM.
type Action uint8

// A VM that leaves has moved to another host; one that stops is gone.
const (
	Run Action = iota
	Leave
	Stop
)

// Announce is a host's answer to an Assign, which reflectors pass to their peers.
type Announce struct {
	Path      Path      // empty from the host itself
	Through   route.Seq // the Assign that this answers
	Greeting  bool      // it answers a greeting, and so has the block and every VM
	Block     route.Share
	Routes    []route.Placement
	Withdrawn []route.Placement // each with the seq of the change that took the VM away
}

// Update carries the newest state of all that changed after From, up to To.
// It may also carry routes from outside that range: from before, to say that
// a pending one is now confirmed, and from beyond, when they cannot wait.
type Update struct {
	From, To route.Seq
	Snapshot bool           // it is the whole table: what it leaves out is gone
	Confirm  bool           // the host is to answer with its Progress at once
	Backup   bool           // the host has not subscribed, so From is a guess; if that leaves a gap the host ignores the update
	Objects  []route.Object // those of one kind are in the order of their changes, except in a snapshot
	Routes   Routes
	Vacant   []route.VacancyPage // in a snapshot
	Excuses  *SeqChanges         // nil if they are as before
	Advance  Advance             // unless it is zero, it stands for a Checkpoint ahead of the update
}

// Progress is a host's keepalive.
type Progress struct {
	Cursor  route.Seq // its table is the cluster's table at this seq
	Settled route.Seq // and up to this one it is owed no route to a host that is up, unless that is excused
	Routes  uint32    // blocks, exceptions and markers
	Digest  uint64    // of its exceptions, markers and vacancies
	Ready   bool

	Excuses uint64 // the version of the receiver's that Settled rests on
	// Believed is the Number of the receiver's Verdicts that it forwards by: it takes
	// every host that those list to be up. It is zero if it goes by none of them.
	Believed uint64
	// Spin is a bit for the receiver to repeat in its keepalives, by which the host times the session.
	Spin bool
}

// Subscribe starts a session's feed from a cursor, or stops it.
type Subscribe struct {
	On     bool
	Cursor route.Seq
}

// Refresh asks for those of a host's pending routes that have been confirmed
// meanwhile, or for a snapshot if it has too many to list.
type Refresh struct {
	Snapshot bool
	Excused  bool // another reflector has excused them all
	Pending  []route.Placement
	// Summary asks for the reflector's Summary instead. That is one frame for all hosts, however many routes each has pending.
	Summary bool
}

func (*Assign) kind() kind { return kindAssign }
func (m *Assign) fields(c *coder) {
	c.seq(&m.Through)
	c.bool(&m.Greeting)
	c.bool(&m.Whole)
	c.share(&m.Block)
	list(c, &m.VMs, func(c *coder, a *Assignment) {
		c.key(&a.Key)
		c.seq(&a.Seq)
		number(c, &a.Action, Stop)
		c.port(&a.Port)
		c.named(&a.MAC, &a.Started, &a.Groups)
		c.since(level.L12, func() {
			c.seq(&a.Rules)
			c.bool(&a.HasLabel)
		})
	})
}

func (*Announce) kind() kind { return kindAnnounce }
func (m *Announce) fields(c *coder) {
	c.path(&m.Path)
	c.seq(&m.Through)
	c.bool(&m.Greeting)
	c.share(&m.Block)
	list(c, &m.Routes, (*coder).placement)
	list(c, &m.Withdrawn, (*coder).placement)
}

func (*Update) kind() kind { return kindUpdate }
func (m *Update) fields(c *coder) {
	c.seq(&m.From)
	c.seq(&m.To)
	c.bool(&m.Snapshot)
	c.bool(&m.Confirm)
	c.bool(&m.Backup)
	c.objects(&m.Objects)
	c.routes(&m.Routes)
	list(c, &m.Vacant, (*coder).vacancyPage)
	optional(c, &m.Excuses, (*coder).seqChanges)
	c.since(level.L11, func() { c.advance(&m.Advance) })
	c.require(m.From <= m.To)
}

func (*Progress) kind() kind { return kindProgress }
func (m *Progress) fields(c *coder) {
	c.seq(&m.Cursor)
	c.seq(&m.Settled)
	c.uint32(&m.Routes)
	c.uint64(&m.Digest)
	c.bool(&m.Ready)
	c.uint64(&m.Excuses)
	c.uint64(&m.Believed)
	c.since(level.L11, func() { c.bool(&m.Spin) })
}

func (*Subscribe) kind() kind { return kindSubscribe }
func (m *Subscribe) fields(c *coder) {
	c.bool(&m.On)
	c.seq(&m.Cursor)
}

func (*Refresh) kind() kind { return kindRefresh }
func (m *Refresh) fields(c *coder) {
	c.bool(&m.Snapshot)
	c.bool(&m.Excused)
	list(c, &m.Pending, (*coder).placement)
	c.since(level.L11, func() { c.bool(&m.Summary) })
}
