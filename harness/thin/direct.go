package thin

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/redial"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A dialler keeps a host's direct sessions, each with a TLS connection of its own. It is their session.Adviser.
type dialler struct {
	host    *host
	speaker *speaker.Speaker // of the host's agent that it belongs to
	stop    context.CancelFunc

	fed, hasFeed bool
	changed      chan struct{} // nil while nobody waits
}

// reviewDialling has a host dial the reflectors if it has no pod, or for as long as its edges fail it.
func (h *host) reviewDialling() {
	switch {
	case h.dialling == nil && (len(h.trunks) == 0 || h.wantsFallback() && h.reflectorsAnswer()):
		ctx, stop := context.WithCancel(h.ctx)
		h.dialling = &dialler{host: h, speaker: h.speaker, stop: stop}
		go h.dialling.run(ctx, h.credentials)
	case h.dialling != nil && len(h.trunks) > 0 && h.speaker.Fed(h.now) && h.speaker.SessionsThroughEdges() == h.speaker.Sessions():
		h.stopDialling()
	}
	h.dialling.wake()
}

// wantsFallback is false until every host of the group has had a table once. A lab's start is not under
// test, and the handshakes of tens of thousands of hosts could keep a busy machine from ever finishing it.
func (h *host) wantsFallback() bool {
	if h.timeline.cursor == 0 {
		return false
	}
	return !h.speaker.Fed(h.now) && slices.ContainsFunc(h.Roster.Reflectors, func(m roster.Member) bool { return h.speaker.DirectWait(m.ID, h.now) <= 0 })
}

// A lookout knocks at the reflectors' ports for a whole group, where real agents would each do so.
type lookout struct {
	knockedAt     time.Duration
	answeredAt    time.Duration // the latest knock that any reflector has answered
	answeredSince time.Duration // with no gap
}

// reflectorsAnswer reports whether some reflector has taken connections for long enough that its edge should have a trunk.
func (h *host) reflectorsAnswer() bool {
	const interval = redial.KnockInterval / 4
	l := &h.lookout
	if h.now-l.knockedAt >= interval {
		l.knockedAt = h.now
		for _, reflector := range h.Roster.Reflectors {
			go h.knock(reflector)
		}
	}
	return h.now-l.answeredAt < redial.KnockInterval && h.now-l.answeredSince >= redial.KnockInterval
}

func (h *host) knock(reflector roster.Member) {
	if !(session.Dialer{From: h.listen.Addr()}).Knock(h.ctx, reflector) {
		return
	}
	h.Lock()
	defer h.Unlock()
	if h.now-h.lookout.answeredAt >= redial.KnockInterval {
		h.lookout.answeredSince = h.now
	}
	h.lookout.answeredAt = h.now
}

func (h *host) stopDialling() {
	if h.dialling != nil {
		h.dialling.stop()
		h.dialling = nil
	}
}

func (d *dialler) run(ctx context.Context, issue func() (*pki.Credentials, error)) {
	h := d.host
	credentials, err := issue()
	if err != nil {
		h.log.Error("cannot make a certificate", "host", h.id, "error", err)
		return
	}
	dialer := session.Dialer{Credentials: credentials, From: h.listen.Addr(), Adviser: d, Redials: session.NewRedials()}
	quiet := slog.New(slog.DiscardHandler) // every host would log every outage
	for _, reflector := range h.Roster.Reflectors {
		dialer := dialer
		dialer.Gate = d.gate(reflector.ID)
		go dialer.Maintain(ctx, reflector, pki.Reflector, wire.HostProtocol, quiet, func(conn *session.Conn) error {
			return d.serve(reflector.ID, conn)
		})
	}
}

// gate holds back the dials of one reflector for as long as the speaker says.
func (d *dialler) gate(reflector uint32) session.Gate {
	var rule redial.Fallback
	return func(ctx context.Context, last redial.Outcome, waiting func()) (fallback bool) {
		var wait time.Duration
		if len(d.host.trunks) > 0 {
			wait = rule.Next(last, false, rand.N)
		}
		for ctx.Err() == nil {
			if wait > 0 {
				waiting()
				time.Sleep(min(wait, redial.LongestBackoff))
			}
			d.step(func() {
				wait = d.speaker.DirectWait(reflector, d.host.now)
				fallback = d.speaker.IsFallback(reflector)
				if fallback && wait <= 0 {
					d.speaker.FallingBack(d.host.now)
				}
			})
			if wait <= 0 {
				break
			}
		}
		return fallback
	}
}

func (d *dialler) serve(reflector uint32, conn *session.Conn) error {
	h := d.host
	var l *link
	d.step(func() {
		if h.dialling == d && h.links[reflector-1].givesWay() {
			l = h.connect(reflector, speaker.Direct, h.outbox.Link(conn))
		}
	})
	if l == nil {
		return context.Canceled
	}
	defer d.step(l.end)
	conn.SmallRecords = true
	conn.Arriving = func(left time.Duration) {
		d.step(func() {
			d.speaker.Arriving(reflector, left, h.now)
			h.cohort.arriving(h, reflector)
		})
	}
	for {
		m, err := conn.Receive()
		if err != nil {
			return err
		}
		d.step(func() {
			if !l.muted {
				h.receive(l, newMessage(m))
			}
		})
	}
}

func (d *dialler) step(do func()) {
	d.host.Lock()
	defer d.host.Unlock()
	do()
}

// wake wakes the dials that wait, if the host has gained or lost its feed. It does nothing on nil.
func (d *dialler) wake() {
	if d == nil {
		return
	}
	fed, hasFeed := d.speaker.Fed(d.host.now), d.speaker.HasFeed()
	if fed != d.fed || hasFeed != d.hasFeed {
		d.fed = fed
		d.hasFeed = hasFeed
		d.wakeAll()
	}
}

func (d *dialler) wakeAll() {
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
}

func (d *dialler) Reached() (first bool) {
	d.step(func() { first = d.speaker.Reached(d.host.now) })
	return first
}

func (d *dialler) InLine() { d.step(d.speaker.InLine) }

func (d *dialler) Dropped() {
	d.step(func() {
		d.speaker.Dropped()
		d.wakeAll()
	})
}

func (d *dialler) Fed() (fed bool) {
	d.step(func() { fed = d.speaker.Fed(d.host.now) })
	return fed
}

func (d *dialler) HoldOff(backoff time.Duration) (wait time.Duration) {
	d.step(func() { wait = d.speaker.HoldOff(backoff, d.host.now) })
	return wait
}

func (d *dialler) HasFeed() (has bool) {
	d.step(func() { has = d.speaker.HasFeed() })
	return has
}

func (d *dialler) Changed() (changed <-chan struct{}) {
	d.step(func() {
		if d.changed == nil {
			d.changed = make(chan struct{})
		}
		changed = d.changed
	})
	return changed
}
