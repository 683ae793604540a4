package traffic

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

// kernel returns a host's routes, rules, devices and firewall, and what Perch's maps hold, in lines that can be compared.
func (w *world) kernel(host string) string {
	w.Helper()
	lines := slices.Collect(strings.Lines(w.holdings(host)))
	for _, look := range []string{"ip -4 route show table all", "ip -4 rule", "ip -4 -brief address", "nft --stateless list ruleset"} {
		lines = slices.AppendSeq(lines, strings.Lines(w.run(host, "%s", look)))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// difference returns the lines that only one of two texts has.
func difference(was, is string) (text string) {
	for line := range strings.Lines(was) {
		if !strings.Contains(is, line) {
			text += "- " + line
		}
	}
	for line := range strings.Lines(is) {
		if !strings.Contains(was, line) {
			text += "+ " + line
		}
	}
	return text
}

func TestDriftIsRepaired(t *testing.T) {
	w := newWorld(t, 3)
	pairs := w.busyHost()
	home, away, red := pairs[0][1], pairs[3][1], pairs[4][1]
	look := func() string {
		state := w.kernel("host-2")
		for _, device := range []string{"perch0", home.Port} {
			if strings.Contains(w.run("host-2", "ip -brief link show up"), device) {
				state += fmt.Sprintf("%s is up, with %d programs\n", device, len(w.programs("host-2", device)))
			}
		}
		return state
	}
	command := func(line string) func() { return func() { w.run("host-2", "%s", line) } }
	steps := func(steps ...mirror.Step) func() { return func() { w.meddle("host-2", steps...) } }
	held := w.contents("host-2")
	var deleteAll []mirror.Step
	for r := range held.Routes {
		deleteAll = append(deleteAll, mirror.Step{Op: mirror.DeleteRoute, Route: r})
	}
	wirings := map[string]mirror.Wiring{}
	for wiring := range held.Wirings {
		wirings[wiring.Port.Name()] = wiring
	}
	crossed := wirings[red.Port]
	crossed.Tenant, crossed.Addr = wirings[home.Port].Tenant, away.Address

	sound := look()
	for what, damage := range map[string]func(){
		"a deleted route": steps(mirror.Step{Op: mirror.DeleteRoute, Route: w.exception(away, away.Host)}),
		"a changed route": func() { w.misroute("host-2", away, "host-1") },
		"an added route": func() {
			w.misroute("host-2", api.VM{Tenant: "blue", Address: netip.MustParseAddr("10.0.99.99")}, "host-1")
		},
		"a deleted block":          steps(mirror.Step{Op: mirror.DeleteShare, Share: 1}),
		"an emptied table":         steps(deleteAll...),
		"an unwired port":          steps(mirror.Step{Op: mirror.Unwire, Wiring: wirings[home.Port]}),
		"a port in another tenant": steps(mirror.Step{Op: mirror.Unwire, Wiring: wirings[red.Port]}, mirror.Step{Op: mirror.Wire, Wiring: crossed}),
		"a closed tenant":          steps(mirror.Step{Op: mirror.CloseTenant, Tenant: crossed.Tenant}),
		"a port with no program":   func() { w.detach("host-2", home.Port) },
		"a tunnel with no program": func() { w.detach("host-2", "perch0") },
		"a deleted rule":           command("ip rule del priority 105"),
		"a tunnel that is down":    command("ip link set perch0 down"),
		"a deleted tunnel":         command("ip link del perch0"),
		"a flushed filter":         command("nft flush ruleset"),
	} {
		w.fault(lab.Pause, "host-2") // so that the damage can be seen
		damage()
		damaged := look()
		w.fault(lab.Resume, "host-2")
		if damaged == sound {
			t.Fatalf("%s does not show", what)
		}
		for deadline := time.Now().Add(patience); look() != sound; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s was not repaired:\n%s", what, difference(sound, look()))
			}
		}
		for _, pair := range pairs {
			w.within(convergence, fmt.Sprintf("%s reached %s after %s", Name(pair[0]), Name(pair[1]), what), func() bool { return w.pings(pair[0], pair[1].Address) })
		}
	}
}

func TestWhatIsForeignIsLeftAlone(t *testing.T) {
	w := newWorld(t, 3)
	client, server := w.start("blue/client", "host-1"), w.start("blue/server", "host-2")
	visitor := w.start("red/visitor", "host-2")

	before := w.kernel("host-2")
	for _, line := range []string{
		"ip link add other0 up type veth peer name other1",
		"ip link add perch-extra up type veth peer name other2", // not the name of any port
		"ip link add other3 up type vxlan id 7 dstport 4789",
		"ip address add 198.51.100.1/24 dev other0",
		"ip route add 192.0.2.0/25 dev other0",
		"ip route add 192.0.2.128/25 dev perch0 table 77",
		"ip route add blackhole 10.0.99.1 proto static table 100000001",
		"ip route add blackhole 10.0.99.2 proto 112 table 77",
		"ip rule add from 198.51.100.0/24 table 77 priority 105",
		"ip rule add from 198.51.100.7 table 77 priority 0",
		"ip rule add iif other0 table 100000002",
		"nft add table inet theirs { chain input { type filter hook input priority 0 ; tcp dport 23 drop ; } ; }",
	} {
		w.run("host-2", "%s", line)
	}
	foreign := difference(before, w.kernel("host-2"))

	// The agent repairs drift, restarts, and clears a tenant away.
	w.detach("host-2", server.Port)
	w.run("host-2", "ip rule del priority 106")
	w.within(patience, "the drift was repaired", func() bool { return w.pings(client, server.Address) })
	w.restart("host-2")
	w.stop(visitor)
	w.converge(api.Op{Verb: api.DeleteTenant, Tenant: "red"})
	w.within(patience, "red was gone", func() bool { return !w.holdsTenant("host-2", "red") })
	w.restart("host-2")
	w.move(w.move(client, "host-2"), "host-3")
	w.run(Name(client), "ping -n -c 1 -W 3 %s", server.Address)

	after := w.kernel("host-2")
	for line := range strings.Lines(foreign) {
		if !strings.Contains(after, line[2:]) {
			t.Errorf("this is gone, or changed: %s", line[2:])
		}
	}
	if n := strings.Count(foreign, "\n"); n < 11 {
		t.Errorf("the test sees only %d lines of what it added:\n%s", n, foreign)
	}
}

// Each of these would cut a host's VMs off, if their packets went through its IP stack.
func TestTheHostsSettingsRulesAndFirewallLoseNoPacket(t *testing.T) {
	w := newWorld(t, 3)
	client, web := w.twoVMs()
	steady := w.pinger(client, web)
	for _, host := range []string{client.Host, web.Host} {
		for setting, value := range map[string]string{"rp_filter": "1", "arp_ignore": "2", "arp_filter": "1", "forwarding": "0"} {
			w.must(w.lab.Inside(t.Context(), host, func() error { return os.WriteFile("/proc/sys/net/ipv4/conf/all/"+setting, []byte(value), 0) }))
		}
		w.run(host, "ip rule add priority 0 from 10.0.0.0/8 blackhole")
		w.run(host, "ip rule add priority 100 to 10.0.0.0/8 blackhole")
		w.firewall(host, "forward", "drop") // as Docker and firewalld do
	}
	w.pinger(client, w.start("blue/late", web.Host)).Stop()
	time.Sleep(convergence)
	w.says(0, "status", `\AHEALTHY`)
	w.says(0, trace, `\AREACHABLE`)
	w.lostNothing(steady)
}
