package kernel

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/mirror"
)

// A VM's second interface, or a container, commonly leaves with its host's address.
func TestWhatAHostMasqueradesCannotEnterTheTunnel(t *testing.T) {
	m := newAmbush(t)
	guest := newMachine(t)
	m.a.cable("virbr0", guest, "02:00:00:00:01:02")
	m.a.sh(`ip addr add 192.168.122.1/24 dev virbr0
		nft 'add table nat; add chain nat out { type nat hook postrouting priority srcnat; }; add rule nat out iifname virbr0 masquerade'`)
	guest.sh("ip addr add 192.168.122.2/24 dev eth0; ip route add default via 192.168.122.1")
	conn, elsewhere := guest.listen(0), m.underlay.listen(4790)

	_, err := conn.WriteToUDPAddrPort(secret, netip.AddrPortFrom(router, 4790))
	if must(t, err); !receives(elsewhere, 5*time.Second) {
		t.Fatal("the guest has no way out")
	}
	m.taps["the router"].expect(1, "the router")
	_, err = conn.WriteToUDPAddrPort(packet{from: m.hostile.Addr, to: m.victim.Addr}.tunnelled(blue), m.b.config().Listen)
	must(t, err)
	m.nothingArrives()
}

// Linux keeps the routes of a device that is renamed while it is up.
func TestARenamedPortGetsNoneOfItsOldTenantsPackets(t *testing.T) {
	m := newAmbush(t)
	m.b.news()
	m.lastPort++
	next := mirror.Wiring{Port: m.lastPort, Tenant: red, Addr: m.victim.Addr}
	m.b.sh("ip link set %v name %v || { ip link set %[1]v down; ip link set %[1]v name %[2]v up; }", m.victim.Port, next.Port) // before Linux 6.2
	nothing := func(when string) {
		t.Helper()
		m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr})
		m.taps["the victim"].expect(0, when+", the port")
	}
	nothing("before the agent knows")
	if slices.Contains(m.b.news(), Event{Drift: true}) {
		m.b.setup()
		m.b.read()
	}
	m.b.point(red, next.Addr, nil)
	m.b.apply(mirror.Step{Op: mirror.Wire, Wiring: next})
	nothing("wired for another tenant")
}

func TestAVMIsUnwiredThoughTheKernelRefusesAllElse(t *testing.T) {
	m := newAmbush(t)
	neighbour := m.a.start(blue, "10.0.0.3")
	ear := neighbour.tap("eth0")
	m.a.sh("ip link set perch0 down")
	r := mirror.Route{Tenant: blue, Layer: mirror.Exception, Prefix: netip.PrefixFrom(m.victim.Addr, 32), Via: m.b.addr}
	if _, err := m.a.kernel.Apply([]mirror.Step{{Op: mirror.SetRoute, Route: r}, {Op: mirror.Unwire, Wiring: m.hostile.Wiring}}); err == nil {
		t.Fatal("the kernel refused nothing")
	}
	m.hostile.send(packet{from: m.hostile.Addr, to: neighbour.Addr})
	ear.expect(0, "from a VM that was stopped, its neighbour")
}

func TestSetupNoticesASettingThatLinuxSaysNothingOf(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	v := h.start(blue, "10.0.0.1")
	if h.plug(blue, "10.0.0.2"); h.setup() {
		t.Error("a port that is not wired counts as a change")
	}
	h.sh("echo 8 >/proc/sys/net/ipv4/conf/%v/arp_ignore", v.Port)
	if !h.setup() || h.read().Wirings[v.Wiring] {
		t.Error("a port that answers no ARP counts as wired")
	}
}
