package kernel

import (
	"slices"
	"testing"
)

// Host b has its address on lo, and prefers the device "uplink". Host a's packets come by eth0.
func TestAHostsPacketsMayComeByAnyUplink(t *testing.T) {
	m := newAmbush(t)
	m.b.sh("ip addr del %v/24 dev eth0; ip addr add %[1]v/32 dev lo; echo 0 >/proc/sys/net/ipv4/conf/eth0/rp_filter", m.b.addr)
	m.b.sh("ip link add uplink up type veth peer name far; ip link set far up")
	for _, c := range []struct {
		preferred, other string
		arrives          bool
	}{
		{"192.0.2.0/24 dev uplink metric 1", "192.0.2.0/24 dev eth0 metric 2", true},
		{"192.0.2.0/24 dev uplink", "default dev eth0", false},
		{"default dev uplink metric 1", "default dev eth0 metric 2", true},
		{"default dev uplink", "198.51.100.0/24 dev eth0", false},
		{m.a.addr.String() + " dev uplink", "192.0.2.0/24 dev eth0", true},
		{m.a.addr.String() + " dev uplink", "default nexthop dev uplink nexthop dev eth0", true},
	} {
		m.b.news()
		m.b.sh("ip route flush table main; ip route add %s; ip route add %s", c.preferred, c.other)
		if !slices.Contains(m.b.news(), Event{Uplinks: true}) {
			t.Errorf("the watch did not see %q or %q", c.preferred, c.other)
		}
		must(t, m.b.kernel.FollowUplinks())
		tap := m.victim.tap("eth0")
		m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr})
		if arrived := len(tap.secrets()) > 0; arrived != (c.arrives || !m.b.kernel.filter.seesRoutes) {
			t.Errorf("with the routes %q and %q, it is %v that a packet by eth0 arrived", c.preferred, c.other, arrived)
		}
	}
}

func TestAGuestsBridgeIsNoUplink(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	h.sh("ip link add guests up type bridge; ip route add 192.0.2.0/24 dev guests metric 9")
	found, err := h.kernel.findUplinks()
	if must(t, err); len(found) != 1 || !found["eth0"] {
		t.Errorf("the uplinks are %v", found)
	}
}
