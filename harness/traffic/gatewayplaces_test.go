package traffic

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// Bug 1550.
func TestAGatewayAnnouncesNoPrefixOfAnother(t *testing.T) {
	b := newTwoGateways(t)
	b.setPrefix("blue/partner", "192.0.2.0/24", "gw-2")
	b.catchUp()
	b.awaitRoute("blue", "192.0.2.0/24")
}

// Bug 1551.
func TestAGatewayThatBootsAfterACrashUndoesNoWrite(t *testing.T) {
	b := newTwoGateways(t)
	b.setPrefix("blue/dns", "192.0.2.53/32", "gw-1")
	b.catchUp()
	b.endService(b.one, syscall.SIGKILL)
	b.birdc(b.one, "disable uplink")
	b.setPrefix("blue/dns", "192.0.2.53/32", "vm")
	b.startService(&b.one)
	b.awaitOnly(b.two)
	b.birdc(b.one, "enable uplink")
	b.awaitRoute("blue", "192.0.2.53/32", b.one, b.two)
	b.awaitMembers("blue", "dns", gatewayVM{VM: b.vm})
}

// Bug 1552.
func TestAGatewayThatEndsAsAPrefixsLastIsTakenOutLater(t *testing.T) {
	b := newTwoGateways(t)
	partner := lan(internet).Masked().String()
	b.setPrefix("blue/partner", partner, "gw-2")
	b.catchUp()
	b.setUplink(b.two, "down")
	b.awaitOnly(b.one)
	b.endService(b.two, syscall.SIGTERM)
	time.Sleep(time.Second) // in which the other gateway answers its last request
	b.setPrefix("blue/partner", partner, "gw-1", "gw-2")
	b.awaitMembers("blue", "partner", b.one)

	b.setUplink(b.two, "up")
	b.startService(&b.two)
	b.awaitMembers("blue", "partner", b.one, b.two)
}

// Bug 1553.
func TestAGatewayThatRestartsPassesOverOneThatHangs(t *testing.T) {
	b := newTwoGateways(t)
	b.setUplink(b.one, "down") // Only the other gateway can take it out, so that one has heard it.
	b.awaitOnly(b.two)
	b.setUplink(b.one, "up")
	b.awaitExit("blue", b.one, b.two)
	b.endService(b.two, syscall.SIGTERM)
	b.endService(b.one, syscall.SIGKILL)
	b.startService(&b.two)
	b.awaitMembers("blue", "default", b.two)
}

// Bugs 1554 and 1669.
func TestAGatewayThatIsParkedWithNoAPIAnnouncesNothing(t *testing.T) {
	b := newTwoGateways(t)
	b.catchUp()
	b.cutAPI()
	b.converge(op(api.Park, "blue/gw-1", ""))
	announces := func() bool { return b.run(b.one.guest, "ip route show table 113") != "" } // even as a last resort, which the router's table may not show
	b.within(patience, "it had withdrawn its routes", func() bool { return !announces() })
	b.awaitRoute("blue", ipv4.cidr, b.two)
	b.endService(b.one, syscall.SIGKILL)
	b.startService(&b.one)
	for began := time.Now(); time.Since(began) < 2*convergence; time.Sleep(50 * time.Millisecond) { // its first step waits 2 s for the API
		if announces() {
			t.Fatal("it announced again after a restart")
		}
	}
	b.talk("with a gateway parked")
	b.converge(op(api.Move, "blue/gw-1", "host-1"))
	b.awaitRoute("blue", ipv4.cidr, b.one, b.two)
	b.talk("once it was back")
}

// Bug 1555.
func TestAGatewayOnAHeadlessHostComesBack(t *testing.T) {
	b := newTwoGateways(t)
	b.fault(lab.Kill, "host-1")
	b.awaitHost("host-1", "headless")
	b.setUplink(b.one, "down")
	b.awaitMembers("blue", "default", b.two)
	b.setUplink(b.one, "up")
	b.within(patience, "the gateway had its router again", func() bool { return strings.Contains(b.run(b.one.guest, "ip route show table 112"), "default via") })
	b.within(withdrawal, "it was back in the prefix", func() bool {
		p, err := b.client.Prefix(t.Context(), "blue", "default")
		return err == nil && slices.Equal(slices.Sorted(slices.Values(p.Via)), []string{"gw-1", "gw-2"})
	})
	b.setUplink(b.two, "down")
	b.awaitOnly(b.one)
	b.talk("by the gateway that had come back")
}

// Bug 1660.
func TestAGatewayThatMayBeCutOffIsALastResort(t *testing.T) {
	b := newTwoGateways(t)
	b.catchUp()
	b.run(b.router, "ip rule add priority 1 iif %s to %v blackhole", b.one.uplink, b.ip(stranger))
	routes := b.TempDir() + "/routes"
	b.shell("host-1", "ip route save >%s; ip link set eth0 down", routes)
	b.awaitRoute("blue", ipv4.cidr, b.two)
	b.awaitHost("host-1", "down")
	b.talk("with a gateway's host cut off")

	b.birdc(b.two, "disable uplink")
	b.awaitRoute("blue", ipv4.cidr, b.one)
	b.birdc(b.two, "enable uplink")
	b.shell("host-1", "ip link set eth0 up; ip route restore <%s", routes)
	b.awaitRoute("blue", ipv4.cidr, b.one, b.two)
}

func TestAGatewayWithNoRouterIsLeftWhileTheServersAreAway(t *testing.T) {
	b := newTwoGateways(t)
	b.catchUp()
	b.fault(lab.Kill, "control-1")
	b.setUplink(b.one, "down")
	b.awaitRoute("blue", ipv4.cidr, b.two)
	const failure = "flows still go to the gateway that has no router"
	knownbug.Expect(t, knownbug.Bug{ID: "1661", Failure: failure}, func() error {
		for began, passed := time.Now(), 0; passed < 40; passed++ {
			if _, err := b.try("blue/vm", "curl -sf -o /dev/null -m 0.5 http://%v/", internet); err != nil {
				if time.Since(began) > convergence {
					return errors.New(failure)
				}
				passed = 0
			}
		}
		return nil
	})
}

// Bug 1670.
func TestAGatewayAnnouncesNoFirstExitOfAnother(t *testing.T) {
	b := newTwoGateways(t)
	partner := lan(internet).Masked().String()
	for _, g := range []gatewayVM{b.one, b.two} { // they start afresh, as if they had never met
		b.endService(g, syscall.SIGTERM)
	}
	b.one.argv = append(b.one.argv, "--state-dir", t.TempDir())
	b.two.argv = append(b.two.argv, "--state-dir", t.TempDir(), "--prefix", "partner")
	b.setPrefix("blue/partner", partner, "gw-2")
	b.startService(&b.one)
	b.within(patience, "it was taken for a prefix that leads in", func() bool { return strings.Contains(b.run(b.one.guest, "ip route show table 113"), partner) })
	b.startService(&b.two)
	b.within(withdrawal, "it was withdrawn", func() bool {
		routes := b.run(b.one.guest, "ip route show table 113")
		return strings.Contains(routes, ipv4.cidr) && !strings.Contains(routes, partner)
	})
	b.setPrefix("blue/dns", "192.0.2.0/24", "gw-1")
	b.setPrefix("blue/pool", "100.99.0.0/24", "vm")
	b.within(patience, "the default route's gateway was known to the other", func() bool {
		routes := b.run(b.two.guest, "ip route show table 113")
		return strings.Contains(routes, "100.99.0.0/24") && !strings.Contains(routes, "192.0.2.0/24")
	})
}

// Bug 1671.
func TestAGatewayLeavesManyPrefixesInFewRequests(t *testing.T) {
	b := newTwoGateways(t)
	puts := make([]api.Op, 300)
	for i := range puts {
		puts[i] = api.Op{Verb: api.PutPrefix, Tenant: "blue", Name: fmt.Sprint("p", i), CIDR: fmt.Sprintf("172.%d.%d.0/24", 100+i/256, i%256), Via: api.ListOf("gw-1", "gw-2")}
	}
	_, err := b.client.Atomic(t.Context(), puts)
	b.must(err)
	b.catchUp()
	requests := func() int {
		text, err := b.lab.Metrics(t.Context(), b.lab.Node("control-1"))
		b.must(err)
		count := 0
		for _, match := range regexp.MustCompile(`(?m)^perch_api_requests_total\{.*put-prefix.*\} (\d+)$`).FindAllStringSubmatch(text, -1) {
			n, _ := strconv.Atoi(match[1])
			count += n
		}
		return count
	}
	before := requests()
	for _, step := range []struct {
		command string
		in      int
	}{{"disable uplink", 0}, {"enable uplink", len(puts) + 1}} {
		b.birdc(b.one, step.command)
		b.within(patience, fmt.Sprintf("it was in %d prefixes", step.in), func() bool {
			all, err := b.client.Prefixes(t.Context(), "blue")
			return err == nil && len(slices.DeleteFunc(all, func(p api.Prefix) bool { return !slices.Contains(p.Via, "gw-1") })) == step.in
		})
	}
	if made := requests() - before; made == 0 || made > len(puts)/10 {
		t.Errorf("%d prefixes were written one at a time", made)
	}
}

// Bug 1710.
func TestAGatewayTakesNoPlainVMOfADefaultRouteForAnother(t *testing.T) {
	b := newTwoGateways(t)
	const pool = "100.99.0.0/24"
	b.endService(b.two, syscall.SIGTERM)
	b.endService(b.one, syscall.SIGTERM)
	b.start("blue/firewall", "host-1")
	b.setPrefix("blue/partner", lan(internet).Masked().String(), "gw-2")
	b.setPrefix("blue/default", "0.0.0.0/0", "firewall")
	b.setPrefix("blue/behind", pool, "firewall")
	b.two.argv = append(b.two.argv, "--state-dir", t.TempDir(), "--prefix", "partner")
	b.startService(&b.two)
	announces := func(cidr string) bool { return strings.Contains(b.run(b.two.guest, "ip route show table 113"), cidr) }
	b.within(patience, "the tenant and the plain VM's prefix were announced", func() bool { return announces(ipv4.cidr) && announces(pool) })
	time.Sleep(convergence)
	if !announces(pool) {
		t.Errorf("%s was withdrawn", pool)
	}
}

// Bug 1827.
func TestAWayOutInsideAVMsPrefixLeadsOut(t *testing.T) {
	b := newTwoGateways(t)
	partner := lan(internet).Masked()
	around := netip.PrefixFrom(internet, partner.Bits()-1).Masked().String()
	b.setPrefix("blue/partner", partner.String(), "gw-1", "gw-2")
	b.setPrefix("blue/sites", around, "vm")
	b.awaitRoute("blue", around, b.one, b.two)
	b.talk("by a prefix inside another")

	b.converge(api.Op{Verb: api.DeletePrefix, Tenant: "blue", Name: "sites"})
	b.within(patience, "the hole had gone", func() bool {
		return !strings.Contains(b.run(b.one.guest, "ip rule"), "iif eth0") && !strings.Contains(b.run(b.one.guest, "ip route show table 112"), partner.String())
	})
}

// Bug 2068.
func TestStandbyGatewaysInsideAVMsPrefixLeadOut(t *testing.T) {
	b := newTwoGateways(t)
	partner := lan(internet).Masked()
	around := netip.PrefixFrom(internet, partner.Bits()-1).Masked().String()
	b.start("blue/vpn", "host-3")
	b.converge(api.Op{Verb: api.PutPrefix, Tenant: "blue", Name: "partner", CIDR: partner.String(), Via: api.ListOf("vpn"), Standby: api.ListOf("gw-1", "gw-2")})
	b.setPrefix("blue/sites", around, "vm")
	b.awaitRoute("blue", around, b.one, b.two)
	b.converge(op(api.Park, "blue/vpn", ""))
	for _, g := range []gatewayVM{b.one, b.two} {
		b.within(patience, "it had a hole", func() bool { return strings.Contains(b.run(g.guest, "ip route show table 112"), "throw") })
	}
	b.talk("by the standbys")
}

// Bug 2063.
func TestAGatewayReachesTheAPIByItsOwnDefaultRoute(t *testing.T) {
	b := newTwoGateways(t)
	b.endService(b.one, syscall.SIGKILL)
	admin := netip.MustParseAddr("198.18.0.1")
	b.cable(stranger, "admin", b.one.guest, "admin")
	b.number(stranger, "admin", admin)
	b.number(b.one.guest, "admin", admin.Next())
	b.shell(b.one.guest, "ip route replace default via %v; echo 2 >/proc/sys/net/ipv4/conf/admin/rp_filter", admin)
	b.run(b.router, "ip rule add priority 1 iif %s to %v blackhole", b.one.uplink, b.ip(stranger))
	b.startService(&b.one)
	b.catchUp()
}

// Bug 2064.
func TestAGatewayThatStopsKeepsThePrefixesRoutesOnlyIfItCarries(t *testing.T) {
	b := newTwoGateways(t)
	b.setPrefix("blue/partner", "100.64.1.0/24", "gw-2")
	b.setPrefix("blue/pool", "100.64.0.0/16", "vm")
	routes := func(g gatewayVM) int {
		return strings.Count(b.run(g.guest, "ip route show table 112 proto 112"), "100.64.")
	}
	b.within(patience, "each gateway had a route and a hole", func() bool { return routes(b.one) == 2 && routes(b.two) == 2 })
	b.endService(b.one, syscall.SIGTERM)
	b.endService(b.two, syscall.SIGTERM)
	if routes(b.one) != 0 || routes(b.two) != 2 {
		t.Errorf("the gateway in no prefix keeps %d routes, and the other %d", routes(b.one), routes(b.two))
	}
}
