package kernel

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestIPv6GoesByTheRoutesOfIPv4AndIsRelayedOnce(t *testing.T) {
	t.Parallel()
	s := newSiteOf(t, 4, (*host).limitRights)
	client, server, near := s.hosts[0].start(blue, "10.0.0.1"), s.hosts[3].start(blue, "10.0.0.2"), s.hosts[0].start(blue, "10.0.0.3")
	from, at, atNear, underlay := client.tap("eth0"), server.tap("eth0"), near.tap("eth0"), s.hosts[3].tap("eth0")
	p := packet6{from: client.addr6(), to: server.addr6(), class: 0xb8, extensions: []extension{options(unix.IPPROTO_DSTOPTS, 8)}}
	arrives := func(at wiretap, p packet6, hosts byte, what string) {
		t.Helper()
		from.send6(p)
		p.hops = 64 - hosts
		if got := at.expect(1, what)[0]; !bytes.Equal(got, p.bytes()) {
			t.Errorf("%s got %x", what, got)
		}
	}
	from.send6(p)
	at.expect(0, "before the tenant had IPv6, the server")
	s.giveIPv6(blue)
	arrives(atNear, packet6{from: client.addr6(), to: near.addr6()}, 1, "a VM on the same host")
	arrives(at, p, 2, "the server")
	if outer := underlay.expect(1, "its host")[0]; outer[1] != p.class {
		t.Errorf("the tunnel's packet has the DSCP %#x", outer[1])
	}
	s.hosts[0].point(blue, server.Addr, s.hosts[2])
	arrives(at, p, 3, "by a relay, the server")
	s.hosts[2].point(blue, server.Addr, s.hosts[1])
	from.send6(p)
	at.expect(0, "by two relays, the server")

	s.hosts[0].point(blue, server.Addr, s.hosts[3])
	s.hosts[3].apply(mirror.Step{Op: mirror.AddSource, Source: mirror.Source{Kind: mirror.CutOff, Host: 1}})
	from.send6(p)
	at.expect(0, "from a host that is cut off and has lost the client, the server")
	s.hosts[3].apply(mirror.Step{Op: mirror.AddSource, Source: mirror.Source{Kind: mirror.Runs, Host: 1, Tenant: blue, Prefix: netip.PrefixFrom(client.Addr, 32)}})
	arrives(at, p, 2, "from one that still runs it, the server")
}

func TestIPv6ThatAVMMayNotSendGoesNowhere(t *testing.T) {
	m := newAmbush6(t)
	m.routePrefix("100.64.0.0/16", m.victim, m.hostile)
	host := ip("2001:db8:ffff::1")
	m.a.sh("ip addr add %v dev eth0 nodad; ip addr add fe80::99/64 dev %v nodad; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding", host, m.hostile.Port)
	self, victim, tap := m.hostile.addr6(), m.victim.addr6(), m.hostile.tap("eth0")
	discovery := func(kind byte) []byte { return append([]byte{kind, 23: 0}, secret...) }
	for what, p := range map[string]packet6{
		"from another's address":         {from: cidr6.Addr(ip("10.0.0.3")), to: victim},
		"from its own in another /64":    {from: ip("fd00:2:a9fe:1::10.0.0.1"), to: victim},
		"from its own with another word": {from: ip("fd00:1:a9fe:1:0:1:10.0.0.1"), to: victim},
		"from its IPv4 prefix":           {from: cidr6.Addr(ip("100.64.0.1")), to: victim},
		"from its IPv4 address, mapped":  {from: ip("::ffff:10.0.0.1"), to: victim},
		"from no address":                {from: ip("::"), to: victim},
		"from a link-local address":      {from: linkLocal, to: victim},
		"as the gateway":                 {from: forward.Gateway6, to: victim},
		"as a probe":                     {from: forward.ProbeSource6, to: victim},
		"to another tenant's address":    {from: self, to: cidr6.Addr(ip("10.0.0.9"))},
		"to the victim's in another /64": {from: self, to: ip("fd00:2:a9fe:1::10.0.0.2")},
		"to an IPv4 prefix":              {from: self, to: cidr6.Addr(ip("100.64.0.1"))},
		"to its host":                    {from: self, to: host},
		"to its port":                    {from: linkLocal, to: ip("fe80::99")},
		"to itself":                      {from: self, to: self},
		"to all nodes":                   {from: self, to: ip("ff02::1")},
		"expiring on its host":           {from: self, to: victim, hops: 1},
		"expiring on the next host":      {from: self, to: victim, hops: 2},
		"advertising a router to all":    {from: linkLocal, to: ip("ff02::1"), hops: 255, icmp: discovery(134)},
		"advertising a router to one":    {from: self, to: victim, hops: 255, icmp: discovery(134)},
		"hiding that":                    {from: forward.Gateway6, to: victim, hops: 255, icmp: discovery(134), extensions: []extension{options(unix.IPPROTO_DSTOPTS, 8)}},
		"advertising a neighbour":        {from: self, to: victim, hops: 255, icmp: discovery(136)},
		"redirecting":                    {from: self, to: victim, hops: 255, icmp: discovery(137)},
	} {
		tap.send6(p)
		m.taps["the victim"].expect(0, "of a packet "+what+", the victim")
	}
	honest := packet6{from: self, to: victim}
	tap.send(broadcastMAC, unix.ETH_P_IPV6, honest.bytes())
	tap.send(GatewayMAC, unix.ETH_P_IPV6, append([]byte{0x40}, honest.bytes()[1:]...))
	tap.send(GatewayMAC, unix.ETH_P_IPV6, packet6{from: self, to: victim, payload: padded(100)}.bytes()[:100])
	m.nothingArrives()
	tap.send6(packet6{from: ip("2001:db8::7"), to: victim})
	tap.send6(honest)
	m.taps["the victim"].expect(1, "of an honest packet, the victim")
	if c := m.a.counters().Ports[m.hostile.Port]; c.LastSource6 != ip("2001:db8::7").As16() || c.Drops[forward.OtherDiscovery] != 4 {
		t.Errorf("the port's counters are %+v", c)
	}
}

// Bug 620 again. An IPv6 header has no checksum of its own that the late one would spoil.
func TestAChecksumThatIsLeftToTheHostCannotChangeAnIPv6Source(t *testing.T) {
	const ethernet, endOfSource = 14, 24
	m := newAmbush6(t)
	m.a.leaveNoChecksumToTheDevice("eth0")
	guest := m.a.startVirtio(blue, "10.0.0.5")
	b := packet6{from: cidr6.Addr(guest.Addr), to: m.victim.addr6()}.bytes()
	for _, end := range []uint16{endOfSource - 2, endOfSource, endOfSource + 1} {
		err := guest.send(offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: ethernet + end - 2}, b)
		if !errors.Is(err, unix.EINVAL) { // some kernels refuse such a frame themselves
			must(t, err)
		}
		m.taps["the victim"].expect(0, fmt.Sprintf("with a checksum that ends at byte %d, the victim", end))
	}
	must(t, errors.Join(guest.send(lateUDPChecksum, b), guest.send(offload{}, b)))
	m.taps["the victim"].expect(2, "of two honest packets, the victim")
}

func TestAnIPv6PacketThatIsTooBigIsAnsweredToItsSenderAlone(t *testing.T) {
	m := newAmbush6(t)
	m.hostile.sh("ip link set eth0 mtu 1500")
	self, to, tap := m.hostile.addr6(), m.victim.addr6(), m.hostile.tap("eth0")
	check := func(answer []byte, about packet6) {
		t.Helper()
		about.hops = 63
		headers := len(about.bytes()) - len(about.payload) - 2 // up to the UDP checksum
		if !hasRightChecksum(answer) || !bytes.Equal(answer[8:40], slices.Concat(about.to.AsSlice(), about.from.AsSlice())) ||
			answer[40] != 2 || network.Uint32(answer[44:]) != 1464 || !bytes.HasPrefix(answer[48:], about.bytes()[:headers]) {
			t.Errorf("the answer is %x", answer)
		}
	}
	for _, extensions := range [][]extension{nil, {fragmentAt(1)}, {options(unix.IPPROTO_HOPOPTS, 8), options(unix.IPPROTO_ROUTING, 24)}} {
		p := packet6{from: self, to: to, extensions: extensions, payload: make([]byte, 1465-48)}
		check(tap.answers6(p, 1)[0], p)
	}
	tap.answers6(packet6{from: self, to: to, extensions: []extension{fragmentAt(1448)}, payload: padded(1440)}, 0)
	tap.answers6(packet6{from: self, to: to, icmp: append([]byte{1, 7: 0}, padded(1440)...)}, 0)

	guest := m.a.startVirtio(blue, "10.0.0.5")
	guest.receive6(t) // the advertisement
	p := packet6{from: cidr6.Addr(guest.Addr), to: to, payload: bytes.Repeat(secret, 85)}
	must(t, guest.send(lateUDPChecksum, p.bytes()))
	check(guest.receive6(t), p)
	p.payload = padded(3 * 1417)
	must(t, guest.send(offload{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_UDP_L4, 14 + 48, 1417, 14 + 40, 6}, p.bytes()))
	check(guest.receive6(t), p)
	m.nothingArrives()
	tap.answers6(packet6{from: self, to: to, payload: padded(1464 - 48)}, 0)
	m.taps["the victim"].expect(1, "of the largest packet that fits, the victim")
}

func TestAGuestsOwnStackFindsItsIPv6NeighboursAndItsPathsMTU(t *testing.T) {
	m := newAmbush6(t)
	m.hostile.sh("ip link set eth0 mtu 1500")
	m.hostile.useIPv6()
	m.victim.useIPv6()
	m.victim.sh("ip route add %v dev eth0 metric 1", cidr6.CIDR()) // so it asks for the peer, and not for the gateway
	from, to := m.hostile.ordinarySocket(7), m.victim.ordinarySocket(7)
	for tries := 0; !receives(to, 50*time.Millisecond); tries++ { // the first datagram's fragments are too big
		_, err := from.WriteToUDPAddrPort(padded(4000), netip.AddrPortFrom(m.victim.addr6(), 7))
		if must(t, err); tries == 100 {
			t.Fatalf("no large datagram arrives; the route is %s", m.hostile.sh("ip route get %v", m.victim.addr6()))
		}
	}
	_, err := to.WriteToUDPAddrPort(secret, netip.AddrPortFrom(m.hostile.addr6(), 7))
	if err != nil || !receives(from, 5*time.Second) {
		t.Errorf("no answer arrives: %v", err)
	}
}

func TestIPv6PrefixesRouteAndGuardAsIPv4OnesDo(t *testing.T) {
	m := newAmbush6(t)
	client, gateway, pool := m.hostile, m.victim, m.a.start(blue, "10.0.0.3")
	m.routePrefix("::/0", gateway)
	m.routePrefix("2001:db8::/32", pool)
	m.routePrefix("2001:db8::9/128")
	atClient, atGateway, atPool := m.taps["the sender"], m.taps["the victim"], pool.tap("eth0")
	for addr, want := range map[string][2]int{
		"2001:db9::": {1, 0}, "64:ff9b::808:808": {1, 0}, "2001:db8::8": {0, 1}, "2001:db8:ffff::": {0, 1}, "2001:db8::9": {},
		"fd00:1:a9fe:1::": {}, "fd00:1:a9fe:1:1::": {}, "fd00:1:a9fe:1::10.0.7.7": {}, "fd00:1:a9fe:1::8.8.8.8": {},
		"::1": {}, "::ffff:8.8.8.8": {}, "fe80::1": {}, "ff0e::1": {}, forward.ProbeSource6.String(): {},
	} {
		atClient.send6(packet6{from: client.addr6(), to: ip(addr)})
		for i, member := range []wiretap{atGateway, atPool} {
			member.expect(want[i], fmt.Sprint("for ", addr, ", member ", i))
			member.send6(packet6{from: ip(addr), to: client.addr6()})
			atClient.expect(want[i], fmt.Sprint("of member ", i, " as ", addr, ", the client"))
		}
	}
	client.send(packet{from: client.Addr, to: ip("8.8.8.8")})
	m.nothingArrives()

	m.giveIPv6(blue, ip("2001:db8::53"))
	state := m.a.read()
	m.a.open()
	if m.a.setup() || !reflect.DeepEqual(m.a.read(), state) || len(state.Prefixes) != 3 || state.IPv6[blue].Network != cidr6 || len(state.IPv6[blue].DNS) != 1 {
		t.Errorf("the next agent finds %+v", m.a.read())
	}
}

// slotOf6 is the hash that hosts of all releases must share. It never changes.
func slotOf6(a, b netip.AddrPort) int {
	mix := func(n uint64) uint64 {
		n *= 0x9e3779b97f4a7c15
		return (n ^ n>>32) * 0x9e3779b97f4a7c15
	}
	hash := func(end netip.AddrPort) uint64 {
		addr := end.Addr().AsSlice()
		return mix(mix(mix(network.Uint64(addr))+network.Uint64(addr[8:]))&^0xffff + uint64(end.Port()))
	}
	return int((hash(a) + hash(b)) >> 48 * route.Slots >> 16)
}

func TestEveryIPv6PacketOfAFlowReachesOneMember(t *testing.T) {
	m := newAmbush6(t)
	members := []*vm{m.victim, m.b.start(blue, "10.0.0.3"), m.a.start(blue, "10.0.0.4")}
	m.routePrefix("2001:db8::1/128", members...)
	m.routePrefix("::/0", m.hostile)
	service, gateway := ip("2001:db8::1"), m.hostile.tap("eth0")
	var taps []wiretap
	for _, v := range members {
		taps = append(taps, v.tap("eth0"))
	}
	for n := range uint16(8) {
		client := netip.AddrPortFrom(ip(fmt.Sprintf("3fff:%d::%d", n%2, n/2)), 1000+n)
		with := func(extensions ...extension) packet6 {
			return packet6{from: client.Addr(), to: service, fromPort: client.Port(), toPort: 80, extensions: extensions}
		}
		answer := packet6{from: service, to: client.Addr(), fromPort: 80, toPort: client.Port()}
		byPorts := []packet6{with(), with(options(unix.IPPROTO_HOPOPTS, 8), options(unix.IPPROTO_ROUTING, 40), fragmentAt(0)),
			{from: ip("3fff:9::9"), to: service, icmp: append([]byte{2, 7: 0}, answer.bytes()...)}}
		byAddresses := []packet6{with(fragmentAt(1)), with(fragmentAt(1448)), with(slices.Repeat([]extension{options(unix.IPPROTO_DSTOPTS, 8)}, 6)...),
			{from: client.Addr(), to: service, fromPort: client.Port(), toPort: 2152}}
		want := make([]int, len(members))
		want[slotOf6(client, netip.AddrPortFrom(service, 80))%len(members)] += len(byPorts)
		want[slotOf6(netip.AddrPortFrom(client.Addr(), 0), netip.AddrPortFrom(service, 0))%len(members)] += len(byAddresses)
		for _, p := range slices.Concat(byPorts, byAddresses) {
			gateway.send6(p)
		}
		for i, tap := range taps {
			tap.expect(want[i], fmt.Sprint("of the flow from ", client, ", member ", i))
		}
	}
}
