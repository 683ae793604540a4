package enrol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// impostor opens sessions with the keys of a host that has been killed.
type impostor struct {
	*cloud
	dir *node.Dir
}

func (c *cloud) stealHost(name string) impostor {
	c.do(lab.Kill, name)
	argv := c.lab.Node(name).Argv
	return impostor{c, must(node.Open(argv[slices.Index(argv, "--node-dir")+1], pki.Host))}
}

func (i impostor) open(holds route.Checkpoint) (conn *session.Conn) {
	members, _ := i.dir.Roster()
	i.eventually("a reflector answers", func() bool {
		secure, err := session.Dialer{Credentials: i.dir.Credentials}.Dial(i.Context(), members.Reflectors[0], pki.Reflector, wire.HostProtocol)
		if err == nil {
			conn = session.NewConn(secure)
		}
		return err == nil
	})
	i.Cleanup(conn.Close)
	conn.Send(&wire.Open{Holds: holds})
	return conn
}

// checkpoint returns a real one.
func (i impostor) checkpoint() route.Checkpoint {
	conn := i.open(route.Checkpoint{})
	for {
		if m, ok := must(conn.Receive()).(*wire.Checkpoint); ok {
			return m.Checkpoint
		}
	}
}

// lie claims the real checkpoint, and then others that differ from it in one field each.
func (i impostor) lie(real route.Checkpoint) {
	later, otherBranch, laterEpoch := real, real, real
	later.Seq += 1000
	otherBranch.Branch++
	laterEpoch.Seq, _ = route.MaxEpoch.Start()
	for _, claim := range []route.Checkpoint{real, later, otherBranch, laterEpoch} {
		i.open(claim)
		time.Sleep(200 * time.Millisecond)
	}
}

func TestALyingHostCannotHaltTheClusterNorHideARollback(t *testing.T) {
	c := newCloud(t, 3)
	liar := c.stealHost("host-4")
	real := liar.checkpoint()
	liar.lie(real)
	must(c.client.Move(t.Context(), "blue", "web", "host-2"))

	c.do(lab.Restart, "controls", "reflectors")
	liar.lie(real)
	c.putTenant("red")

	rollBack := c.snapshot()
	c.putTenant("lost")
	c.eventually("the change has reached a host", func() bool {
		host, err := c.client.Host(t.Context(), "host-1")
		return err == nil && host.Cursor == must(c.client.Status(t.Context())).Seq
	})
	rollBack()
	liar.lie(real)
	c.staysHalted(3*time.Second, func() {})

	// A real checkpoint of the history that was given up is worth nothing afterwards.
	c.override()
	liar.lie(real)
	c.putTenant("green")
}
