package reflector

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/edge"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/trunk"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// These tests play an edge whose certificate is good; see docs/internals/threat-model.md.

// setPod tells reflector-1 of a pod with host-3 alone. Edge n serves reflector n.
func (r *rig) setPod(version uint64, edges ...uint32) {
	pod := roster.Pod{Name: "a", Version: version, Hosts: roster.IDs{{First: 3, Last: 3}}}
	for _, id := range edges {
		m := r.member(pki.Edge, id)
		pod.Edges = append(pod.Edges, roster.Edge{Name: m.Name, ID: id, Addr: m.Addr, Reflector: fmt.Sprint("reflector-", id)})
	}
	r.nodes["reflector-1"].dir.TakePods(roster.Only(node.SignPod(r.authority, pod)), slog.New(slog.DiscardHandler))
}

func (r *rig) dialTrunk(id uint32) *session.Conn {
	dialer := session.Dialer{Credentials: r.credentials(pki.Edge, id), From: r.ip(pki.Edge, id)}
	conn := session.NewConn(must(dialer.Dial(r.Context(), r.roster.Reflectors[0], pki.Reflector, wire.EdgeProtocol)))
	r.Cleanup(conn.Close)
	return conn
}

type playedEdge struct {
	*rig
	trunk edge.Trunk
	mu    sync.Mutex
	end   *trunk.EdgeEnd
	ended chan error
}

func (r *rig) playEdge(id uint32) *playedEdge {
	e := &playedEdge{rig: r, ended: make(chan error, 1)}
	up := make(chan struct{})
	e.trunk = edge.Trunk{Lock: &e.mu, Up: func(end *trunk.EdgeEnd) { e.end = end; close(up) }, Down: func() {}}
	conn := r.dialTrunk(id)
	go func() { e.ended <- e.trunk.Serve(conn) }()
	select {
	case <-up:
	case err := <-e.ended:
		r.Fatal(err)
	}
	return e
}

// A playedHost answers keepalives, and notes whether it was greeted and why its session ended.
type playedHost struct {
	session *trunk.HostSession
	greeted chan struct{}
	ended   chan string
}

func (h *playedHost) End(reason string) { h.ended <- reason }
func (h *playedHost) Deliver(frame []byte, _, _ int) {
	if wire.Holds[*wire.Keepalive](frame) {
		h.session.Queue(wire.Encode(&wire.Progress{}))
	} else if wire.Holds[*wire.Assign](frame) && len(h.greeted) == 0 {
		h.greeted <- struct{}{}
	}
}

func (e *playedEdge) open(id route.HostID, says ...wire.Message) *playedHost {
	h := &playedHost{greeted: make(chan struct{}, 1), ended: make(chan string, 1)}
	e.mu.Lock()
	defer e.mu.Unlock()
	h.session = e.end.Open(id, level.Highest, false, h)
	h.session.Queue(wire.Encode(&wire.Open{}))
	for _, m := range says {
		h.session.Queue(wire.Encode(m))
	}
	return h
}

func (r *rig) checkReason(what string, got any, want string) {
	r.Helper()
	if !strings.Contains(fmt.Sprint(got), want) {
		r.Errorf("%s: ended with %q, want %q", what, got, want)
	}
}

func TestAnEdgeCanActOnlyForItsPod(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.setPod(1, 1, 2)
	r.checkReason("an edge that is not listed", refusal(r.dialTrunk(3), nil), "knows no edge")
	r.checkReason("another reflector's edge", refusal(r.dialTrunk(2), nil), "serves reflector-2")

	stolen := r.playEdge(1)
	web := route.Placement{Key: route.KeyOf(1, 1), Host: 2}
	web.Seq = route.Seq(must(r.client.Move(t.Context(), "blue", "web", "host-2")).Seq)
	r.eventually("web has moved", func() bool { return r.probe(1) == 2 })
	other := stolen.open(2)
	r.checkReason("a host of no pod", <-other.ended, "no host with id 2 is in the pod a")
	if len(other.greeted) > 0 || strings.Contains(r.nodes["host-2"].log.String(), "has taken its place") {
		t.Error("the edge was greeted as host-2, or ended its session")
	}
	r.checkReason("another host's route", <-stolen.open(3, &wire.Announce{Routes: []route.Placement{web}}).ended, "did not give address")
	r.checkReason("a peer's message", <-stolen.open(3, &wire.Heard{Path: wire.Path{2}}).ended, "may not send")
	r.checkReason("a huge frame", <-stolen.open(3, &wire.Answer{Up: make([]byte, 1<<20)}).ended, "bytes, from a host")

	own := stolen.open(3)
	<-own.greeted
	r.checkFeed()
	must(r.client.DeleteHost(t.Context(), "host-3"))
	r.checkReason("a host that is removed", <-own.ended, "has been removed")

	r.setPod(2, 2)
	r.checkReason("an edge that is removed", <-stolen.ended, "knows no edge")
}

func TestABadTrunkEndsAndHarmsNobodyElse(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.setPod(1, 1)
	const openHost3, selectSame = "\x1c\x0b\x00", "\x00"
	for want, m := range map[string]wire.Message{
		"malformed trunk record": &wire.Bundle{Records: []byte(openHost3 + "\xff")},
		"bytes, from an edge":    &wire.Bundle{Records: make([]byte, trunk.LargestBundle)},
		"a frame of kind 1 ":     &wire.Open{},
		"silent for too long":    &wire.Bundle{Records: []byte(openHost3)},
	} {
		conn := r.dialTrunk(1)
		// A large frame must be refused at its header. To write its rest could fail, and close this end before the reason is read.
		frame := wire.Encode(m)
		conn.QueuePart(frame, 0, min(len(frame), 512))
		conn.Flush()
		r.checkReason("a trunk", refusal(conn, nil), want)
	}

	older := r.playEdge(1)
	flood := r.dialTrunk(1)
	r.checkReason("the older of two trunks", <-older.ended, "has taken its place")
	ended := make(chan string, 1)
	go func() { ended <- refusal(flood, nil) }()
	go func() {
		flood.Send(&wire.Bundle{Records: []byte(openHost3)})
		junk := wire.Encode(&wire.Bundle{Records: bytes.Repeat([]byte(selectSame), 60_000)})
		for len(ended) == 0 && t.Context().Err() == nil {
			if flood.Backlog() < 1<<20 {
				flood.Queue(junk)
				flood.Flush()
			}
			time.Sleep(time.Millisecond)
		}
	}()
	r.checkFeed()
	r.awaitLog(r.nodes["reflector-1"].log, "this edge sends far more than any should")
	r.checkFeed()
}
