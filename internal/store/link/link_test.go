package link

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

type echo struct{ hangUp context.CancelFunc }

func (echo) Echo(said string, reply *string) error { *reply = said; return nil }

func (e echo) Die(bool, *bool) error {
	e.hangUp()
	time.Sleep(time.Second)
	return nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// peer is a control server that knows no more than its own roster.
type peer struct {
	*node.Dir
	ep     *session.Endpoint
	member roster.Member
}

// commit gives the peer a roster as its own store would.
func (p peer) commit(r roster.Roster) { must(0, p.Offer(node.SignRoster(p.Authority, r))) }

func listen(t *testing.T, names ...string) (peers []peer, all roster.Members) {
	authority := must(pki.NewAuthority())
	for _, name := range names {
		ep := must(session.Listen("127.0.0.1:0", must(authority.Issue(pki.Identity{Role: pki.Control, Name: name, ID: 1}))))
		t.Cleanup(func() { ep.Close() })
		all = append(all, roster.Member{Name: name, ID: 1, Addr: ep.Addr().String()})
		peers = append(peers, peer{&node.Dir{Path: t.TempDir(), Credentials: ep.Credentials, Authority: authority}, ep, all[len(all)-1]})
	}
	for _, p := range peers {
		p.commit(roster.Roster{Version: 1, Controls: all})
	}
	return peers, all
}

func (p peer) mesh(t *testing.T) *Mesh {
	return NewMesh(t.Context(), p.ep, p, map[pki.Role]string{pki.Control: "echo", pki.Reflector: "echo"}, slog.New(slog.DiscardHandler))
}

func (p peer) version() uint64 { r, _ := p.Roster(); return r.Version }

func echoes(t *testing.T, l *Link) bool {
	reply, _ := Call[string](t.Context(), l, "Echo", "hello")
	return reply == "hello"
}

func until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestErrDownMeansNotSent(t *testing.T) {
	peers, _ := listen(t, "caller", "callee")
	callee := peers[1]
	l := peers[0].mesh(t).To(pki.Control, callee.member)
	if _, err := Call[string](t.Context(), l, "Echo", "early"); !errors.Is(err, ErrDown) {
		t.Errorf("before it is served: %v", err)
	}

	serving, hangUp := context.WithCancel(t.Context())
	go Serve(serving, callee.ep, callee, "echo", echo{hangUp})
	until(t, "a call gets through", func() bool { return echoes(t, l) })
	if _, err := Call[bool](t.Context(), l, "Die", true); err == nil || errors.Is(err, ErrDown) {
		t.Errorf("a call that was carried out, and never answered: %v", err)
	}
	if _, err := Call[string](t.Context(), l, "Echo", "late"); !errors.Is(err, ErrDown) {
		t.Errorf("after the hang-up: %v", err)
	}
}

func TestADetourPassesASilentPath(t *testing.T) {
	peers, all := listen(t, "caller", "relay", "callee")
	caller, relay, callee := peers[0], peers[1], peers[2]
	go Serve(t.Context(), callee.ep, callee, "echo", echo{})
	go Serve(t.Context(), relay.ep, relay, "echo", echo{})
	go relay.mesh(t).ServeDetours()

	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	all = slices.Clone(all)
	all[2].Addr = silent.Addr().String()
	caller.Dir = &node.Dir{Path: t.TempDir(), Credentials: caller.Credentials, Authority: caller.Authority}
	caller.commit(roster.Roster{Version: 1, Controls: all})
	l := caller.mesh(t).To(pki.Control, all[2])
	until(t, "a call gets through", func() bool { return echoes(t, l) })
	if _, err := Call[string](t.Context(), l.Direct(), "Echo", "hello"); !errors.Is(err, ErrDown) {
		t.Errorf("by the direct path: %v", err)
	}
}

// slowly is a reader on a machine that is short of processors.
type slowly struct{ io.Reader }

func (s slowly) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	time.Sleep(pingEvery + deadAfter)
	return n, err
}

func TestALinkToASlowMachineComesUp(t *testing.T) {
	peers, all := listen(t, "caller", "callee")
	caller, callee := peers[0], peers[1]
	go Serve(t.Context(), callee.ep, callee, "echo", echo{})
	proxy := must(net.Listen("tcp", "127.0.0.1:0"))
	defer proxy.Close()
	go func() {
		for from, err := proxy.Accept(); err == nil; from, err = proxy.Accept() {
			if to, err := net.Dial("tcp", callee.member.Addr); err == nil {
				go func() { io.Copy(to, from); to.Close() }()
				go io.Copy(from, slowly{to})
			}
		}
	}()
	all = slices.Clone(all)
	all[1].Addr = proxy.Addr().String()
	caller.Dir = &node.Dir{Path: t.TempDir(), Credentials: caller.Credentials, Authority: caller.Authority}
	caller.commit(roster.Roster{Version: 1, Controls: all})
	until(t, "the link is up", caller.mesh(t).To(pki.Control, all[1]).Up)
}

func TestANewServerBringsTheRosterAndARemovedOneIsTold(t *testing.T) {
	peers, all := listen(t, "old", "new", "callee")
	old, young, callee := peers[0], peers[1], peers[2]
	callee.commit(roster.Roster{Version: 2, Controls: roster.Members{all[0], all[2]}})
	go Serve(t.Context(), callee.ep, callee, "echo", echo{})
	fromOld := old.mesh(t).To(pki.Control, callee.member)
	until(t, "a member's call gets through", func() bool { return echoes(t, fromOld) })

	young.commit(roster.Roster{Version: 3, Controls: all[1:], RemovedControls: all[:1]})
	fromYoung := young.mesh(t).To(pki.Control, callee.member)
	until(t, "the new one's call gets through", func() bool { return echoes(t, fromYoung) })
	until(t, "the removed one knows", func() bool { return old.version() == 3 })

	old.commit(roster.Roster{Version: 4, Controls: all})
	for range 5 {
		if time.Sleep(pingEvery); echoes(t, fromOld) || callee.version() != 3 {
			t.Fatal("the removed one was heeded")
		}
	}
}

func TestAWitnessCannotSendAHugeReply(t *testing.T) {
	peers, _ := listen(t, "caller")
	caller := peers[0]
	ep := must(session.Listen("127.0.0.1:0", must(caller.Authority.Issue(pki.Identity{Role: pki.Reflector, Name: "witness", ID: 1}))))
	defer ep.Close()
	go Serve(t.Context(), ep, caller, "echo", echo{})
	mesh := NewMesh(t.Context(), caller.ep, caller, map[pki.Role]string{pki.Reflector: "echo"}, slog.New(slog.DiscardHandler))
	l := mesh.To(pki.Reflector, roster.Member{Name: "witness", ID: 1, Addr: ep.Addr().String()})
	until(t, "the link is up", l.Up)

	for range 1000 { // the limit is not on their sum
		if _, err := Call[string](t.Context(), l, "Echo", strings.Repeat("x", usualWitnessReply/2)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Call[string](t.Context(), l, "Echo", strings.Repeat("x", maxWitnessReply)); err == nil {
		t.Error("the reply was read")
	}
}

// hungDisk is a node that cannot save a roster until the test ends.
type hungDisk struct {
	peer
	ctx     context.Context
	offered chan bool
}

func (h hungDisk) Offer(r roster.Roster) error {
	if r.Version > h.version() {
		select {
		case h.offered <- true:
		default:
		}
		<-h.ctx.Done()
	}
	return nil
}

// Bug 401. The pings of both links bring the hung node a newer roster.
func TestLinksOutlastARosterThatCannotBeSaved(t *testing.T) {
	t.Parallel()
	peers, all := listen(t, "sound", "hung")
	sound, hung := peers[0], hungDisk{peers[1], t.Context(), make(chan bool, 1)}
	sound.commit(roster.Roster{Version: 2, Controls: all})
	go Serve(t.Context(), sound.ep, sound, "echo", echo{})
	go Serve(t.Context(), hung.ep, hung, "echo", echo{})
	to := sound.mesh(t).To(pki.Control, hung.member)
	from := NewMesh(t.Context(), hung.ep, hung, map[pki.Role]string{pki.Control: "echo"}, slog.New(slog.DiscardHandler)).To(pki.Control, sound.member)
	<-hung.offered
	until(t, "a call reaches the hung node", func() bool { return echoes(t, to) })
	until(t, "the hung node makes a call", func() bool { return echoes(t, from) })
}

func TestAPingThatIsNeverAnsweredExpires(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	const limit = 8 * time.Millisecond
	stop := expireAfterRunning(near, limit)
	if _, err := near.Read(make([]byte, 1)); err == nil {
		t.Fatal("something was read")
	}
	time.Sleep(2 * limit)
	if took := stop(); took > 2*limit {
		t.Errorf("it counts as %v, by which the next ping would get longer", took)
	}
}
