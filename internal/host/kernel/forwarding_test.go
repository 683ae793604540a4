package kernel

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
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

// This is the price of TestNoTunnelledPacketIsAFragment.
func TestAPacketTooBigForTheUnderlayStillArrives(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
	client, server := a.start(blue, "10.0.0.1"), c.start(blue, "10.0.0.2")
	a.point(blue, server.Addr, b)
	for _, h := range s.hosts {
		h.sh(trackConnections)
	}
	a.sh("ip link set %v mtu 9000", client.Port)
	client.sh("ip link set eth0 mtu 9000")
	server.sh("ip link set eth0 mtu 9000")
	atServer, atRouter := server.tap("eth0"), s.underlay.tap("switch")
	knownbug.Expect(t, knownbug.Bug{ID: "20", Failure: "got 0 of 2"}, func() error {
		for range 2 { // the first could teach the host a path MTU
			client.send(packet{from: client.Addr, to: server.Addr, fragment: dontFragment, payload: padded(4000)})
		}
		if got := len(atServer.secrets()); got != 2 {
			return fmt.Errorf("the VM got %d of 2 packets that are too big for the underlay", got)
		}
		return nil
	})
	atRouter.expect(0, "the router")
	client.send(packet{from: client.Addr, to: server.Addr, payload: padded(1464 - 28)})
	atServer.expect(1, "the largest packet that fits must pass, and the VM")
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
	for _, damage := range []string{"true", "ip rule del priority 0 iif perch0", "ip rule del priority 0 fwmark 0x70000000"} {
		for _, h := range s.hosts {
			h.sh("%s", damage)
			h.setup()
			if rules := h.sh("ip rule"); strings.Count(rules, "from all lookup local") != 1 {
				t.Errorf("after %q, want Linux's own rule once:\n%s", damage, rules)
			}
		}
		for _, twin := range twins {
			if !client.reaches(twin) || !twin.reaches(client) {
				t.Errorf("after %q, the VM at %v is cut off", damage, twin.Addr)
			}
		}
	}
	if a.read(); strings.Count(a.log.String(), "\n") > strings.Count(a.log.String(), "this kernel lacks") {
		t.Errorf("nothing is wrong, but: %s", &a.log)
	}
}

func TestAnOperatorsRuleForLocalAddressesIsReportedIfItHidesAVM(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a, b := s.hosts[0], s.hosts[1]
	for _, h := range s.hosts {
		h.sh("ip rule add priority 100 protocol static lookup local && ip rule del priority 0 lookup local")
		h.setup()
	}
	client := a.start(blue, "10.0.0.1")
	b.start(blue, a.addr.String())
	a.read()
	mustContain(t, a.log.String(), "192.0.2.1 of tenant 1", "one above 103")

	twin := b.plug(red, b.addr.String())
	wire := mirror.Step{Op: mirror.Wire, Wiring: twin.Wiring}
	refused, err := b.kernel.Apply([]mirror.Step{wire})
	if err != nil || refused[twin.Port] == nil {
		t.Fatalf("want a refusal, got %v, %v", refused, err)
	}

	b.sh("ip rule add priority 1000 lookup local && ip rule del priority 100 protocol static")
	client = a.start(red, client.Addr.String())
	a.point(red, twin.Addr, b)
	b.apply(wire)
	if !client.reaches(twin) || !twin.reaches(client) {
		t.Fatal("the advice does not work")
	}
}
