package kernel

import (
	"fmt"
	"net/netip"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

func (h *host) check() string {
	return fmt.Sprint(h.asAgent(func() error { return Check(h.config()) }))
}

func TestCheckChangesNothing(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	for range 2 {
		before := h.everything()
		if got := h.check(); got != "<nil>" {
			t.Error(got)
		}
		if h.open(); h.everything() != before {
			t.Errorf("before:\n%s\nafter:\n%s", before, h.everything())
		}
		h.setup()
	}
}

func TestCheckSaysAllThatIsWrong(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	h.listen(4790)
	h.pins = pins(t.TempDir())
	mustContain(t, h.check(), "192.0.2.1:4790", "address already in use", "in a BPF file system")

	// A thread has rights of its own, and ends with a goroutine that does not let go of it.
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		var none [2]unix.CapUserData
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
			t.Error(err)
		}
		result <- Check(h.config())
	}()
	mustContain(t, fmt.Sprint(<-result), "CAP_NET_ADMIN")
}

func TestADeviceWithOurNameIsLeftAlone(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	h.sh("ip link add perch0 type vxlan external gpe dstport 4790")
	before := h.sh("ip -d link")
	mustContain(t, h.check(), "Perch did not make it")
	h.open()
	_, err := h.kernel.Setup()
	mustContain(t, fmt.Sprint(err), "Perch did not make it")
	must(t, h.Do(Remove))
	if after := h.sh("ip -d link"); after != before {
		t.Errorf("before:\n%s\nafter:\n%s", before, after)
	}
}

func TestWhatIsNotOursIsKeptAndAllElseIsRemoved(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	v := h.plug(blue, "10.0.0.1")
	twin := mirror.Route{Tenant: blue, Layer: mirror.Block, Prefix: netip.MustParsePrefix("10.0.1.0/28"), Via: router}
	h.sh(`ip route add 10.0.1.0/28 table 100000001 dev eth0; ip route add 10.9.0.0/16 proto 112 dev eth0
		ip rule add priority 101 iif eth0 lookup 100000001; %s; `+trackConnections, dropsPort7(v))
	before := h.everything()

	h.open()
	h.setup()
	h.read()
	h.point(blue, v.Addr, nil)
	h.point(red, v.Addr, h)
	h.apply(mirror.Step{Op: mirror.SetRoute, Route: twin}, mirror.Step{Op: mirror.DeleteRoute, Route: twin}, mirror.Step{Op: mirror.Wire, Wiring: v.Wiring})
	h.read()
	if !strings.Contains(h.sh("ip link"), detourPrefix) {
		t.Error("there is no detour to remove")
	}

	for range 2 {
		must(t, h.Do(Remove))
		if left := h.programsOn(v.Port.Name()); len(left) > 0 {
			t.Errorf("the port still has %v", left)
		}
		if after := h.everything(); after != before {
			t.Errorf("before:\n%s\nafter:\n%s", before, after)
		}
	}
}

// Bug 22. The table's number was a tenant's when tenants had routes.
func TestAnOperatorsRouteInATenantsTableIsKept(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	h.sh("ip route add blackhole 10.0.99.1 proto static table 100000001")
	h.setup()
	h.read()
	mustContain(t, h.everything(), "10.0.99.1")
}

// Each of these cut VMs off when the host's own stack forwarded their packets (bug 420, among others).
func TestNoSettingOfTheHostsCutsVMsOff(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a := s.hosts[0]
	client, server := a.start(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")
	for _, change := range []string{
		"echo 1 >all/rp_filter", "echo 2 >all/arp_ignore", "echo 1 >all/arp_filter", "echo 1 >../ip_forward; echo 0 >../ip_forward",
		"echo 8 >$PORT/arp_ignore", "echo 1 >$PORT/arp_filter", "echo 2 >$PORT/rp_filter", "echo 2 >perch0/rp_filter", "echo 0 >perch0/accept_local",
		"ip link set $PORT arp off", "ip link set $PORT address 02:00:00:00:00:99", "ip addr flush dev $PORT", "ip neigh flush dev $PORT nud all",
		"ip addr add 198.51.100.1/32 dev perch0; ip addr flush dev perch0",
		"ip rule add priority 0 from 10.0.0.0/8 blackhole", "ip rule add priority 100 lookup local; ip rule del priority 0 lookup local",
		"tc qdisc add dev $PORT root pfifo; tc qdisc del dev $PORT root; tc qdisc add dev $PORT ingress; tc qdisc del dev $PORT ingress",
		"nft 'add table fw; add chain fw c { type filter hook forward priority 0; policy drop; }'",
	} {
		a.sh("cd /proc/sys/net/ipv4/conf; PORT=%v; %s", client.Port, change)
		client.sh("ip neigh flush all")
		if !client.reaches(server) || !server.reaches(client) {
			t.Fatalf("after %q the VMs do not reach each other", change)
		}
		if a.followNews() || a.poll() || a.setup() {
			t.Errorf("%q counts as drift", change)
		}
	}
}

// Older FRR gives the routes of unnumbered BGP this next hop, and Linux refuses one that is the host's own.
func TestTheGatewaysAddressCanBeTheHostsNextHop(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	a, b := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2")
	h.sh("ip route add 198.51.100.0/24 via %v dev eth0 onlink", Gateway)
	if !a.reaches(b) {
		t.Error("the VMs do not reach each other")
	}
}

func TestAHostsIPsecPolicyLeavesTenantsAlone(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"fwd", "out"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 2)
			h := s.hosts[0]
			a, b, far := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2"), s.hosts[1].start(blue, "10.0.0.3")
			const policy = "ip xfrm policy add src 10.0.0.0/8 dst 10.0.0.0/8 dir %s tmpl src 192.0.2.9 dst 192.0.2.1 proto esp mode tunnel"
			if out := h.sh(policy+" || true", direction); strings.Contains(out, "not supported") {
				t.Log("this kernel has no IPsec, so no policy can be in the way")
			} else if out != "" {
				t.Fatal(out)
			}
			if !a.reaches(b) || !a.reaches(far) || !far.reaches(b) {
				t.Error("the VMs do not reach each other")
			}
		})
	}
}
