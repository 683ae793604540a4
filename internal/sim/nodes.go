package sim

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/kestrel-mobile/perch/internal/fib"
	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/relay"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/speaker"
	"github.com/kestrel-mobile/perch/internal/wire"
)

func (w *world) build(controls, reflectors int) {
	w.truth = newTruth()
	for i := range controls {
		c := &control{}
		c.node = &node{world: w, name: fmt.Sprint("control-", i+1), boot: c.boot}
		w.controls = append(w.controls, c)
	}
	for i := range reflectors {
		r := &reflector{id: uint32(i + 1)}
		r.node = &node{world: w, name: fmt.Sprint("reflector-", i+1), boot: r.boot}
		w.reflectors = append(w.reflectors, r)
	}
	for i := range hosts {
		h := &host{id: route.HostID(i + 1), reached: map[route.Key]int{}}
		h.node = &node{world: w, name: fmt.Sprint("host-", i+1), boot: h.boot}
		w.hosts = append(w.hosts, h)
	}
}

// A control is a replica of the intent, which follows the agreed log at its own
// speed, and starts again from nothing.
type control struct {
	*node
	state   *intent.State
	applied int
	streams []*stream
}

type stream struct {
	*end
	sent route.Seq
}

func (c *control) boot() {
	c.state, c.applied, c.streams = intent.New(), 0, nil
	c.every(wire.ControlKeepalive, func() {
		c.follow()
		for _, s := range c.streams {
			s.Queue(wire.Encode(&wire.Keepalive{}))
		}
	})
}

func (c *control) follow() {
	for ; c.applied < len(c.truth.log); c.applied++ {
		c.state.Apply(c.truth.log[c.applied])
	}
	for _, s := range c.streams {
		c.send(s)
	}
}

func (c *control) send(s *stream) {
	changes, _ := c.state.Since(s.sent, route.HistoryLimit)
	if len(changes) > 10 && c.IntN(2) == 0 {
		c.sendImage(s) // as if the history were short
	} else if len(changes) > 0 {
		s.Queue(wire.Encode(&wire.Changes{Changes: changes}))
		s.sent = c.state.Seq()
	}
}

func (c *control) sendImage(s *stream) {
	image := c.state.Snapshot().Image()
	image.History = image.History[c.IntN(len(image.History)+1):]
	s.Queue(wire.Encode(image))
	s.sent = image.Seq
}

func (c *control) accept(e *end) handler {
	return handler{ended: func() {}, receive: func(m wire.Message, _ []byte) {
		switch m := m.(type) {
		case *wire.Open:
			s := &stream{e, m.Cursor}
			if c.streams = append(c.streams, s); m.Cursor == 0 {
				c.sendImage(s)
			}
			c.send(s)
		case *wire.Barrier:
			if c.hasMajority() {
				c.follow()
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

type reflector struct {
	*node
	id    uint32
	relay *relay.Relay
	due   time.Duration // of the one timer that counts
}

func (r *reflector) boot() {
	r.relay = relay.New(relay.Config{ID: r.id, Controls: len(r.controls), Seed: r.Uint64(), ShortGap: 4, Logger: slog.New(slog.DiscardHandler)}, r.now)
	r.tick()
	for _, c := range r.controls {
		r.maintain(c.node, func(e *end) handler { return r.serve(r.relay.AddControl(e, r.now)) }, c.accept)
	}
	for _, peer := range r.reflectors[r.id:] {
		r.maintain(peer.node,
			func(e *end) handler { return r.serve(r.relay.AddPeer(peer.id, e, r.now)) },
			func(e *end) handler { return peer.serve(peer.relay.AddPeer(r.id, e, r.now)) })
	}
}

func (r *reflector) serve(s relay.Session) handler {
	return handler{
		ended: func() { r.relay.Disconnect(s) },
		receive: func(m wire.Message, _ []byte) {
			if r.relay.Receive(s, m, r.now); r.relay.Due() < r.due {
				r.arm()
			}
			if c := r.relay.Counters; c.Forged+c.Repairs > 0 {
				r.failf("%s finds fault with an honest host: %+v", r.name, c)
			}
		},
	}
}

func (r *reflector) tick() {
	r.relay.Tick(r.now)
	r.arm()
}

func (r *reflector) arm() {
	due := r.relay.Due()
	r.due = due
	r.later(due-r.now, func() {
		if r.due == due {
			r.tick()
		}
	})
}

type host struct {
	*node
	id      route.HostID
	table   *fib.Table
	speaker *speaker.Speaker

	touched bool              // by a fault, ever
	reached map[route.Key]int // the furthest it has been in each address's history, in any life
}

func (h *host) boot() {
	h.table = fib.New(h.id, h.Uint64())
	h.speaker = speaker.New(h.id, h.table, len(h.reflectors))
	h.every(liveness.Keepalive, func() { h.speaker.Tick(h.now) })
	for i, r := range h.reflectors {
		h.maintain(r.node,
			func(e *end) handler { return h.serve(i, e) },
			func(e *end) handler { return r.serve(r.relay.AddHost(h.id, e, r.now)) })
	}
}

func (h *host) serve(reflector int, e *end) handler {
	h.speaker.Connect(reflector, announcer{e, h}, h.now)
	var seen [][]byte // what may come a second time, out of order
	take := func(m wire.Message) {
		if err := h.speaker.Receive(reflector, m, h.now); err != nil && !e.closed {
			h.failf("%s: %v", h.name, err)
		}
		h.checkHost(h, m)
	}
	return handler{
		ended: func() { h.speaker.Disconnect(reflector, h.now) },
		receive: func(m wire.Message, frame []byte) {
			take(m)
			switch m.(type) {
			case *wire.Update, *wire.Assign:
				if seen = append(seen, frame); h.IntN(8) == 0 {
					again, _ := new(wire.Decoder).Decode(seen[h.IntN(len(seen))])
					take(again)
				}
			}
		},
	}
}

// An announcer lets the checks see what a host announces.
type announcer struct {
	*end
	host *host
}

func (a announcer) Queue(frame []byte) {
	m, _ := new(wire.Decoder).Decode(frame)
	if m, ok := m.(*wire.Announce); ok {
		for _, p := range m.Routes {
			a.host.truth.announced[p] = true
		}
	}
	a.end.Queue(frame)
}
