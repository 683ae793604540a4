package link

import (
	"sync"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// heardRoster is the newest roster that a mesh has seen. A node takes a roster only once it has
// tried to save it. One whose disk hangs must still find the members, to forward writes to them.
type heardRoster struct {
	mu      sync.Mutex
	roster  roster.Roster
	changed chan struct{}
}

// take reports whether the roster was news.
func (h *heardRoster) take(r roster.Roster) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.changed != nil {
		if r.Version <= h.roster.Version {
			return false
		}
		close(h.changed)
	}
	h.roster = r
	h.changed = make(chan struct{})
	return true
}

// Roster returns the newest committed roster that this server has heard of, and a channel that is closed
// when there is a newer one. It may not be on this server's disk, so no other node must be told of it.
func (m *Mesh) Roster() (roster.Roster, <-chan struct{}) {
	saved, _ := m.rosters.Roster()
	m.heard.take(saved)
	m.heard.mu.Lock()
	defer m.heard.mu.Unlock()
	return m.heard.roster, m.heard.changed
}

// hear follows a roster that came with a ping, if it is newer and the control servers have signed it.
func (m *Mesh) hear(r roster.Roster) {
	if known, _ := m.Roster(); r.Version <= known.Version {
		return
	}
	if node.VerifyRoster(m.ep.Credentials, r) == nil && r.Check() == nil && m.heard.take(r) {
		m.follow(r)
	}
}
