package traffic

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/probe"
)

// Each test here checks with ping(8) between two VMs what real packets do, and then
// requires 'perch trace' and 'perch ping' to say the same.

const (
	trace = "trace blue web --from host-1"
	ping  = "ping blue/web --from host-1"
)

// twoVMs returns blue/client on host-1 and blue/web on host-2, which reach each other.
func (w *world) twoVMs() (client, web api.VM) {
	client = w.start("blue/client", "host-1")
	web = w.start("blue/web", "host-2")
	w.pinger(client, web).Stop()
	return client, web
}

// firewall gives a node a firewall with one rule, until the function that it returns is called.
func (w *world) firewall(node, hook, rule string) (remove func()) {
	w.Helper()
	w.run(node, "nft add table ip theirs { chain c { type filter hook %s priority 0 ; %s ; } ; }", hook, rule)
	return func() { w.run(node, "nft delete table ip theirs") }
}

func (w *world) pingsAtSize(from, to api.VM, size int) bool {
	_, err := w.try(Name(from), "ping -n -c 1 -W 0.5 -M do -s %d %s", size-28, to.Address)
	return err == nil
}

func TestABlockedTunnelIsNamed(t *testing.T) {
	w := newWorld(t, 2)
	client, web := w.twoVMs()
	for node, hook := range map[string]string{"host-1": "output", lab.Router: "forward", "host-2": "input"} {
		remove := w.firewall(node, hook, "udp dport 4790 drop")
		if w.pings(client, web.Address) {
			t.Fatalf("the firewall of %s lets real packets pass", node)
		}
		w.says(2, trace, `\AUNREACHABLE`, `^problem +.*tunnel from host-1 to host-2`, `UDP 4790`)
		w.says(2, ping, `lost in the tunnel .*UDP 4790`)
		remove()
	}
	w.says(0, trace, `\AREACHABLE`)
}

func TestProbesNeedNoPortBetweenHostsButTheTunnels(t *testing.T) {
	w := newWorld(t, 3)
	client, web := w.twoVMs()
	w.firewall(lab.Router, "forward", "iifname host-* oifname host-* udp dport != 4790 drop")
	w.pinger(client, web).Stop()
	w.says(0, trace, `\AREACHABLE`, `^probe +host-1 -\(block\)-> host-2: delivered`)
	w.says(0, ping, `delivered`)
	w.says(0, "ping blue/web --from hosts") // host-3 has no VM of the tenant, and so no table in its kernel
}

func TestAHostThatForwardsNothingIsNamed(t *testing.T) {
	w := newWorld(t, 2)
	client, web := w.twoVMs()
	for _, host := range []string{"host-1", "host-2"} {
		remove := w.deafen(host, "perch0")
		if w.pings(client, web.Address) {
			t.Fatalf("%s lets real packets pass", host)
		}
		w.says(2, trace, `\AUNREACHABLE`, `^problem +the kernel of `+host+` does not forward`)
		w.says(2, ping, `no route`)
		remove()
	}
}

func TestAHostFindsOutThatItsKernelDeliversNothing(t *testing.T) {
	w := newWorld(t, 2)
	w.twoVMs()
	fault := func(name string) string {
		host, err := w.client.Host(t.Context(), name)
		w.must(err)
		return host.Fault
	}
	remove := w.deafen("host-2", "perch0")
	w.within(patience, "host-2 had found its fault", func() bool { return fault("host-2") == "kernel_drops" })
	if blamed := fault("host-1"); blamed != "" {
		t.Errorf("host-1 is blamed too, with %s", blamed)
	}
	remove()
	w.within(patience, "the fault had ended", func() bool { return fault("host-2") == "" })
}

func TestAnMTUThatWouldMakeFragmentsIsNamed(t *testing.T) {
	w := newWorld(t, 2)
	client, web := w.twoVMs()
	check := func() {
		if !w.pingsAtSize(client, web, 1364) || w.pingsAtSize(client, web, 1365) {
			t.Fatal("the largest real packet that passes is not 1364 bytes")
		}
		w.says(2, trace, `\ADEGRADED`, `^problem +wrong MTU: .*1464.* over 1364 bytes are lost`)
		w.says(2, ping, `wrong MTU: .* over 1364 bytes are lost`)
	}
	w.run("host-1", "ip link set eth0 mtu 1400")
	check()
	w.run("host-1", "ip link set eth0 mtu 1500")
	w.says(0, trace, `\AREACHABLE`)
	w.run(lab.Router, "ip link set host-2 mtu 1400")
	check()
}

func TestAnMTUThatLosesLargePacketsIsNamed(t *testing.T) {
	w := newWorld(t, 2)
	client, web := w.twoVMs()
	w.firewall(lab.Router, "forward", "iifname host-1 oifname host-2 ip length > 1400 drop") // as a switch does
	if !w.pingsAtSize(client, web, 1364) || w.pingsAtSize(client, web, 1365) {
		t.Fatal("the largest real packet that passes is not 1364 bytes")
	}
	w.says(2, trace, `\ADEGRADED`, `^problem +wrong MTU: .*1464.* over 1364 bytes are lost`)
	w.says(2, ping, `wrong MTU: .* over 1364 bytes are lost`)
	w.says(0, "trace blue client --from host-2", `\AREACHABLE`)
}

func TestReportsThatAreBlockedGiveNoVerdict(t *testing.T) {
	w := newWorld(t, 2)
	client, web := w.twoVMs()
	w.firewall("host-2", "output", "udp sport 4791 drop")
	w.pinger(client, web).Stop()
	w.says(2, trace, `\AUNKNOWN`, `^problem +host-2 answers no probe`)
}

// The agent's dry run enters through the host's own tunnel, and these packets do not.
func TestVMsOnOneHostNeedNoTunnel(t *testing.T) {
	w := newWorld(t, 1)
	client, web := w.start("blue/client", "host-1"), w.start("blue/web", "host-1")
	w.firewall("host-1", "input", "udp dport 4790 drop")
	w.pinger(client, web).Stop()
	w.says(0, trace, `\AREACHABLE`)
}

func TestAProbeIsRelayedAsAPacketIs(t *testing.T) {
	w := newWorld(t, 3)
	client, web := w.twoVMs()
	w.cutFromReflectors("host-1")
	w.must(w.lab.AwaitPort(t.Context(), w.save(op(api.Move, Name(web), "host-3"))))
	inbox, s, tag := w.capture(Name(web), "eth0"), w.sender(client), newTag()
	relay := w.capture("host-2", "eth0")
	w.within(convergence, "a packet reached the VM", func() bool {
		s.frame(unix.ETH_P_IP, packet{from: client.Address, to: web.Address, payload: []byte(tag)}.bytes())
		return inbox.count(tag) > 0
	})
	tag = s.send(packet{to: web.Address})
	relay.sees("the packet that it was to relay", tag)
	inbox.sees("a relayed packet", tag)
	w.says(0, ping, `host-1 -\(block\)-> host-2 -\(exception, seq \d+\)-> host-3: delivered`)
}

// This is the format of docs/probes.md, as programs that know nothing else send it.
func TestPlainProbesGetOneReportFromEachHostAndReachNoVM(t *testing.T) {
	w := newWorld(t, 3)
	_, web := w.twoVMs()
	var guest net.PacketConn
	w.must(w.lab.Inside(t.Context(), Name(web), func() (err error) {
		guest, err = net.ListenPacket("udp4", ":4791")
		return err
	}))
	defer guest.Close()
	prober, err := probe.NewClient(netip.Addr{}, w.lab.Key())
	w.must(err)
	defer prober.Close()

	blue := w.tenant("blue", "10.0.0.0/16").ID
	send := func(host string, to netip.Addr) []probe.Report {
		ctx, cancel := context.WithTimeout(t.Context(), convergence)
		defer cancel()
		path, err := prober.Trace(ctx, netip.MustParseAddrPort(w.lab.Node(host).Probe), blue, to)
		w.must(err)
		for i := range path {
			path[i].ID = 0
		}
		return path
	}
	delivered := probe.Report{Result: probe.Delivered, Host: 2, Tenant: blue, Seq: web.Seq}
	if path := send("host-2", web.Address); !slices.Equal(path, []probe.Report{delivered}) {
		t.Errorf("from the VM's own host: %+v", path)
	}
	delivered.Hop = 1
	for host, id := range map[string]uint32{"host-1": 1, "host-3": 3} {
		forwarded := probe.Report{Result: probe.Forwarded, Host: id, Next: 2, Tenant: blue}
		if path := send(host, web.Address); !slices.Equal(path, []probe.Report{forwarded, delivered}) {
			t.Errorf("from %s: %+v", host, path)
		}
		if path := send(host, web.Address.Next()); !slices.Equal(path, []probe.Report{forwarded, {Hop: 1, Result: probe.NoSuchVM, Host: 2, Tenant: blue}}) {
			t.Errorf("from %s to no VM: %+v", host, path)
		}
		if path := send(host, netip.IPv6Loopback()); !slices.Equal(path, []probe.Report{{Result: probe.NoRoute, Host: id, Tenant: blue}}) {
			t.Errorf("from %s to an IPv6 address: %+v", host, path)
		}
	}

	w.must(guest.SetReadDeadline(time.Now().Add(stragglers)))
	if _, from, err := guest.ReadFrom(make([]byte, 100)); err == nil {
		t.Errorf("the VM got a probe from %v", from)
	}
}

// Bug 629. An agent that has restarted is up for 2 s, however slow its kernel is. Here that never takes the first plan.
func TestANewAgentPassesProbesOnAsFarAsItsKernelDoesPackets(t *testing.T) {
	w := newWorld(t, 2)
	web := w.start("blue/web", "host-2")
	w.start("blue/client", "host-1")
	w.freezeRoutes("host-2")
	late := w.save(api.Op{Verb: api.Start, Tenant: "blue", VM: "late", Host: "host-2", Address: "10.0.200.1"})
	w.fault(lab.Restart, "host-2")
	prober, err := probe.NewClient(netip.Addr{}, w.lab.Key())
	w.must(err)
	defer prober.Close()
	ends := func(from string, to api.VM, want probe.Result) func() bool {
		return func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			path, err := prober.Trace(ctx, netip.MustParseAddrPort(w.lab.Node(from).Probe), w.ids["blue"], to.Address)
			if err == nil && !slices.Contains([]probe.Result{want, probe.NotReady}, path[len(path)-1].Result) {
				t.Fatalf("from %s to %s: %+v", from, Name(to), path)
			}
			return err == nil && path[len(path)-1].Result == want
		}
	}
	w.within(patience, "a probe from the host itself was delivered", ends("host-2", web, probe.Delivered))
	w.within(patience, "a probe from another host was delivered", ends("host-1", web, probe.Delivered))
	w.within(patience, "a probe for the VM that is not wired was answered", ends("host-2", late, probe.NotReady))
	if w.ready("host-2") {
		t.Error("the kernel has caught up, so the test shows nothing")
	}
}
