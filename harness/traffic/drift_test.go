package traffic

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// kernel returns a host's routes, rules, devices and firewall, in lines that can be compared.
func (w *world) kernel(host string) string {
	w.Helper()
	var lines []string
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
	home, away := pairs[0][1], pairs[3][1]
	table, sound := w.table(home), w.kernel("host-2")
	ours := regexp.MustCompile(`proto \S+ .*?(metric \d+)`).FindStringSubmatch(w.run("host-2", "ip route show table %s %s", table, away.Address))
	mark := strings.Join(strings.Fields(ours[0])[:2], " ") + " " + ours[1]

	for _, damage := range []string{
		fmt.Sprintf("ip route del %s table %s", away.Address, table),
		fmt.Sprintf("ip route del %s table %s dev %s", home.Address, table, home.Port),
		fmt.Sprintf("ip route replace %s table %s %s encap ip id 1 dst %s dev perch0", away.Address, table, mark, w.ip("host-1")),
		fmt.Sprintf("ip route add blackhole 10.0.99.99 table %s %s", table, mark),
		fmt.Sprintf("ip route replace %s table %s %s dev %s", away.Address, table, ours[1], pairs[4][1].Port), // to another tenant
		"ip route add blackhole 10.0.99.1 proto static table " + table,
		"ip route flush table " + table,
		"ip rule del priority 101 iif " + home.Port,
		"ip rule del iif perch0 priority 101",
		"ip rule del iif perch0 priority 102",
		"ip link set perch0 down",
		"ip link del perch0",
		"nft flush ruleset",
	} {
		w.fault(lab.Pause, "host-2") // so that the damage can be seen
		w.run("host-2", "%s", damage)
		damaged := w.kernel("host-2")
		if w.fault(lab.Resume, "host-2"); damaged == sound {
			t.Fatalf("%q changed nothing", damage)
		}
		for deadline := time.Now().Add(patience); w.kernel("host-2") != sound; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%q was not repaired:\n%s", damage, difference(sound, w.kernel("host-2")))
			}
		}
		for _, pair := range pairs {
			w.within(convergence, fmt.Sprintf("%s reached %s after %q", Name(pair[0]), Name(pair[1]), damage), func() bool { return w.pings(pair[0], pair[1].Address) })
		}
	}
}

func TestWhatIsForeignIsLeftAlone(t *testing.T) {
	w := newWorld(t, 3)
	client, server := w.start("blue/client", "host-1"), w.start("blue/server", "host-2")
	visitor := w.start("red/visitor", "host-2")
	blue, red := w.table(server), w.table(visitor)
	priority, _, _ := strings.Cut(w.run("host-2", "ip rule show iif %s table %s", server.Port, blue), ":")

	before := w.kernel("host-2")
	for _, line := range []string{
		"ip link add other0 up type veth peer name other1",
		"ip link add perch-extra up type veth peer name other2", // not the name of any port
		"ip link add other3 up type vxlan id 7 dstport 4789",
		"ip address add 198.51.100.1/24 dev other0",
		"ip route add 192.0.2.0/25 dev other0",
		"ip route add 192.0.2.128/25 dev perch0 table 77",
		"ip route add blackhole 10.0.99.1 proto static table 100000000", // the tenants' tables begin just after
		"ip route add blackhole 10.0.99.2 proto 112 table 77",
		"ip rule add from 198.51.100.0/24 table 77 priority " + priority,
		"ip rule add iif other0 table " + red,
		"nft add table inet theirs { chain input { type filter hook input priority 0 ; tcp dport 23 drop ; } ; }",
	} {
		w.run("host-2", "%s", line)
	}
	foreign := difference(before, w.kernel("host-2"))

	// The agent repairs drift, restarts, and clears a tenant away.
	w.run("host-2", "ip route del %s table %s dev %s", server.Address, blue, server.Port)
	w.within(patience, "the drift was repaired", func() bool { return w.pings(client, server.Address) })
	w.restart("host-2")
	w.stop(visitor)
	w.converge(api.Op{Verb: api.DeleteTenant, Tenant: "red"})
	w.within(patience, "red's own routes were gone", func() bool { return !strings.Contains(w.run("host-2", "ip route show table all"), "table "+red) })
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

func TestASettingThatCutsVMsOffShowsInStatus(t *testing.T) {
	w := newWorld(t, 3)
	client, web := w.twoVMs()
	const setting = "/proc/sys/net/ipv4/conf/all/rp_filter"
	set := func(value string) {
		w.must(w.lab.Inside(t.Context(), web.Host, func() error { return os.WriteFile(setting, []byte(value), 0) }))
	}
	set("2")
	w.within(withdrawal, "the host was no longer called up", func() bool { return w.state(web.Host) != api.Up })
	if why := w.run(stranger, curl+" %s/readyz", w.lab.Node(web.Host).Monitor); !strings.Contains(why, "all.rp_filter is 2") {
		t.Errorf("/readyz says %q", why)
	}
	set("0")
	w.within(startUp, "the host was up", func() bool { return w.state(web.Host) == api.Up })
	w.pinger(client, web).Stop()
}
