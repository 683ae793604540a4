package kernel

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// newService6 has three members that share an address of each family, behind the ambush's sender as their gateway.
func newService6(t *testing.T) (gateway wiretap, members []wiretap) {
	return serviceIn(newAmbush6(t))
}

func serviceIn(m *ambush) (gateway wiretap, members []wiretap) {
	vms := []*vm{m.victim, m.b.start(blue, "10.0.0.3"), m.a.start(blue, "10.0.0.4")}
	for _, cidr := range []string{"2001:db8::1/128", "100.64.0.1/32"} {
		m.routePrefix(cidr, vms...)
	}
	m.routePrefix("::/0", m.hostile)
	m.routePrefix("0.0.0.0/0", m.hostile)
	for _, v := range vms {
		members = append(members, v.tap("eth0"))
	}
	return m.hostile.tap("eth0"), members
}

// Bug 1104. A member has answered in fragments. It got the request by its ports if that was whole, and otherwise by its addresses.
func TestAnErrorAboutAFragmentReachesTheMemberThatSentIt(t *testing.T) {
	gateway, members := newService6(t)
	service := ip("2001:db8::1")
	for n := range uint16(8) {
		client := ip(fmt.Sprint("3fff::", n+1))
		answer := packet6{from: service, to: client, fromPort: 53, toPort: 1000 + n, extensions: []extension{fragmentAt(1)}}
		gateway.send6(packet6{from: ip("3fff:9::9"), to: service, icmp: append([]byte{2, 7: 0}, answer.bytes()...)})
		want := make([]int, len(members))
		want[slotOf6(netip.AddrPortFrom(client, 1000+n), netip.AddrPortFrom(service, 53))%len(members)]++
		want[slotOf6(netip.AddrPortFrom(client, 0), netip.AddrPortFrom(service, 0))%len(members)]++
		for i, member := range members {
			for _, b := range member.expect(want[i], fmt.Sprint("for ", client, ", member ", i)) {
				if !hasRightChecksum(b) {
					t.Errorf("member %d got %x", i, b)
				}
			}
		}
	}
}

// Bug 1105. SCTP sends a chunk again in fragments once it has been too big.
func TestFragmentsOfAConnectionReachItsMember(t *testing.T) {
	gateway, members := newService6(t)
	for n := range uint16(16) {
		protocol := []byte{unix.IPPROTO_SCTP, unix.IPPROTO_TCP}[n%2]
		client, client6 := netip.AddrPortFrom(ip("198.51.100.1"), 1000+n), netip.AddrPortFrom(ip("3fff::1"), 1000+n)
		service, service6 := netip.MustParseAddrPort("100.64.0.1:38412"), netip.MustParseAddrPort("[2001:db8::1]:38412")
		first := packet{from: client.Addr(), to: service.Addr(), fromPort: client.Port(), toPort: service.Port(), fragment: moreFragments}
		for _, p := range []packet{first, {from: first.from, to: first.to, fragment: 100}} {
			gateway.send(GatewayMAC, unix.ETH_P_IP, p.as(protocol))
		}
		for _, p := range []packet6{
			{fromPort: client6.Port(), toPort: service6.Port(), extensions: []extension{fragmentAt(1)}},
			{extensions: []extension{fragmentAt(800)}},
		} {
			p.from, p.to = client6.Addr(), service6.Addr()
			b := p.bytes()
			b[40] = protocol
			gateway.send(GatewayMAC, unix.ETH_P_IPV6, b)
		}
		want := make([]int, len(members))
		want[slotOf(client, service)%len(members)] += 2
		want[slotOf6(client6, service6)%len(members)] += 2
		for i, member := range members {
			member.expect(want[i], fmt.Sprint("from port ", client.Port(), ", member ", i))
		}
	}
}

// A splitFlow is an IPv4 flow whose ports lead to one member, and whose addresses alone lead to another.
type splitFlow struct {
	t                    *testing.T
	hosts                []*host
	gateway              wiretap
	members              []wiretap
	first, later         packet // fragments of one datagram
	byPorts, byAddresses int
}

func newSplitFlow(t *testing.T) splitFlow {
	m := newAmbush6(t)
	f := splitFlow{t: t, hosts: []*host{m.a, m.b}}
	f.gateway, f.members = serviceIn(m)
	from, service := ip("198.51.100.1"), netip.MustParseAddrPort("100.64.0.1:5060")
	f.first = packet{from: from, to: service.Addr(), toPort: service.Port(), fragment: moreFragments}
	f.later = packet{from: from, to: service.Addr(), fragment: 100}
	f.byAddresses = slotOf(netip.AddrPortFrom(from, 0), netip.AddrPortFrom(service.Addr(), 0)) % len(f.members)
	for f.byPorts = f.byAddresses; f.byPorts == f.byAddresses; {
		f.first.fromPort++
		f.byPorts = slotOf(netip.AddrPortFrom(from, f.first.fromPort), service) % len(f.members)
	}
	return f
}

// send returns the member that gets the packet.
func (f splitFlow) send(p packet, protocol byte) int {
	f.gateway.send(GatewayMAC, unix.ETH_P_IP, p.as(protocol))
	return nextReceiver(f.t, f.members)
}

func nextReceiver(t *testing.T, members []wiretap) int {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		for i, member := range members {
			if len(member.secrets()) > 0 {
				return i
			}
		}
	}
	t.Fatal("no member got a fragment")
	return 0
}

// Bug 1709. Each fragment's member depends on no other, so a datagram arrives whole in any order, and by any gateways.
func TestFragmentsOfUDPGoByTheirAddressesInAnyOrder(t *testing.T) {
	f := newSplitFlow(t)
	for id, order := range [][]packet{{f.first, f.later}, {f.later, f.first, f.first, f.later}} {
		for i, p := range order {
			p.id = uint16(id + 1)
			if got := f.send(p, unix.IPPROTO_UDP); got != f.byAddresses {
				t.Errorf("member %d got packet %d of datagram %d, which is for member %d", got, i, p.id, f.byAddresses)
			}
		}
	}
}

// Bug 1709. Other protocols use the same identification meanwhile.
func TestFragmentsThatComeSecondsAfterTheirFirstFollowIt(t *testing.T) {
	f := newSplitFlow(t)
	expect := func(what string, p packet, protocol byte, want int) {
		if got := f.send(p, protocol); got != want {
			t.Errorf("member %d got %s, which is for member %d", got, what, want)
		}
	}
	expect("SCTP's first fragment", f.first, unix.IPPROTO_SCTP, f.byPorts)
	expect("TCP's lone fragment", f.later, unix.IPPROTO_TCP, f.byAddresses)
	expect("ESP's first fragment", f.first, unix.IPPROTO_ESP, f.byAddresses)
	expect("SCTP's later fragment", f.later, unix.IPPROTO_SCTP, f.byPorts)
	expect("TCP's first fragment", f.first, unix.IPPROTO_TCP, f.byPorts)
	time.Sleep(2200 * time.Millisecond)
	expect("TCP's late fragment", f.later, unix.IPPROTO_TCP, f.byPorts)
}

// age makes every first fragment that the hosts remember some seconds older.
func (f splitFlow) age(seconds uint32) {
	for _, h := range f.hosts {
		var index uint32
		var entry uint64
		entries := h.kernel.maps.Fragments.Iterate()
		for entries.Next(&index, &entry) {
			if entry != 0 {
				must(f.t, h.kernel.maps.Fragments.Put(index, entry>>32<<32|uint64(uint32(entry)-seconds<<8)))
			}
		}
		must(f.t, entries.Err())
	}
}

func TestAFirstFragmentIsForgottenAfterAMinute(t *testing.T) {
	f := newSplitFlow(t)
	f.send(f.first, unix.IPPROTO_SCTP)
	f.age(1)
	if got := f.send(f.later, unix.IPPROTO_SCTP); got != f.byPorts {
		t.Errorf("after a second, member %d got a fragment for member %d", got, f.byPorts)
	}
	f.age(60)
	if got := f.send(f.later, unix.IPPROTO_SCTP); got != f.byAddresses {
		t.Errorf("after a minute, member %d got a fragment for member %d", got, f.byAddresses)
	}
}

func TestAFragmentedIPv6DatagramReachesItsFlowsMember(t *testing.T) {
	gateway, members := newService6(t)
	first := packet6{from: ip("3fff::1"), to: ip("2001:db8::1"), toPort: 5060, extensions: []extension{fragmentAt(1)}}
	memberOf := func(fromPort, toPort uint16) int {
		return slotOf6(netip.AddrPortFrom(first.from, fromPort), netip.AddrPortFrom(first.to, toPort)) % len(members)
	}
	for memberOf(first.fromPort, first.toPort) == memberOf(0, 0) {
		first.fromPort++
	}
	gateway.send6(first)
	knownbug.Expect(t, knownbug.Bug{ID: "1620", Failure: "another member"}, func() error {
		if nextReceiver(t, members) != memberOf(first.fromPort, first.toPort) {
			return errors.New("the datagram reached another member than its flow's")
		}
		return nil
	})
}

func TestAFragmentedUDPDatagramReachesItsFlowsMember(t *testing.T) {
	f := newSplitFlow(t)
	knownbug.Expect(t, knownbug.Bug{ID: "1620", Failure: "another member"}, func() error {
		if f.send(f.first, unix.IPPROTO_UDP) != f.byPorts || f.send(f.later, unix.IPPROTO_UDP) != f.byPorts {
			return errors.New("the datagram reached another member than its flow's")
		}
		return nil
	})
}
