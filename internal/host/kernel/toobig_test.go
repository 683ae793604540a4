package kernel

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// getsThrough reports whether a datagram arrives that a guest's own stack sends, in a few tries.
func getsThrough(from, to *net.UDPConn, at netip.Addr, size int) bool {
	for range 5 {
		// This fails once for each error that the stack has had.
		_, _ = from.WriteToUDPAddrPort(padded(size), netip.AddrPortFrom(at, to.LocalAddr().(*net.UDPAddr).AddrPort().Port()))
		to.SetReadDeadline(time.Now().Add(400 * time.Millisecond))
		for datagram := make([]byte, size+1); ; {
			n, err := to.Read(datagram)
			if err != nil {
				break
			}
			if n == size { // and not a spare one of an earlier call
				return true
			}
		}
	}
	return false
}

// Bug 1103. A veth drops a frame that its other end has no room for.
func TestASenderFindsTheMTUOfItsReceiversPort(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	s.giveIPv6(blue)
	sets := mirror.GroupSets{0: {}, 1: {Policy: policy.Policy{Rules: []route.Rule{allow(route.In, policy.UDP, 9), allow(route.Out, policy.UDP, 9)}, Networks: securedNetworks}}}
	for _, h := range s.hosts {
		h.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &sets})
	}
	for i, c := range []struct {
		name              string
		host              int // the sender's
		portMTU, guestMTU int // the receiver's
		groups            route.Groups
	}{
		{"on the same host", 0, 1464, 1464, 0},
		{"whose guest has taken the MTU from DHCP", 0, 1500, 1464, 0},
		{"on another host", 1, 1400, 1400, 0},
		{"in a group", 1, 1400, 1400, route.GroupsOf(1, false)},
	} {
		here, there := s.hosts[c.host], s.hosts[0]
		client, server := here.start(blue, fmt.Sprint("10.0.1.", i+1)), there.start(blue, fmt.Sprint("10.0.2.", i+1))
		client.sh("ip link set eth0 mtu 1500")
		server.sh("ip link set eth0 mtu %d", c.guestMTU)
		there.sh("ip link set %v mtu %d", server.Port, c.portMTU)
		there.followPort(server.Port)
		here.apply(mirror.Step{Op: mirror.Regroup, Wiring: client.Wiring, Groups: c.groups})
		there.apply(mirror.Step{Op: mirror.Regroup, Wiring: server.Wiring, Groups: c.groups})
		client.useIPv6()
		server.useIPv6()
		client.sh("echo 1500 >/proc/sys/net/ipv6/conf/eth0/mtu")
		from, to := client.ordinarySocket(0), server.ordinarySocket(9)
		for at, headers := range map[netip.Addr]int{server.Addr: 28, server.addr6(): 48} {
			if !getsThrough(from, to, at, c.guestMTU+20-headers) {
				t.Errorf("no large datagram reached %v, a VM %s", at, c.name)
			}
			mustContain(t, client.sh("ip route get %v", at), fmt.Sprint("mtu ", c.guestMTU))
		}
	}
}

// A port that takes a frame which is larger than its MTU gets it, and the sender gets no error.
func TestALargeFrameThatAPortTakesIsNotAnswered(t *testing.T) {
	t.Parallel()
	h := newSite(t, 2).hosts[0]
	client, server := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2")
	for _, v := range []*vm{client, server} {
		v.sh("ip link set eth0 mtu 1500; ip address flush dev eth0")
	}
	atClient, atServer := client.tap("eth0"), server.tap("eth0")
	client.send(packet{from: client.Addr, to: server.Addr, payload: padded(1500 - 28)})
	atServer.expect(1, "the receiver")
	if got := atClient.heard(unix.ETH_P_IP); len(got) > 0 || h.counters().Ports[client.Port].Drops[forward.TooBig] > 0 {
		t.Errorf("the sender got %.64x, or a drop was counted", got)
	}
}

// Bug 1106. Neither a guest's own tunnel nor a socket that ignores the path's MTU sets "don't fragment".
func TestAGuestAt1500AdaptsWithNoDontFragment(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	guests := []*vm{s.hosts[0].start(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")}
	for i, v := range guests {
		v.sh("ip link set eth0 mtu 1500; ip link add overlay up type vxlan id 1 remote %v dstport 8472 dev eth0; ip address add 192.168.0.%d/24 dev overlay", guests[1-i].Addr, i+1)
	}
	from, to := guests[0].ordinarySocket(0), guests[1].ordinarySocket(0)
	if !getsThrough(from, to, ip("192.168.0.2"), 1450-28) {
		t.Error("no large datagram passed the guests' own tunnel")
	}
	must(t, setOption(from, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_OMIT))
	if !getsThrough(from, to, guests[1].Addr, 2000) {
		t.Error("no large datagram arrived from a socket that ignores the path's MTU")
	}
}

// Bug 1106. The checksum that a guest leaves to its host is then the inner packet's.
func TestAnErrorAboutAGuestsOwnTunnelHasItsHeaderAndARightChecksum(t *testing.T) {
	t.Parallel()
	const ethernet, innerTransport = 14, 20 + 8 + 8 + 14 + 20
	s := newSite(t, 2)
	guest, to := s.hosts[0].startVirtio(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")
	sent := packet{from: guest.Addr, to: to.Addr, payload: append([]byte{8, 0, 0, 0, 0, 0, 1, 0}, slices.Repeat(secret, 86)...)}.bytes()
	must(t, guest.send(offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: ethernet + innerTransport, checksumAt: 16}, sent))
	if icmp := guest.receive(t, unix.ETH_P_IP)[20:]; icmp[0] != 3 || checksum(icmp) != 0xffff || !slices.Equal(icmp[8+12:8+36], sent[12:36]) {
		t.Errorf("the error is %x", icmp)
	}
}
