package kernel

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

func TestTenantsWithTheSameAddressesReachOnlyTheirOwn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a, b := s.hosts[0], s.hosts[1]
	blue1, blue2, blue3 := a.start(blue, "10.0.0.1"), b.start(blue, "10.0.0.2"), a.start(blue, "10.0.0.3")
	red1, red2, red3 := a.start(red, "10.0.0.1"), b.start(red, "10.0.0.2"), a.start(red, "10.0.0.3")
	taps := []wiretap{red1.tap("eth0"), red2.tap("eth0"), red3.tap("eth0")}
	if !blue1.reaches(blue2) || !blue2.reaches(blue1) || !blue1.reaches(blue3) {
		t.Fatal("a tenant's VMs do not reach each other")
	}
	for _, tap := range taps {
		tap.expect(0, "the other tenant")
	}
	if !red1.reaches(red2) {
		t.Fatal("the second tenant's VMs do not reach each other")
	}
}

func TestLayersCoverEachOther(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a, b := s.hosts[0], s.hosts[1]
	client, atB := a.start(blue, "10.0.0.1"), b.tap("eth0")
	here := a.plug(blue, "10.0.0.2")
	atPort := here.tap("eth0")
	probe := func(port, tunnel int) {
		t.Helper()
		client.send(packet{from: client.Addr, to: here.Addr})
		atPort.expect(port, "the port")
		atB.expect(tunnel, "the block's host")
	}
	probe(0, 0)
	block := mirror.Route{Tenant: blue, Layer: mirror.Block, Prefix: netip.PrefixFrom(here.Addr, 32), Via: b.addr}
	a.apply(mirror.Step{Op: mirror.SetRoute, Route: block})
	probe(0, 1)
	a.point(blue, here.Addr, nil)
	probe(0, 0)
	a.apply(mirror.Step{Op: mirror.Wire, Wiring: here.Wiring})
	probe(1, 0)
	a.sh("ip link del %v", here.Port)
	probe(0, 0)
	a.apply(mirror.Step{Op: mirror.Unwire, Wiring: here.Wiring},
		mirror.Step{Op: mirror.DeleteRoute, Route: mirror.Route{Tenant: blue, Layer: mirror.Exception, Prefix: block.Prefix}})
	probe(0, 1)
}

func TestAPacketIsRelayedOnceAndNeverBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	a, b, c, d := s.hosts[0], s.hosts[1], s.hosts[2], s.hosts[3]
	client, server := a.start(blue, "10.0.0.1"), c.start(blue, "10.0.0.2")
	server.listen(9) // or it would answer with an error
	atServer, atRouter := server.tap("eth0"), s.underlay.tap("switch")
	taps := []wiretap{a.tap("eth0"), b.tap("eth0"), c.tap("eth0"), d.tap("eth0")}
	probe := func(delivered int, visits ...int) {
		t.Helper()
		client.send(packet{from: client.Addr, to: server.Addr, ttl: 255})
		for i, tap := range taps {
			tap.expect(visits[i], "host "+"abcd"[i:i+1])
		}
		atServer.expect(delivered, "the VM")
		atRouter.expect(0, "the router") // no redirect
	}
	a.point(blue, server.Addr, b)
	probe(1, 0, 1, 1, 0)
	b.point(blue, server.Addr, a)
	probe(0, 0, 1, 0, 0)
	b.point(blue, server.Addr, d)
	probe(0, 0, 1, 0, 1)
	d.point(blue, server.Addr, b)
	probe(0, 0, 1, 0, 1)

	// The host's own firewall may mark packets, and may give a host's id to a packet that is not from it.
	a.sh("nft 'add table t; add chain t c { type filter hook prerouting priority -500; }; add rule t c meta mark set 2'")
	b.point(blue, server.Addr, c)
	probe(1, 0, 1, 1, 0)
}

func TestAVMThatAskedTooEarlyDoesNotWaitToAskAgain(t *testing.T) {
	t.Parallel()
	a := newSite(t, 1).hosts[0]
	early := a.plug(blue, "10.0.0.1")
	early.sh("echo 60000 >/proc/sys/net/ipv4/neigh/eth0/retrans_time_ms")
	early.listen(0).WriteToUDPAddrPort(secret, netip.MustParseAddrPort("10.0.0.2:9"))
	server := a.start(blue, "10.0.0.2").listen(9)
	a.apply(mirror.Step{Op: mirror.Wire, Wiring: early.Wiring})
	if !receives(server, 5*time.Second) {
		t.Fatal("the packet that waited for the gateway's MAC did not go")
	}
}

func TestAnAddressThatTheHostAlsoHas(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a, b := s.hosts[0], s.hosts[1]
	client := a.start(blue, "10.0.0.1")
	twins := []*vm{b.start(blue, a.addr.String()), b.start(blue, b.addr.String()), a.start(blue, "192.0.2.255")}
	for _, twin := range twins {
		if !client.reaches(twin) || !twin.reaches(client) {
			t.Errorf("the VM at %v is cut off", twin.Addr)
		}
	}
	if a.read(); strings.Count(a.log.String(), "\n") > strings.Count(a.log.String(), "this kernel lacks") {
		t.Errorf("nothing is wrong, but: %s", &a.log)
	}
}

func TestOneShareServesEveryTenant(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a, b := s.hosts[0], s.hosts[1]
	wide, narrow, atB := a.start(blue, "10.0.0.1"), a.start(red, "10.0.0.1"), b.tap("eth0")
	a.apply(mirror.Step{Op: mirror.SetShare, Share: 3, Route: mirror.Route{Via: b.addr}},
		mirror.Step{Op: mirror.OpenTenant, Tenant: blue, Layout: mirror.Layout{CIDR: netip.MustParsePrefix("10.0.0.0/8"), ShareBits: 16}},
		mirror.Step{Op: mirror.OpenTenant, Tenant: red, Layout: mirror.Layout{CIDR: netip.MustParsePrefix("10.0.0.0/30"), ShareBits: 2}})
	for _, c := range []struct {
		from *vm
		to   string
		want int
	}{
		{wide, "10.0.1.255", 0}, {wide, "10.0.2.0", 1}, {wide, "10.0.2.255", 1}, {wide, "10.0.3.0", 0}, {wide, "11.0.2.0", 0}, {wide, "10.0.0.2", 0},
		{narrow, "10.0.0.2", 1}, {narrow, "10.0.0.3", 0}, {narrow, "10.0.0.6", 0}, {narrow, "10.0.2.0", 0},
	} {
		c.from.send(packet{from: c.from.Addr, to: ip(c.to)})
		atB.expect(c.want, "for "+c.to+", the share's host")
	}
	a.apply(mirror.Step{Op: mirror.DeleteShare, Share: 3})
	wide.send(packet{from: wide.Addr, to: ip("10.0.2.0")})
	atB.expect(0, "a host that is down")
}

func TestTheUnderlaySeesATenantsDSCP(t *testing.T) {
	t.Parallel()
	const expedited = 0xb8
	s := newSite(t, 3)
	a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
	client, server := a.start(blue, "10.0.0.1"), c.start(blue, "10.0.0.2")
	a.point(blue, server.Addr, b)
	taps := map[string]wiretap{"the host that relays": b.tap("eth0"), "the last host": c.tap("eth0"), "the VM": server.tap("eth0")}
	client.send(packet{from: client.Addr, to: server.Addr, tos: expedited})
	for where, tap := range taps {
		if got := tap.expect(1, where)[0][1]; got != expedited {
			t.Errorf("%s got a packet with the TOS %#x", where, got)
		}
	}
}

// The TTL and the TOS together give the header every checksum, and those near the end are the ones that carry.
func TestLoweringTheTTLKeepsTheChecksumRight(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	client, server := s.hosts[0].start(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")
	from, to := client.tap("eth0"), server.listen(9)
	for n := 3 << 8; n < 1<<16; n++ {
		b := packet{from: client.Addr, to: server.Addr, ttl: byte(n >> 8), tos: byte(n)}.bytes()
		if b[10] >= 0xfd || b[10] == 0 {
			from.send(GatewayMAC, unix.ETH_P_IP, b)
			if !receives(to, 5*time.Second) {
				t.Fatalf("the packet with the header %x did not arrive", b[:20])
			}
		}
	}
}
