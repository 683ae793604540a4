package sim

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// A node is a process.
type node struct {
	*world
	name        string
	boot        func() // makes its state afresh
	running     bool
	life        int // counts its starts and deaths
	frozenUntil time.Duration
	ends        []*end
	dialling    map[*node]bool
	rosters     []roster.Roster // that it has saved; the last is on its disk

	packets line // that it sends, which take no time unless they are given a cost
	reading reading

	plainHandshakes line // of the nodes that call dial
}

// A line does one thing at a time.
type line struct {
	cost, freeAt time.Duration
}

// wait joins the line, and returns how long from now the thing is done.
func (l *line) wait(now time.Duration) time.Duration {
	l.freeAt = max(l.freeAt, now) + l.cost
	return l.freeAt - now
}

func (n *node) start() {
	n.kill()
	n.running, n.dialling = true, map[*node]bool{}
	n.boot()
}

func (n *node) kill() {
	n.life, n.running, n.frozenUntil = n.life+1, false, 0
	for _, e := range n.ends {
		e.Abort(nil)
	}
	n.ends = nil
	n.reading.waiting = nil
}

// later runs do after a delay, or once the node thaws, if it still lives.
func (n *node) later(delay time.Duration, do func()) {
	life := n.life
	n.after(delay, func() {
		switch {
		case n.life != life:
		case n.now < n.frozenUntil:
			n.later(n.frozenUntil-n.now+n.upTo(time.Millisecond), do)
		default:
			do()
		}
	})
}

func (n *node) every(interval time.Duration, do func()) {
	n.later(interval, func() {
		do()
		n.every(interval, do)
	})
}

// blocked reports whether frames from one node to another are held up.
func (w *world) blocked(from, to *node) bool {
	return w.cuts[[2]*node{from, to}] || w.cuts[[2]*node{to, from}] || w.oneWayCuts[[2]*node{from, to}]
}

func (w *world) severed(a, b *node) bool { return w.blocked(a, b) || w.blocked(b, a) }

func (w *world) linked(a, b *node) bool { return a.running && b.running && !w.severed(a, b) }

// An end is one side of a connection. As with TCP, frames come in order or not
// at all, and a cut holds them up for longer than it lasts.
type end struct {
	owner   *node
	other   *end
	closed  bool
	inbox   [][]byte // a nil frame is the other side's hanging up
	backOff time.Duration
	sentAt  time.Duration // of its last packet, if its owner's have a cost
	decoder wire.Decoder
	handler

	urgent    bool           // it waits behind no other input, as a server's session at a reflector
	deafUntil *time.Duration // if not nil, its owner does not read it before then
}

// A handler is what a node does with one of its connections.
type handler struct {
	receive func(m wire.Message, frame []byte)
	ended   func()
}

func (e *end) Backlog() int     { return 0 }
func (*end) Level() level.Level { return level.Highest }

func (e *end) Queue(frame []byte) {
	n := e.owner
	switch {
	case e.closed:
	case n.packets.cost == 0:
		e.other.arrive(frame)
	default:
		if e.sentAt != n.now { // frames of one instant share a packet
			e.sentAt = n.now
			n.packets.wait(n.now)
		}
		n.after(n.packets.freeAt-n.now, func() { e.other.arrive(frame) })
	}
}

func (e *end) arrive(frame []byte) {
	if !e.closed {
		e.inbox = append(e.inbox, frame)
		if len(e.inbox) == 1 {
			e.owner.later(e.owner.delay(), e.deliver)
		}
	}
}

func (e *end) Abort(error) {
	if !e.closed {
		e.Queue(nil)
		e.closed = true
		if e.owner.running {
			e.owner.later(0, func() { e.ended() }) // which may not be set yet
		}
	}
}

// delay is mostly short, and now and then long.
func (w *world) delay() time.Duration {
	if w.IntN(20) == 0 {
		return w.upTo(w.slowest)
	}
	return w.upTo(time.Millisecond)
}

func (e *end) deliver() {
	if e.owner.blocked(e.other.owner, e.owner) && !e.closed {
		e.backOff = max(200*time.Millisecond, 2*e.backOff)
		e.owner.later(e.backOff, e.deliver)
		return
	}
	if e.deafUntil != nil && e.owner.now < *e.deafUntil {
		e.owner.later(*e.deafUntil-e.owner.now, e.deliver)
		return
	}
	frames := e.inbox
	e.inbox, e.backOff = nil, 0
	for _, frame := range frames {
		if e.urgent {
			e.take(frame)
		} else {
			e.owner.read(e, frame)
		}
	}
}

func (e *end) take(frame []byte) {
	if frame == nil || e.closed {
		e.Abort(nil)
		return
	}
	m, err := e.decoder.Decode(frame)
	if err != nil {
		e.owner.failf("%s cannot read %s: %v", e.owner.name, e.other.owner.name, err)
		return
	}
	if e.owner.trace != nil {
		e.owner.logf("%s -> %s: %T%+v", e.other.owner.name, e.owner.name, m, m)
	}
	e.receive(m, frame)
}

// maintain keeps a connection from one server to another, for as long as that is in n's roster.
func (n *node) maintain(server *node, dialled, accepted func(*end) handler) {
	if !n.dialling[server] {
		n.dialling[server] = true
		n.dial(server, dialled, accepted)
	}
}

// dial pauses for longer than a real server does at its slowest. Hosts use a dialer.
func (n *node) dial(server *node, dialled, accepted func(*end) handler) {
	if _, listed := n.listed().Find(server.name); !listed {
		return
	}
	again := func(wasted time.Duration) {
		pause := 100*time.Millisecond + n.upTo(600*time.Millisecond)
		if wasted >= redial.HandshakeTimeout {
			pause /= 2
		}
		n.later(wasted+pause, func() { n.dial(server, dialled, accepted) })
	}
	switch {
	case n.severed(n, server):
		again(redial.ConnectTimeout)
	case !server.running:
		again(0)
	case n.now < server.frozenUntil:
		again(min(redial.HandshakeTimeout, server.frozenUntil-n.now))
	case server.plainHandshakes.cost == 0:
		n.connect(server, dialled, accepted, func() { again(0) })
	default:
		life := server.life
		n.later(server.plainHandshakes.wait(n.now), func() {
			if server.life != life || n.severed(n, server) {
				again(0)
			} else {
				n.connect(server, dialled, accepted, func() { again(0) })
			}
		})
	}
}

// connect opens a connection, and calls ended after the handler of n's side has seen it end.
func (n *node) connect(server *node, dialled, accepted func(*end) handler, ended func()) {
	near, far := &end{owner: n}, &end{owner: server}
	near.other, far.other = far, near
	n.ends, server.ends = append(n.ends, near), append(server.ends, far)
	far.handler = accepted(far)
	h := dialled(near)
	near.handler = handler{h.receive, func() { h.ended(); ended() }}
}
