package edge

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/trunk"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/allowance"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

const (
	// leastBacklog is the most that may wait for a host without the reflector being told.
	leastBacklog = 4 << 10
	// mostHeld bounds one host's frames that wait for room on the trunk.
	mostHeld = 2 * wire.LargestAnswer
)

var (
	errReplaced = errors.New("a newer connection has taken its place")
	errHeldUp   = errors.New("the host sends more than the trunk takes")
)

// hosts joins the hosts' connections to the trunk. One goroutine reads all hosts, and another the
// trunk. Neither ever waits for a peer: what a host does not take is queued, and shares its frames with other hosts.
type hosts struct {
	self       *node.Dir
	poller     *session.Poller
	allowances allowance.Ledger
	trunk      Trunk

	mu         sync.Mutex
	end        *trunk.EdgeEnd // nil while there is no trunk
	byID       map[route.HostID]*host
	unflushed  []*host // each has queued set
	backlogged []*host // each has watched set
	counters   counters
}

// A host is one host's connection. It has a session for as long as the edge has a trunk, and waits in between.
type host struct {
	all   *hosts
	id    route.HostID
	conn  *session.Conn
	meter *allowance.Meter

	// begin is the Number of the wire.Begin that the host was last sent. It is zero while the host waits.
	begin   uint64
	session *trunk.HostSession // nil until the host has sent that back
	delayed bool               // see trunk.Session; only a session that follows its handshake at once can be
	inFrame bool               // the host has been given part of a frame

	queued, watched bool
	reported        int // the backlog that the reflector knows of
}

func newHosts(self *node.Dir, poller *session.Poller) *hosts {
	hs := &hosts{self: self, poller: poller, byID: map[route.HostID]*host{}}
	hs.trunk = Trunk{Lock: &hs.mu, Up: hs.trunkUp, Down: hs.trunkDown, Ticking: hs.reportBacklogs, Ticked: hs.flush, Delivered: hs.flush}
	poller.AfterLook = hs.trunk.Flush
	return hs
}

// serve leaves a host's connection to the poller.
func (hs *hosts) serve(conn *session.Conn) {
	h := &host{all: hs, id: route.HostID(conn.Peer.ID), conn: conn}
	if err := h.admit(); err != nil {
		hs.mu.Lock()
		hs.counters.refused++
		hs.mu.Unlock()
		conn.Abort(err)
		return
	}
	conn.Limit = allowance.HostBacklog
	conn.Screen = h.meter.Screen
	conn.Weigh = h.meter.Weigh
	hs.poller.Add(conn, func() func(wire.Message) {
		hs.add(h)
		hs.flush()
		return h.take
	})
}

// admit leaves it to the reflector to say whether a host of the pod is registered.
func (h *host) admit() (err error) {
	if pod := h.all.self.Pod(); !pod.Hosts.Has(h.id) {
		return trunk.NotInPod(h.id, pod.Name)
	}
	h.meter, err = h.all.allowances.Open(uint32(h.id), nil)
	return err
}

func (hs *hosts) add(h *host) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if old := hs.byID[h.id]; old != nil {
		old.close(errReplaced)
	}
	hs.byID[h.id] = h
	hs.counters.connections++
	if hs.end != nil {
		h.delayed = h.conn.Delayed()
		h.offerSession()
	}
}

func (hs *hosts) trunkUp(end *trunk.EdgeEnd) {
	hs.end = end
	hs.counters.trunks++
	for _, h := range hs.byID {
		h.offerSession()
	}
}

// trunkDown keeps the hosts' connections. If the reflector has restarted, their sessions begin again with no handshake.
func (hs *hosts) trunkDown() {
	hs.end = nil
	reason := fmt.Sprintf("%s has lost its trunk to %s", hs.self.Name, hs.self.Reflector().Name)
	suspend := wire.Encode(&wire.Suspend{Reason: reason})
	for _, h := range hs.byID {
		if h.inFrame {
			h.close(errors.New(reason))
			continue
		}
		h.endSession()
		h.Deliver(suspend, 0, len(suspend))
	}
}

// offerSession asks the host to begin. The reflector hears of it only once it has answered, which shows that it lives.
func (h *host) offerSession() {
	h.begin = h.all.counters.trunks
	frame := wire.Encode(&wire.Begin{Number: h.begin})
	h.Deliver(frame, 0, len(frame))
}

// take is given each message of the host, and nil when its connection has ended.
func (h *host) take(m wire.Message) {
	hs := h.all
	hs.mu.Lock()
	defer hs.mu.Unlock()
	switch begin, isBegin := m.(*wire.Begin); {
	case m == nil:
		h.forget()
	case h.session != nil:
		hs.counters.fromHosts++
		// The host may know a higher level than the reflector does.
		if frame := wire.Downgrade(h.conn.LastFrame(), h.session.Level()); frame != nil {
			h.session.Queue(frame)
		}
		if h.session.Backlog() > mostHeld {
			h.close(errHeldUp)
		}
	case isBegin && h.begin != 0 && begin.Number == h.begin:
		hs.counters.sessions++
		h.session = hs.end.Open(h.id, h.conn.Level(), h.delayed, h)
	}
	// Anything else was said in a session that has ended.
}

// Deliver implements trunk.Receiver.
func (h *host) Deliver(frame []byte, from, to int) {
	hs := h.all
	h.inFrame = to < len(frame)
	if !h.inFrame {
		h.meter.NoteSent(frame)
	}
	h.conn.QueuePart(frame, from, to)
	hs.counters.sentBytes += uint64(to - from)
	if !h.queued {
		h.queued = true
		hs.unflushed = append(hs.unflushed, h)
	}
	if !h.watched && h.conn.Backlog() > leastBacklog {
		h.watched = true
		hs.backlogged = append(hs.backlogged, h)
	}
}

// End implements trunk.Receiver.
func (h *host) End(reason string) { h.close(errors.New(reason)) }

// close ends the connection, and tells the host why unless that would land inside a frame.
func (h *host) close(cause error) {
	h.forget()
	if h.inFrame {
		h.conn.Close()
	} else {
		go h.conn.Abort(cause)
	}
}

func (h *host) forget() {
	h.endSession()
	if h.all.byID[h.id] == h {
		delete(h.all.byID, h.id)
	}
}

func (h *host) endSession() {
	if h.session != nil {
		h.session.Close()
	}
	h.session = nil
	h.begin = 0
	h.delayed = false
	h.reported = 0
}

// flush gives each host all that waits for it, in one packet if it fits. The reflector's round for this
// edge sets the pace: it slows down when the hosts' confirmations show a queue on the edge's link.
func (hs *hosts) flush() {
	hs.mu.Lock()
	conns := make([]*session.Conn, len(hs.unflushed))
	for i, h := range hs.unflushed {
		conns[i] = h.conn
		h.queued = false
	}
	hs.counters.writes += uint64(len(conns))
	clear(hs.unflushed)
	hs.unflushed = hs.unflushed[:0]
	hs.mu.Unlock()
	session.FlushAll(conns)
}

// reportBacklogs lets the reflector pass over the hosts that are slow.
func (hs *hosts) reportBacklogs() {
	hs.backlogged = slices.DeleteFunc(hs.backlogged, func(h *host) bool {
		backlog := h.conn.Backlog()
		if backlog <= leastBacklog || h.session == nil {
			backlog = 0
		}
		if h.session != nil && magnitude(backlog) != magnitude(h.reported) {
			h.reported = backlog
			h.session.ReportBacklog(backlog)
		}
		h.watched = backlog > 0
		return !h.watched
	})
}

// magnitude changes when a number comes to exceed a power of two, such as the reflector's limit for a backlog.
func magnitude(n int) int { return bits.Len(uint(max(n-1, 0))) }
