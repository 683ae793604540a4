package kernel

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// newService6 has three members that share an address of each family, behind the ambush's sender as their gateway.
func newService6(t *testing.T) (gateway wiretap, members []wiretap) {
	m := newAmbush6(t)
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

// Bugs 1105 and 1620. SCTP sends a chunk again in fragments once it has been too big, and SIP has both short and long datagrams.
func TestFragmentsOfAConnectionReachItsMember(t *testing.T) {
	gateway, members := newService6(t)
	for n := range uint16(16) {
		protocol := []byte{unix.IPPROTO_SCTP, unix.IPPROTO_TCP}[n%2]
		if n >= 8 {
			protocol = unix.IPPROTO_UDP
		}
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

// Bug 1620. Each client has used the identification before, from another port.
func TestADatagramWhoseFirstFragmentIsOvertakenReachesItsFlowsMember(t *testing.T) {
	gateway, members := newService6(t)
	service := netip.MustParseAddrPort("100.64.0.1:5060")
	var firsts []packet
	for n := range byte(8) {
		first := packet{from: netip.AddrFrom4([4]byte{198, 51, 100, n}), to: service.Addr(), toPort: service.Port(), fragment: moreFragments}
		gateway.send(GatewayMAC, unix.ETH_P_IP, first.bytes())
		first.fromPort = 5060
		firsts = append(firsts, first)
	}
	time.Sleep(2200 * time.Millisecond) // for which a host remembers a datagram
	for _, member := range members {
		member.secrets()
	}
	strays := 0
	for _, first := range firsts {
		for _, p := range []packet{{from: first.from, to: first.to, fragment: 200}, first, {from: first.from, to: first.to, fragment: moreFragments | 100}} {
			gateway.send(GatewayMAC, unix.ETH_P_IP, p.bytes())
		}
		got := make([]int, len(members))
		for deadline := time.Now().Add(10 * time.Second); got[0]+got[1]+got[2] < 3 && time.Now().Before(deadline); {
			for i, member := range members {
				got[i] += len(member.secrets())
			}
		}
		if !slices.Contains(got, 3) {
			t.Errorf("of the fragments from %v, the members got %v", first.from, got)
		}
		if got[slotOf(netip.AddrPortFrom(first.from, first.fromPort), service)%len(members)] == 0 {
			strays++
		}
	}
	knownbug.Expect(t, knownbug.Bug{ID: "1620", Failure: "another member"}, func() error {
		if strays > 0 {
			return fmt.Errorf("%d datagrams reached another member than their flow's", strays)
		}
		return nil
	})
}

func TestFragmentsThatComeSecondsAfterTheirFirstFollowIt(t *testing.T) {
	gateway, members := newService6(t)
	service := netip.MustParseAddrPort("100.64.0.1:5060")
	from := netip.MustParseAddr("198.51.100.1")
	memberOf := func(p packet) int {
		gateway.send(GatewayMAC, unix.ETH_P_IP, p.bytes())
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
			for i, member := range members {
				if len(member.secrets()) > 0 {
					return i
				}
			}
		}
		t.Fatal("no member got a fragment")
		return 0
	}
	const remembered = 2200 * time.Millisecond
	later := packet{from: from, to: service.Addr(), fragment: 100}
	byAddresses := memberOf(later)
	first := packet{from: from, to: service.Addr(), toPort: service.Port(), fragment: moreFragments}
	for slotOf(netip.AddrPortFrom(from, first.fromPort), service)%len(members) == byAddresses {
		first.fromPort++
	}
	time.Sleep(remembered)
	byPorts := memberOf(first)
	time.Sleep(remembered)
	knownbug.Expect(t, knownbug.Bug{ID: "1709", Failure: "went to two members"}, func() error {
		if got := memberOf(later); got != byPorts {
			return fmt.Errorf("one datagram went to two members, %d and %d", byPorts, got)
		}
		return nil
	})
}
