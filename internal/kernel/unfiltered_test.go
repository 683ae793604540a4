package kernel

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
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
			state := m.b.read()
			m.a.sh("nft flush ruleset")
			attack(m)
			for where, tap := range m.taps {
				tap.expect(0, where)
			}
			m.b.restore(state)
			m.nothingArrives()
		})
	}
}

func (m machine) post(to netip.AddrPort, b []byte) {
	_, err := m.listen(0).WriteToUDPAddrPort(b, to)
	must(m.t, err)
}
