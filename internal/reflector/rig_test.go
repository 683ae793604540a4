package reflector

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/host"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/probe"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var probeKey = []byte("key")

// A rig is a cluster of the real daemons in this process, each with its own
// loopback IP: a control server, a reflector, and host-1 and host-2. Its tenant
// blue has the VM web. Host-3 is registered, and left for a test to play.
type rig struct {
	*testing.T
	authority *pki.Authority
	subnet    byte          // the N of 127.255.N.0/24
	roster    roster.Roster // the first
	client    *api.Client
	nodes     map[string]*daemon

	runControl func(context.Context, *node.Dir, *slog.Logger) error // on the same data directory each time
}

type daemon struct {
	dir  *node.Dir
	log  *logbook
	run  func(context.Context, *node.Dir, *slog.Logger) error
	stop func() error // returns what its Run did
}

type logbook struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *logbook) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *logbook) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func (l *logbook) logger() *slog.Logger { return slog.New(slog.NewTextHandler(l, nil)) }

func (r *rig) ip(role pki.Role, id uint32) netip.Addr {
	first := map[pki.Role]byte{pki.Control: 10, pki.Reflector: 20, pki.Edge: 30, pki.Host: 100}[role]
	return netip.AddrFrom4([4]byte{127, 255, r.subnet, first + byte(id)})
}

func (r *rig) member(role pki.Role, id uint32) roster.Member {
	return roster.Member{Name: fmt.Sprint(role, "-", id), ID: id, Addr: netip.AddrPortFrom(r.ip(role, id), 7410).String()}
}

func (r *rig) credentials(role pki.Role, id uint32) *pki.Credentials {
	return must(r.authority.Issue(pki.Identity{Role: role, Name: fmt.Sprint(role, "-", id), ID: id}, r.ip(role, id).String()))
}

var subnetsTried atomic.Uint32

// claimSubnet finds addresses that no other rig has, in this process or another, and
// keeps them until the test's daemons have stopped. No lab takes any in 127.255.
func claimSubnet(t *testing.T) byte {
	const subnets = 255 // the 256th has the broadcast address
	for range subnets {
		n := byte(subnetsTried.Add(1) % subnets)
		// An abstract socket is a lock that cannot be left behind.
		if lock, err := net.Listen("unix", fmt.Sprint("@perch-reflector-rig-", n)); err == nil {
			t.Cleanup(func() { lock.Close() })
			return n
		}
	}
	t.Fatal("every subnet of 127.255 is taken by another test")
	return 0
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, authority: must(pki.NewAuthority()), subnet: claimSubnet(t), nodes: map[string]*daemon{}}
	server := r.member(pki.Control, 1)
	server.API = netip.AddrPortFrom(r.ip(pki.Control, 1), 7400).String()
	r.roster = roster.Roster{Version: 1, Controls: roster.Members{server}, Reflectors: roster.Members{r.member(pki.Reflector, 1)}}

	data := t.TempDir()
	r.runControl = func(ctx context.Context, dir *node.Dir, log *slog.Logger) error {
		return control.Run(ctx, control.Config{Node: dir, DataDir: data, Listen: server.Addr, API: server.API,
			FirstToken: intent.HashOf("secret"), ShareBits: 8, CertificateLife: time.Hour, Logger: log})
	}
	r.start(r.create(pki.Control, 1, r.roster), r.runControl)
	r.client = r.newClient("secret")
	r.startReflector(1, r.roster)
	r.eventually("the control server takes writes", func() bool {
		_, err := r.client.PutTenant(t.Context(), "blue", "10.0.0.0/12")
		return err == nil
	})
	for id := uint32(1); id <= 3; id++ {
		r.register(id)
	}
	r.startHost(r.create(pki.Host, 1, r.roster))
	r.startHost(r.create(pki.Host, 2, r.roster))
	r.eventually("both hosts are up", func() bool { return r.isUp("host-1") && r.isUp("host-2") })
	must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	r.eventually("host-2 reaches web", func() bool { return r.probe(2) == 1 })
	return r
}

func (r *rig) isUp(host string) bool {
	h, err := r.client.Host(r.Context(), host)
	return err == nil && h.State == api.Up
}

func (r *rig) newClient(token string) *api.Client {
	ca := filepath.Join(r.nodes["control-1"].dir.Path, pki.AuthorityFile)
	client := must(api.New(api.Config{Servers: []string{"https://" + r.roster.Controls[0].API}, CAFile: ca, Token: token}))
	r.Cleanup(func() { client.Close() })
	return client
}

func (r *rig) register(id uint32) {
	must(r.client.PutHost(r.Context(), fmt.Sprint("host-", id), id, netip.AddrPortFrom(r.ip(pki.Host, id), 4790).String()))
}

func (r *rig) create(role pki.Role, id uint32, members roster.Roster) *node.Dir {
	path := r.TempDir()
	contents := node.Contents{Credentials: r.credentials(role, id), Roster: members, ProbeKey: probeKey, Address: netip.AddrPortFrom(r.ip(role, id), 4790).String()}
	if role == pki.Control {
		contents.Authority = r.authority
	}
	if err := node.Create(path, contents); err != nil {
		r.Fatal(err)
	}
	return must(node.Open(path, role))
}

func (r *rig) start(dir *node.Dir, run func(context.Context, *node.Dir, *slog.Logger) error) *daemon {
	ctx, cancel := context.WithCancel(context.Background())
	d, ended := &daemon{dir: dir, log: new(logbook), run: run}, make(chan error, 1)
	go func() {
		err := run(ctx, dir, d.log.logger())
		fmt.Fprintln(d.log, "ended:", err)
		ended <- err
	}()
	d.stop = sync.OnceValue(func() error { cancel(); return <-ended })
	r.Cleanup(func() {
		if d.stop(); r.Failed() {
			r.Logf("%s:\n%.4000s", dir.Name, d.log)
		}
	})
	r.nodes[dir.Name] = d
	return d
}

func (r *rig) startReflector(id uint32, members roster.Roster) *daemon {
	data := r.TempDir()
	return r.start(r.create(pki.Reflector, id, members), func(ctx context.Context, dir *node.Dir, log *slog.Logger) error {
		return Run(ctx, Config{Node: dir, DataDir: data, Listen: dir.Address, Logger: log})
	})
}

func (r *rig) startHost(dir *node.Dir) *daemon {
	return r.start(dir, func(ctx context.Context, dir *node.Dir, log *slog.Logger) error {
		ip := r.ip(pki.Host, dir.ID)
		return host.Run(ctx, host.Config{Node: dir, RunDir: filepath.Join(dir.Path, "run"), Dataplane: "udp", Listen: netip.AddrPortFrom(ip, 4790), Probe: netip.AddrPortFrom(ip, 4791), Logger: log})
	})
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("waited in vain until %s", what)
		}
	}
}

func (r *rig) awaitLog(log *logbook, words ...string) {
	r.Helper()
	for _, word := range words {
		r.eventually("a log says "+word, func() bool { return strings.Contains(log.String(), word) })
	}
}

// probe returns the host that gets a packet for web from another, or zero.
func (r *rig) probe(from uint32) uint32 {
	client := must(probe.NewClient(netip.MustParseAddr("127.0.0.1"), probeKey))
	defer client.Close()
	ctx, cancel := context.WithTimeout(r.Context(), 200*time.Millisecond)
	defer cancel()
	path, err := client.Trace(ctx, netip.AddrPortFrom(r.ip(pki.Host, from), 4791), 1, netip.MustParseAddr("10.0.0.1"))
	if err != nil || path[len(path)-1].Result != probe.Delivered {
		return 0
	}
	return path[len(path)-1].Host
}

// checkFeed moves web there and back. Each move must take effect as soon as is promised.
func (r *rig) checkFeed() {
	r.Helper()
	for _, to := range []uint32{2, 1} {
		must(r.client.Move(r.Context(), "blue", "web", fmt.Sprint("host-", to)))
		saved := time.Now()
		r.eventually("web has moved", func() bool { return r.probe(1) == to && r.probe(2) == to })
		if took := time.Since(saved); took > 3*time.Second {
			r.Errorf("a move took %v", took)
		}
	}
}

func (r *rig) awaitConverged() {
	r.Helper()
	seq := must(r.client.Status(r.Context())).Seq
	r.eventually("the fleet has converged", func() bool { return must(r.client.Status(r.Context())).ConvergedSeq >= seq })
}
