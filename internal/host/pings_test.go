package host

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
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
	a.check.tunnel = speaker.NewTunnelCheck(a.table, func() uint64 { return 2 })
	a.check.pairs = speaker.NewPairCheck(a.table, func() uint64 { return 3 })
	a.speaker.RecallHistory(route.Lineage{Checkpoint: route.Checkpoint{Seq: route.Seq(id), LastHost: id}})
	snapshot := &wire.Update{To: route.Seq(id), Snapshot: true}
	for h := route.HostID(1); h <= id; h++ {
		snapshot.Objects = append(snapshot.Objects, route.Host{ID: h, Seq: route.Seq(h), Addr: tunnelOf(h)}.Object())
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

// Bug 76. The headless host has heard of id 5, so host 3's own credential does not count.
func TestAReflectorsWordAdmitsANewHostWithALowID(t *testing.T) {
	ours, _ := pki.NewAuthority()
	theirs, _ := pki.NewAuthority()
	joined := route.Host{ID: 3, Seq: 3, Addr: tunnelOf(3)}
	for _, c := range []struct {
		name         string
		authority    *pki.Authority
		role         pki.Role
		id           uint32
		signed, sent route.Host
		from         netip.AddrPort
		taken        bool
	}{
		{"a new host", ours, pki.Reflector, 1, joined, joined, tunnelOf(3), true},
		{"a copy from another address", ours, pki.Reflector, 1, joined, joined, tunnelOf(9), false},
		{"a changed address", ours, pki.Reflector, 1, joined, route.Host{ID: 3, Seq: 3, Addr: tunnelOf(9)}, tunnelOf(9), false},
		{"one that was removed before the cut", ours, pki.Reflector, 1, route.Host{ID: 3, Seq: 1, Addr: tunnelOf(3)}, route.Host{ID: 3, Seq: 1, Addr: tunnelOf(3)}, tunnelOf(3), false},
		{"a host's signature", ours, pki.Host, 1, joined, joined, tunnelOf(3), false},
		{"a removed reflector", ours, pki.Reflector, 2, joined, joined, tunnelOf(3), false},
		{"a reflector that was added since", ours, pki.Reflector, 3, joined, joined, tunnelOf(3), true},
		{"another cluster's reflector", theirs, pki.Reflector, 1, joined, joined, tunnelOf(3), false},
	} {
		signer, err := c.authority.Issue(pki.Identity{Role: c.role, Name: "signer", ID: c.id})
		if err != nil {
			t.Fatal(err)
		}
		word := wire.SignedHost{Host: c.sent, Certificate: signer.Certificate().Leaf.Raw, Signature: signer.SignOwn(pki.AssignPurpose, wire.SignedHost{Host: c.signed}.Statement())}
		headless, helper := readyAgent(t, ours, pki.Host, 1), readyAgent(t, ours, pki.Host, 3)
		headless.speaker.RecallHistory(route.Lineage{Checkpoint: route.Checkpoint{Seq: 1, LastHost: 5}})
		headless.speaker.SetRoster(roster.Roster{Version: 1, Reflectors: roster.Members{{ID: 1}}, RemovedReflectors: roster.Members{{ID: 2}}}, 0)
		ping := helper.pinger.Begin(&wire.PingRequest{Hosts: []route.HostID{1}, Sender: []wire.SignedHost{word}}).Pings[0]
		for _, m := range helper.TakePing(headless.TakePing(&ping.Ping, c.from)[0], ping.Addr) {
			headless.TakePing(m, c.from)
		}
		if _, taken := headless.table.HostAt(c.from); taken != c.taken {
			t.Errorf("%s: its packets are taken: %v", c.name, taken)
		}
	}
}

// Bug 322. Host 2 is removed, and its machine joins as host 4. A restore then brings host 2 back.
func TestAHostThatJoinedSinceTheBackupDoesNotPassForTheOneAtItsAddress(t *testing.T) {
	authority, _ := pki.NewAuthority()
	a := readyAgent(t, authority, pki.Host, 3)
	expect := func(want bool, when string) {
		t.Helper()
		_, standIn := a.Receive(1, netip.MustParseAddr("10.0.0.1"), 0, tunnelOf(2), false)
		if kernel := !a.table.Neighbours()[2].Unstarted; standIn != want || kernel != want {
			t.Errorf("%s, a stand-in takes its packets: %v; a kernel: %v", when, standIn, kernel)
		}
	}
	a.table.SetUp(route.HostSet{0b1110})
	a.table.Apply(&wire.Update{From: 3, To: 5, Objects: route.ObjectsOf(nil, []route.Host{{ID: 2, Seq: 4}, {ID: 4, Seq: 5, Addr: tunnelOf(2)}})})
	a.table.SetUp(route.HostSet{0b11010})
	seq, _ := route.Epoch(1).Start()
	a.table.Apply(&wire.Update{To: seq, Snapshot: true, Objects: route.ObjectsOf(nil, []route.Host{{ID: 2, Seq: 2, Addr: tunnelOf(2)}, {ID: 3, Seq: 3, Addr: tunnelOf(3)}})})
	expect(false, "after the restore")
	a.table.SetUp(route.HostSet{0b1100})
	a.table.SetUp(route.HostSet{0b1000})
	expect(true, "once host 2 itself has been up")
}

// Bug 322. This host last heard that hosts 2 and 3 were up. After the restore a report lists only host 3, which then dies.
func TestAfterARestoreOnlyHostsThatAReportHasListedAreHeardWhileDown(t *testing.T) {
	authority, _ := pki.NewAuthority()
	restored, _ := route.Epoch(1).Start()
	believed := route.HostSet{0b1110}
	for _, away := range []string{"cut off", "stopped", "stopped, and slow to read its kernel", "stopped after the restore"} {
		a := readyAgent(t, authority, pki.Host, 4)
		if away != "cut off" {
			a.table = fib.New(4, 0)
			a.speaker = speaker.New(4, a.table, a.speaker.Roster())
			if away == "stopped after the restore" {
				a.table.RecallListedEpoch(1)
			}
		}
		take := func(m wire.Message) {
			if err := a.speaker.Receive(1, m, 0); err != nil {
				t.Fatal(err)
			}
		}
		if away != "stopped, and slow to read its kernel" {
			a.speaker.Assume(believed, nil)
		}
		a.speaker.Connect(1, nowhere{}, 0)
		take(&wire.Update{To: restored, Snapshot: true, Objects: route.ObjectsOf(nil, []route.Host{{ID: 2, Seq: 2, Addr: tunnelOf(2)}, {ID: 3, Seq: 3, Addr: tunnelOf(3)}})})
		a.speaker.Assume(believed, nil)
		expect := func(h route.HostID, want bool, when string) {
			t.Helper()
			if standIn, kernel := !a.table.MayBeLockedOut(h), !a.table.Neighbours()[h].Unstarted; standIn != want || kernel != want {
				t.Errorf("%s: %s, a stand-in takes host %d's packets: %v; a kernel: %v", away, when, h, standIn, kernel)
			}
		}
		expect(3, true, "before any report")
		take(&wire.Verdicts{Sound: true, Informed: true, Up: route.HostSet{0b1010}})
		take(&wire.Verdicts{Sound: true, Informed: true, Complete: true, Up: route.HostSet{0b0010}})
		expect(2, away == "stopped after the restore", "once it is known to be down")
		expect(3, true, "once it is known to be down")
	}
}

// Bug 322. An agent may end just after a restore, while the kernel still takes host 2 to be up. The next must not rely on that.
func TestAnAgentNotesAnEpochOnlyOnceItsKernelHasNoHostFromTheLast(t *testing.T) {
	authority, _ := pki.NewAuthority()
	restored, _ := route.Epoch(1).Start()
	a := readyAgent(t, authority, pki.Host, 3)
	a.speaker.Defer()
	a.speaker.Assume(route.HostSet{0b1110}, nil)
	a.speaker.Connect(1, nowhere{}, 0)
	expect := func(want route.Epoch, when string, do func()) {
		t.Helper()
		if a.step(func(time.Duration) { do() }); a.floor.listedEpoch() != want {
			t.Errorf("%s, the run directory has epoch %d", when, a.floor.listedEpoch())
		}
	}
	take := func(m wire.Message) func() { return func() { a.speaker.Receive(1, m, 0) } }
	apply := func() { a.speaker.Applied(a.speaker.Checkpoint(), func(route.Port) bool { return true }) }
	expect(0, "with the snapshot", take(&wire.Update{To: restored, Snapshot: true}))
	expect(0, "with the snapshot in the kernel", apply)
	expect(0, "with a report", take(&wire.Verdicts{Sound: true, Informed: true, Complete: true, Up: route.HostSet{0b1010}}))
	expect(1, "with the report in the kernel", apply)
}
