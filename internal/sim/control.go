package sim

import (
	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/tally"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// A control is a replica of the intent, which follows the agreed log at its own
// speed, and starts again from nothing.
type control struct {
	*node
	id      uint32
	state   *intent.State
	applied int
	streams []*stream

	tally *tally.Tally[*end]
	heard route.HostSet // those that it has been told have ports
}

// A stream is a control server's session with a reflector.
type stream struct {
	*end
	sent   route.Seq
	roster uint64 // the version that was last sent
}

func (c *control) boot() {
	c.state, c.applied, c.streams = intent.New(), 0, nil
	c.tally, c.heard = tally.New[*end](), nil
	c.tally.Register(c.truth.state.HostIDs()) // a server answers no wait before it has caught up
	c.every(wire.ControlKeepalive, func() {
		c.catchUp()
		for _, s := range c.streams {
			s.Queue(wire.Encode(&wire.Keepalive{}))
		}
		for _, r := range c.reflectors { // as to its witnesses, which a control server dials
			if members := c.listed(); r.running && !c.severed(c.node, r.node) && members.Version > r.listed().Version {
				r.later(c.delay(), func() { r.relay.SetRoster(members, r.now) })
			}
		}
	})
}

// catchUp applies the agreed log to its end, and passes the changes on.
func (c *control) catchUp() {
	for ; c.applied < len(c.truth.log); c.applied++ {
		c.state.Apply(c.truth.log[c.applied])
	}
	if members := c.roster(); members.Version > c.listed().Version {
		c.rosters = append(c.rosters, members)
	}
	for _, s := range c.streams {
		c.send(s)
	}
}

// sendRoster reports whether the reflector is in it.
func (c *control) sendRoster(s *stream) bool {
	members := c.listed()
	if s.roster != members.Version {
		s.roster = members.Version
		s.Queue(wire.Encode(&wire.Roster{Roster: members}))
	}
	_, listed := members.Find(s.other.owner.name)
	if !listed {
		s.Abort(nil)
	}
	return listed
}

func (c *control) send(s *stream) {
	if !c.sendRoster(s) {
		return
	}
	changes, _ := c.state.Since(s.sent, route.HistoryLimit)
	if c.noHistory && len(changes) > 1 || len(changes) > 10 && c.IntN(2) == 0 {
		c.sendImage(s) // as if the history were short
	} else if len(changes) > 0 {
		s.Queue(wire.Encode(&wire.Changes{Changes: changes}))
		s.sent = c.state.Seq()
	}
}

func (c *control) sendImage(s *stream) {
	image := c.state.Snapshot().Image()
	if c.noHistory {
		image.History = nil
	} else if !c.wholeHistory {
		image.History = image.History[c.IntN(len(image.History)+1):]
	}
	s.Queue(wire.Encode(image))
	s.sent = image.Seq
}

func (c *control) accept(e *end) handler {
	c.tally.Join(e)
	if memory := c.tally.Memory(); memory != nil {
		e.Queue(wire.Encode(memory))
	}
	return handler{ended: func() { c.tally.Leave(e); c.checkWaits() }, receive: func(m wire.Message, _ []byte) {
		c.count(e, m)
		switch m := m.(type) {
		case *wire.Open:
			s := &stream{end: e, sent: m.Cursor}
			c.streams = append(c.streams, s)
			if c.sendRoster(s) && m.Cursor == 0 {
				c.sendImage(s)
			}
			c.send(s)
		case *wire.Barrier:
			if c.hasMajority() {
				c.catchUp()
				e.Queue(wire.Encode(&wire.Confirmed{ID: m.ID, Seq: c.state.Seq()}))
			}
		}
	}}
}

func (w *world) hasMajority() bool {
	running := 0
	for _, c := range w.controls {
		if c.running {
			running++
		}
	}
	return 2*running > len(w.controls)
}

// count adds a reflector's message to a control server's tally.
func (c *control) count(from *end, m wire.Message) {
	switch m := m.(type) {
	case *wire.Verdicts:
		c.tally.Judge(from, m)
	case *wire.Report:
		for _, p := range m.Ports {
			c.heard.Add(p.Host)
		}
		c.tally.Report(from, m)
	default:
		return
	}
	c.checkWaits()
}
