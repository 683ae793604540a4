package edge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/trunk"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var authority = must(pki.NewAuthority())

func credentials(role pki.Role, id uint32) *pki.Credentials {
	return must(authority.Issue(pki.Identity{Role: role, Name: fmt.Sprint(role, "-", id), ID: id}))
}

// A rig is a real edge, whose pod has the hosts 1 to 9. The test plays those, and the reflector.
type rig struct {
	*testing.T
	pod    roster.Pod
	trunks net.Listener
	ended  chan error // gets what Run returns
}

var rigs atomic.Uint32

func newRig(t *testing.T) *rig {
	t.Parallel()
	reflector := must(session.Listen("127.0.0.1:0", credentials(pki.Reflector, 1)))
	t.Cleanup(func() { reflector.Close() })
	// No lab or other package takes an address in 127.255.255.
	free := must(net.Listen("tcp", fmt.Sprintf("127.255.255.%d:0", 1+rigs.Add(1)%250)))
	addr := free.Addr().String()
	free.Close()
	r := &rig{T: t, trunks: reflector.Listener(wire.EdgeProtocol, pki.Edge), ended: make(chan error, 1)}
	r.pod = roster.Pod{Name: "a", Version: 1, Hosts: roster.IDs{{First: 1, Last: 9}}, Edges: []roster.Edge{{Name: "edge-1", ID: 1, Addr: addr, Reflector: "reflector-1"}}}
	path := t.TempDir()
	must(0, node.Create(path, node.Contents{
		Credentials: credentials(pki.Edge, 1),
		Pods:        roster.Only(node.SignPod(authority, r.pod)),
		Roster: roster.Roster{
			Version:    1,
			Controls:   roster.Members{{Name: "control-1", ID: 1, Addr: "127.0.0.1:1", API: "127.0.0.1:2"}},
			Reflectors: roster.Members{{Name: "reflector-1", ID: 1, Addr: reflector.Addr().String()}},
		},
	}))
	config := Config{Node: must(node.Open(path, pki.Edge)), Listen: addr, Logger: slog.New(slog.DiscardHandler)}
	var running sync.WaitGroup
	running.Go(func() { r.ended <- Run(t.Context(), config) })
	t.Cleanup(running.Wait)
	return r
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("waited in vain until %s", what)
		}
	}
}

// A playedReflector is the far end of one trunk. While a test holds its lock, it is frozen.
type playedReflector struct {
	*rig
	conn *session.Conn

	sync.Mutex
	end      *trunk.ReflectorEnd
	sessions map[route.HostID]*heard // the latest of each host
}

type heard struct {
	*trunk.Session
	barriers []uint64
	ended    bool
}

func (h *heard) Screen([]byte) error { return nil }
func (h *heard) End()                { h.ended = true }
func (h *heard) Receive(m wire.Message) error {
	if b, ok := m.(*wire.Barrier); ok {
		h.barriers = append(h.barriers, b.ID)
	}
	return nil
}

func (r *rig) acceptTrunk() *playedReflector {
	p := &playedReflector{rig: r, conn: session.NewConn(must(r.trunks.Accept())), sessions: map[route.HostID]*heard{}}
	r.Cleanup(p.conn.Close)
	began := time.Now()
	p.end = trunk.NewReflectorEnd(p.conn, func(s *trunk.Session) (trunk.Handler, error) {
		p.sessions[s.Host] = &heard{Session: s}
		return p.sessions[s.Host], nil
	}, 0)
	go func() {
		for m, err := p.conn.Receive(); err == nil; m, err = p.conn.Receive() {
			if _, isReport := m.(*wire.EdgeReport); isReport {
				continue
			}
			p.Lock()
			_, err := p.end.Receive(m.(*wire.Bundle), time.Since(began))
			p.end.Flush(time.Since(began))
			p.Unlock()
			p.conn.Flush()
			if errors.Is(err, trunk.ErrMalformed) {
				panic(err)
			}
		}
	}()
	return p
}

// await waits until a host's session exists and meets a condition, and then calls do, if that is not nil.
func (p *playedReflector) await(id route.HostID, what string, holds func(*heard) bool, do func(*heard)) {
	p.Helper()
	p.eventually(fmt.Sprint("host ", id, " ", what), func() bool {
		p.Lock()
		defer p.Unlock()
		h := p.sessions[id]
		met := h != nil && holds(h)
		if met && do != nil {
			do(h)
		}
		return met
	})
}

func (p *playedReflector) with(id route.HostID, do func(*heard)) {
	p.Helper()
	p.await(id, "has a session", func(h *heard) bool { return !h.ended }, do)
}

func (p *playedReflector) send(id route.HostID, frame []byte) {
	p.Helper()
	p.with(id, func(h *heard) { h.Queue(frame) })
}

func (p *playedReflector) awaitBarriers(id route.HostID, want ...uint64) {
	p.Helper()
	p.await(id, "is heard", func(h *heard) bool { return len(h.barriers) >= len(want) }, func(h *heard) {
		if fmt.Sprint(h.barriers) != fmt.Sprint(want) {
			p.Errorf("host %d is heard to say %v, want %v", id, h.barriers, want)
		}
	})
}

func (r *rig) line(id uint32) *session.EdgeLine {
	line := session.Dialer{Credentials: credentials(pki.Host, id)}.EdgeLine(r.pod.Edges[0].Member())
	r.Cleanup(line.Close)
	return line
}

// begin returns a host's next session, in which it has sent one Barrier.
func (r *rig) begin(line *session.EdgeLine, barrier uint64) *session.Conn {
	ctx, cancel := context.WithTimeout(r.Context(), 30*time.Second)
	defer cancel()
	conn := must(line.Dial(ctx))
	r.Cleanup(conn.Close)
	conn.Send(&wire.Barrier{ID: barrier})
	return conn
}

func (r *rig) expect(conn *session.Conn, frame []byte) {
	r.Helper()
	if _, err := fromReflector(conn); err != nil || !bytes.Equal(conn.LastFrame(), frame) {
		r.Fatalf("a host got a frame of %d bytes in place of one of %d: %v", conn.LastSize(), len(frame), err)
	}
}

// fromReflector passes over the keepalives that an edge sends by itself, once a session has gone unanswered for a while.
func fromReflector(conn *session.Conn) (wire.Message, error) {
	for {
		m, err := conn.Receive()
		if own, is := m.(*wire.Keepalive); !is || own.Lag < liveness.Keepalive {
			return m, err
		}
	}
}

// endOf reads a session to its end.
func endOf(conn *session.Conn) error {
	for {
		if _, err := conn.Receive(); err != nil {
			return err
		}
	}
}

func frameOf(size int) []byte {
	return wire.Encode(&wire.Credential{Certificate: bytes.Repeat([]byte("0123456"), size/7)})
}

func TestASlowHostHoldsUpNobody(t *testing.T) {
	r := newRig(t)
	reflector := r.acceptTrunk()
	slow, quick := r.begin(r.line(1), 1), r.begin(r.line(2), 2)
	snapshot, small := frameOf(40<<20), frameOf(100) // more than the kernel holds, and than a host's backlog may be otherwise
	for id := range route.HostID(2) {
		reflector.send(id+1, snapshot)
		reflector.send(id+1, small)
	}
	r.expect(quick, snapshot)
	r.expect(quick, small)
	reflector.await(1, "is reported to be slow", func(h *heard) bool { return h.Backlog() > 16<<20 }, nil)
	reflector.await(2, "has no backlog", func(h *heard) bool { return h.Backlog() == 0 }, nil)

	r.expect(slow, snapshot)
	r.expect(slow, small)
	reflector.await(1, "has no backlog", func(h *heard) bool { return h.Backlog() == 0 }, nil)
	reflector.awaitBarriers(1, 1)
	reflector.awaitBarriers(2, 2)
}

func TestAHostKeepsItsConnectionAndNoOldWordWhenTheTrunkEnds(t *testing.T) {
	for name, end := range map[string]func(*playedReflector){
		"it is closed":        func(p *playedReflector) { p.conn.Close() },
		"it falls silent":     func(p *playedReflector) { p.Lock(); p.Cleanup(p.Unlock) },
		"it has a bad record": func(p *playedReflector) { p.conn.Send(&wire.Bundle{Records: []byte{0xff}}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			first := r.acceptTrunk()
			line := r.line(1)
			conn := r.begin(line, 1)
			mute := r.line(2) // it shakes hands, and dies before it can answer the next Begin
			r.begin(mute, 1)
			first.awaitBarriers(1, 1)
			first.awaitBarriers(2, 1)

			end(first)
			second := r.acceptTrunk()
			r.begin(r.line(3), 1)
			second.awaitBarriers(3, 1)
			conn.Send(&wire.Barrier{ID: 2}) // the new trunk is up, and the host does not know
			if err := endOf(conn); !errors.Is(err, session.ErrSuspended) || !line.Release(conn) {
				t.Fatalf("the connection is lost: %v", err)
			}
			r.begin(line, 3)
			second.awaitBarriers(1, 3)
			second.Lock()
			defer second.Unlock()
			if second.sessions[2] != nil {
				t.Error("a host that has said nothing since the trunk came up has a session")
			}
		})
	}
}

func TestAHostWithHalfAFrameLosesItsConnectionWithTheTrunk(t *testing.T) {
	r := newRig(t)
	reflector := r.acceptTrunk()
	conn := r.begin(r.line(1), 1)
	reading, stopWaiting := context.WithCancel(t.Context())
	conn.Arriving = func(time.Duration) { stopWaiting() }
	var host sync.WaitGroup
	host.Go(func() {
		defer stopWaiting()
		if m, err := fromReflector(conn); err == nil || errors.Is(err, session.ErrSuspended) {
			t.Errorf("the host got %T, %v", m, err)
		}
	})
	reflector.with(1, func(h *heard) {
		h.Queue(frameOf(8 << 20))
		reflector.end.Flush(0) // the first pieces
		reflector.conn.Flush()
		<-reading.Done() // or the close could overtake them all
		reflector.conn.Abort(errors.New("stopping"))
	})
	host.Wait()
}

func TestAHostIsToldWhyItIsRefused(t *testing.T) {
	r := newRig(t)
	reflector := r.acceptTrunk()
	check := func(err error, want string) {
		t.Helper()
		if _, refused := errors.AsType[session.Refusal](err); !refused || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	removed := r.begin(r.line(1), 1)
	reflector.with(1, func(h *heard) { h.Abort(errors.New("it has been removed")) })
	check(endOf(removed), "it has been removed")

	replaced := r.begin(r.line(2), 1)
	reflector.awaitBarriers(2, 1)
	r.begin(r.line(2), 2)
	check(endOf(replaced), errReplaced.Error())

	_, err := r.line(10).Dial(t.Context())
	check(err, "no host with id 10 is in the pod a")

	greedy := r.begin(r.line(3), 1)
	for range 200 {
		greedy.Queue(wire.Encode(&wire.Subscribe{On: true}))
	}
	greedy.Flush()
	reflector.await(3, "has lost its session", func(h *heard) bool { return h.ended }, nil)
	check(endOf(greedy), "sends far more than any should")
	reflector.awaitBarriers(2, 2)
}

func TestAnEdgeFollowsOnlySignedStatementsOfItsPod(t *testing.T) {
	r := newRig(t)
	reflector := r.acceptTrunk()
	pod := r.pod
	forged := roster.Pod{Name: pod.Name, Version: 9}
	reflector.conn.Send(&wire.Pod{Pod: node.SignPod(must(pki.NewAuthority()), forged)})

	pod.Version = 2
	pod.Hosts = roster.IDs{{First: 1, Last: 10}}
	reflector.conn.Send(&wire.Pod{Pod: node.SignPod(authority, pod)})
	r.eventually("the new host is taken", func() bool {
		conn, err := r.line(10).Dial(t.Context())
		if err == nil {
			conn.Close()
		}
		return err == nil
	})

	pod.Version = 3
	pod.Edges = nil
	reflector.conn.Send(&wire.Pod{Pod: node.SignPod(authority, pod)})
	if err := <-r.ended; !errors.Is(err, node.ErrRemoved) {
		t.Errorf("an edge that its pod lacks ended with %v", err)
	}
}

// A reflector that is behind knows no new edge either, and that one must wait for it.
func TestAnEdgeEndsOnlyIfANewerListLacksIt(t *testing.T) {
	r := newRig(t)
	refuse := func(version uint64) {
		conn := session.NewConn(must(r.trunks.Accept()))
		conn.Send(&wire.Pods{Pods: roster.Pods{Version: version}})
		conn.Abort(errors.New("reflector-1 knows no such edge"))
	}
	refuse(r.pod.Version)
	refuse(r.pod.Version + 1)
	select {
	case err := <-r.ended:
		if !errors.Is(err, node.ErrRemoved) {
			t.Errorf("it ended with %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("it runs on")
	}
}
