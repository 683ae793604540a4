package traffic

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// shell runs a script inside a node or a VM.
func (w *world) shell(where, format string, args ...any) {
	w.Helper()
	if output, err := w.lab.Command(w.Context(), where, "sh", "-ec", fmt.Sprintf(format, args...)).CombinedOutput(); err != nil {
		w.Fatalf("in %s, %s: %v\n%s", where, fmt.Sprintf(format, args...), err, output)
	}
}

// daemon starts a program that runs until the test ends.
func (w *world) daemon(where string, argv ...string) *exec.Cmd {
	cmd := w.lab.Command(w.Context(), where, argv...)
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	w.must(cmd.Start())
	w.Cleanup(func() {
		_ = cmd.Wait() // it was killed
		if w.Failed() {
			w.Logf("%s in %s said:\n%s", filepath.Base(argv[0]), where, &output)
		}
	})
	return cmd
}

// cable joins two nodes or VMs, and gives each end a device's name.
func (w *world) cable(a, aDevice, b, bDevice string) {
	for _, end := range []string{a, b} { // so that it carries IPv6 at once
		w.shell(end, "echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad")
	}
	w.must(w.lab.Inside(w.Context(), b, func() error {
		w.run(a, "ip link add %s up type veth peer name %s netns %d", aDevice, bDevice, syscall.Gettid())
		return nil
	}))
	w.run(b, "ip link set %s up", bDevice)
}

// number gives a device an address in a network of 256.
func (w *world) number(where, device string, addr netip.Addr) {
	w.run(where, "ip address add %v dev %s nodad", lan(addr), device)
}

func lan(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()-8) }

// machine returns the name of a namespace that is in no tenant: a VM without its interface.
func (w *world) machine(name string) string {
	w.must(w.lab.HoldPort(w.Context(), "outside/"+name))
	w.save(op(api.Start, "outside/"+name, "host-1"))
	w.within(patience, name+" was switched on", func() bool { return w.lab.Inside(w.Context(), "outside/"+name, func() error { return nil }) == nil })
	w.run("outside/"+name, "ip link del eth0")
	return "outside/" + name
}

// A border is a router with BIRD, which keeps a table for each tenant. Behind it each tenant has a server of its own, at one address.
type border struct {
	*world
	router   string
	config   string // of its BIRD
	links    int
	families []family // that the router speaks
}

var internet = netip.MustParseAddr("203.0.113.10")

func (w *world) newBorder(families ...family) *border {
	labtest.Need(w, "bird", "bird2")
	w.tenant("outside", "10.0.0.0/16")
	b := &border{world: w, router: w.machine("router"), config: "router id 192.0.2.1; protocol device {} protocol bfd {}\n", families: families}
	w.shell(b.router, "cd /proc/sys/net/ipv4; echo 1 | tee ip_forward ../ipv6/conf/all/forwarding; echo 0 | tee conf/*/rp_filter")
	return b
}

// in returns the border, for waiting on the routes of another family.
func (b border) in(f family) *border {
	b.world = new(*b.world)
	b.family = f
	return &b
}

// addTenant returns the tenant's server.
func (b *border) addTenant(tenant string) (server string) {
	server, table := b.machine(tenant), b.ids[tenant]
	b.cable(b.router, tenant, server, "eth0")
	for _, f := range b.families {
		network := lan(f.internet).Masked()
		b.number(b.router, tenant, network.Addr().Next())
		b.number(server, "eth0", f.internet)
		b.run(server, "ip route add default via %v", network.Addr().Next())
		b.shell(b.router, "ip %s rule add iif %s lookup %d; ip route add %v dev %[2]s table %[3]d", f.flag, tenant, table, network)
		b.config += fmt.Sprintf(`%[1]s table %[2]s;
		protocol static { %[1]s { table %[2]s; }; route %[3]s unreachable; }
		protocol kernel { kernel table %[4]d; merge paths on; %[1]s { table %[2]s; export all; }; }
		`, f.channel(), tenant+f.suffix, f.everything, table)
	}
	return server
}

// channel returns BIRD's name for the family.
func (f family) channel() string { return "ipv" + f.flag[1:] }

// A gatewayVM runs the shipped files. Its uplink is the router's device.
type gatewayVM struct {
	api.VM
	guest   string // where its programs run
	uplink  string
	socket  string // BIRD's
	service *exec.Cmd
	argv    []string // of the service
}

// addGateway starts a gateway that reaches the API by a management network.
func (b *border) addGateway(name, host, token string) gatewayVM {
	b.links++
	g := gatewayVM{VM: b.start(name, host), guest: name, uplink: fmt.Sprint("up", b.links)}
	b.cable(stranger, g.uplink, name, "admin")
	admin := netip.AddrFrom4([4]byte{198, 18, byte(b.links), 1})
	b.number(stranger, g.uplink, admin)
	b.number(name, "admin", admin.Next())
	b.run(name, "ip route add %v via %v", b.ip(stranger), admin)
	return b.setUp(g, token)
}

// setUp gives a gateway its uplink, and does what docs/gateway.md says.
func (b *border) setUp(g gatewayVM, token string) gatewayVM {
	b.cable(b.router, g.uplink, g.guest, "uplink")
	var config string
	for _, f := range b.families {
		config += b.peer(g, f)
	}
	dir := b.TempDir()
	g.socket = b.bird(g.guest, strings.NewReplacer("/run/perch-gateway", dir, "log syslog", "log stderr").Replace(config))
	b.run(g.guest, "../../deploy/gateway/perch-gateway-rules")
	g.argv = []string{bin + "/perch", "gateway", "--vm", Name(g.VM), "--server", b.lab.API[0], "--ca", b.lab.CA, "--token", token,
		"--bird-socket", g.socket, "--routes-file", dir + "/routes.conf"}
	g.service = b.daemon(g.guest, g.argv...)
	return g
}

// peer gives the router a session with a gateway. It returns the shipped configuration for the other end, with its addresses set.
func (b *border) peer(g gatewayVM, f family) string {
	example, network := "192.0.2.", fmt.Sprintf("198.51.%d.", b.links)
	if f == ipv6 {
		example, network = "2001:db8::", fmt.Sprintf("2001:db8:51:%d::", b.links)
	}
	router := netip.MustParseAddr(network + "1")
	b.number(b.router, g.uplink, router)
	b.number(g.guest, "uplink", router.Next())
	b.run(b.router, "ip %s rule add iif %s lookup %d", f.flag, g.uplink, b.ids[g.Tenant])
	b.config += fmt.Sprintf(`protocol bgp %s_%s { local %s as 65000; neighbor %s as 65001; bfd on; connect delay time 1; error wait time 1, 2;
		%s { table %s; import all; export where source = RTS_STATIC; }; }
		`, g.uplink, f.suffix, router, router.Next(), f.channel(), g.Tenant+f.suffix)
	shipped, err := os.ReadFile("../../deploy/gateway/bird" + f.suffix + ".conf")
	b.must(err)
	return strings.ReplaceAll(string(shipped), example, network)
}

func (b *border) bird(where, config string) (socket string) {
	dir, err := os.MkdirTemp("", "bird") // a socket's path must be short
	b.must(err)
	b.Cleanup(func() { os.RemoveAll(dir) })
	b.must(os.WriteFile(dir+"/bird.conf", []byte(config), 0o600))
	b.daemon(where, "bird", "-f", "-c", dir+"/bird.conf", "-s", dir+"/bird.ctl")
	return dir + "/bird.ctl"
}

// awaitRoute waits until the router has a route of a tenant's by just these gateways.
func (b *border) awaitRoute(tenant, cidr string, by ...gatewayVM) {
	b.Helper()
	b.within(patience, fmt.Sprintf("the router had %s of %s by %d gateways", cidr, tenant, len(by)), func() bool {
		text, _ := b.try(b.router, "ip %s route show table %d exact %s", b.family.flag, b.ids[tenant], cidr)
		return strings.Count(text, "via ") == len(by) && !slices.ContainsFunc(by, func(g gatewayVM) bool { return !strings.Contains(text, g.uplink) })
	})
}

// awaitExit waits until a tenant's default route and the router both use just these gateways.
func (b *border) awaitExit(tenant string, by ...gatewayVM) {
	b.Helper()
	b.awaitMembers(tenant, "default"+b.family.suffix, by...)
	b.awaitRoute(tenant, b.family.cidr, by...)
	b.tenant("later", "10.0.0.0/16") // A host that has a later change has the prefix too.
	b.converge(api.Op{Verb: api.DeleteTenant, Tenant: "later"})
}

// awaitMembers waits until a prefix is via just these gateways.
func (b *border) awaitMembers(tenant, prefix string, by ...gatewayVM) {
	b.Helper()
	var names []string
	for _, g := range by {
		names = append(names, g.Name)
	}
	b.within(patience, fmt.Sprintf("%s/%s was via %v", tenant, prefix, names), func() bool {
		p, err := b.client.Prefix(b.Context(), tenant, prefix)
		return err == nil && slices.Equal(slices.Sorted(slices.Values(p.Via)), names)
	})
}

// introduce has a node or a VM answer HTTP with its name, the client's address, and enough for several packets.
func (w *world) introduce(where string) {
	go http.Serve(w.listen(where, 80), http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		client, _, _ := net.SplitHostPort(r.RemoteAddr)
		fmt.Fprintf(out, "%s hears %s%20000s", where, client, "")
	}))
}

// ask makes a connection of its own from an address, and returns the answer or the error.
func (w *world) ask(where string, from, to netip.Addr) string {
	var conn net.Conn
	server := netip.AddrPortFrom(to, 80).String()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}, Timeout: 5 * time.Second}
	if err := w.lab.Inside(w.Context(), where, func() (err error) { conn, err = dialer.Dial("tcp", server); return err }); err != nil {
		return err.Error()
	}
	defer conn.Close()
	w.must(conn.SetDeadline(time.Now().Add(5 * time.Second)))
	fmt.Fprint(conn, "GET / HTTP/1.0\r\n\r\n")
	answer, err := io.ReadAll(conn)
	if err != nil {
		return err.Error()
	}
	_, body, _ := strings.Cut(string(answer), "\r\n\r\n")
	return strings.TrimSpace(body)
}

// talkThroughGateways requires that a VM and a server reach each other, and see each other's own address.
func (w *world) talkThroughGateways(when, vm string, own netip.Addr, server string, far netip.Addr) {
	w.Helper()
	for range 12 { // flows, for both gateways
		out, in := w.ask(vm, own, far), w.ask(server, far, own)
		if out != fmt.Sprint(server, " hears ", own) || in != fmt.Sprint(vm, " hears ", far) {
			w.Fatalf("%s, %s got %q, and its server %q", when, vm, out, in)
		}
	}
}

func TestTwoTenantsWithTheSameAddressesLeaveByTheirOwnGateways(t *testing.T) {
	b := newWorldOf(t, lab.Options{Hosts: 3, Controls: 1}).newBorder(ipv4)
	subscriber := netip.MustParseAddr("100.64.0.7")
	gateways, servers := map[string][]gatewayVM{}, map[string]string{}
	for _, tenant := range []string{"blue", "red"} {
		servers[tenant] = b.addTenant(tenant)
		b.start(tenant+"/upf", "host-3")
		b.run(tenant+"/upf", "ip address add %v dev lo", subscriber)
		b.introduce(servers[tenant])
		b.introduce(tenant + "/upf")
		b.setPrefix(tenant+"/default", "0.0.0.0/0")
		_, token, err := b.client.CreateToken(t.Context(), tenant, api.Grant{Role: "tenant", Tenant: tenant})
		b.must(err)
		gateways[tenant] = []gatewayVM{b.addGateway(tenant+"/gw-1", "host-1", token), b.addGateway(tenant+"/gw-2", "host-2", token)}
	}
	b.bird(b.router, b.config)
	talk := func(when, tenant string) {
		t.Helper()
		b.talkThroughGateways(when, tenant+"/upf", subscriber, servers[tenant], internet)
	}
	for tenant, both := range gateways { // which join at the same moment
		b.awaitExit(tenant, both...)
		b.awaitRoute(tenant, "100.64.0.0/16")
		b.setPrefix(tenant+"/pool", "100.64.0.0/16", "upf")
		b.awaitRoute(tenant, "100.64.0.0/16", both...)
	}
	b.must(gateways["blue"][0].service.Process.Signal(syscall.SIGHUP)) // Bug 1301: it must live to leave, below.
	talk("at first", "blue")
	talk("at first", "red")
	if b.pings(b.start("blue/nosy", "host-3"), b.ip(stranger)) {
		t.Error("a VM reaches the gateways' management network")
	}

	blue, red := gateways["blue"], gateways["red"]
	b.run(b.router, "ip link set %s down", blue[0].uplink)
	b.run(Name(red[1].VM), "ip link set admin down")
	b.shell(b.router, "nft 'add table t; add chain t c { type filter hook prerouting priority 0; }; add rule t c iifname %s drop'", red[1].uplink)
	b.awaitExit("blue", blue[1])
	b.awaitExit("red", red[0])
	talk("with a link down", "blue")
	talk("with a router that is silent, and no API", "red")

	b.run(b.router, "ip link set %s up", blue[0].uplink)
	b.run(b.router, "nft delete table t")
	b.awaitExit("blue", blue...)
	b.within(patience, "the gateway had its router again", func() bool { return strings.Contains(b.run(Name(red[1].VM), "ip route show table 112"), "default via") })
	b.awaitExit("red", red[0]) // It is out, so it must not draw packets.
	b.shell(Name(red[1].VM), "ip link set admin up; ip route add %v via 198.18.4.1", b.ip(stranger))
	b.awaitExit("red", red...)
	talk("with both back", "red")

	nosy, err := b.client.VM(t.Context(), "blue", "nosy")
	b.must(err)
	var pingers []*Pinger
	for _, from := range []api.VM{nosy, b.start("blue/other", "host-3"), b.start("blue/third", "host-1")} {
		pingers = append(pingers, b.hopefulPinger(from, internet))
		b.answered(pingers[len(pingers)-1], time.Now())
	}
	b.must(blue[1].service.Process.Signal(syscall.SIGTERM))
	b.awaitExit("blue", blue[0])
	b.lostNothing(pingers...)
	b.converge(api.Op{Verb: api.DeletePrefix, Tenant: "red", Name: "pool"})
	b.awaitRoute("red", "100.64.0.0/16")
	talk("after a gateway's stop", "blue")
}
