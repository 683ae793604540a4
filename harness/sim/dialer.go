package sim

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// recheck is how often a dialer that waits looks at its host and its connection. A real one is woken at once.
const recheck = 25 * time.Millisecond

// A dialer keeps a host's connection to one reflector or edge, as session.Dialer.Maintain
// does, and by the same rules: those of package redial, and the speaker's.
type dialer struct {
	*host
	to      listener
	path    path
	backoff redial.Backoff
	began   time.Duration // the last attempt
}

// A path is what differs between the dials of a reflector and of an edge: see paths.go.
type path interface {
	// await calls dial when that is due, or never if the host has no more use for the path.
	await(last redial.Outcome, dial func())
	// open makes the connection, once the handshake is done.
	open(*handshake)
}

// keep dials a listener from now on, unless the host does so already.
func (h *host) keep(to listener, p path) {
	if !h.dialling[to.node] {
		h.dialling[to.node] = true
		p.await(redial.WrongLine, (&dialer{host: h, to: to, path: p}).dial)
	}
}

func (d *dialer) dial() {
	d.began = d.now
	d.logf("%s dials %s", d.name, d.to.name)
	switch {
	case d.severed(d.node, d.to.node):
		d.later(redial.ConnectTimeout, func() { d.again(redial.Unreachable) })
	case !d.to.running:
		d.again(redial.Refused)
	default:
		first := d.speaker.Reached(d.now)
		h := &handshake{dialer: d, serverLife: d.to.life, first: first, standby: d.speaker.HasFeed(), linkedAt: d.now}
		d.to.enqueue(h)
		h.await()
	}
}

// again follows an attempt.
func (d *dialer) again(outcome redial.Outcome) {
	attempt := redial.Attempt{Outcome: outcome, Length: d.now - d.began}
	pause, backoff := d.backoff.Next(attempt, d.speaker.Fed(d.now), d.now+d.phase, d.upTo)
	until := d.now + pause + backoff
	d.later(pause, func() { d.holdOff(outcome, until) })
}

func (d *dialer) holdOff(last redial.Outcome, backoffUntil time.Duration) {
	if left := d.speaker.HoldOff(backoffUntil-d.now, d.now); left > 0 {
		d.later(min(left, recheck), func() { d.holdOff(last, backoffUntil) })
		return
	}
	d.path.await(last, d.dial)
}

// A handshake is a connection that waits for a listener, which may be busy or frozen.
type handshake struct {
	*dialer
	serverLife int
	first      bool // it has the head start
	told       bool // that it waits in line
	standby    bool
	linkedAt   time.Duration // when the listener's kernel last answered
	over       bool          // it is done, or the host has given it up
}

// await is the host's side.
func (h *handshake) await() {
	linked := !h.severed(h.node, h.to.node)
	if linked {
		h.linkedAt = h.now
	}
	switch waited := h.now - h.began; {
	case h.over:
	case linked && h.to.life != h.serverLife:
		if h.first {
			h.speaker.Dropped()
		}
		h.giveUp(redial.Ended)
	case h.now-h.linkedAt >= redial.HandshakeTimeout || waited >= redial.HandshakeTimeout+redial.TurnLimit:
		h.giveUp(redial.TimedOut)
	case waited >= redial.LongInLine && h.speaker.HasFeed() != h.standby:
		h.giveUp(redial.WrongLine)
	default:
		if h.first && !h.standby && !h.told && waited >= redial.LongInLine && linked && h.now >= h.to.frozenUntil {
			h.told = true
			h.speaker.InLine()
		}
		h.later(recheck, h.await)
	}
}

func (h *handshake) giveUp(outcome redial.Outcome) {
	h.over = true
	h.again(outcome)
}

// A listener is a node that hosts dial.
type listener struct {
	*node
	handshakes *doorway
}

// A doorway orders a listener's handshakes, as that of package session does. It computes one at a time.
type doorway struct {
	cost     time.Duration // of each; one that its host has given up costs a quarter, for the accept and the hello
	line     []queued
	standbys []queued // only one at a time stands in line with the others
	busy     bool
}

type queued struct {
	*handshake
	hostLife int
}

func (q queued) abandoned() bool { return q.over || q.life != q.hostLife }

func (l listener) enqueue(h *handshake) {
	d := l.handshakes
	if h.standby {
		d.standbys = append(d.standbys, queued{h, h.life})
	} else {
		d.line = append(d.line, queued{h, h.life})
	}
	if !d.busy {
		d.busy = true
		l.later(0, l.shakeHands)
	}
}

// shakeHands computes the next handshake, and goes on until none waits.
func (l listener) shakeHands() {
	d := l.handshakes
	waiting := len(d.line) + len(d.standbys)
	d.line = slices.DeleteFunc(d.line, queued.abandoned)
	d.standbys = slices.DeleteFunc(d.standbys, queued.abandoned)
	if wasted := time.Duration(waiting-len(d.line)-len(d.standbys)) * d.cost / 4; wasted > 0 && !l.freeHellos {
		l.later(wasted, l.shakeHands)
		return
	}
	if len(d.standbys) > 0 && !slices.ContainsFunc(d.line, func(q queued) bool { return q.standby }) {
		d.line = append(d.line, d.standbys[0])
		d.standbys = d.standbys[1:]
	}
	if len(d.line) == 0 {
		d.busy = false
		return
	}
	next := d.line[0]
	d.line = d.line[1:]
	l.later(d.cost, func() {
		l.finish(next)
		l.shakeHands()
	})
}

// finish opens the connection, if the host can do its part.
func (l listener) finish(q queued) {
	if q.abandoned() {
		return
	}
	q.over = true
	if l.severed(l.node, q.node) || l.now < q.frozenUntil {
		q.later(redial.ConnectTimeout, func() { q.again(redial.TimedOut) })
		return
	}
	q.path.open(q.handshake)
}
