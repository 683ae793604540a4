package traffic

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// twoGateways is the tenant blue with a VM, and two gateways that reach the API by way of their router.
type twoGateways struct {
	*border
	vm       api.VM
	server   string
	token    string
	one, two gatewayVM
}

func newTwoGateways(t *testing.T) *twoGateways { return newTwoGatewaysOn(t, "host-1", "host-2") }

func newTwoGatewaysOn(t *testing.T, first, second string) *twoGateways {
	b := &twoGateways{border: newWorldOf(t, lab.Options{Hosts: 3, Controls: 1}).newBorder(ipv4)}
	b.server = b.addTenant("blue")
	b.vm = b.start("blue/vm", "host-3")
	b.introduce(b.server)
	b.introduce("blue/vm")
	b.cable(b.router, "api", stranger, "border")
	b.number(b.router, "api", netip.MustParseAddr("198.19.0.1"))
	b.number(stranger, "border", netip.MustParseAddr("198.19.0.2"))
	b.run(stranger, "ip route add 198.51.0.0/16 via 198.19.0.1")
	b.run(b.router, "ip route add %v via 198.19.0.2 table %d", b.ip(stranger), b.ids["blue"])
	b.setPrefix("blue/default", "0.0.0.0/0")
	var err error
	_, b.token, err = b.client.CreateToken(t.Context(), "gateways", api.Grant{Role: "tenant", Tenant: "blue"})
	b.must(err)
	b.one = b.addLastingGateway("gw-1", first)
	b.two = b.addLastingGateway("gw-2", second)
	b.bird(b.router, strings.ReplaceAll(b.config, "bfd on;", "")) // BFD would take a busy machine for a failed router
	b.awaitExit("blue", b.one, b.two)
	return b
}

// addLastingGateway starts one whose guest, like a real one, outlasts a stop or a park of its VM.
func (b *twoGateways) addLastingGateway(name, host string) gatewayVM {
	b.links++
	b.must(b.lab.HoldPort(b.Context(), "blue/"+name))
	g := gatewayVM{VM: b.save(op(api.Start, "blue/"+name, host)), guest: b.machine(name), uplink: fmt.Sprint("up", b.links)}
	b.cable(host, g.Port, g.guest, "eth0")
	b.shell(g.guest, "ip link set eth0 address %s mtu 1464; ip address add %v/32 dev eth0; ip route add default via 169.254.0.1 dev eth0 onlink", g.MAC, g.Address)
	return b.setUp(g, b.token)
}

// catchUp returns once both gateways have followed a new prefix, and so every earlier change.
func (b *twoGateways) catchUp() {
	b.Helper()
	b.setPrefix("blue/pool", ipv4.pool, "vm")
	b.awaitRoute("blue", ipv4.pool, b.one, b.two)
}

// awaitOnly waits until one gateway carries all. The other must not even be a standby, as it would be for its silence alone.
func (b *twoGateways) awaitOnly(g gatewayVM) {
	b.Helper()
	b.within(patience, "the default route had no VM but "+g.Name, func() bool {
		p, err := b.client.Prefix(b.Context(), "blue", "default")
		return err == nil && slices.Equal(p.Via, []string{g.Name}) && len(p.Standby) == 0
	})
	b.awaitExit("blue", g)
}

func (b *twoGateways) talk(when string) {
	b.Helper()
	b.talkThroughGateways(when, "blue/vm", b.vm.Address, b.server, internet)
}

func (b *twoGateways) birdc(g gatewayVM, command string) string {
	b.Helper()
	return b.run(g.guest, "birdc -s %s %s", g.socket, command)
}

func (b *twoGateways) setUplink(g gatewayVM, state string) {
	b.run(b.router, "ip link set %s %s", g.uplink, state)
}

// cutAPI keeps both gateways from the API, and returns what undoes that.
func (b *twoGateways) cutAPI() (heal func()) {
	b.run(b.router, "ip rule add priority 1 to %v blackhole", b.ip(stranger))
	return func() { b.run(b.router, "ip rule delete priority 1") }
}

func (b *twoGateways) endService(g gatewayVM, signal os.Signal) {
	b.must(g.service.Process.Signal(signal))
	_ = g.service.Wait() // with no API it fails
}

func (b *twoGateways) startService(g *gatewayVM) { g.service = b.daemon(g.guest, g.argv...) }

// Bugs 1302 and 1303.
func TestAGatewayLeavesBIRDToItsOperator(t *testing.T) {
	b := newTwoGateways(t)
	b.birdc(b.one, "disable bfd1")
	b.birdc(b.one, "disable uplink")
	b.awaitExit("blue", b.two)
	b.birdc(b.one, "enable uplink")
	b.awaitExit("blue", b.one, b.two)
	b.catchUp()
	b.endService(b.one, syscall.SIGTERM)
	b.startService(&b.one)
	b.awaitExit("blue", b.one, b.two)
	if state := b.birdc(b.one, "show protocols bfd1"); !strings.Contains(state, " down ") {
		t.Errorf("a protocol that the operator disabled runs again:\n%s", state)
	}

	file := strings.TrimSuffix(b.one.socket, "ctl") + "conf"
	b.shell(b.one.guest, "sed -i 's/import all/import filter { dest = RTD_UNREACHABLE; accept; }/' %s", file)
	b.birdc(b.one, "configure timeout 600")
	b.awaitExit("blue", b.two)
	b.talk("while a gateway's only route is unreachable")
	b.birdc(b.one, "configure undo") // as BIRD's timer would
	b.awaitExit("blue", b.one, b.two)
}

// Bug 1304.
func TestAGatewayThatIsCutFromItsTenantAnnouncesNothing(t *testing.T) {
	b := newTwoGateways(t)
	b.converge(op(api.Park, "blue/gw-1", ""))
	b.awaitRoute("blue", ipv4.cidr, b.two)
	b.talk("with a gateway parked")
	b.converge(op(api.Move, "blue/gw-1", "host-1"))
	b.awaitExit("blue", b.one, b.two)

	b.run(b.one.guest, "ip link set eth0 down")
	b.awaitExit("blue", b.two)
	b.run(b.one.guest, "ip link set eth0 up")
	b.awaitExit("blue", b.one, b.two)
	b.talk("after a gateway's interface was down")

	b.stop(b.one.VM)
	b.awaitExit("blue", b.two)
	b.talk("with a gateway stopped")
}

// Bug 1305.
func TestAPrefixCutsNoGatewayFromTheAPI(t *testing.T) {
	b := newTwoGateways(t)
	pool := lan(b.ip(stranger)).Masked().String()
	b.setPrefix("blue/pool", pool, "vm")
	b.awaitRoute("blue", pool, b.one, b.two)
	b.converge(api.Op{Verb: api.DeletePrefix, Tenant: "blue", Name: "pool"})
	b.awaitRoute("blue", pool)
}

// Bugs 1306 and 1307.
func TestAGatewayWithNoRouterAndNoAPIIsKeptOutOfEveryWayOut(t *testing.T) {
	b := newTwoGateways(t)
	b.setPrefix("blue/partner", lan(internet).Masked().String(), "gw-1", "gw-2")
	b.setPrefix("blue/own", "192.0.2.53/32", "gw-1")
	b.catchUp()
	isOut := func(when string) {
		t.Helper()
		b.awaitMembers("blue", "partner", b.two)
		b.awaitOnly(b.two)
		b.awaitMembers("blue", "own", b.one)
		b.talk(when)
	}
	b.setUplink(b.one, "down")
	isOut("with an uplink down")
	b.setPrefix("blue/default", "0.0.0.0/0", "gw-1", "gw-2")
	isOut("once the operator had put it back")

	b.endService(b.one, syscall.SIGKILL)
	b.startService(&b.one)
	b.setPrefix("blue/default", "0.0.0.0/0", "gw-1", "gw-2")
	isOut("after its service had crashed")

	b.setUplink(b.one, "up")
	b.awaitExit("blue", b.one, b.two)
	b.awaitMembers("blue", "partner", b.one, b.two)
	b.awaitRoute("blue", lan(internet).Masked().String())
}

// Bug 1306.
func TestAGatewayIsTakenOutByOneThatItHasNeverHeardOf(t *testing.T) {
	b := newTwoGateways(t)
	b.catchUp()
	b.setUplink(b.one, "down")
	b.awaitOnly(b.two)
	b.endService(b.two, syscall.SIGKILL) // so that it leaves no request behind
	b.two.argv = append(b.two.argv, "--state-dir", t.TempDir())
	b.startService(&b.two)
	b.setPrefix("blue/second", "100.65.0.0/16", "vm")
	b.awaitRoute("blue", "100.65.0.0/16", b.two) // so the new process has read the tenant

	b.setUplink(b.two, "down")
	b.setUplink(b.one, "up")
	b.awaitOnly(b.one)
}

// Bugs 1308 and 1309.
func TestGatewaysRestartAndStopWithNoAPI(t *testing.T) {
	b := newTwoGateways(t)
	b.catchUp()
	heal := b.cutAPI()
	b.endService(b.one, syscall.SIGTERM)
	b.awaitRoute("blue", ipv4.cidr, b.two)
	b.startService(&b.one)
	b.awaitExit("blue", b.one, b.two)

	b.endService(b.two, syscall.SIGTERM)
	time.Sleep(3 * time.Second) // in which the other gateway's first try to take it out fails
	heal()
	b.awaitOnly(b.one)
	b.talk("once the API was back")
}

// Bug 1310.
func TestAGatewayThatFallsSilentIsPassedOver(t *testing.T) {
	b := newTwoGateways(t)
	b.catchUp()
	time.Sleep(2 * time.Second) // in which each hears the other
	b.must(b.one.service.Process.Signal(syscall.SIGSTOP))
	b.awaitMembers("blue", "default", b.two)
	b.talk("with only a gateway's service frozen")

	b.shell(b.one.guest, "nft 'add table t; add chain t c { type filter hook postrouting priority 0; policy drop; }'")
	b.awaitExit("blue", b.two)
	b.talk("with a gateway's guest hung")

	b.run(b.one.guest, "nft delete table t")
	b.must(b.one.service.Process.Signal(syscall.SIGCONT))
	b.awaitExit("blue", b.one, b.two)
}

func (b *twoGateways) awaitHost(name, state string) {
	b.Helper()
	b.within(patience, name+" was "+state, func() bool {
		host, err := b.client.Host(b.Context(), name)
		return err == nil && string(host.State) == state
	})
}

// Bug 1311.
func TestAGatewayWhoseHostHasLostTheUnderlayAnnouncesNothing(t *testing.T) {
	b := newTwoGateways(t)
	routes := b.TempDir() + "/routes"
	b.shell("host-1", "ip route save >%s; ip link set eth0 down", routes)
	b.awaitHost("host-1", "down")
	b.within(withdrawal, "the router no longer sent by it", func() bool {
		return !strings.Contains(b.run(b.router, "ip route show table %d exact %s", b.ids["blue"], ipv4.cidr), b.one.uplink)
	})
	b.talk("with a gateway's host cut off")
	b.shell("host-1", "ip link set eth0 up; ip route restore <%s", routes)
	b.awaitHost("host-1", "up")
	b.awaitExit("blue", b.one, b.two)
}

// Bug 1462.
func TestAPrefixWhoseVMsAreAllParkedIsNotAnnounced(t *testing.T) {
	b := newTwoGateways(t)
	b.catchUp()
	b.converge(op(api.Park, "blue/vm", ""))
	b.awaitRoute("blue", ipv4.pool)
	b.move(b.vm, "host-3")
	b.within(withdrawal, "it was announced again", func() bool {
		return b.run(b.router, "ip route show table %d exact %s", b.ids["blue"], ipv4.pool) != ""
	})
}

// Bug 1312.
func TestAGatewayThatSharesAHeadlessHostLeaves(t *testing.T) {
	b := newTwoGatewaysOn(t, "host-1", "host-1")
	b.fault(lab.Kill, "host-1")
	b.awaitHost("host-1", "headless")
	b.setUplink(b.one, "down")
	b.awaitOnly(b.two)
	b.talk("with one of a headless host's two gateways out")
}
