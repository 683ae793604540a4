package session

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// TLS alone would end a handshake between two versions with "no application
// protocol", on one side, and name neither. So every dialer offers one more
// protocol, whose name never changes. A node that lacks the others takes that one,
// writes the version that it does speak, if any, and hangs up.
const versionsProtocol = "perch-versions"

// mismatchInterval spaces the log's lines: a whole fleet may be dialling.
const mismatchInterval = time.Minute

// family returns a protocol's name without its version.
func family(protocol string) string {
	name, _, _ := strings.Cut(protocol, "/")
	return name
}

// newestOffered returns the last version of the protocol that a dialer wants. It offers them oldest first.
func newestOffered(names []string) (newest string) {
	for _, name := range names {
		if family(name) == family(names[0]) {
			newest = name
		}
	}
	return newest
}

func mismatch(peer net.Conn, theirs, ours string) Refusal {
	id := Peer(peer)
	return Refusal(fmt.Sprintf("protocol version mismatch: the %s %s speaks %.40q, and this node %q. "+
		"Run the same release of Perch on both: upgrade the one with the lower number", id.Role, id.Name, theirs, ours))
}

// askVersion reads the answer of a node that did not take the protocol offered.
func (d Dialer) askVersion(conn net.Conn, ours string) error {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(redial.HandshakeTimeout))
	theirs, err := io.ReadAll(io.LimitReader(conn, 255))
	if len(theirs) > 0 {
		return d.mismatches.note(ours, mismatch(conn, string(theirs), ours))
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%s does not serve %s", Peer(conn).Name, ours)
}

// tellVersion answers a node that offered a protocol which has no listener.
func (e *Endpoint) tellVersion(conn net.Conn, theirs string, served []string) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(redial.HandshakeTimeout))
	for _, ours := range served {
		if family(ours) == family(theirs) {
			e.mismatches.note(ours, mismatch(conn, theirs, ours))
			conn.Write([]byte(ours))
		}
	}
}

// LogTo has the endpoint log each mismatch of versions, whichever end dialled.
func (e *Endpoint) LogTo(log *slog.Logger) { e.mismatches.log.Store(log) }

type mismatches struct {
	log atomic.Pointer[slog.Logger]

	mu     sync.Mutex
	logged map[string]time.Time // by this node's protocol
}

// note returns the refusal. A nil mismatches leaves it to the caller to log.
func (m *mismatches) note(ours string, refusal Refusal) error {
	if m == nil || m.log.Load() == nil {
		return refusal
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.logged[ours]) >= mismatchInterval {
		m.logged[ours] = time.Now()
		m.log.Load().Error("no session", "error", refusal)
	}
	return refusal
}
