package kernel

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Bug 1107. The receiver's stack puts the fragments together, and checks the checksum that the sender has left to its host.
func TestAPacketThatIsTooBigIsFragmentedIfItMayBe(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	sets := mirror.GroupSets{0: {}, 1: {Policy: policy.Policy{Rules: []route.Rule{allow(route.In, policy.UDP, 9), allow(route.Out, policy.UDP, 9)}, Networks: securedNetworks}}}
	for _, h := range s.hosts {
		h.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &sets})
		h.leaveNoChecksumToTheDevice("eth0")
	}
	here, relay := s.hosts[0], s.hosts[2]
	relay.sh("ip route add %v dev eth0 mtu 700", s.hosts[1].addr)
	relay.poll()
	for i, c := range []struct {
		name     string
		host     int // the receiver's
		guestMTU int // likewise
		groups   route.Groups
		relayed  bool
	}{
		{"on another host", 1, 1500, 0, false},
		{"in a group", 1, 1500, route.GroupsOf(1, false), false},
		{"on the same host", 0, 1400, route.GroupsOf(1, false), false},
		{"on a narrow port of another host", 1, 576, route.GroupsOf(1, false), false},
		{"behind a relay with a narrow path", 1, 1500, route.GroupsOf(1, false), true},
	} {
		there := s.hosts[c.host]
		client, server := here.start(blue, fmt.Sprint("10.0.1.", i+1)), there.start(blue, fmt.Sprint("10.0.2.", i+1))
		client.sh("ip link set eth0 mtu 9000")
		here.sh("ip link set %v mtu 9000", client.Port)
		server.sh("ip link set eth0 mtu %d", c.guestMTU)
		there.sh("ip link set %v mtu %d", server.Port, c.guestMTU)
		there.followPort(server.Port)
		here.apply(mirror.Step{Op: mirror.Regroup, Wiring: client.Wiring, Groups: c.groups})
		there.apply(mirror.Step{Op: mirror.Regroup, Wiring: server.Wiring, Groups: c.groups})
		if c.relayed {
			here.point(blue, server.Addr, relay)
		}
		from, to, forbidden := client.ordinarySocket(0), server.ordinarySocket(9), server.ordinarySocket(10)
		must(t, setOption(from, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT))
		for _, size := range []int{1437, 1472, 2000, 4500, 8971, 8972, 20_000} {
			if got, sent := carry(t, from, to, server.Addr, size); !bytes.Equal(got, sent) {
				t.Fatalf("a VM %s got %d bytes, which are not the %d that were sent", c.name, len(got), size)
			}
		}
		_, err := from.WriteToUDPAddrPort(padded(2000), netip.AddrPortFrom(server.Addr, 10))
		must(t, err)
		if c.groups != 0 && receives(forbidden, 30*time.Millisecond) {
			t.Errorf("a VM %s got a datagram that its group forbids", c.name)
		}
		if n := here.counters().Ports[client.Port].Drops[forward.TooBig]; n > 0 {
			t.Errorf("%d packets for a VM %s count as too big", n, c.name)
		}
	}
}

// carry sends one datagram of random bytes.
func carry(t *testing.T, from, to *net.UDPConn, at netip.Addr, size int) (got, sent []byte) {
	sent, got = make([]byte, size), make([]byte, 1<<16)
	rand.NewChaCha8([32]byte{byte(size)}).Read(sent)
	_, err := from.WriteToUDPAddrPort(sent, netip.AddrPortFrom(at, to.LocalAddr().(*net.UDPAddr).AddrPort().Port()))
	must(t, err)
	must(t, to.SetReadDeadline(time.Now().Add(5*time.Second)))
	n, _ := to.Read(got) // none if it is lost
	return got[:n], sent
}

// A guest says where its host is to write a checksum. In a fragment, that could be a port which has been judged.
func TestAFragmentsLateChecksumCannotChangeAPort(t *testing.T) {
	t.Parallel()
	const ethernet = 14
	s := newSite(t, 2)
	s.hosts[0].leaveNoChecksumToTheDevice("eth0")
	guest, to := s.hosts[0].startVirtio(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")
	inbox := to.ordinarySocket(9)
	sent := packet{from: guest.Addr, to: to.Addr, payload: padded(1472)}.bytes()
	network.PutUint16(sent[26:], ^checksum(append(bytes.Clone(sent[12:20]), 0, unix.IPPROTO_UDP, sent[24], sent[25])))
	for _, place := range []uint16{6, 2, 1000} {
		must(t, guest.send(offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: ethernet + 20, checksumAt: place}, sent))
		// Some kernels refuse to cut a checksum's place off, and then the packet is answered.
		if place < 8 && !receives(inbox, 5*time.Second) {
			t.Errorf("with the checksum at byte %d, the datagram did not arrive as it was sent", place)
		}
	}
	receives(inbox, 30*time.Millisecond)
	if counts := to.sh("grep Udp: /proc/net/snmp | tail -1 | cut -d' ' -f3,4"); counts != "0 0\n" {
		t.Errorf("so many datagrams came for another port, and with a wrong checksum: %s", counts)
	}
}
