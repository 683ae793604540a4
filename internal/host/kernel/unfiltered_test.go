package kernel

import (
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

// No agent runs in these tests, so a filter that is flushed stays away.
func TestWithoutTheFilterNothingCrossesTenants(t *testing.T) {
	t.Parallel()
	self, hostA, hostB := ip("10.0.0.1"), ip("192.0.2.1"), ip("192.0.2.2")
	here := packet{from: self, to: ip("10.0.0.9")}.tunnelled(red)
	there := packet{from: self, to: ip("10.0.0.8")}.tunnelled(red)
	sends := func(p packet) func(*ambush) {
		p.toPort = 4790
		return func(m *ambush) { m.hostile.send(p) }
	}
	for name, attack := range map[string]func(*ambush){
		"by its gateway":          sends(packet{from: self, to: Gateway, payload: here}),
		"by its host":             sends(packet{from: self, to: hostA, payload: here}),
		"as another host":         sends(packet{from: hostB, to: hostA, payload: here}),
		"as a host that relays":   sends(packet{from: hostB, to: hostA, fromPort: relayPort, payload: here}),
		"relayed to another host": sends(packet{from: self, to: Gateway, payload: there}),
		"wrapped twice":           sends(packet{from: self, to: Gateway, payload: packet{from: hostB, to: hostA, toPort: 4790, payload: here}.tunnelled(blue)}),
		"by the next host": func(m *ambush) {
			m.a.point(blue, hostB, m.b)
			m.b.sh("nft flush ruleset")
			m.hostile.send(packet{from: self, to: hostB, toPort: 4790, payload: there})
		},
		"over IPv6": func(m *ambush) {
			m.a.sh("ip addr add fd00::1/64 dev %v nodad", m.hostile.Port)
			m.hostile.sh("ip addr add fd00::2/64 dev eth0 nodad; ip neigh add fd00::1 lladdr %v dev eth0", GatewayMAC)
			m.hostile.post(netip.MustParseAddrPort("[fd00::1]:4790"), here)
		},
		"with a mark of its own": func(m *ambush) {
			tap := m.hostile.tap("eth0")
			must(m.a.t, unix.SetsockoptInt(tap.fd, unix.SOL_SOCKET, unix.SO_MARK, 2))
			tap.send(GatewayMAC, unix.ETH_P_IP, packet{from: self, to: Gateway, toPort: 4790, payload: here}.bytes())
		},
		"a stranger": func(m *ambush) { m.underlay.post(m.a.config().Listen, here) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newAmbush(t)
			m.taps["another tenant, on the next host"] = m.b.start(red, "10.0.0.8").tap("eth0")
			stateA, stateB := m.a.read(), m.b.read()
			m.a.sh("nft flush ruleset")
			attack(m)
			for where, tap := range m.taps {
				tap.expect(0, where)
			}
			m.a.restore(stateA)
			m.b.restore(stateB)
			m.nothingArrives()
		})
	}
}

func TestWithoutTheFilterAPortReachesNoMoreThanBefore(t *testing.T) {
	m := newAmbush(t)
	neighbour, stopped, early := m.a.start(blue, "10.0.0.3"), m.a.start(blue, "10.0.0.4"), m.a.plug(blue, "10.0.0.5")
	m.taps["a neighbour"] = neighbour.tap("eth0")
	m.a.setup() // which finds the port that came early
	state := m.a.read()
	m.a.apply(mirror.Step{Op: mirror.Unwire, Wiring: stopped.Wiring})
	delete(state.Wirings, stopped.Wiring)
	late := m.a.plug(blue, "10.0.0.6")
	m.a.followPort(late.Port)
	m.a.followPort(m.hostile.Port)

	m.a.sh("nft flush ruleset")
	for _, v := range []*vm{m.hostile, stopped, early, late} {
		targets := []netip.Addr{m.a.addr, m.b.addr, router, ip("192.0.2.255"), Gateway, ip("255.255.255.255"), ip("224.0.0.1"), ip("0.0.0.0"), m.victim.Addr, neighbour.Addr}
		m.a.sh("ip link set %v address %v; cd /proc/sys/net/ipv4/conf/%[1]v; echo 1 >forwarding; echo 0 >rp_filter", v.Port, GatewayMAC)
		tap := v.tap("eth0")
		for _, to := range targets {
			for _, p := range []packet{{from: v.Addr}, {from: v.Addr, ttl: 1}, {from: router}, {from: ip("0.0.0.0")}} {
				p.to = to
				allowed := v == m.hostile && p.from == v.Addr && p.ttl == 0 && (to == m.victim.Addr || to == neighbour.Addr)
				if !allowed {
					tap.send(GatewayMAC, unix.ETH_P_IP, p.bytes())
				}
			}
		}
		m.a.sh("ip addr add fd00::1/64 dev %v nodad", v.Port)
		v.sh("ip addr add fd00::2/64 dev eth0 nodad; ip neigh add fd00::1 lladdr %v dev eth0", GatewayMAC)
		v.post(netip.MustParseAddrPort("[fd00::1]:9"), secret)
		tap.heard(unix.ETH_P_ARP)
		tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(v.Port.MAC(), v.Addr, m.a.addr))
		tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(v.Port.MAC(), ip("10.0.0.77"), Gateway))
		var want [][]byte
		if v == m.hostile { // the program answers a wired VM alike for every address
			want = append(want, arpReply(m.a.addr, v.Port.MAC(), v.Addr), arpReply(Gateway, v.Port.MAC(), ip("10.0.0.77")))
		}
		if got := tap.heard(unix.ETH_P_ARP); !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("the host answered %v: %x", v.Addr, got)
		}
	}
	for where, tap := range m.taps {
		tap.expect(0, where)
	}

	// What a wired VM may send arrives once, and only where it should. No answer comes back out of the tunnel.
	m.victim.listen(9)
	neighbour.listen(9)
	m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr})
	m.hostile.send(packet{from: m.hostile.Addr, to: neighbour.Addr})
	m.hostile.send(packet{from: m.hostile.Addr, to: ip("10.0.0.9")})
	m.victim.send(packet{from: m.victim.Addr, to: m.hostile.Addr})
	for where, tap := range m.taps {
		tap.expect(map[string]int{"the victim": 1, "a neighbour": 1}[where], where)
	}
	m.a.restore(state)
	m.nothingArrives()
}

// This is what a restart of the nftables service does: the host's own tables come back, and Perch's do not.
func TestWithoutTheFilterNothingIsForwardedToATunnel(t *testing.T) {
	m := newAmbush(t)
	guest, state := m.secondInterface(), m.a.read()
	m.a.sh("nft flush ruleset; " + masquerade)
	guest.post(m.b.config().Listen, packet{from: m.hostile.Addr, to: m.victim.Addr}.tunnelled(blue))
	m.taps["the victim"].expect(0, "the victim")
	m.a.restore(state)
	m.nothingArrives()
}

// QEMU's user networking sends what its guest likes, and passt also from the port that it likes.
func TestWithoutTheFilterNoProgramRelaysIntoATunnel(t *testing.T) {
	m := newAmbush(t)
	state := m.a.read()
	m.a.sh("nft flush ruleset")
	for _, port := range []int{firstSourcePort, relayPort} {
		_, err := m.a.ordinarySocket(port).WriteToUDPAddrPort(packet{from: m.hostile.Addr, to: m.victim.Addr}.tunnelled(blue), m.b.config().Listen)
		must(t, err)
	}
	m.taps["the victim"].expect(0, "the victim")
	m.a.restore(state)
	m.nothingArrives()
}

// latePortReachesHost plugs a port in while no agent runs.
func (h *host) latePortReachesHost() bool {
	v, service := h.plug(blue, "10.0.0.1"), h.listen(0)
	h.sh("ip link set %v address %v; echo 0 >/proc/sys/net/ipv4/conf/%[1]v/rp_filter", v.Port, GatewayMAC)
	v.send(packet{from: v.Addr, to: h.addr, toPort: service.LocalAddr().(*net.UDPAddr).AddrPort().Port()})
	return receives(service, time.Second)
}

func TestPortsAreClosedAfterABootBeforeAnyAgentRuns(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	must(t, h.Do(func() error { return CloseAllPorts(h.config()) }))
	if h.latePortReachesHost() {
		t.Error("a program on the host got the packet")
	}
	if h.open(); !h.kernel.filterIntact() {
		t.Error("the agent would make another filter")
	}
}

func TestAPortThatComesWithNoAgentAndNoFilterIsClosed(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	var owner *os.File
	must(t, h.Do(func() (err error) { owner, err = Guard(); return err }))
	defer owner.Close()
	h.sh("nft flush ruleset")
	if h.latePortReachesHost() {
		t.Error("a VM whose port came after the flush reached its host")
	}
}

func (m machine) post(to netip.AddrPort, b []byte) {
	_, err := m.listen(0).WriteToUDPAddrPort(b, to)
	must(m.t, err)
}

// Bug 628. A restart of the nftables service flushes the ruleset and then loads its file, which is often a saved listing.
func TestASavedRulesetLoadsBesideTheGuard(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	var owner *os.File
	must(t, h.Do(func() (err error) { owner, err = Guard(); return err }))
	defer owner.Close()
	h.sh(trackConnections)
	h.sh("nft list ruleset >%s; nft flush ruleset; nft -f %[1]s", t.TempDir()+"/saved")
	h.sh("nft list table fw; nft flush ruleset")
	if h.latePortReachesHost() {
		t.Error("the guard has gone")
	}
}
