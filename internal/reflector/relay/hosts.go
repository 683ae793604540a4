package relay

import (
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay/pace"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// answerLimit is how long a host has to carry out a change, before it is down. That
// leaves a keepalive of the 3 s in which a wait for the change must end.
const answerLimit = liveness.Hold - liveness.Keepalive

// mostUnanswered bounds what is kept for a host that never answers.
const mostUnanswered = 1 << 16

var errNotOpen = errors.New("a session must begin with one Open")

// A hostSession begins in the lobby, and is in Relay.hosts once it is admitted.
// It has been greeted whenever the intent has its host.
//
// The fields are grouped by when they are read, because the sessions of a large fleet do not fit in a processor's cache.
type hostSession struct {
	// Each beat reads these, and conn.heard.
	keepaliveAt time.Duration // when the next is due
	id          route.HostID
	greeted     bool // it has been sent its first assignment, and so is given routes
	greetingDue bool // it needs one more of those, since assignments were withheld
	// keepsUp is true if the host's last message counted as a sign of life: it was ready, had announced its VMs, and was not lagging.
	keepsUp    bool
	spin       bool // see wire.Progress
	toldUpOnly bool // its last liveness report was in the form for a new session
	conn

	// Each turn in a round reads these.
	checkpoints checkpointLink // conn.link points here
	round       *pace.Round    // of its path
	report      *encodedReport // the last liveness report that it was sent; nil before the first
	subscription
	ready      bool // by its own word; until that comes, it has been given assignments before
	inLine     bool // it waits for room to be sent a large update
	admittedAt time.Duration
	waited     time.Duration   // see wire.Open
	crowd      *liveness.Crowd // that it came back with; may be nil
	unsent     []wire.Assignment
	excuses    excuseCopy
	progress   wire.Progress // the last that it has reported

	assigned    route.Seq // the host has, or has been sent, its list as far as this
	block       route.Share
	announced   bool              // it has answered the last greeting with its block
	catchUp     route.Seq         // where the feed was at that greeting
	unanswered  []sentAt          // assignments, oldest first
	answerFrom  time.Duration     // before this, its progress is not answered with a keepalive
	heldRefresh []route.Placement // the pending routes that it has asked for, until its next keepalive

	edge      *Edge // that carries the session; nil if the host has dialled this reflector
	pod       heldPod
	open      bool
	admitted  bool
	release   wire.Release     // before Open, only what the handshake shows
	holds     route.Checkpoint // by its own word
	enteredAt time.Duration    // the lobby
	fleet     int              // as the host counts it
	ports     *wire.Ports      // nil if its VMs need none
	expires   uint64           // its certificate, by its own word
	barrier   uint64           // the first of the relay's barriers that would answer the host's; zero if it asked for none
	vouchFrom time.Duration    // with no leader, it is answered once the relay has been sound since then; or zero
}

type sentAt struct {
	seq route.Seq
	at  time.Duration
}

// AddHost begins a session with the host that has proved this id.
func (r *Relay) AddHost(id route.HostID, link wire.Link, now time.Duration) Session {
	return r.AddHostOn(nil, id, link, now)
}

// AddHostOn is AddHost for a session that an edge carries.
func (r *Relay) AddHostOn(edge *Edge, id route.HostID, link wire.Link, now time.Duration) Session {
	r.advance(now)
	r.Counters.Sessions++
	h := &hostSession{conn: conn{heard: r.now}, id: id, edge: edge, release: wire.PeerRelease(link, wire.Release{})}
	h.checkpoints = checkpointLink{Link: link, host: h, history: &r.history}
	h.link = &h.checkpoints
	h.round = r.paths.roundOf(edge)
	h.answerFrom = r.now + liveness.Keepalive
	if id > route.MaxHost {
		r.abort(h, fmt.Errorf("a host's id is at most %d", route.MaxHost))
		return h
	}
	r.enter(h)
	h.sendRoster(r)
	h.applyLevel(r)
	return h
}

func (h *hostSession) end(r *Relay) {
	if !h.admitted {
		if r.lobby.session(h.id) == h {
			r.lobby.remove(h.id)
		}
		return
	}
	r.hosts[h.id] = nil
	h.round.Remove(h.id)
	r.paths.subscribers.Remove(h.id)
	r.noteProgress(h.id, false)
	if h.ports != nil {
		r.unreported.NotePorts(h.id, r.now)
	}
	r.landFreight(h)
}

func (r *Relay) host(id route.HostID) *hostSession {
	if int(id) >= len(r.hosts) {
		return nil
	}
	return r.hosts[id]
}

func (r *Relay) eachHost(yield func(*hostSession) bool) {
	for _, h := range r.hosts {
		if h != nil && !yield(h) {
			return
		}
	}
}

func (h *hostSession) receive(r *Relay, m wire.Message) error {
	if _, isOpen := m.(*wire.Open); isOpen == h.open {
		return errNotOpen
	}
	if p, ok := m.(*wire.Progress); ok {
		h.spin = p.Spin
		p.Spin = false // or a new bit would pass for progress
	}
	switch m := m.(type) {
	case *wire.Open:
		h.open = true
		h.release = wire.PeerRelease(h.link, m.Release)
		h.assigned = m.Cursor
		h.fleet = int(m.Fleet)
		h.waited = m.Waited
		h.pod = heldPod{version: m.PodVersion, edges: m.Edges}
		h.ready = m.Cursor != 0
		r.history.claim(h, m.Holds)
		r.place(h)
	case *wire.Expiry:
		h.expires = m.At
	case *wire.Ports:
		r.takePorts(h, m)
	default:
		if h.admitted {
			return h.serve(r, m)
		} else if p, ok := m.(*wire.Progress); ok { // the rest a host repeats, once it is greeted
			h.progress, h.ready = *p, p.Ready
		}
	}
	return nil
}

func (h *hostSession) serve(r *Relay, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Progress:
		h.progressed(r, *m)
	case *wire.Announce:
		return h.announce(r, m)
	case *wire.Subscribe:
		r.subscribe(h, m)
	case *wire.Refresh:
		r.refresh(h, m)
	case *wire.CacheCheck:
		r.checkCache(h, m)
	case *wire.Barrier:
		r.barrier(h)
	case *wire.PingResult:
		h.takePingResult(r, m)
	case *wire.Answer:
		r.queries.answer(h.id, m)
	default:
		return fmt.Errorf("host %d may not send %T", h.id, m)
	}
	return nil
}

// mustNotBeFed reports whether the host must be told no routes or assignments,
// however true: without a sound reflector it is to forward as it last did. One that
// is not ready forwards nothing, and may need this reflector to get ready,
// but must not get ready on a history that has halted.
func (h *hostSession) mustNotBeFed(r *Relay) bool {
	if h.ready {
		return !r.verdicts.Sound
	}
	return r.history.halted()
}

// withheld is the same, and lasts until a greeting has made up for what the host missed.
func (h *hostSession) withheld(r *Relay) bool { return h.mustNotBeFed(r) || h.greetingDue }

func (h *hostSession) greet(r *Relay) {
	h.greetingDue = h.mustNotBeFed(r)
	if h.greetingDue {
		return
	}
	m := r.rib.Greeting(h.id, h.assigned)
	h.block, h.announced, h.catchUp, h.unsent = m.Block, false, r.offered(), nil
	h.greeted = true
	if h.ports != nil {
		r.rib.SetUnwired(h.id, h.ports.Unwired)
	}
	h.assign(r, m)
	h.keepalive(r)
}

// sendAssignments must come before any route or cursor that the session is sent.
func (h *hostSession) sendAssignments(r *Relay) {
	if len(h.unsent) > 0 && h.withheld(r) {
		h.unsent, h.greetingDue = nil, true
	} else if len(h.unsent) > 0 {
		h.assign(r, &wire.Assign{Through: r.rib.Intent(), VMs: h.unsent})
		h.unsent = nil
	}
}

func (h *hostSession) assign(r *Relay, m *wire.Assign) {
	h.assigned = max(h.assigned, m.Through)
	since := r.now
	if !h.subscribed && !m.Greeting { // the host had the same from its feed, up to a keepalive ago
		since -= liveness.Keepalive
	}
	if n := len(h.unanswered); n < mostUnanswered {
		h.unanswered = append(h.unanswered, sentAt{m.Through, since})
	} else {
		h.unanswered[n-1].seq = m.Through
	}
	r.judge.Expect(h.id, since+answerLimit)
	for i, a := range m.VMs {
		if a.Action == wire.Run {
			m.VMs[i].Rules = r.rib.RulesSeq(a.Key.Tenant())
			m.VMs[i].HasLabel = r.rib.HasLabel(a.Key)
		}
	}
	r.Counters.Assigned += uint64(len(m.VMs))
	h.send(m)
}

// announce takes a host's word that it runs the VMs that it was given.
func (h *hostSession) announce(r *Relay, m *wire.Announce) error {
	if !h.greeted {
		return errors.New("an announcement before any assignment")
	}
	for len(h.unanswered) > 0 && h.unanswered[0].seq <= m.Through {
		h.round.NoteRoundTrip(r.now - h.unanswered[0].at)
		h.unanswered = h.unanswered[1:]
	}
	h.announced = h.announced || m.Greeting && m.Block == h.block
	h.hear(r)
	r.Counters.Announced += uint64(len(m.Routes))
	r.Counters.Withdrawn += uint64(len(m.Withdrawn))
	defer r.publish()

	var news []route.Placement
	for _, p := range m.Withdrawn {
		p.Host = h.id
		r.rib.Withdraw(p)
		if r.accept(p) == rib.Accepted { // it confirms a stop at home
			news = append(news, p)
		}
	}
	for _, p := range m.Routes {
		// An early one needs no holding: when its intent comes the host gets the
		// assignment on this session too, and answers that.
		p.Host = h.id
		switch r.accept(p) {
		case rib.Accepted:
			news = append(news, p)
		case rib.Forged:
			r.Counters.Forged++
			r.reflect(nil, news)
			return fmt.Errorf("change %d did not give address %v to host %d", p.Seq, p.Key, h.id)
		}
	}
	r.reflect(nil, news)
	return nil
}

// accept takes an announcement, from its host or from a peer. The old host of
// a VM that moved gets the new route first, to relay what is on its way.
func (r *Relay) accept(p route.Placement) rib.Outcome {
	outcome := r.rib.Announce(p, r.now)
	if outcome != rib.Accepted || p.Seq <= r.rib.Cursor() {
		return outcome
	}
	c, _ := r.rib.Change(p.Seq)
	moved := c.To != 0 && c.From != c.To
	if old := r.host(c.From); moved && old != nil && old.getsNews(r) && old.greeted && !old.withheld(r) {
		var u wire.Update
		rt, _ := c.Route()
		u.Routes.Add(rt)
		old.send(&u)
		r.Counters.Fed++
	}
	return outcome
}

func (h *hostSession) progressed(r *Relay, p wire.Progress) {
	h.ready = p.Ready
	if old := h.progress; p != old {
		if h.progress = p; p.Excuses >= r.excuses.forgotten {
			h.excuses.lacks = 0
		}
		// A host that was held up by a pending route alone may be the last to settle
		// that change, and has already used up most of the time allowed for it.
		wasHeldUp := p.Cursor == old.Cursor && p.Settled > old.Settled
		r.noteProgress(h.id, wasHeldUp || old.Settled < r.feed.watched || p.Ready != old.Ready)
		r.confirm(h)
	}
	r.landFreight(h)
	h.hear(r)
	h.answerProgress(r)
}

// hear tells the judge of a host that has just spoken, if it also does its job.
// Until it is greeted, the relay can only go by its word.
func (h *hostSession) hear(r *Relay) {
	keepsUp := h.progress.Ready && (!h.greeted || h.announced && h.progress.Cursor >= h.catchUp && !r.lags(h))
	switch last := r.heldReports.of(h.id); {
	case keepsUp:
		r.judge.Hear(h.id, r.now)
		if len(h.unanswered) > 0 {
			r.judge.Expect(h.id, h.unanswered[0].at+answerLimit)
		}
		r.holdReport(h)
	case !h.progress.Ready && !r.laggards.Behind(last.Settled, last.Believed): // or a restart would lengthen its lag
		r.judge.Spare(h.id, r.now)
	}
	h.keepsUp = keepsUp
}
