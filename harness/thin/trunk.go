package thin

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/kestrel-mobile/perch/internal/edge"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/trunk"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/redial"
	"github.com/kestrel-mobile/perch/internal/transport/resolve"
	"github.com/kestrel-mobile/perch/internal/transport/retransmit"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// Thin hosts in a pod sit right behind their edges' trunks: the group holds the edge's end of each.
// A trunk's bytes pass through a process at the edge's address, so a fault of that edge, or of its
// link to the reflector, hits the trunk as it would a real one.

// An edgeTrunk is the trunk of one of the pod's edges.
type edgeTrunk struct {
	edge.Trunk
	group     *group
	id        uint32        // the edge's
	reflector roster.Member // with the edge's address
	dialer    session.Dialer

	end     *trunk.EdgeEnd // nil while the trunk is down
	heardAt time.Duration  // its last bundle
	cut     map[*host]bool // those that cannot reach the edge
}

func (g *group) newTrunk(e roster.Edge) (*edgeTrunk, error) {
	credentials, err := g.authority.Issue(pki.Identity{Role: pki.Edge, Name: e.Name, ID: e.ID})
	if err != nil {
		return nil, err
	}
	t := &edgeTrunk{group: g, id: e.ID, dialer: session.Dialer{Credentials: credentials}, cut: map[*host]bool{}}
	t.reflector, _ = g.Roster.Find(e.Reflector)
	t.reflector.Addr = e.Addr
	t.Lock = trunkLock{g}
	t.Delivered = func() {
		g.lockAhead()
		t.heardAt = g.now
		g.Unlock()
		g.flushTrunks()
	}
	t.Down = func() { t.end = nil }
	t.Up = func(end *trunk.EdgeEnd) {
		t.end = end
		t.heardAt = g.now
		for _, h := range g.hosts {
			t.open(h)
		}
	}
	return t, nil
}

// trunkLock is the group's lock as a trunk takes it.
type trunkLock struct{ *group }

func (l trunkLock) Lock() { l.lockAhead() }

func (t *edgeTrunk) maintain() {
	t.dialer.Maintain(t.group.ctx, t.reflector, pki.Reflector, wire.EdgeProtocol, t.group.log, t.Serve)
}

// open begins a host's session on the trunk, unless it has one, or cannot. A direct session gives way, if the trunk works.
func (t *edgeTrunk) open(h *host) {
	if t.end == nil || h.now-t.heardAt >= liveness.Keepalive || !h.running() || t.cut[h] || t.carries(h) || h.speaker.EdgeWait(t.reflector.ID, h.now) > 0 {
		return
	}
	r := new(receiver)
	r.link = h.connect(t.reflector.ID, t.id, t.end.Open(h.id, level.Highest, false, r))
}

// carries reports whether a host has a session on the trunk.
func (t *edgeTrunk) carries(h *host) bool {
	if h.speaker == nil || h.links[t.reflector.ID-1] == nil {
		return false
	}
	_, carried := h.links[t.reflector.ID-1].Link.(*trunk.HostSession)
	return carried
}

// A receiver takes one session's frames from a trunk.
type receiver struct{ link *link }

// Deliver implements trunk.Receiver.
func (r *receiver) Deliver(frame []byte, _, to int) {
	h := r.link.host
	if r.link.muted {
		return
	}
	if to < len(frame) {
		h.speaker.Arriving(r.link.reflector, 0, h.now)
		h.cohort.arriving(h, r.link.reflector)
		return
	}
	m, err := h.shared.decode(frame)
	if err != nil {
		h.log.Error("a malformed frame", "host", h.id, "error", err)
		r.link.Abort(err)
		return
	}
	h.receive(r.link, m)
}

// End implements trunk.Receiver.
func (r *receiver) End(string) { r.link.end() }

// RunEdge passes each connection that it gets on to a reflector, until ctx ends.
func RunEdge(ctx context.Context, listen, reflector string) error {
	own, err := netip.ParseAddrPort(listen)
	if err != nil {
		return fmt.Errorf("an edge cannot listen on %q: %w", listen, err)
	}
	listener, err := (&net.ListenConfig{Control: retransmit.Sooner}).Listen(ctx, "tcp", listen)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		near, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go passOn(ctx, near, own.Addr(), reflector)
	}
}

func passOn(ctx context.Context, near net.Conn, from netip.Addr, reflector string) {
	defer near.Close()
	far, err := resolve.Dial(ctx, net.Dialer{Timeout: redial.ConnectTimeout, Control: retransmit.Sooner}, from, reflector)
	if err != nil {
		return // the group dials again
	}
	go func() {
		_, _ = io.Copy(far, near) // whatever the error, the trunk has ended
		far.Close()
	}()
	_, _ = io.Copy(near, far)
}
