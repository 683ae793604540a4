package kernel

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

// trackConnections is what a host's own firewall does.
const trackConnections = "nft 'add table fw; add chain fw c { type filter hook input priority 0; }; add rule fw c ct state new counter'"

var broadcastMAC = net.HardwareAddr{255, 255, 255, 255, 255, 255}

// ambush is a hostile VM on host a, a victim on host b, and an ear wherever a packet must not arrive.
type ambush struct {
	*site
	a, b            *host
	hostile, victim *vm
	taps            map[string]wiretap
	services        []*net.UDPConn
}

func newAmbush(t *testing.T) *ambush {
	t.Parallel()
	s := newSite(t, 2)
	m := &ambush{site: s, a: s.hosts[0], b: s.hosts[1]}
	m.hostile, m.victim = m.a.start(blue, "10.0.0.1"), m.b.start(blue, "10.0.0.2")
	m.taps = map[string]wiretap{
		"the victim": m.victim.tap("eth0"), "the sender": m.hostile.tap("eth0"),
		"another tenant": m.a.start(red, "10.0.0.9").tap("eth0"), "the router": s.underlay.tap("switch"),
	}
	for _, h := range s.hosts {
		h.sh("cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 >icmp_ratemask; echo 1 | tee conf/*/accept_source_route")
		m.services = append(m.services, h.listen(9))
	}
	return m
}

func (m *ambush) nothingArrives() {
	m.a.t.Helper()
	for where, tap := range m.taps {
		tap.expect(0, where)
	}
	if slices.ContainsFunc(m.services, func(conn *net.UDPConn) bool { return receives(conn, 10*time.Millisecond) }) {
		m.a.t.Fatal("a program on a host got the packet")
	}
	// And that is not because nothing works.
	m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr})
	m.taps["the victim"].expect(1, "afterwards, the victim")
}

func TestWhatAVMSendsGoesNowhere(t *testing.T) {
	t.Parallel()
	self, victim, hostA, hostB := ip("10.0.0.1"), ip("10.0.0.2"), ip("192.0.2.1"), ip("192.0.2.2")
	inner := packet{from: self, to: ip("10.0.0.9")}.tunnelled(red)
	for name, p := range map[string]packet{
		"from another's address":       {from: ip("10.0.0.3"), to: victim},
		"from no address":              {from: ip("0.0.0.0"), to: ip("255.255.255.255")},
		"to another tenant's address":  {from: self, to: ip("10.0.0.9")},
		"to its host":                  {from: self, to: hostA},
		"to its gateway":               {from: self, to: Gateway},
		"to another host":              {from: self, to: hostB},
		"to the underlay":              {from: self, to: router},
		"to itself":                    {from: self, to: self},
		"broadcast":                    {from: self, to: ip("255.255.255.255")},
		"the underlay's broadcast":     {from: self, to: ip("192.0.2.255")},
		"multicast":                    {from: self, to: ip("224.0.0.1")},
		"expiring on its host":         {from: self, to: victim, ttl: 1},
		"expiring on the next host":    {from: self, to: victim, ttl: 2},
		"recording its route":          {from: self, to: victim, options: []byte{7, 7, 4, 0, 0, 0, 0, 0}},
		"with a bad option":            {from: self, to: victim, options: []byte{7, 1, 0, 0}},
		"to its host's tunnel":         {from: self, to: hostA, toPort: 4790, payload: inner},
		"to the tunnel, as a host":     {from: hostB, to: hostA, toPort: 4790, payload: inner},
		"to another host's tunnel too": {from: hostA, to: hostB, toPort: 4790, payload: inner},
	} {
		t.Run(name, func(t *testing.T) {
			m := newAmbush(t)
			m.hostile.send(p)
			m.nothingArrives()
		})
	}
}

func TestAGiantPacketIsAnsweredToItsSenderAlone(t *testing.T) {
	m := newAmbush(t)
	m.a.sh("ip link set %v mtu 65535", m.hostile.Port)
	m.hostile.sh("ip link set eth0 mtu 65535")
	m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr, fragment: dontFragment, payload: padded(65535 - 28)})
	m.taps["the sender"].expectTooBig(1464)
	if got := m.taps["the router"].heard(unix.ETH_P_IP); len(got) > 0 {
		t.Errorf("the router got %.64x", got)
	}
	m.nothingArrives()
}

// Bug 425. The host sees such a send whole, as one packet.
func TestTheLargestSegmentedSendArrives(t *testing.T) {
	t.Parallel()
	const largest, segment = 65521 - 28, 1400 // a guest on a veth cuts up a longer one itself
	h := newSite(t, 1).hosts[0]
	client, server := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2")
	from, to := client.ordinarySocket(0), server.listen(9)
	must(t, setOption(from, unix.IPPROTO_UDP, unix.UDP_SEGMENT, segment))
	must(t, setOption(from, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO))
	must(t, to.SetReadBuffer(1<<20))
	_, err := from.WriteToUDPAddrPort(make([]byte, largest), netip.AddrPortFrom(server.Addr, 9))
	must(t, err)
	must(t, to.SetReadDeadline(time.Now().Add(5*time.Second)))
	for got := 0; got < largest; {
		n, err := to.Read(make([]byte, largest))
		if err != nil {
			t.Fatalf("%d of %d bytes arrived: %v", got, largest, err)
		}
		got += n
	}
}

func TestAPortThatIsNotWiredReachesNothing(t *testing.T) {
	m := newAmbush(t)
	never, stopped := m.a.plug(blue, "10.0.0.3"), m.a.start(blue, "10.0.0.4")
	m.a.apply(mirror.Step{Op: mirror.Unwire, Wiring: stopped.Wiring})
	m.a.sh("ip route add unreachable 198.51.100.0/24") // which answers with an ICMP error
	for _, v := range []*vm{never, stopped} {
		m.a.sh("ip link set %v address %v; echo 1 >/proc/sys/net/ipv4/conf/%[1]v/forwarding", v.Port, GatewayMAC)
		for _, to := range []netip.Addr{m.victim.Addr, m.a.addr, router, ip("198.51.100.1")} {
			v.send(packet{from: v.Addr, to: to})
		}
	}
	m.nothingArrives()
}

func TestPortsAreClosedBeforeTheAgentHasATable(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	v, service := h.plug(blue, "10.0.0.1"), h.listen(9)
	h.sh("ip link set %v address %v; echo 0 >/proc/sys/net/ipv4/conf/%[1]v/rp_filter", v.Port, GatewayMAC)
	if v.send(packet{from: v.Addr, to: h.addr}); !receives(service, 5*time.Second) {
		t.Fatal("the way to the host was never open")
	}
	h.open()
	h.setup()
	if v.send(packet{from: v.Addr, to: h.addr}); receives(service, 30*time.Millisecond) {
		t.Fatal("a program on the host got the packet")
	}
}

// The program and the filter each keep tenants from the underlay, so that the loss of one is not enough.
func TestOneDefenceIsEnough(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*host){
		"no filter":      func(h *host) { h.sh("nft flush ruleset; " + markAll) },
		"no program":     func(h *host) { must(h.t, h.Do(h.kernel.detach)) },
		"a foreign rule": func(h *host) { h.sh("ip rule add priority 100 to 192.0.2.0/24 lookup main") },
	} {
		t.Run(name, func(t *testing.T) {
			m := newAmbush(t)
			m.a.sh("ip link set %v address %v", m.hostile.Port, GatewayMAC) // or the host would ignore the frames anyway
			m.a.point(blue, router, m.b)                                    // the next host must not let it out either
			for _, h := range []*host{m.b, m.a} {
				h.sh("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter")
				damage(h)
				m.hostile.send(packet{from: m.hostile.Addr, to: router})
				m.hostile.send(packet{from: ip("10.0.0.3"), to: m.victim.Addr})
				m.hostile.send(packet{from: m.hostile.Addr, to: ip("10.0.0.9")})
			}
			m.a.setup()
			m.b.setup()
			m.b.apply(mirror.Step{Op: mirror.AddPeer, Peer: mirror.Peer{Addr: m.a.addr, ID: 1}})
			m.nothingArrives()
		})
	}
}

// markAll gets round the fence.
const markAll = "nft 'add table t; add chain t c { type filter hook prerouting priority 0; }; add rule t c meta mark set 1'"

func TestWhatComesFromTheUnderlayGoesNowhere(t *testing.T) {
	m := newAmbush(t)
	toVictim := packet{from: m.hostile.Addr, to: m.victim.Addr}
	tunnel, stranger, peer := m.b.config().Listen, m.underlay.listen(0), m.a.listen(0)
	send := func(from *net.UDPConn, to netip.AddrPort, b []byte) {
		_, err := from.WriteToUDPAddrPort(b, to)
		must(t, err)
	}
	send(stranger, tunnel, toVictim.tunnelled(blue))
	send(m.underlay.listen(relayPort), tunnel, toVictim.tunnelled(blue))
	send(peer, tunnel, toVictim.tunnelled(77))
	send(peer, tunnel, toVictim.tunnelled(0))
	send(peer, tunnel, packet{from: m.hostile.Addr, to: m.b.addr}.tunnelled(blue))
	send(peer, tunnel, packet{from: m.hostile.Addr, to: router}.tunnelled(blue))
	m.b.sh("ip addr add fd00::2/64 dev eth0 nodad")
	m.underlay.sh("ip addr add fd00::1/64 dev switch nodad; ip neigh add fd00::2 lladdr 0a:00:00:00:00:02 dev switch")
	send(stranger, netip.AddrPortFrom(ip("fd00::2"), 4790), toVictim.tunnelled(blue))

	m.b.sh("ip route add %v dev %v", m.victim.Addr, m.victim.Port) // an operator's mistake
	m.underlay.sh("ip route add %v via %v", m.victim.Addr, m.b.addr)
	send(stranger, netip.AddrPortFrom(m.victim.Addr, 9), secret)
	m.a.sh("ip route add %v encap ip id %d dst %v dev perch0", m.victim.Addr, blue, m.b.addr)
	for _, h := range m.hosts {
		h.listen(0).WriteToUDPAddrPort(secret, netip.AddrPortFrom(m.victim.Addr, 9))
	}

	hostA := mirror.Peer{Addr: m.a.addr, ID: 1}
	m.b.apply(mirror.Step{Op: mirror.RemovePeer, Peer: hostA})
	m.hostile.send(toVictim)
	m.taps["the victim"].expect(0, "from a host that was removed, the victim")
	m.b.apply(mirror.Step{Op: mirror.AddPeer, Peer: hostA})
	m.nothingArrives()
}

// arpReply tells an asker that the target has the gateway's MAC.
func arpReply(target netip.Addr, askerMAC net.HardwareAddr, asker netip.Addr) []byte {
	return slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 2}, GatewayMAC, target.AsSlice(), askerMAC, asker.AsSlice())
}

// An address of the host, of a VM and of nobody all get the gateway's MAC, so the answer tells the VM nothing.
func TestARPTellsAVMNothingAndTeachesTheHostNothing(t *testing.T) {
	m := newAmbush(t)
	tap, mac := m.hostile.tap("eth0"), m.hostile.Port.MAC()
	before := m.a.sh("ip -4 neigh show dev %v", m.hostile.Port)
	for _, target := range []netip.Addr{Gateway, m.a.addr, m.victim.Addr, ip("10.0.0.9"), ip("203.0.113.7")} {
		for _, asker := range []netip.Addr{m.hostile.Addr, ip("10.0.0.77")} { // the second is bug 2021
			tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(mac, asker, target))
			want := arpReply(target, mac, asker)
			if got := tap.heard(unix.ETH_P_ARP); len(got) != 1 || !slices.Equal(got[0], want) {
				t.Errorf("asked by %v for %v, the host answered %x", asker, target, got)
			}
		}
	}
	tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(mac, ip("0.0.0.0"), m.hostile.Addr))
	tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(mac, m.hostile.Addr, m.hostile.Addr))
	tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(mac, ip("0.0.0.0"), m.a.addr))
	tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(mac, ip("10.0.0.77"), ip("10.0.0.77")))
	if got := tap.heard(unix.ETH_P_ARP); len(got) != 0 {
		t.Errorf("the host answered: %x", got)
	}
	tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(net.HardwareAddr{2, 1, 1, 1, 1, 1}, m.hostile.Addr, Gateway))
	m.nothingArrives()
	if after := m.a.sh("ip -4 neigh show dev %v", m.hostile.Port); after != before {
		t.Errorf("the host's neighbours were\n%sand are\n%s", before, after)
	}
}

func TestThereIsNoIPv6(t *testing.T) {
	m := newAmbush(t)
	tap := m.hostile.tap("eth0")
	here, there := ip("fd00::1"), ip("fd00::2")
	m.a.sh("ip addr add %v/64 dev %v nodad; ip -6 route add fd01::/64 encap ip id 1 dst %v dev perch0", here, m.hostile.Port, m.b.addr)
	m.b.sh("ip addr add %v/64 dev eth0 nodad", here)
	datagram := slices.Concat([]byte{0x60, 0, 0, 0, 0, byte(8 + len(secret)), unix.IPPROTO_UDP, 64}, there.AsSlice(), here.AsSlice(),
		port(9), port(9), port(uint16(8+len(secret))), port(0), secret)
	network.PutUint16(datagram[46:], checksum(slices.Concat(datagram[4:6], []byte{0, unix.IPPROTO_UDP}, datagram[8:], []byte{0})))
	tap.send(GatewayMAC, unix.ETH_P_IPV6, datagram)
	atB := m.b.tap("eth0")
	for _, to := range []string{"[fd00::2]:9", "[fd01::2]:9"} {
		m.a.listen(0).WriteToUDPAddrPort(secret, netip.MustParseAddrPort(to))
	}
	atB.expect(0, "the other host")
	m.a.listen(0).WriteToUDPAddrPort(append([]byte{0x0c, 0, 0, 2, 0, 0, byte(blue), 0}, datagram...), m.b.config().Listen)
	m.nothingArrives()
	if got := tap.heard(unix.ETH_P_IPV6); len(got) != 0 {
		t.Errorf("the host spoke IPv6 to a VM: %x", got)
	}
}

func TestTheHostKeepsNoStateForATenantsPackets(t *testing.T) {
	m := newAmbush(t)
	for _, h := range m.hosts {
		h.sh(trackConnections)
	}
	for _, to := range []netip.Addr{m.victim.Addr, m.a.addr, ip("224.0.0.1"), Gateway, ip("192.0.2.255"), ip("255.255.255.255"), ip("0.0.0.0")} {
		m.hostile.send(packet{from: m.hostile.Addr, to: to, fragment: moreFragments, payload: padded(24)})
	}
	m.taps["the victim"].expect(1, "a fragment must pass by itself, and the victim")
	m.nothingArrives()
	for _, h := range m.hosts {
		mustContain(t, h.sh("cat /proc/net/sockstat"), "FRAG: inuse 0 ")
		if n := strings.TrimSpace(h.sh("cat /proc/sys/net/netfilter/nf_conntrack_count")); n != "0" {
			t.Errorf("host %v tracks %s connections", h.addr, n)
		}
	}
}
