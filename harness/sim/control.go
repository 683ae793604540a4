package sim

import (
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A control is a replica of the intent, which follows the agreed log at its own
// speed, and starts again from nothing. It drives a publisher, as package fleet does.
type control struct {
	*node
	id      uint32
	state   *intent.State
	applied int

	publisher      *publisher.Publisher
	makingImage    bool
	runningBarrier bool

	tally *tally.Tally[*publisher.Session] // the publisher's
	heard route.HostSet                    // those that it has been told have ports
}

func (c *control) boot() {
	*c = control{node: c.node, id: c.id, state: intent.New(), publisher: publisher.New(nil)}
	c.tally = c.publisher.Tally
	c.tally.Register(c.truth.state.HostIDs()) // a server answers no wait before it has caught up
	c.publish()
	c.followAbsence()
	c.every(wire.ControlKeepalive, func() {
		c.catchUp()
		c.publisher.Tick(c.now)
		c.doWork()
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
	c.publish()
}

func (c *control) publish() {
	c.publisher.Publish(shortHistory{c.state.History(), c.world}, c.listed())
	c.doWork()
}

// A shortHistory now and then pretends not to go back far enough, which a real one does only after 131,072 changes.
type shortHistory struct {
	intent.History
	world *world
}

func (h shortHistory) Since(cursor route.Seq, limit int) ([]route.Change, bool) {
	changes, kept := h.History.Since(cursor, limit)
	if h.world.noHistory && len(changes) > 1 || len(changes) > 10 && h.world.IntN(2) == 0 {
		return nil, false
	}
	return changes, kept
}

// doWork starts the slow jobs that the publisher asks for, one of each kind at a time.
func (c *control) doWork() {
	if c.publisher.WantsImage() && !c.makingImage {
		c.makingImage = true
		image := c.image()
		c.later(c.delay(), func() {
			c.makingImage = false
			c.publisher.SendImage(image)
			c.doWork()
		})
	}
	if c.publisher.WantsBarrier() && !c.runningBarrier {
		c.runningBarrier = true
		taken := c.publisher.TakeBarriers()
		c.later(c.delay(), func() {
			c.runningBarrier = false
			if c.hasMajority() {
				c.catchUp()
				c.publisher.Confirm(taken)
			}
			c.doWork()
		})
	}
}

func (c *control) image() publisher.Image {
	image := c.state.Snapshot().Image()
	if c.noHistory {
		image.History = nil
	} else if !c.wholeHistory {
		image.History = image.History[c.IntN(len(image.History)+1):]
	}
	return publisher.EncodeImage(image)
}

func (c *control) accept(from *reflector, e *end) handler {
	s := c.publisher.Add(from.name, from.id, e, c.now)
	return handler{
		ended: func() {
			c.publisher.Remove(s)
			c.checkWaits()
		},
		receive: func(m wire.Message, _ []byte) {
			c.publisher.Receive(s, m, c.now)
			c.doWork()
			switch m := m.(type) {
			case *wire.Verdicts:
				c.checkWaits()
			case *wire.Report:
				for _, p := range m.Ports {
					c.heard.Add(p.Host)
				}
				c.checkWaits()
			}
		},
	}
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
