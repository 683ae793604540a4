package sim

import (
	"log/slog"
	"net/netip"
	"time"

	"github.com/kestrel-mobile/perch/internal/fib"
	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/relay"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/speaker"
	"github.com/kestrel-mobile/perch/internal/tally"
	"github.com/kestrel-mobile/perch/internal/wire"
)

func (w *world) build(controls, reflectors int) {
	w.truth = newTruth()
	for range controls {
		w.addControl()
	}
	for range reflectors {
		w.addReflector()
	}
	for range hosts {
		w.addHost()
	}
	w.relist()
}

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

type stream struct {
	*end
	sent   route.Seq
	roster uint64
}

func (c *control) boot() {
	c.state, c.applied, c.streams = intent.New(), 0, nil
	c.tally, c.heard = tally.New[*end](), nil
	c.tally.Register(c.truth.state.HostIDs()) // a server answers no wait before it has caught up
	c.every(wire.ControlKeepalive, func() {
		c.follow()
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

func (c *control) follow() {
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
		if c.arrivals != nil {
			c.count(e, m)
		} else if v, ok := m.(*wire.Verdicts); ok {
			c.tally.Judge(e, v)
		}
		switch m := m.(type) {
		case *wire.Open:
			s := &stream{end: e, sent: m.Cursor}
			if c.streams = append(c.streams, s); c.sendRoster(s) && m.Cursor == 0 {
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
	config := relay.Config{ID: r.id, Roster: r.listed(), SaveRoster: r.save, Seed: r.Uint64(), ShortGap: 4, Logger: slog.New(slog.DiscardHandler)}
	r.relay = relay.New(config, r.now)
	r.tick()
	r.follow()
}

func (r *reflector) save(members roster.Roster) {
	r.rosters = append(r.rosters, members)
	r.later(r.delay(), r.follow)
}

// follow dials those in the roster, or stops if the reflector is not among them.
func (r *reflector) follow() {
	members := r.listed()
	if !members.Reflectors.HasID(r.id) {
		r.kill()
		return
	}
	for _, m := range members.Controls {
		c := r.everyControl[m.ID-1]
		r.maintain(c.node, func(e *end) handler { return r.serve(r.relay.AddControl(c.id, e, r.now)) }, c.accept)
	}
	for _, m := range members.Reflectors {
		if peer := r.everyReflector[m.ID-1]; peer.id > r.id {
			r.maintain(peer.node,
				func(e *end) handler { return r.serve(r.relay.AddPeer(peer.id, e, r.now)) },
				func(e *end) handler { return peer.serve(peer.relay.AddPeer(r.id, e, r.now)) })
		}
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
	kernel  *kernel // nil for a stand-in

	removed bool
	touched bool              // by a fault, ever
	reached map[route.Key]int // the furthest it has been in each address's history, in any life
}

func (h *host) boot() {
	h.table = fib.New(h.id, h.Uint64())
	h.speaker = speaker.New(h.id, h.table, h.listed())
	if h.kernel != nil {
		h.kernel.busy = false
		h.speaker.Defer()
	}
	h.every(liveness.Keepalive, func() { h.speaker.Tick(h.now); h.program() })
	h.follow()
}

func (h *host) address() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(h.id)}), 4790)
}

func (h *host) follow() {
	for _, m := range h.listed().Reflectors {
		r := h.everyReflector[m.ID-1]
		h.maintain(r.node,
			func(e *end) handler { return h.serve(r.id, e) },
			func(e *end) handler { return r.serve(r.relay.AddHost(h.id, e, r.now)) })
	}
}

func (h *host) serve(reflector uint32, e *end) handler {
	h.speaker.Connect(reflector, announcer{e, h}, h.now)
	var seen [][]byte // what may come a second time, out of order
	take := func(m wire.Message) {
		if err := h.speaker.Receive(reflector, m, h.now); err != nil && !e.closed {
			h.failf("%s: %v", h.name, err)
		}
		h.checkHost(h, m)
		h.program()
		if members := h.speaker.Roster(); members.Version > h.listed().Version {
			h.rosters = append(h.rosters, members)
			h.later(h.delay(), h.follow)
		}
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
	switch m := m.(type) {
	case *wire.Announce:
		for _, p := range m.Routes {
			a.host.truth.announced[p] = true
			a.host.checkAnnounced(p)
		}
	case *wire.Refresh:
		a.host.refreshes++
	}
	a.end.Queue(frame)
}
