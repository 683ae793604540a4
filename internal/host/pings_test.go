package host

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/fib"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/speaker"
	"github.com/kestrel-mobile/perch/internal/wire"
)

type nowhere struct{ wire.Link }

func (nowhere) Queue([]byte) {}

func tunnelOf(id route.HostID) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(id)}), 4790)
}

// readyAgent knows the hosts up to its own id, each of which joined at that seq, and has then lost its reflector.
func readyAgent(t *testing.T, authority *pki.Authority, role pki.Role, id route.HostID) *agent {
	credentials, err := authority.Issue(pki.Identity{Role: role, Name: fmt.Sprint(role, "-", id), ID: uint32(id)}, tunnelOf(id).Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	a := &agent{Config: Config{Node: &node.Dir{Credentials: credentials}}, started: time.Now(), table: fib.New(id, 0)}
	a.floor, _ = openFloor("", ownerOf(a.Node, ""))
	a.speaker = speaker.New(id, a.table, roster.Roster{Reflectors: roster.Members{{ID: 1}}})
	a.pinger = speaker.NewPinger(a.table, func() uint64 { return 1 }, a.credential)
	a.speaker.RecallHistory(route.Lineage{Checkpoint: route.Checkpoint{Seq: route.Seq(id), LastHost: id}})
	snapshot := &wire.Update{To: route.Seq(id), Snapshot: true}
	for h := route.HostID(1); h <= id; h++ {
		snapshot.Hosts = append(snapshot.Hosts, route.Host{ID: h, Seq: route.Seq(h), Addr: tunnelOf(h)})
	}
	a.speaker.Connect(1, nowhere{}, 0)
	for _, m := range []wire.Message{&wire.Assign{Greeting: true, Whole: true}, snapshot, &wire.Confirmed{Seq: snapshot.To}} {
		if err := a.speaker.Receive(1, m, 0); err != nil {
			t.Fatal(err)
		}
	}
	a.speaker.Disconnect(1, 0)
	return a
}

func TestANewHostProvesItselfToAHeadlessOne(t *testing.T) {
	ours, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	theirs, _ := pki.NewAuthority()
	for _, c := range []struct {
		name   string
		helper *agent
		from   netip.AddrPort
		taken  bool
	}{
		{"a new host", readyAgent(t, ours, pki.Host, 3), tunnelOf(3), true},
		{"a copy from another address", readyAgent(t, ours, pki.Host, 3), tunnelOf(9), false},
		{"a host of another cluster", readyAgent(t, theirs, pki.Host, 3), tunnelOf(3), false},
		{"a reflector", readyAgent(t, ours, pki.Reflector, 3), tunnelOf(3), false},
	} {
		headless := readyAgent(t, ours, pki.Host, 1)
		ping := c.helper.pinger.Begin(&wire.PingRequest{Hosts: []route.HostID{1}}).Pings[0]
		for _, m := range c.helper.TakePing(headless.TakePing(&ping.Ping, c.from)[0], ping.Addr) {
			headless.TakePing(m, c.from)
		}
		_, helper := headless.table.HostAt(c.from)
		_, introduced := headless.table.HostAt(tunnelOf(2))
		if helper != c.taken || introduced != c.taken {
			t.Errorf("%s: its packets are taken: %v; and those of a host that it introduces: %v", c.name, helper, introduced)
		}
	}
}
