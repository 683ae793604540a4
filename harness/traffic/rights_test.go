package traffic

import (
	"flag"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

var police = flag.Bool("police", false, "also limit a rate as libvirt does, which takes CONFIG_NET_ACT_POLICE")

// unitsRights returns the setpriv command that leaves a program only the capabilities of the agent's unit.
func (w *world) unitsRights() []string {
	unit, err := os.ReadFile("../../deploy/systemd/perch-host.service")
	w.must(err)
	granted := regexp.MustCompile(`(?m)^AmbientCapabilities=(.*)`).FindSubmatch(unit)[1]
	set := "-all" + strings.NewReplacer("cap_", ",+", " ", "").Replace(strings.ToLower(string(granted)))
	return []string{labtest.Need(w, "setpriv", "util-linux"), "--bounding-set=" + set, "--inh-caps=-all"}
}

// The verifier is stricter with a process that lacks CAP_PERFMON, and the maps are found only by a pin.
// This test also runs on an emulated processor, so it has no deadlines.
func TestAnAgentNeedsOnlyTheCapabilitiesOfItsUnit(t *testing.T) {
	w := newWorldOf(t, lab.Options{Hosts: 2, Controls: 1, Reflectors: 1})
	w.fault(lab.Kill, "hosts")
	pins := map[string]string{}
	start := func(host *lab.Node) (pid int) {
		const ownPins = `mount -t tmpfs none /sys/fs/bpf; mkdir /sys/fs/bpf/perch; mount --bind "$0" /sys/fs/bpf/perch; exec "$@"`
		wrapper := append([]string{"unshare", "-m", "sh", "-ec", ownPins, pins[host.Name]}, w.unitsRights()...)
		agent, err := NewSuccessor(t.Context(), w.lab, host, wrapper...)
		w.must(err)
		pid = agent.Start()
		w.within(3*patience, host.Name+" was ready", func() bool {
			time.Sleep(200 * time.Millisecond) // An emulated processor needs its time to verify the program.
			return gone(pid) || w.ready(host.Name)
		})
		if gone(pid) {
			t.Fatalf("the agent of %s has ended", host.Name)
		}
		return pid
	}
	var last int
	for _, host := range w.lab.Hosts() {
		w.run(host.Name, "%s/perch-host --remove", bin)
		pins[host.Name] = t.TempDir()
		w.must(unix.Mount("bpf", pins[host.Name], "bpf", 0, ""))
		t.Cleanup(func() { w.must(unix.Unmount(pins[host.Name], unix.MNT_DETACH)) })
		last = start(host)
	}

	a, b := w.prepareTap("blue/a", "host-1", 1500), w.prepareTap("blue/b", "host-2", 1500)
	w.plugIn(a)
	w.plugIn(b)
	w.within(patience, "the VMs reached each other", func() bool { return w.pings(a.VM, b.Address) })
	file := w.serve(b.VM)
	w.downloads(a.VM, b.VM, file)

	held := w.holdings(b.Host)
	w.must(syscall.Kill(last, syscall.SIGKILL))
	w.within(patience, "the agent had ended", func() bool { return syscall.Kill(last, 0) != nil })
	start(w.lab.Node(b.Host))
	if !regexp.MustCompile("count " + b.Port + ` dropped too_big \d`).MatchString(w.show(b.Host)) {
		t.Errorf("the new agent did not take up the maps, with their counts. They held:\n%s\nand hold:\n%s", held, w.show(b.Host))
	}
	c := w.prepareTap("blue/c", "host-2", 1500)
	w.plugIn(c)
	w.within(patience, "a later VM was reached", func() bool { return w.pings(a.VM, c.Address) })
	w.downloads(c.VM, b.VM, file)

	labtest.Need(t, "busybox", "busybox-static")
	if said := w.run(Name(a.VM), "busybox udhcpc -f -n -q -i eth0 -s /dev/null"); !strings.Contains(said, "lease of "+a.Address.String()) {
		t.Errorf("the DHCP client said:\n%s", said)
	}
	w.run(Name(c.VM), "ip address add %v dev lo", service)
	_, err := w.client.PutPrefix(t.Context(), "blue", "service", service.String()+"/32", []string{"c"}, nil)
	w.must(err)
	w.within(patience, "a prefix was reached", func() bool { return w.pings(a.VM, service) })

	_, err = w.client.PutDualStackTenant(t.Context(), "blue", ipv4.cidr, ipv6.cidr)
	w.must(err)
	a6, b6 := w.takeAddress6(a), w.takeAddress6(b)
	w.downloads(a6, b6, file)

	// With a group, a and b reach each other in both families, and c is kept out. These do not wait, as an emulated host may be slow to confirm.
	for _, op := range []api.Op{
		w.groupOp("blue/pair", "in from group pair", "out"),
		{Verb: api.SetGroups, Tenant: "blue", VM: "a", Groups: api.ListOf("pair")},
		{Verb: api.SetGroups, Tenant: "blue", VM: "b", Groups: api.ListOf("pair")},
	} {
		_, err = w.client.Do(t.Context(), op)
		w.must(err)
	}
	w.within(patience, "the group kept another VM out", func() bool {
		return !w.pings(c.VM, b.Address) && strings.Contains(w.show(b.Host), "count "+b.Port+" dropped denied_in")
	})
	w.within(patience, "the group's members reached each other", func() bool { return w.pings(a.VM, b.Address) && w.pings(b.VM, a.Address) })
	w.downloads(a.VM, b.VM, file)
	w.downloads(a6, b6, file)

	if *police {
		w.limit(b.VM, policeSending)
		w.within(patience, "libvirt's limit held", limited(w.burster(b.VM, a.VM)))
		if stats := w.run(b.Host, "tc -s filter show dev %s ingress", b.Port); !regexp.MustCompile(`dropped [1-9]`).MatchString(stats) {
			t.Errorf("the limit dropped nothing:\n%s", stats)
		}
	}
}
