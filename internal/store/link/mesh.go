package link

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// farewell is how long a link outlasts its member, so that a ping can tell it.
const farewell = time.Second

// Mesh is a control server's links to all the other members.
type Mesh struct {
	ctx       context.Context
	ep        *session.Endpoint
	rosters   roster.Holder
	protocols map[pki.Role]string
	logger    *slog.Logger
	heard     heardRoster

	mu    sync.Mutex
	links map[string]*Link // by name; those of removed members stay, closed
}

// NewMesh follows the roster until ctx ends, speaking one protocol to each role.
func NewMesh(ctx context.Context, ep *session.Endpoint, rosters roster.Holder, protocols map[pki.Role]string, logger *slog.Logger) *Mesh {
	m := &Mesh{ctx: ctx, ep: ep, rosters: rosters, protocols: protocols, logger: logger, links: map[string]*Link{}}
	go roster.Await(ctx, rosters, func(r roster.Roster) bool {
		m.heard.take(r)
		m.follow(r)
		return false
	})
	return m
}

func (m *Mesh) follow(r roster.Roster) {
	for role, members := range map[pki.Role]roster.Members{pki.Control: r.Controls, pki.Reflector: r.Reflectors} {
		for _, member := range members {
			if member.Name != m.ep.Credentials.Name {
				m.To(role, member)
			}
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, l := range m.links {
		if r.Removed(name) {
			time.AfterFunc(farewell, l.close)
		}
	}
}

// Named returns the link to a member, or nil if there is none.
func (m *Mesh) Named(name string) *Link {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.links[name]
}

// To returns the link to a member, which need not be on the roster yet. A new
// link starts to connect, and is down meanwhile.
func (m *Mesh) To(role pki.Role, member roster.Member) *Link {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.links[member.Name]; l != nil && l.Addr == member.Addr && l.role == role {
		return l
	} else if l != nil { // it was to join at another address, and that came to nothing
		l.close()
	}
	l := &Link{Member: member, role: role, rosters: m.rosters, hear: m.hear, logger: m.logger}
	l.paths.Store(new([]*path))
	l.ctx, l.close = context.WithCancel(m.ctx)
	if m.removed(member.Name) {
		l.close()
	}
	l.addPath(l.ctx, redialDirect, func(ctx context.Context) (net.Conn, error) { return m.dial(ctx, l) })
	for _, other := range m.links {
		m.addDetour(l, other)
		m.addDetour(other, l)
	}
	m.links[member.Name] = l
	return l
}

func (m *Mesh) removed(name string) bool {
	r, _ := m.rosters.Roster()
	return r.Removed(name)
}

func (m *Mesh) dial(ctx context.Context, l *Link) (net.Conn, error) {
	conn, err := m.ep.Dial(ctx, l.Member, l.role, m.protocols[l.role])
	if err == nil {
		session.AvoidBBR(conn)
	}
	return conn, err
}

// AnswersAfresh reports whether a member finishes a handshake on a new connection before ctx ends.
func (m *Mesh) AnswersAfresh(ctx context.Context, l *Link) bool {
	dialer := m.ep.Dialer
	dialer.Once = true
	conn, err := dialer.Dial(ctx, l.Member, l.role, m.protocols[l.role])
	if err == nil {
		go conn.Close() // saying goodbye can block
	}
	return err == nil
}
