package link

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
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
	knownbug.Expect(t, knownbug.Bug{ID: "450", Failure: "no call reaches the new server"}, func() error {
		for range 10 {
			if time.Sleep(pingEvery); echoes(t, mesh.Named("new")) {
				return nil
			}
		}
		return errors.New("it has been sent the new roster, but no call reaches the new server")
	})
}

// smallOnly returns an address that leads to addr, like a path with a small MTU. Handshakes and pings pass,
// but a TLS record of more than mtu bytes stalls its connection for good.
func smallOnly(t *testing.T, addr string, mtu int64) string {
	proxy := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { proxy.Close() })
	pass := func(to, from net.Conn) {
		defer from.Close()
		defer to.Close()
		var header [5]byte
		for {
			_, err := io.ReadFull(from, header[:])
			size := int64(binary.BigEndian.Uint16(header[3:]))
			if err != nil || size > mtu {
				io.Copy(io.Discard, from)
				return
			}
			to.Write(header[:])
			io.CopyN(to, from, size)
		}
	}
	go func() {
		for from, err := proxy.Accept(); err == nil; from, err = proxy.Accept() {
			if to, err := net.Dial("tcp", addr); err == nil {
				go io.Copy(from, to)
				go pass(to, from)
			}
		}
	}()
	return proxy.Addr().String()
}

func TestADetourPassesAPathThatDropsLargePackets(t *testing.T) {
	for _, mtu := range []int64{4000, 8950} {
		t.Run(fmt.Sprint(mtu), func(t *testing.T) {
			t.Parallel()
			peers, all := listen(t, "caller", "relay", "callee")
			relay, callee := peers[1], peers[2]
			go Serve(t.Context(), callee.ep, callee, "echo", echo{})
			go Serve(t.Context(), relay.ep, relay, "echo", echo{})
			go relay.mesh(t).ServeDetours()
			all = slices.Clone(all)
			all[2].Addr = smallOnly(t, callee.member.Addr, mtu)
			l := peers[0].knowing(t, all).mesh(t).To(pki.Control, all[2])

			for i := range 5 {
				until(t, "a small call gets through", func() bool { return echoes(t, l) })
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				_, err := Call[string](ctx, l, "Echo", strings.Repeat("x", 32<<10))
				cancel()
				if err != nil {
					t.Fatalf("large call %d took the path that drops it: %v", i+1, err)
				}
				time.Sleep(3 * redialDirect)
			}
		})
	}
}
