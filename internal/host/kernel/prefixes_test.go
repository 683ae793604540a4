package kernel

import (
	"bytes"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// routePrefix leads a prefix of blue's to a new group on every host. Members take slots in turn, and may send from it.
func (s *site) routePrefix(cidr string, members ...*vm) mirror.Group {
	s.lastPort++
	target := mirror.Target{Group: mirror.Group{Tenant: blue, Digest: [8]byte{byte(s.lastPort >> 8), byte(s.lastPort)}}, Except: tenantCIDR}
	change := &mirror.PrefixChange{Name: mirror.PrefixName{Tenant: blue, CIDR: netip.MustParsePrefix(cidr)}, Target: target, Slots: new(mirror.Slots)}
	var steps []mirror.Step
	for i, v := range members {
		for slot := i; slot < route.Slots; slot += len(members) {
			change.Slots[slot].Sent, change.Slots[slot].Received = v.Addr.As4(), v.Addr.As4()
		}
		steps = append(steps, mirror.Step{Op: mirror.AddSender, Prefix: &mirror.PrefixChange{Sender: mirror.Sender{Group: target.Group, VM: v.Addr.As4()}}})
	}
	for _, h := range s.hosts {
		h.apply(append(steps, mirror.Step{Op: mirror.SetGroup, Prefix: change}, mirror.Step{Op: mirror.SetPrefix, Prefix: change})...)
	}
	return target.Group
}

func TestTheLongestPrefixOutsideTheCIDRGetsAPacket(t *testing.T) {
	m := newAmbush(t)
	client, gateway, pool := m.hostile, m.victim, m.a.start(blue, "10.0.0.3")
	m.routePrefix("0.0.0.0/0", gateway)
	m.routePrefix("100.64.0.0/16", pool)
	m.routePrefix("100.64.9.0/24")
	from, atPool := client.tap("eth0"), pool.tap("eth0")
	for to, want := range map[string][2]int{
		"8.8.8.8": {1, 0}, "100.65.0.0": {1, 0}, "192.0.2.1": {1, 0}, "100.64.0.0": {0, 1}, "100.64.255.255": {0, 1},
		"100.64.9.9": {}, "10.0.7.7": {}, "10.0.0.9": {}, "127.0.0.1": {}, "169.254.0.1": {}, "169.254.169.254": {}, "0.0.0.1": {}, "224.0.0.9": {}, "255.255.255.255": {},
	} {
		from.send(GatewayMAC, unix.ETH_P_IP, packet{from: client.Addr, to: ip(to)}.bytes())
		m.taps["the victim"].expect(want[0], "for "+to+", the gateway")
		atPool.expect(want[1], "for "+to+", the pool's member")
	}
	m.a.start(red, "10.0.0.1").send(packet{from: client.Addr, to: ip("8.8.8.8")})
	pool.send(packet{from: pool.Addr, to: ip("100.64.0.7"), ttl: 255})
	atPool.expect(0, "of its own, the pool's member")
	m.nothingArrives()
	counters := m.a.counters().Ports
	if counters[client.Port].Drops[forward.NoMember] != 1 || counters[pool.Port].Drops[forward.Loop] != 1 {
		t.Errorf("the counters are %+v", counters)
	}
}

func TestAVMSendsOnlyFromItsLongestMatches(t *testing.T) {
	m := newAmbush(t)
	gateway, pool := m.hostile, m.a.start(blue, "10.0.0.3")
	m.routePrefix("0.0.0.0/0", gateway)
	group := m.routePrefix("100.64.0.0/16", pool)
	m.victim.listen(9)
	taps := [2]wiretap{gateway.tap("eth0"), pool.tap("eth0")}
	for source, allowed := range map[string][2]int{
		"8.8.8.8": {1, 0}, "100.64.0.7": {0, 1}, "10.0.0.1": {1, 0}, "10.0.0.3": {0, 1},
		"10.0.0.2": {}, "10.0.7.7": {}, "169.254.0.1": {}, "127.0.0.1": {}, "0.0.0.0": {}, "224.0.0.9": {},
	} {
		for i, v := range []*vm{gateway, pool} {
			taps[i].send(GatewayMAC, unix.ETH_P_IP, packet{from: ip(source), to: m.victim.Addr}.bytes())
			taps[i].send(broadcastMAC, unix.ETH_P_ARP, arpRequest(v.MAC[:], ip(source), ip("10.0.0.77")))
			m.taps["the victim"].expect(allowed[i], fmt.Sprintf("of %v as %s, the victim", v.Addr, source))
			if got := taps[i].heard(unix.ETH_P_ARP); len(got) > 1 || (len(got) == 1) == ip(source).IsUnspecified() { // all but a probe are answered
				t.Errorf("%v asked by ARP as %s, and got %x", v.Addr, source, got)
			}
		}
	}

	// A host that is cut off is heard only for the prefixes of which it runs a VM.
	m.b.apply(mirror.Step{Op: mirror.AddSource, Source: mirror.Source{Kind: mirror.CutOff, Host: 1}},
		mirror.Step{Op: mirror.AddSender, Prefix: &mirror.PrefixChange{Sender: mirror.Sender{Group: group, Host: 1}}})
	gateway.send(packet{from: ip("8.8.8.8"), to: m.victim.Addr})
	m.taps["the victim"].expect(0, "from the gateway, the victim")
	pool.send(packet{from: ip("100.64.0.7"), to: m.victim.Addr})
	m.taps["the victim"].expect(1, "from the pool, the victim")
}

// slotOf is the hash that hosts of all releases must share. It never changes.
func slotOf(a, b netip.AddrPort) int {
	mix := func(end netip.AddrPort) uint64 {
		n := (uint64(network.Uint32(end.Addr().AsSlice()))<<16 + uint64(end.Port())) * 0x9e3779b97f4a7c15
		return (n ^ n>>32) * 0x9e3779b97f4a7c15
	}
	return int((mix(a) + mix(b)) >> 48 * route.Slots >> 16)
}

func TestFlowsOfOneClientSpreadOverAllSlots(t *testing.T) {
	var flows [route.Slots]int
	for port := range uint16(4800) {
		flows[slotOf(netip.AddrPortFrom(ip("10.0.0.1"), 32768+2*port), netip.MustParseAddrPort("100.64.0.1:80"))]++
	}
	if slices.Min(flows[:]) < 65 || slices.Max(flows[:]) > 135 {
		t.Errorf("the slots have %v flows", flows)
	}
}

// as gives a packet another protocol, and so makes its ports the start of that one's header.
func (p packet) as(protocol byte) []byte {
	b := p.bytes()
	b[9], b[10], b[11] = protocol, 0, 0
	network.PutUint16(b[10:], checksum(b[:20]))
	return b
}

func TestEveryPacketOfAFlowReachesOneMember(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	// Each host has a member, and the gateways can send from the same addresses.
	members := []*vm{s.hosts[0].start(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2"), s.hosts[2].start(blue, "10.0.0.3")}
	gateways := []*vm{s.hosts[0].start(blue, "10.0.0.8"), s.hosts[1].start(blue, "10.0.0.9")}
	s.routePrefix("100.64.0.1/32", members...)
	s.routePrefix("0.0.0.0/0", gateways...)
	var taps []wiretap
	for _, v := range slices.Concat(members, gateways) {
		taps = append(taps, v.tap("eth0"))
	}
	service := ip("100.64.0.1")
	kinds := map[string]func(p packet) (b []byte, byPorts bool){
		"UDP":  func(p packet) ([]byte, bool) { return p.bytes(), true },
		"TCP":  func(p packet) ([]byte, bool) { return p.as(unix.IPPROTO_TCP), true },
		"SCTP": func(p packet) ([]byte, bool) { return p.as(unix.IPPROTO_SCTP), true },
		"an error about a reply": func(p packet) ([]byte, bool) {
			reply := packet{from: p.to, to: p.from, fromPort: p.toPort, toPort: p.fromPort}
			return packet{from: ip("203.0.113.1"), to: p.to, fromPort: 3<<8 | 4, payload: reply.as(unix.IPPROTO_TCP)}.as(unix.IPPROTO_ICMP), true
		},
		"ESP":              func(p packet) ([]byte, bool) { return p.as(unix.IPPROTO_ESP), false },
		"an echo":          func(p packet) ([]byte, bool) { p.fromPort = 8 << 8; return p.as(unix.IPPROTO_ICMP), false },
		"a first fragment": func(p packet) ([]byte, bool) { p.fragment = moreFragments; return p.bytes(), false },
		"a last fragment":  func(p packet) ([]byte, bool) { p.fragment = 100; return p.bytes(), false },
		"GTP-U":            func(p packet) ([]byte, bool) { p.toPort = 2152; return p.bytes(), false },
		"GTP-C":            func(p packet) ([]byte, bool) { p.fromPort = 2123; return p.bytes(), false },
	}
	for kind, build := range kinds {
		want := make([][][]byte, len(members))
		for i := range 30 {
			p := packet{from: netip.AddrFrom4([4]byte{198, 51, 100, byte(i / 3)}), to: service, fromPort: uint16(1000 + i), toPort: 80}
			b, byPorts := build(p)
			if !byPorts {
				p.fromPort, p.toPort = 0, 0
			}
			member := slotOf(netip.AddrPortFrom(p.from, p.fromPort), netip.AddrPortFrom(p.to, p.toPort)) % len(members)
			for _, gateway := range taps[len(members):] {
				gateway.send(GatewayMAC, unix.ETH_P_IP, b)
				want[member] = append(want[member], b[12:])
			}
		}
		for i := range members {
			got := taps[i].expect(len(want[i]), fmt.Sprintf("of %s, member %d", kind, i))
			for _, b := range got {
				if !slices.ContainsFunc(want[i], func(sent []byte) bool { return bytes.Equal(sent, b[12:]) }) {
					t.Errorf("of %s, member %d got %x", kind, i, b)
				}
			}
		}
	}
}

func TestAPrefixesPacketIsRelayedOnceAfterItsMember(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	a, b, c, d := s.hosts[0], s.hosts[1], s.hosts[2], s.hosts[3]
	client, member := a.start(blue, "10.0.0.1"), c.start(blue, "10.0.0.2")
	s.routePrefix("100.64.0.0/16", member)
	atMember, toPool := member.tap("eth0"), packet{from: client.Addr, to: ip("100.64.0.7"), ttl: 255}
	a.point(blue, member.Addr, b)
	client.send(toPool)
	atMember.expect(1, "by way of its old host, the member")
	b.point(blue, member.Addr, d)
	client.send(toPool)
	atMember.expect(0, "after two relays, the member")
	if drops := d.counters().Host.Drops; drops[forward.Loop] != 1 {
		t.Errorf("the third host dropped %v", drops)
	}
}

// The error goes to the VM that forwarded the packet, which passes it on to the source.
func TestAForwardedSourceIsToldThatItsPacketIsTooBig(t *testing.T) {
	m := newAmbush(t)
	m.routePrefix("100.64.0.0/16", m.hostile)
	m.routePrefix("0.0.0.0/0", m.victim)
	m.hostile.sh("ip link set eth0 mtu 1500")
	m.hostile.send(packet{from: ip("100.64.0.7"), to: ip("8.8.8.8"), fragment: dontFragment, payload: padded(1500 - 28)})
	if answer := m.taps["the sender"].expectTooBig(1464); !bytes.Equal(answer[12:20], []byte{8, 8, 8, 8, 100, 64, 0, 7}) {
		t.Errorf("the error is %x", answer)
	}
	m.nothingArrives()
}

func TestPrefixesOutlastAnAgentAndTheirDriftIsSeen(t *testing.T) {
	m := newAmbush(t)
	group := m.routePrefix("100.64.0.0/16", m.victim)
	m.routePrefix("100.65.0.0/16")
	state := m.a.read()
	m.a.open()
	if m.a.setup() || !reflect.DeepEqual(m.a.read(), state) || state.Prefixes[mirror.PrefixName{Tenant: blue, CIDR: netip.MustParsePrefix("100.64.0.0/16")}] != (mirror.Target{Group: group, Except: tenantCIDR}) {
		t.Errorf("the next agent found %+v, and not %+v", m.a.read(), state)
	}
	m.hostile.send(packet{from: m.hostile.Addr, to: ip("100.64.0.7")})
	m.taps["the victim"].expect(1, "the member")
	var listing bytes.Buffer
	must(t, m.a.Do(func() error { return Show(&listing) }))
	mustContain(t, listing.String(), "tenant 1 prefix 100.64.0.0/16 via 10.0.0.2 slots 48\n", "tenant 1 prefix 100.64.0.0/16 from 10.0.0.2\n",
		"tenant 1 prefix 100.65.0.0/16 drop slots 48\n")

	maps := m.a.kernel.maps
	for name, damage := range map[string]func() error{
		"a group":  func() error { return maps.Groups.Put(forward.KeyOfGroup(group), mirror.Slots{}) },
		"a prefix": func() error { return maps.Prefixes.Put(forward.PrefixKey4{}, forward.Target{}) },
		"a sender": func() error { return maps.Senders.Put(forward.SenderKey{Bits: 32}, forward.Present(0)) },
	} {
		must(t, damage())
		if !m.a.poll() {
			t.Errorf("the change to %s was not seen", name)
		}
		if got := m.a.read(); len(got.Prefixes) != len(state.Prefixes) || len(got.Senders) != len(state.Senders) || m.a.poll() {
			t.Errorf("after the change to %s, the kernel has %+v", name, got)
		}
	}
}
