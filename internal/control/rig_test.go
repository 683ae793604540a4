package control

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/httpapi"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/store"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// memoryLog commits at once, or fails as it is told to.
type memoryLog struct {
	mu      sync.Mutex
	machine *replica.Machine
	err     error
	grace   int // proposals that succeed before err applies

	barrierTakes atomic.Int64 // a time.Duration

	losesDecisions atomic.Bool // it saves none on absent hosts

	leaderless atomic.Bool
	removes    bool // any member can be done without
	undialled  []string
	rivalWon   bool // another member has just taken the joiner's address, through another server

	unheard  [][]byte // committed through other servers, and not yet applied on this one
	barriers int
	bytes    int // of all that was proposed
}

func (l *memoryLog) proposed() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

func (l *memoryLog) Propose(_ context.Context, cmd []byte) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.grace--; l.grace < 0 && l.err != nil {
		return nil, l.err
	}
	if l.losesDecisions.Load() && must(intent.DecodeCommand(cmd)).Absence.Number != 0 {
		return nil, store.ErrNoMajority
	}
	l.catchUp()
	l.bytes += len(cmd)
	return l.machine.Apply(1, cmd), nil
}

func (l *memoryLog) ProposeForCheck(ctx context.Context, cmd []byte) ([]byte, error) {
	return l.Propose(ctx, cmd)
}

func (l *memoryLog) catchUp() {
	for _, cmd := range l.unheard {
		l.machine.Apply(1, cmd)
	}
	l.unheard = nil
}

func (l *memoryLog) Barrier(ctx context.Context) error {
	if takes := l.barrierTakes.Load(); takes > 0 {
		select {
		case <-time.After(time.Duration(takes)):
		case <-ctx.Done():
			return store.ErrNoMajority
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.barriers++; l.err == nil {
		l.catchUp()
	}
	return l.err
}

func (l *memoryLog) VouchedBarrier(ctx context.Context) error { return l.Barrier(ctx) }

func (l *memoryLog) failAfter(grace int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.grace, l.err = grace, err
}

func (l *memoryLog) AddMember(_ context.Context, _ pki.Role, m roster.Member) (roster.Member, roster.Roster, error) {
	if l.rivalWon {
		return m, roster.Roster{}, store.Refusal("a rival has the address")
	}
	m.ID = 2
	return m, roster.Roster{}, nil
}

func (l *memoryLog) RemoveMember(_ context.Context, name string) (roster.Roster, error) {
	if l.removes {
		return roster.Roster{}, nil
	}
	return roster.Roster{}, store.Refusal(name + " is needed")
}

func (l *memoryLog) ProposeToBringReflector(ctx context.Context, cmd []byte) ([]byte, error) {
	return l.Propose(ctx, cmd)
}

func (*memoryLog) WhyRefused() error { return store.ErrNoMajority }

func (*memoryLog) RestartWaitsFor() []string { return nil }

func (*memoryLog) TakeNoNotes() []string { return nil }

func (*memoryLog) AwaitsConsent() []string { return nil }

func (*memoryLog) DoesWithoutReflectors() bool { return false }

func (*memoryLog) AskView(context.Context, string, []byte) ([]byte, error) {
	return nil, store.ErrNoMajority
}

func (*memoryLog) FindTokenAtLeader(context.Context, [32]byte) ([]byte, error) { return nil, nil }

func (*memoryLog) AwaitAtLeader(context.Context, []byte) (bool, error) {
	return false, store.ErrNoMajority
}

func (*memoryLog) Unreached() []string { return nil }

func (l *memoryLog) UnreachedWitnesses() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.undialled)
}

func (*memoryLog) Checked() bool { return true }

func (l *memoryLog) Leader() string {
	if l.leaderless.Load() {
		return ""
	}
	return "control-1"
}

func (*memoryLog) IsLeader() bool { return true }

func (*memoryLog) HandOver() {}

func (*memoryLog) RoundTrip() time.Duration { return 0 }

func (*memoryLog) Waiting() string { return "" }

// A rig is a server on real sockets, with the hosts host-1 and host-2 and the
// tenant blue. So its seq is 3.
type rig struct {
	testing.TB
	*server
	log       *memoryLog
	client    *api.Client
	addr      netip.AddrPort // of the API
	web       *httpapi.API
	authority *pki.Authority
	endpoint  *session.Endpoint
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newRigWithNoSockets returns an empty server that is reached only by curl, and runs nothing by itself.
func newRigWithNoSockets(t testing.TB, releaseAfter time.Duration) *rig {
	authority := must(pki.NewAuthority())
	creds := must(authority.Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1}, "127.0.0.1"))
	dir := t.TempDir()
	members := roster.Roster{Version: 1, Controls: roster.Members{{Name: "control-1", ID: 1, Addr: "127.0.0.1:1"}}, Reflectors: roster.Members{{Name: "reflector-1", ID: 1, Addr: "127.0.0.1:2"}}}
	if err := node.Create(dir, node.Contents{Credentials: creds, Roster: members, ProbeKey: []byte{1}, Authority: authority}); err != nil {
		t.Fatal(err)
	}
	s := newServer(Config{Node: must(node.Open(dir, pki.Control)), DataDir: t.TempDir(), FirstToken: intent.HashOf("secret"), ShareBits: 12, ReleaseAfter: releaseAfter, Logger: slog.New(slog.DiscardHandler)})
	s.machine.Read(func(state *intent.State) { state.PortMask = 0 }) // so that a test can spell a port
	r := &rig{TB: t, server: s, log: &memoryLog{machine: s.machine}, authority: authority}
	r.useLog(r.log)
	return r
}

// useLog builds the server's parts and its API around a log.
func (r *rig) useLog(log replica.CheckedLog) {
	r.attach(log, session.Dialer{})
	r.web = r.newAPI()
}

func newRig(t testing.TB, releaseAfter time.Duration) *rig {
	r := newRigWithNoSockets(t, releaseAfter)
	s, dir := r.server, r.cfg.Node.Path
	r.endpoint = must(session.Listen("127.0.0.1:0", r.cfg.Node.Credentials))
	clients, reflectors := must(net.Listen("tcp", "127.0.0.1:0")), r.endpoint.Listener(wire.ControlProtocol, pki.Reflector)
	r.addr = clients.Addr().(*net.TCPAddr).AddrPort()
	done := make(chan error)
	go func() { done <- s.serve(t.Context(), clients, reflectors, r.web) }()
	r.client = must(api.New(api.Config{Servers: []string{"https://" + clients.Addr().String()}, CAFile: filepath.Join(dir, pki.AuthorityFile), Token: "secret"})).On(0)
	t.Cleanup(func() {
		r.client.Close()
		if err := <-done; err != nil {
			t.Error(err)
		}
		r.endpoint.Close()
	})

	for id := uint32(1); id <= 2; id++ {
		must(r.client.PutHost(t.Context(), fmt.Sprint("host-", id), id, fmt.Sprintf("127.0.2.%d:4790", id)))
	}
	must(r.client.PutTenant(t.Context(), "blue", "10.0.0.0/16"))
	return r
}

// curl sends a request such as "GET /v1/status", with headers as "Name: value".
func (r *rig) curl(line, body string, headers ...string) *httptest.ResponseRecorder {
	method, target, _ := strings.Cut(line, " ")
	req := httptest.NewRequest(method, target, strings.NewReader(body))
	req.Header.Set("Authorization", "Bearer secret")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		req.Header.Set(name, value)
	}
	w := httptest.NewRecorder()
	r.web.ServeHTTP(w, req)
	return w
}

func (r *rig) eventually(what string, holds func(api.Status) bool) {
	r.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(5 * time.Millisecond) {
		if status := must(r.client.Status(r.Context())); holds(status) {
			return
		} else if time.Now().After(deadline) {
			r.Fatalf("waited in vain until %s: %+v", what, status)
		}
	}
}

// reflector opens a session as a reflector does, and keeps it alive.
func (r *rig) reflector(cursor route.Seq) *session.Conn {
	creds := must(r.authority.Issue(pki.Identity{Role: pki.Reflector, Name: "reflector-1", ID: 1}))
	to := roster.Member{Name: "control-1", Addr: r.endpoint.Addr().String()}
	conn := session.NewConn(must(session.Dialer{Credentials: creds}.Dial(r.Context(), to, pki.Control, wire.ControlProtocol)))
	r.Cleanup(conn.Close)
	conn.Send(&wire.Open{Cursor: cursor})
	go wake.Every(r.Context(), wire.ControlKeepalive, func() { conn.Send(&wire.Keepalive{}) })
	return conn
}

// next returns the next message of type M, skipping others.
func next[M wire.Message](t testing.TB, conn *session.Conn) M {
	t.Helper()
	defer time.AfterFunc(10*time.Second, conn.Close).Stop()
	for {
		m, err := conn.Receive()
		if err != nil {
			t.Fatalf("waiting for %T: %v", *new(M), err)
		}
		if wanted, ok := m.(M); ok {
			return wanted
		}
	}
}
