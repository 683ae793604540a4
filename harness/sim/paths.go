package sim

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// This file has a host's two paths to a reflector. It drives the rules of speaker/paths.go, as package host does.

// A directPath holds back the dials of one reflector while the host's edges serve it.
type directPath struct {
	*host
	to *reflector

	rule       redial.Fallback
	hadSession bool          // the last attempt led to one
	notBefore  time.Duration // the next attempt, if that is a fallback
}

func (p *directPath) await(last redial.Outcome, dial func()) {
	// The pause is not drawn from the seed itself, which would change the seeds that have no pods.
	pause := p.rule.Next(last, p.hadSession, func(limit time.Duration) time.Duration { return time.Duration(p.pingRandom.Int64N(int64(limit))) })
	p.hadSession = false
	p.notBefore = p.now + pause
	p.review(dial)
}

func (p *directPath) review(dial func()) {
	if _, listed := p.listed().Find(p.to.name); !listed {
		return
	}
	again := func(wait time.Duration) { p.later(wait, func() { p.review(dial) }) }
	wait := p.speaker.DirectWait(p.to.id, p.now)
	fallback := p.speaker.IsFallback(p.to.id)
	knock := p.rule.MustKnock(p.speaker.Fed(p.now))
	if fallback {
		wait = max(wait, p.notBefore-p.now)
	}
	switch {
	case wait > 0:
		again(min(wait, recheck))
	case !fallback:
		dial()
	case !knock:
		p.speaker.FallingBack(p.now)
		p.fallbacks++
		dial()
	case p.linked(p.node, p.to.node):
		p.logf("%s finds the port of %s open", p.name, p.to.name)
		p.rule.Answered()
		p.speaker.ReflectorBack(p.to.id, p.now)
		again(0)
	default:
		p.notBefore = p.now + redial.KnockInterval
		again(redial.KnockInterval)
	}
}

func (p *directPath) open(h *handshake) {
	r := p.to
	p.hadSession = true
	if !h.standby && p.now-h.began > redial.LongInLine {
		r.relay.NoteQueue(p.now)
	}
	p.connect(r.node,
		func(e *end) handler { return p.serve(r.id, speaker.Direct, e) },
		func(e *end) handler { return r.serveDirect(r.relay.AddHost(p.id, e, p.now)) },
		func() { h.again(redial.Ended) })
}

func (h *host) savePod() {
	if pod := h.speaker.Pod(); pod.Version > h.pod.Version {
		h.logf("%s has pod %q, version %d", h.name, pod.Name, pod.Version)
		h.pod = pod
		h.later(h.delay(), h.followPod)
	}
}

func (h *host) followPod() {
	for _, listed := range h.pod.Edges {
		e := h.edges[listed.ID-1]
		h.keep(listener{e.node, &e.handshakes}, &edgePath{host: h, to: e})
	}
}

// An edgePath leads to one edge, for as long as the host's pod has that.
type edgePath struct {
	*host
	to      *edge
	dialled bool
}

func (p *edgePath) inPod() bool {
	_, listed := p.pod.EdgeWithID(p.to.id)
	return listed
}

func (p *edgePath) await(last redial.Outcome, dial func()) {
	wait := p.speaker.EdgeWait(p.to.reflector.id, p.now)
	if !p.dialled {
		wait = max(wait, p.speaker.MoveWait(p.to.reflector.id, p.now))
	}
	switch {
	case !p.inPod():
		delete(p.dialling, p.to.node)
	case wait > 0:
		p.later(min(wait, recheck), func() { p.await(last, dial) })
	default:
		p.dialled = true
		dial()
	}
}

func (p *edgePath) open(h *handshake) {
	p.connect(p.to.node, p.line, func(e *end) handler { return p.to.accept(p.id, e) }, func() { h.again(redial.Ended) })
}

// line is the host's side of a connection to an edge, as session.EdgeLine is. Each Begin starts a session on it.
func (p *edgePath) line(e *end) handler {
	var session *handler
	endSession := func() {
		if session != nil {
			session.ended()
			session = nil
		}
	}
	var keepAlive func() // TCP's, which ends a wait for Begin behind a cut
	keepAlive = func() {
		if session == nil && p.severed(p.node, p.to.node) {
			p.later(time.Second, func() { e.Abort(nil) })
		} else if !e.closed {
			p.later(time.Second, keepAlive)
		}
	}
	p.later(time.Second, keepAlive)
	return handler{
		ended: endSession,
		receive: func(m wire.Message, frame []byte) {
			switch m.(type) {
			case *wire.Suspend:
				endSession()
			case *wire.Begin:
				if !p.inPod() {
					e.Abort(nil)
					return
				}
				e.Queue(frame)
				session = new(p.serve(p.to.reflector.id, p.to.id, e))
			default:
				session.receive(m, frame)
			}
		},
	}
}
