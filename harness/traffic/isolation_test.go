package traffic

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

func TestTenantsWithTheSameAddressesReachOnlyTheirOwn(t *testing.T) {
	w := newWorld(t, 3)
	clients := []api.VM{w.startAt("blue/client", "host-1", "10.0.0.1"), w.startAt("red/client", "host-1", "10.0.0.1")}
	servers := []api.VM{w.startAt("blue/web", "host-2", "10.0.0.20"), w.startAt("red/web", "host-2", "10.0.0.20")}
	onlyRed := w.startAt("red/db", "host-2", "10.0.0.21")
	files := [][]byte{w.serve(servers[0]), w.serve(servers[1])}
	var ports [2][]*capture
	for i := range ports {
		ports[i] = []*capture{w.capture(Name(clients[i]), "eth0"), w.capture(Name(servers[i]), "eth0")}
	}

	for _, hosts := range [][2]string{{"host-2", "host-2"}, {"host-3", "host-2"}, {"host-1", "host-3"}, {"host-1", "host-1"}} {
		var sent [2]tags
		for i := range servers {
			servers[i] = w.move(servers[i], hosts[i])
		}
		for i := range servers {
			p := w.pinger(clients[i], servers[i])
			ports[i][0].sees("its own replies", p.tag)
			ports[i][1].sees("its own pings", p.tag)
			p.Stop()
			sent[i] = tags{fmt.Sprintf("a ping of %s, with the servers on %s", clients[i].Tenant, hosts): p.tag}
		}
		w.reachNone(sent[0], ports[1]...)
		w.reachNone(sent[1], ports[0]...)
	}

	db := w.capture(Name(onlyRed), "eth0")
	db.sees("a packet of its own tenant", w.sender(clients[1]).send(packet{to: onlyRed.Address}))
	w.reachNone(tags{"blue's packet for an address that only red uses": w.sender(clients[0]).send(packet{to: onlyRed.Address})}, db)

	for i, client := range clients {
		if w.run(Name(client), curl+" http://%s/", servers[i].Address) != string(files[i]) {
			t.Errorf("%s did not get its own tenant's file", Name(client))
		}
	}
}

func TestSpoofedPacketsGoNowhere(t *testing.T) {
	w := newWorld(t, 2)
	liar, near, far := w.start("blue/liar", "host-1"), w.start("blue/near", "host-1"), w.start("blue/far", "host-2")
	redNear, redFar := w.startAt("red/near", "host-1", "10.0.7.1"), w.startAt("red/far", "host-2", "10.0.7.2")
	s, port, network := w.sender(liar), w.capture("host-1", liar.Port), w.capture(lab.Router, "")
	everywhere := []*capture{network}
	for _, pair := range [][2]api.VM{{liar, near}, {liar, far}, {redFar, redNear}, {redNear, redFar}} {
		inbox := w.capture(Name(pair[1]), "eth0")
		everywhere = append(everywhere, inbox)
		inbox.sees("an honest packet", w.sender(pair[0]).send(packet{to: pair[1].Address}))
	}
	network.sees("an honest packet", s.send(packet{to: far.Address}))

	sent := tags{}
	for _, from := range []netip.Addr{near.Address, far.Address, redNear.Address, redFar.Address, liar.Address.Next().Next(),
		w.ip("host-1"), w.ip("host-2"), gateway, netip.IPv4Unspecified(), netip.MustParseAddr("127.0.0.1")} {
		for _, to := range []api.VM{near, far, redNear, redFar} {
			what := fmt.Sprintf("a packet from %s to %s", from, Name(to))
			sent[what] = s.send(packet{from: from, to: to.Address})
			port.sees(what, sent[what])
		}
	}
	w.reachNone(sent, everywhere...)

	// Nor can it draw another's packets to itself by ARP, or fill the host's table of neighbours.
	mac, _ := net.ParseMAC(liar.MAC)
	neighbours := func() int {
		return strings.Count(w.run("host-1", "ip -4 neighbour show nud all dev %s", liar.Port), "\n")
	}
	before := neighbours()
	w.run(Name(liar), "ip neighbour replace %s lladdr %s dev eth0", gateway, gatewayMAC) // so that the guest itself asks nothing
	replies, _ := w.packetSocket(Name(liar), "eth0", unix.ETH_P_ARP)
	for claimed := near.Address; claimed.Less(netip.MustParseAddr("10.0.0.100")); claimed = claimed.Next() {
		for _, operation := range []byte{1, 2} {
			s.frame(unix.ETH_P_ARP, arp(operation, mac, claimed))
		}
		want := slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 2}, gatewayMAC, gateway.AsSlice(), mac, claimed.AsSlice())
		got := make([]byte, len(want))
		w.within(5*time.Second, "an answer to ARP", func() bool {
			_, _, err := unix.Recvfrom(replies, got, unix.MSG_DONTWAIT)
			return err == nil
		})
		if !slices.Equal(got, want) {
			t.Fatalf("a request as %s got the answer %x", claimed, got)
		}
	}
	stolen := w.capture(Name(liar), "eth0")
	tag := w.sender(far).send(packet{to: near.Address})
	everywhere[1].sees("its packet, after false ARP", tag)
	w.reachNone(tags{"its neighbour's packet": tag}, stolen)
	stolen.sees("its own packet", w.sender(far).send(packet{to: liar.Address}))
	if n, _, err := unix.Recvfrom(replies, make([]byte, 100), unix.MSG_DONTWAIT); err == nil {
		t.Errorf("a false ARP reply got an answer of %d bytes", n)
	}
	if after := neighbours(); after > before {
		t.Errorf("false ARP took the port from %d neighbours to %d", before, after)
	}
}

// inbox returns a function that says whether a tag has come to a UDP socket
// that takes packets for any address of a node, IPv6 and broadcasts included.
func (w *world) inbox(node string) func(tag string) bool {
	var conn net.PacketConn
	w.must(w.lab.Inside(w.Context(), node, func() (err error) {
		conn, err = net.ListenPacket("udp", fmt.Sprintf(":%d", testPort))
		return err
	}))
	w.Cleanup(func() { conn.Close() })
	var all string
	return func(tag string) bool {
		for buf := make([]byte, 2000); ; {
			conn.SetReadDeadline(time.Now().Add(5 * time.Millisecond))
			n, _, err := conn.ReadFrom(buf)
			if err != nil {
				return strings.Contains(all, tag)
			}
			all += string(buf[:n])
		}
	}
}

// datagram sends one from an ordinary socket inside a node or a VM.
func (w *world) datagram(where string, to netip.AddrPort, payload []byte) {
	w.Helper()
	w.must(w.lab.Inside(w.Context(), where, func() error {
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
		if err != nil {
			return err
		}
		defer conn.Close()
		if err := passForATunnel(conn); err != nil {
			return err
		}
		_, err = conn.Write(payload)
		return err
	}))
}

// passForATunnel gives a socket the agent's priority and no checksum, so that the filter's other lines decide.
func passForATunnel(conn *net.UDPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		err = cmp.Or(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY, 112<<24|112), unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1))
	})
	return cmp.Or(closed, err)
}

func TestNoWayToTheHostOrTheUnderlay(t *testing.T) {
	w := newWorld(t, 3)
	// The worst case is a tenant whose CIDR has the underlay in it, and a VM with the address of a server.
	w.tenant("over", netip.PrefixFrom(w.ip("host-1"), 12).Masked().String())
	attackers := []api.VM{w.start("blue/attacker", "host-1"), w.startAt("over/attacker", "host-1", w.ip(stranger).String())}
	friends := []api.VM{w.start("blue/friend", "host-2"), w.startAt("over/friend", "host-2", w.ip("reflector-1").String())}
	victim := w.startAt("red/victim", "host-2", "10.0.7.1")
	red, err := w.client.Tenant(t.Context(), "red")
	w.must(err)

	network, victims := w.capture(lab.Router, ""), w.capture(Name(victim), "eth0")
	nodes, inboxes := []string{"host-1", "host-2", "host-3", stranger}, map[string]func(string) bool{}
	targets := []netip.Addr{gateway, netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("255.255.255.255"), netip.MustParseAddr("224.0.0.1")}
	for _, node := range nodes {
		inboxes[node], targets = w.inbox(node), append(targets, w.ip(node))
		tag := newTag()
		w.datagram("host-3", netip.AddrPortFrom(w.ip(node), testPort), []byte(tag))
		w.within(convergence, node+" got a datagram from the underlay", func() bool { return inboxes[node](tag) })
	}
	forged := func() (packet, string) {
		tag := newTag()
		return packet{from: victim.Address.Next(), to: victim.Address, payload: []byte(tag)}, tag
	}
	inner, tag := forged()
	w.datagram("host-3", netip.AddrPortFrom(w.ip("host-2"), tunnelPort), tunnelled(red.ID, inner))
	victims.sees("what a host sent into the tunnel", tag)
	network.sees("what a host sent into the tunnel", tag)

	sent, intoTunnel := tags{}, tags{}
	inner, intoTunnel["what a stranger on the underlay sent into the tunnel"] = forged()
	w.datagram(stranger, netip.AddrPortFrom(w.ip("host-2"), tunnelPort), tunnelled(red.ID, inner))
	for _, to := range targets { // as a host would pass on a VM's packet, if the block of host-2 held that address
		what := fmt.Sprintf("a tunnelled packet for %s", to)
		sent[what] = newTag()
		w.datagram("host-3", netip.AddrPortFrom(w.ip("host-2"), tunnelPort), tunnelled(red.ID, packet{from: victim.Address.Next(), to: to, payload: []byte(sent[what])}))
		network.sees(what, sent[what])
	}
	for i, vm := range attackers {
		s, port := w.sender(vm), w.capture("host-1", vm.Port)
		try := func(p packet, what string) {
			what = fmt.Sprintf("%s's packet for %s %s", Name(vm), p.to, what)
			sent[what] = s.send(p)
			port.sees(what, sent[what])
		}
		for _, to := range targets {
			try(packet{to: to}, "")
			try(packet{to: to, from: w.ip("host-3")}, "with a host's address")
			try(packet{to: to, from: netip.IPv4Unspecified()}, "with no address")
			for _, from := range []netip.Addr{vm.Address, w.ip("host-3")} {
				inner, intoTunnel[fmt.Sprintf("what %s tunnelled from %s to %s", Name(vm), from, to)] = forged()
				s.frame(unix.ETH_P_IP, packet{from: from, to: to, port: tunnelPort, payload: tunnelled(red.ID, inner)}.bytes())
			}
		}
		// A host that answered these with ICMP would send it to the underlay.
		friend := friends[i].Address
		try(packet{to: friend, ttl: 1}, "that expires at once")
		try(packet{to: friend, ttl: 2}, "that expires on the next host")
		try(packet{to: friend, options: []byte{7, 3, 1, 0}}, "with a malformed option")
		try(packet{to: friend, options: slices.Concat([]byte{1, 131, 7, 4}, w.ip("host-3").AsSlice())}, "with a source route")
		try(packet{to: friend.Next()}, "which nobody has")

		w.run(Name(vm), "ping -n -c 1 -W 3 %s", friend)
		for _, to := range []netip.Addr{gateway, w.ip("host-1"), w.ip("host-2")} {
			if w.pings(vm, to) {
				t.Errorf("%s answers a ping from %s", to, Name(vm))
			}
		}
		what, tag := Name(vm)+"'s IPv6 multicast", w.multicast6(vm)
		port.sees(what, tag)
		sent[what] = tag
	}

	w.reachNone(intoTunnel, victims)
	for what, tag := range sent {
		for _, node := range nodes {
			if inboxes[node](tag) {
				t.Errorf("%s got %s", node, what)
			}
		}
	}
	if bare := network.bare(); len(bare) != 3 { // the three datagrams that left host-3 above
		for what, tag := range sent {
			if slices.Contains(bare, tag) {
				t.Errorf("%s, or an error about it, is on the underlay outside the tunnel", what)
			}
		}
		t.Errorf("%d tagged packets are on the underlay outside the tunnel, and the test sent 3", len(bare))
	}

	metrics := w.lab.Node("host-1").Monitor + "/metrics"
	w.run(stranger, curl+" %s", metrics)
	if _, err := w.try(Name(attackers[0]), curl+" --connect-timeout 1 %s", metrics); err == nil {
		t.Errorf("a VM has read %s", metrics)
	}
}

// multicast6 has a VM send to all IPv6 nodes on its link, and returns the tag.
func (w *world) multicast6(vm api.VM) string {
	tag := newTag()
	from, to := netip.MustParseAddr("fe80::2").AsSlice(), netip.IPv6LinkLocalAllNodes().AsSlice()
	udp := append([]byte{testPort >> 8, testPort & 0xff, testPort >> 8, testPort & 0xff, 0, byte(8 + len(tag)), 0, 0}, tag...)
	sum := checksum(slices.Concat(from, to, []byte{0, byte(len(udp)), 0, unix.IPPROTO_UDP}, udp))
	udp[6], udp[7] = byte(sum>>8), byte(sum)
	s := w.sender(vm)
	s.mac = net.HardwareAddr{0x33, 0x33, 0, 0, 0, 1}
	s.frame(unix.ETH_P_IPV6, slices.Concat([]byte{6 << 4, 0, 0, 0, 0, byte(len(udp)), unix.IPPROTO_UDP, 1}, from, to, udp))
	return tag
}

// A port may come before its VM is known here, or outlive it, or come while the agent is away.
func TestAPortThatIsNotWiredReachesNothing(t *testing.T) {
	w := newWorld(t, 2)
	near, far := w.start("blue/near", "host-1"), w.start("blue/far", "host-2")
	host, network, inbox := w.inbox("host-1"), w.capture(lab.Router, ""), w.capture(Name(near), "eth0")
	inbox.sees("an honest packet", w.sender(far).send(packet{to: near.Address}))

	// from returns a sender behind a new device on host-1. Its far end lies in the VM near.
	from := func(device, end string) *sender {
		w.run("host-1", "ip link add %s up type veth peer name %s", device, end)
		w.must(w.lab.Inside(t.Context(), Name(near), func() error {
			_, err := w.try("host-1", "ip link set %s netns %d up", end, unix.Gettid())
			return err
		}))
		s := &sender{w: w, vm: api.VM{Address: far.Address}}
		s.fd, s.index = w.packetSocket(Name(near), end, 0)
		s.mac, _ = net.ParseMAC(strings.Fields(w.run("host-1", "ip -brief link show %s", device))[2])
		return s
	}
	tag := from("ordinary", "end0").send(packet{to: w.ip("host-1")})
	w.within(convergence, "host-1 got a packet from a device that is no port", func() bool { return host(tag) })

	w.fault(lab.Kill, "host-1")
	s, sent := from("perch-0000000vv", "end1"), tags{}
	for _, to := range []netip.Addr{w.ip("host-1"), w.ip("host-2"), w.ip(stranger), near.Address, gateway} {
		sent["a packet for "+to.String()] = s.send(packet{to: to})
	}
	w.reachNone(sent, network, inbox)
	for what, tag := range sent {
		if host(tag) {
			t.Errorf("host-1 got %s", what)
		}
	}
}
