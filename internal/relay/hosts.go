package relay

import (
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/rib"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// answerLimit is how long a host may leave an assignment unanswered and still
// count as heard.
const answerLimit = 2 * time.Second

// mostUnanswered bounds what is kept for a host that never answers.
const mostUnanswered = 1 << 16

var errNotOpen = errors.New("a session must begin with one Open")

// A hostSession begins in the lobby, and is in Relay.hosts once it is admitted.
// It has been greeted whenever the intent has its host.
type hostSession struct {
	conn
	id          route.HostID
	open        bool
	greeted     bool // and so is given routes
	greetingDue bool // one was withheld, or assignments were
	ready       bool // by its own word; until that comes, it has been given assignments before
	admitted    bool
	enteredAt   time.Duration // the lobby
	fleet       int           // as the host counts it
	progress    wire.Progress
	ports       *wire.Ports // nil if its VMs need none
	excuses     excuseCopy
	expires     uint64 // its certificate, by its own word
	keepaliveAt time.Duration
	nudgeAt     time.Duration   // when the host's patience has ended, and a keepalive lets it act on that; then never
	crowd       *liveness.Crowd // that it came back with; may be nil
	barrier     uint64          // the first of the relay's barriers that would answer the host's; zero if it asked for none
	verdicts    uint64          // the count of those that it was last sent
	holes       uint64          // likewise, the version of the holes
	checked     route.Seq       // the host has, or has been sent, every hole up to here
	lastChecked route.Seq       // of its last keepalive
	hushed      bool            // that left out the holes, which must then come with its feed
	inLine      bool            // for room to send it a large update

	unsent     []wire.Assignment
	assigned   route.Seq // the host has, or has been sent, its list as far as this
	block      route.Share
	announced  bool      // it has answered the last greeting with its block
	catchUp    route.Seq // where the feed was at that greeting
	marked     route.Seq // a greeting has no markers, nor VMs that came home and stopped, so its answers count only once its cursor is here
	answered   route.Seq // zero once the judge knows
	unanswered []sentAt  // oldest first

	subscription
}

type sentAt struct {
	seq route.Seq
	at  time.Duration
}

// AddHost begins a session with the host that has proved this id.
func (r *Relay) AddHost(id route.HostID, link wire.Link, now time.Duration) Session {
	r.advance(now)
	h := &hostSession{conn: conn{link: link, heard: r.now}, id: id}
	if id > route.MaxHost {
		r.abort(h, fmt.Errorf("a host's id is at most %d", route.MaxHost))
		return h
	}
	r.enter(h)
	h.sendRoster(r)
	return h
}

func (h *hostSession) end(r *Relay) {
	if !h.admitted {
		if r.lobby[h.id] == h {
			delete(r.lobby, h.id)
		}
		return
	}
	r.hosts[h.id] = nil
	r.noteProgress(h.id, false)
	if h.ports != nil {
		r.notePorts(h.id)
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
	switch m := m.(type) {
	case *wire.Open:
		h.open, h.assigned, h.fleet, h.checked = true, m.Cursor, int(m.Fleet), m.Checked
		h.ready = m.Cursor != 0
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
	case *wire.Barrier:
		r.barrier(h)
	case *wire.Answer:
		r.answer(h, m)
	default:
		return fmt.Errorf("host %d may not send %T", h.id, m)
	}
	return nil
}

// adrift reports whether the host must be told no routes, assignments or holes,
// however true: without a sound reflector it is to forward as it last did. One that
// is not ready forwards nothing, and may need this reflector to get ready.
func (h *hostSession) adrift(r *Relay) bool { return h.ready && !r.verdicts.Sound }

// withheld is the same, and lasts until a greeting has made up for what the host missed.
func (h *hostSession) withheld(r *Relay) bool { return h.adrift(r) || h.greetingDue }

func (h *hostSession) greet(r *Relay) {
	if h.greetingDue = h.adrift(r); h.greetingDue {
		return
	}
	m := r.rib.Greeting(h.id, h.assigned)
	h.block, h.announced, h.catchUp, h.unsent = m.Block, false, r.offered(), nil
	h.greeted, h.marked = true, r.rib.Marked(h.id)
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
	if n := len(h.unanswered); n < mostUnanswered {
		h.unanswered = append(h.unanswered, sentAt{m.Through, r.now})
	} else {
		h.unanswered[n-1].seq = m.Through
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
		h.unanswered = h.unanswered[1:]
	}
	h.answered = max(h.answered, m.Through)
	h.settle(r)
	h.announced = h.announced || m.Greeting && m.Block == h.block
	r.Counters.Announced += uint64(len(m.Routes))
	r.Counters.Withdrawn += uint64(len(m.Withdrawn))
	defer r.publish()

	for _, p := range m.Withdrawn {
		p.Host = h.id
		r.rib.Withdraw(p)
	}
	var news []route.Placement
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
	if old := r.host(c.From); old != nil && old.subscribed && !old.withheld(r) && c.From != c.To {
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
		r.noteProgress(h.id, old.Settled < r.feed.watched)
		r.confirm(h)
		h.settle(r)
	}
	r.landFreight(h)
	if h.healthy(r) {
		r.judge.Hear(h.id, r.now)
	} else if !p.Ready {
		r.judge.Spare(h.id, r.now)
	}
}

// settle passes a host's last answer to the judge, once it can be relied on.
func (h *hostSession) settle(r *Relay) {
	if h.answered != 0 && h.progress.Cursor >= h.marked {
		r.judge.Answer(h.id, h.answered)
		h.answered = 0
	}
}

// healthy reports whether a host that speaks also deserves traffic. Until
// it is greeted, the relay can only go by its word.
func (h *hostSession) healthy(r *Relay) bool {
	overdue := len(h.unanswered) > 0 && r.now-h.unanswered[0].at > answerLimit
	return h.progress.Ready && (!h.greeted || h.announced && h.progress.Cursor >= h.catchUp && !overdue && !r.lags(h))
}
