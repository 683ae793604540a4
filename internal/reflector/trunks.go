package reflector

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/trunk"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay"
	"github.com/kestrel-mobile/perch/internal/transport/allowance"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

var (
	errTrunkClosed   = errors.New("the connection has ended")
	errTrunkReplaced = errors.New("a newer trunk from the same edge has taken its place")
)

// trunks is the loop's state for its edges.
type trunks struct {
	all     []*edgeTrunk // at most one for each edge
	records int          // that the present batch of hosts' input has had
}

// An edgeTrunk is the connection from one edge. The poller reads it, as it does hosts' own
// connections, so the relay's measure of its own lag covers the hosts behind edges too.
type edgeTrunk struct {
	loop      *loop
	conn      *session.Conn
	allowance *allowance.Edge
	// acknowledged goes from the poller to the loop ahead of the bundles, which
	// may wait in a long queue just when hosts need snapshots.
	acknowledged atomic.Uint64

	// The rest is the loop's alone.
	end           *trunk.ReflectorEnd // nil unless the trunk is in trunks.all
	link          wire.Link
	edge          *relay.Edge
	pod           roster.Pod    // as the edge was last told
	rosterVersion uint64        // likewise
	receivedAt    time.Duration // when the loop took the latest bundle
}

// serveEdge leaves a trunk to the poller.
func (l *loop) serveEdge(self *node.Dir, conn *session.Conn) {
	t := &edgeTrunk{loop: l, conn: conn, allowance: l.allowances.Edge(conn.Peer.ID)}
	conn.Trunk = true
	conn.Screen = screenTrunk
	l.poller.Add(conn, func() func(wire.Message) {
		l.post(l.hosts, event{do: func() { t.begin(self) }})
		var acknowledger trunk.Acknowledger
		return func(m wire.Message) {
			if bundle, ok := m.(*wire.Bundle); ok {
				t.acknowledged.Store(bundle.Received)
				if answer := acknowledger.Take(bundle); answer != nil {
					conn.Send(answer)
				}
			}
			size := conn.LastSize()
			l.postFrame(l.hosts, event{do: func() { t.receive(m, size) }}, size)
		}
	})
}

func screenTrunk(header []byte) error {
	if wire.Holds[*wire.EdgeReport](header) && wire.FrameSize(header) <= 2*wire.MaxVersion {
		return nil
	}
	if !wire.Holds[*wire.Bundle](header) || wire.FrameSize(header) > trunk.LargestBundle {
		return fmt.Errorf("%w: a frame of kind %d with %d bytes, from an edge", wire.ErrMalformed, header[0], wire.FrameSize(header))
	}
	return nil
}

func (t *edgeTrunk) begin(self *node.Dir) {
	l := t.loop
	t.link = l.outbox.Link(t.conn)
	if err := cmp.Or(wire.CanFollow(t.link, l.relay.Level()), t.follow(self)); err != nil {
		t.link.Abort(err)
		return
	}
	if i := slices.IndexFunc(l.trunks.all, func(old *edgeTrunk) bool { return old.conn.Peer == t.conn.Peer }); i >= 0 {
		l.trunks.all[i].close(errTrunkReplaced)
	}
	t.end = trunk.NewReflectorEnd(t.link, t.accept, l.now())
	t.edge = l.relay.AddEdge(t.conn.Peer.ID, l.now())
	l.trunks.all = append(l.trunks.all, t)
	l.relay.Logger.Info("a trunk is up", "edge", t.conn.Peer.Name, "pod", t.pod.Name)
}

// follow tells the edge of a newer roster or pod. It fails if the edge may not serve this reflector.
func (t *edgeTrunk) follow(self *node.Dir) error {
	pods, _ := self.Pods()
	pod, _, err := pods.Admit(t.conn.Peer.Name, t.conn.Peer.ID, self.Name)
	if err != nil {
		// An edge that was removed just now sees that from its pod's statement, and stops.
		if i, found := pods.Index(t.pod.Name); found && t.end != nil {
			t.link.Queue(wire.Encode(&wire.Pod{Pod: pods.Pods[i]}))
		}
		// Its pod may have ended with it, or be unknown here. A list that is newer than the edge's own shows as much.
		t.link.Queue(wire.Encode(&wire.Pods{Pods: roster.Pods{Version: pods.Version}}))
		return err
	}
	if members, _ := self.Roster(); members.Version != t.rosterVersion {
		t.rosterVersion = members.Version
		t.link.Queue(wire.Encode(&wire.Roster{Roster: members}))
	}
	if pod.Version != t.pod.Version {
		if t.end != nil {
			time.AfterFunc(roster.LeaveGrace, func() { t.loop.post(t.loop.urgent, event{do: func() { t.endLeavers(pod) }}) })
		}
		t.pod = pod
		t.link.Queue(wire.Encode(&wire.Pod{Pod: pod}))
	}
	return nil
}

// endLeavers ends the sessions of hosts that were not in an earlier version of the pod, and have not come back.
func (t *edgeTrunk) endLeavers(earlier roster.Pod) {
	if t.end == nil {
		return
	}
	for s := range t.end.Sessions {
		if !earlier.Hosts.Has(s.Host) && !t.pod.Hosts.Has(s.Host) {
			s.Fail(trunk.NotInPod(s.Host, t.pod.Name))
		}
	}
}

// followPods brings each trunk up to date with the node's roster and pods, until the loop ends.
func (l *loop) followPods(self *node.Dir) {
	for {
		_, podsChanged := self.Pods()
		_, rosterChanged := self.Roster()
		l.post(l.urgent, event{do: func() {
			l.checkTrunks(func(t *edgeTrunk) error { return t.follow(self) })
		}})
		select {
		case <-podsChanged:
		case <-rosterChanged:
		case <-l.ctx.Done():
			return
		}
	}
}

// receive is given nil when the connection has ended.
func (t *edgeTrunk) receive(m wire.Message, size int) {
	if t.end == nil {
		return
	}
	if report, ok := m.(*wire.EdgeReport); ok {
		t.takeReport(report, size)
		return
	}
	bundle, ok := m.(*wire.Bundle)
	if !ok {
		t.close(errTrunkClosed)
		return
	}
	l := t.loop
	t.receivedAt = l.now()
	records, err := t.end.Receive(bundle, t.receivedAt)
	l.trunks.records += records
	if err == nil {
		err = t.allowance.ChargeBundle(size, records)
	}
	if err != nil {
		t.close(err)
		return
	}
	l.relay.HearEdge(t.edge, t.receivedAt)
}

// takeReport notes what the edge says of itself, which only status shows.
func (t *edgeTrunk) takeReport(m *wire.EdgeReport, size int) {
	for _, self := range m.Edges {
		t.edge.Expires = self.Expires
		t.edge.Release = self.Release
	}
	if err := t.allowance.ChargeBundle(size, 1); err != nil {
		t.close(err)
	}
}

func (t *edgeTrunk) close(cause error) {
	l := t.loop
	l.relay.Logger.Warn("a trunk has ended", "edge", t.conn.Peer.Name, "error", cause)
	l.trunks.all = slices.DeleteFunc(l.trunks.all, func(other *edgeTrunk) bool { return other == t })
	l.relay.RemoveEdge(t.edge, l.now())
	t.end.Close()
	t.end = nil
	t.link.Abort(cause)
}

// checkTrunks ends each trunk for which check fails.
func (l *loop) checkTrunks(check func(*edgeTrunk) error) {
	for _, t := range slices.Backward(l.trunks.all) { // so that close may delete it
		if err := check(t); err != nil {
			t.close(err)
		}
	}
}

func (l *loop) tickTrunks(now time.Duration) {
	readUntil := time.Duration(l.handledUntil.Load())
	l.checkTrunks(func(t *edgeTrunk) error {
		if err := wire.CanFollow(t.link, l.relay.Level()); err != nil { // the level may have risen since the trunk came up
			return err
		}
		return t.end.Tick(readUntil, now)
	})
}

func (l *loop) flushTrunks() {
	now := l.now()
	for _, t := range l.trunks.all {
		t.end.Acknowledge(t.acknowledged.Load())
		t.end.Flush(now)
	}
}

// accept takes a session that the edge has opened. A stolen edge can name any host, but gets only those of its pod.
func (t *edgeTrunk) accept(s *trunk.Session) (trunk.Handler, error) {
	l := t.loop
	if !t.pod.Hosts.Has(s.Host) {
		return nil, trunk.NotInPod(s.Host, t.pod.Name)
	}
	meter, err := l.allowances.Open(uint32(s.Host), t.allowance)
	if err != nil {
		return nil, err
	}
	if s.Delayed {
		l.relay.NoteQueue(t.receivedAt)
	}
	return &carriedHost{meter, t, l.relay.AddHostOn(t.edge, s.Host, meter.Watch(s), t.receivedAt)}, nil
}

// carriedHost gives the relay what one host says through an edge. It is a trunk.Handler.
type carriedHost struct {
	*allowance.Meter
	trunk   *edgeTrunk
	session relay.Session
}

func (h *carriedHost) Receive(m wire.Message) error {
	if err := h.Weigh(m); err != nil {
		return err
	}
	h.trunk.loop.relay.Receive(h.session, m, h.trunk.receivedAt)
	return nil
}

func (h *carriedHost) End() { h.trunk.loop.relay.Disconnect(h.session) }
