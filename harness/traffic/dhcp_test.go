package traffic

import (
	"bytes"
	"context"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// A dhcpClient is a stock one, with Debian's settings and scripts.
type dhcpClient struct {
	program, debianPackage string
	script                 string // runs it in the foreground
	dnsFile                string // where it writes the DNS servers
}

var dhcpClients = map[string]dhcpClient{
	"udhcpc":   {"udhcpc", "udhcpc", "exec udhcpc -f -i eth0", "/etc/resolv.conf"},
	"dhclient": {"dhclient", "isc-dhcp-client", "mkdir /var/lib/dhcp; exec dhclient -d eth0", "/etc/resolv.conf"},
	"dhcpcd":   {"dhcpcd", "dhcpcd-base", "exec dhcpcd -4 -B --nodelay eth0", "/etc/resolv.conf"},
	"networkd": {"/lib/systemd/systemd-networkd", "systemd", `mkdir -p /run/systemd/network
		printf '[Match]\nName=eth0\n[Network]\nDHCP=ipv4\n[DHCPv4]\nUseMTU=yes\n' >/run/systemd/network/eth0.network
		exec /lib/systemd/systemd-networkd`, "/run/systemd/netif/state"},
}

// ownFiles gives a guest's programs their own view of the files that they write. With /sys read-only, they wait for no udev.
const ownFiles = `mount -t tmpfs none /run; mount -t tmpfs none /var/lib; mount -t sysfs -o ro none /sys
	mkdir /run/upper /run/work; mount -t overlay -o lowerdir=/etc,upperdir=/run/upper,workdir=/run/work none /etc
	rm -f /etc/resolv.conf; touch /etc/resolv.conf
	`

// boot takes a guest's address away, and runs a DHCP client there. It returns the root of the client's files.
func (w *world) boot(vm api.VM, client dhcpClient) (root string) {
	labtest.Need(w, client.program, client.debianPackage)
	w.run(Name(vm), "ip address flush dev eth0")
	ctx, stop := context.WithCancel(context.Background())
	// The namespace of processes ends the client's children with it.
	cmd := w.lab.Command(ctx, Name(vm), "unshare", "--mount", "--uts", "--pid", "--mount-proc", "--kill-child", "sh", "-ec", ownFiles+client.script)
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &output, &output, time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	w.must(cmd.Start())
	w.Cleanup(func() {
		stop()
		_ = cmd.Wait() // it was killed
		if w.Failed() {
			w.Logf("%s said:\n%s", client.program, &output)
		}
	})
	return "/proc/" + strconv.Itoa(cmd.Process.Pid) + "/root"
}

// The guests are on taps and begin with an MTU of 1,500. No agent runs while they boot.
func TestStockDHCPClientsBootAndWork(t *testing.T) {
	w := newWorld(t, 2)
	server := w.start("blue/server", "host-2")
	w.run(Name(server), "ip route add 10.0.0.0/16 dev eth0") // as a netmask does that is set by hand: it asks ARP for each guest
	file := w.serve(server)
	guests := map[string]api.VM{}
	for name := range dhcpClients {
		guests[name] = w.startOnTap("blue/"+name, "host-1", 1500).VM
	}
	w.converge(api.Op{Verb: api.PutDHCP, Tenant: "blue", DNS: api.ListOf("10.0.0.53", "10.0.0.54")})
	w.fault(lab.Kill, "host-1")
	roots := map[string]string{}
	for name, vm := range guests {
		roots[name] = w.boot(vm, dhcpClients[name])
	}
	for name, vm := range guests {
		w.within(patience, name+" had its address, route and MTU", func() bool {
			return strings.Contains(w.run(Name(vm), "ip route"), "default via 169.254.0.1") &&
				strings.Contains(w.run(Name(vm), "ip link show eth0")+w.run(Name(vm), "ip route"), "mtu 1464")
		})
		w.downloads(vm, server, file)
		w.within(patience, name+" had the DNS servers", func() bool {
			text, _ := os.ReadFile(roots[name] + dhcpClients[name].dnsFile)
			return regexp.MustCompile(`(?s)10\.0\.0\.53.*10\.0\.0\.54`).Match(text)
		})
	}
}

// The new host never gave the lease, and its agent is dead when the guest renews it.
func TestALeaseOutlastsAMove(t *testing.T) {
	w := newWorld(t, 3)
	guest, server := w.start("blue/guest", "host-1"), w.start("blue/server", "host-3")
	w.converge(api.Op{Verb: api.PutDHCP, Tenant: "blue", DNS: api.ListOf("10.0.0.53")})
	client := dhcpClients["dhcpcd"] // which, unlike udhcpc, does not go on to a broadcast within seconds
	client.script = "dhcpcd -4 -B --nodelay --noarp --debug eth0 >/run/said 2>&1 & until [ -e /run/renew ]; do sleep 0.05; done; dhcpcd -4 --renew eth0; wait"
	root := w.boot(guest, client)
	read := func(file string) string {
		text, _ := os.ReadFile(root + file)
		return string(text)
	}
	w.within(patience, "the guest had its lease", func() bool { return strings.Contains(read(client.dnsFile), "10.0.0.53") })
	s := w.stream(Name(guest), Name(server), server.Address)

	guest = w.move(guest, "host-2")
	s.flows("after the move")
	w.converge(api.Op{Verb: api.PutDHCP, Tenant: "blue", DNS: api.ListOf("10.0.0.54")}) // by which the renewal shows
	w.fault(lab.Kill, "host-2")
	before := read("/run/said")
	w.must(os.WriteFile(root+"/run/renew", nil, 0o600))
	w.within(patience, "the guest had the new DNS server", func() bool { return strings.Contains(read(client.dnsFile), "10.0.0.54") })
	s.flows("after the renewal")
	said := strings.TrimPrefix(read("/run/said"), before)
	if !strings.Contains(said, "acknowledged "+guest.Address.String()+" from 169.254.0.1") || regexp.MustCompile(`DISCOVER|NAK|rebinding`).MatchString(said) {
		t.Errorf("the lease was not renewed, but begun afresh:\n%s", said)
	}
}

// Bug 790. In an upgrade a guest can take its lease to a host of the previous release.
func TestALeaseWorksOnAHostOfThePreviousRelease(t *testing.T) {
	w := newWorldOf(t, lab.Options{Hosts: 3, NodeBin: labtest.Previous(t)})
	_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{"host-1"}, Bin: bin})
	w.must(err)
	w.must(w.lab.AwaitReady(t.Context(), w.lab.Hosts()...))
	servers := []api.VM{w.start("blue/low", "host-3"), w.startAt("blue/high", "host-3", "10.0.200.1")}
	guests := map[string]api.VM{}
	for name, client := range dhcpClients {
		guests[name] = w.start("blue/"+name, "host-1")
		w.boot(guests[name], client)
	}
	for name, vm := range guests {
		w.within(patience, name+" had its route", func() bool { return strings.Contains(w.run(Name(vm), "ip route"), "default via 169.254.0.1") })
		vm = w.move(vm, "host-2")
		w.run(Name(vm), "ip neighbour flush all")
		if name != "udhcpc" { // The others take classless routes. In a guest with several interfaces, the default route may be another's.
			w.run(Name(vm), "ip route flush exact 0.0.0.0/0")
		}
		for _, server := range servers {
			w.within(patience, name+" reached "+Name(server), func() bool { return w.pings(vm, server.Address) })
		}
	}
}
