package link

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// knowing returns the same peer with a first roster of its own.
func (p peer) knowing(t *testing.T, controls roster.Members) peer {
	p.Dir = &node.Dir{Path: t.TempDir(), Credentials: p.Credentials, Authority: p.Authority}
	p.commit(roster.Roster{Version: 1, Controls: controls})
	return p
}

func TestAServerWhoseDiskHangsReachesOneThatJoinedSince(t *testing.T) {
	t.Parallel()
	peers, all := listen(t, "sound", "hung", "new")
	sound, young := peers[0], peers[2]
	for _, p := range []peer{sound, young} {
		p.commit(roster.Roster{Version: 2, Controls: all})
		go Serve(t.Context(), p.ep, p, "echo", echo{})
	}
	hung := hungDisk{peers[1].knowing(t, all[:2]), t.Context(), make(chan bool, 1)}
	mesh := NewMesh(t.Context(), hung.ep, hung, map[pki.Role]string{pki.Control: "echo"}, slog.New(slog.DiscardHandler))
	until(t, "a call reaches the old server", func() bool { return echoes(t, mesh.Named("sound")) })
	<-hung.offered
	until(t, "a call reaches the new server", func() bool { return echoes(t, mesh.Named("new")) })

	sound.commit(roster.Roster{Version: 3, Controls: all})
	heard := func() uint64 { r, _ := mesh.Roster(); return r.Version }
	until(t, "it hears of a second roster", func() bool { return heard() == 3 })
	mesh.hear(roster.Roster{Version: 4, Controls: all})
	if heard() != 3 {
		t.Error("it follows a roster that nobody has signed")
	}
}

// A narrowPath is a proxy that acts like a path with a small MTU. Handshakes and pings pass,
// but a TLS record of more than the MTU of its direction stalls that direction for good.
type narrowPath struct {
	addr        string
	there, back atomic.Int64 // the MTUs; zero passes everything
}

func newNarrowPath(t *testing.T, addr string) *narrowPath {
	proxy := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { proxy.Close() })
	pass := func(to, from net.Conn, mtu *atomic.Int64) {
		defer from.Close()
		defer to.Close()
		var header [5]byte
		for {
			_, err := io.ReadFull(from, header[:])
			size := int64(binary.BigEndian.Uint16(header[3:]))
			if err != nil || size > cmp.Or(mtu.Load(), size) {
				io.Copy(io.Discard, from)
				return
			}
			to.Write(header[:])
			io.CopyN(to, from, size)
		}
	}
	path := &narrowPath{addr: proxy.Addr().String()}
	go func() {
		for from, err := proxy.Accept(); err == nil; from, err = proxy.Accept() {
			if to, err := net.Dial("tcp", addr); err == nil {
				go pass(to, from, &path.there)
				go pass(from, to, &path.back)
			}
		}
	}()
	return path
}

func TestADetourPassesAPathThatDropsLargePackets(t *testing.T) {
	for name, c := range map[string]struct {
		callee      pki.Role
		there, back int64
		laterThere  int64 // the MTU once the direct path is in use
	}{
		"a small MTU":             {callee: pki.Control, there: 4000},
		"nearly a jumbo frame":    {callee: pki.Control, there: 8950},
		"only on the way back":    {callee: pki.Control, back: 8950},
		"once the path is in use": {callee: pki.Control, laterThere: 4000},
		"to a reflector":          {callee: pki.Reflector, there: 4000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peers, _ := listen(t, "caller", "relay")
			caller, relay := peers[0], peers[1]
			callee := must(session.Listen("127.0.0.1:0", must(caller.Authority.Issue(pki.Identity{Role: c.callee, Name: "callee", ID: 1}))))
			defer callee.Close()
			go Serve(t.Context(), callee, relay, "echo", echo{})
			go Serve(t.Context(), relay.ep, relay, "echo", echo{})
			relayMesh := relay.mesh(t)
			relayMesh.To(c.callee, roster.Member{Name: "callee", ID: 1, Addr: callee.Addr().String()})
			go relayMesh.ServeDetours()
			path := newNarrowPath(t, callee.Addr().String())
			path.there.Store(c.there)
			path.back.Store(c.back)
			l := caller.mesh(t).To(c.callee, roster.Member{Name: "callee", ID: 1, Addr: path.addr})
			callLarge := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				_, err := Call[string](ctx, l, "Echo", strings.Repeat("x", 32<<10))
				return err
			}

			if c.laterThere != 0 {
				until(t, "a small call gets through directly", func() bool { return echoes(t, l.Direct()) })
				path.there.Store(c.laterThere)
				_ = callLarge() // it takes this one to find out
				until(t, "the direct path is given up", func() bool { return !l.Direct().Up() })
			}
			for i := range 5 {
				until(t, "a small call gets through", func() bool { return echoes(t, l) })
				if err := callLarge(); err != nil {
					t.Fatalf("large call %d took the path that drops it: %v", i+1, err)
				}
				time.Sleep(3 * redialDirect)
			}
		})
	}
}
