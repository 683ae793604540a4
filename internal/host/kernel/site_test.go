package kernel

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/harness/lab/labtest"
	"github.com/kestrel-mobile/perch/harness/lab/netns"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestMain(m *testing.M) { labtest.Isolated(m) }

const blue, red route.TenantID = 1, 2

var ip = netip.MustParseAddr

// machine is a network namespace.
type machine struct {
	*netns.Namespace
	t testing.TB
}

func newMachine(t testing.TB) machine {
	labtest.Need(t, "ip", "iproute2")
	labtest.Need(t, "nft", "nftables")
	n, err := netns.New()
	must(t, err)
	t.Cleanup(func() { n.Close() })
	m := machine{n, t}
	// A new namespace inherits these from the machine.
	m.sh("ip link set lo up; cd /proc/sys/net/ipv4/conf; for f in all/rp_filter all/arp_filter all/arp_ignore all/forwarding; do echo 0 >$f; done")
	return m
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (m machine) sh(format string, args ...any) string {
	m.t.Helper()
	var out []byte
	script := fmt.Sprintf(format, args...)
	if err := m.Do(func() (err error) { out, err = exec.Command("sh", "-ec", script).CombinedOutput(); return err }); err != nil {
		m.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// cable joins a device of m to eth0 of another machine.
func (m machine) cable(device string, to machine, mac string) {
	m.t.Helper()
	// The index is not that of the other end, or Linux would take a second to notice the carrier.
	m.sh("ip link add %s type veth peer name eth0 index 999 address %s netns /proc/$PPID/fd/%d; ip link set %[1]s up", device, mac, to.Fd())
	to.sh("ip link set eth0 up")
}

// site is some hosts on one switch, which is also their router.
type site struct {
	underlay machine
	hosts    []*host
	lastPort route.Port
}

var router = ip("192.0.2.254")

func newSite(t testing.TB, hosts int) *site { return newSiteOf(t, hosts, func(*host) {}) }

// limitRights has the host's next agent run with only the capabilities of its unit.
func (h *host) limitRights() {
	dir := h.t.TempDir()
	must(h.t, unix.Mount("bpf", dir, "bpf", 0, ""))
	h.t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	h.pins = pins(dir)
}

// newSiteOf calls prepare for each host before its agent starts.
func newSiteOf(t testing.TB, hosts int, prepare func(*host)) *site {
	s := &site{underlay: newMachine(t)}
	s.underlay.sh("ip link add switch type bridge mcast_snooping 0; ip addr add %v/24 dev switch; ip link set switch up", router)
	if err := s.underlay.Do(func() error { return Check(Config{Listen: netip.AddrPortFrom(router, 4790)}) }); err != nil {
		if errors.Is(err, errUserNamespace) || errors.Is(err, errNoBPF) {
			labtest.CannotRun(t, err)
		}
		t.Fatal(err)
	}
	var steps []mirror.Step
	for i := 1; i <= hosts; i++ {
		h := s.newHost(i)
		prepare(h)
		h.open()
		h.setup()
		s.hosts = append(s.hosts, h)
		steps = append(steps, mirror.Step{Op: mirror.AddPeer, Peer: mirror.Peer{Addr: h.addr, ID: route.HostID(i)}})
	}
	for i, h := range s.hosts {
		h.apply(steps[:i]...)
		h.apply(steps[i+1:]...)
	}
	return s
}

type host struct {
	machine
	*site
	addr   netip.Addr
	kernel *Kernel
	log    bytes.Buffer
	pins   pins // if set, the agent has only the capabilities of its unit
}

// newHost returns a host that has nothing of ours yet.
func (s *site) newHost(i int) *host {
	h := &host{machine: newMachine(s.underlay.t), site: s, addr: netip.AddrFrom4([4]byte{192, 0, 2, byte(i)})}
	s.underlay.cable(fmt.Sprint("to", i), h.machine, fmt.Sprintf("0a:00:00:00:00:%02x", i))
	s.underlay.sh("ip link set to%d master switch", i)
	h.sh("ip addr add %v/24 dev eth0; ip route add default via %v", h.addr, router)
	return h
}

func (h *host) config() Config {
	return Config{Listen: netip.AddrPortFrom(h.addr, 4790), Logger: slog.New(slog.NewTextHandler(&h.log, nil)), pins: h.pins}
}

// open starts the host's agent, or starts it again.
func (h *host) open() {
	if h.kernel == nil {
		h.t.Cleanup(func() { h.kernel.Close() })
	} else {
		must(h.t, h.kernel.Close())
	}
	must(h.t, h.asAgent(func() (err error) { h.kernel, err = Open(h.config()); return err }))
}

func (h *host) setup() (changed bool) {
	h.t.Helper()
	must(h.t, h.asAgent(func() (err error) { changed, err = h.kernel.Setup(); return err }))
	for p := range h.kernel.postponed { // on a slow machine
		h.followPort(p)
	}
	return changed
}

func (h *host) read() (state *mirror.State) {
	h.t.Helper()
	must(h.t, h.asAgent(func() (err error) { state, err = h.kernel.Read(); return err }))
	return state
}

func (h *host) poll() (drift bool) {
	h.t.Helper()
	must(h.t, h.asAgent(func() (err error) { drift, err = h.kernel.Poll(); return err }))
	return drift
}

// followPort is never postponed, however slow the machine is.
func (h *host) followPort(p route.Port) {
	h.t.Helper()
	h.kernel.guarding = 0
	must(h.t, h.asAgent(func() error { return h.kernel.FollowPort(p) }))
}

func (h *host) try(steps ...mirror.Step) (refused map[route.Port]error, err error) {
	err = h.asAgent(func() (err error) {
		h.kernel.Prepare(steps)
		refused, err = h.kernel.Apply(steps)
		return err
	})
	return refused, err
}

// asAgent calls f in the host's namespace. Capabilities belong to a thread, and Do keeps to one.
func (h *host) asAgent(f func() error) error {
	return h.Do(func() error {
		if h.pins == "" {
			return f()
		}
		header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
		var all [2]unix.CapUserData
		must(h.t, unix.Capget(header, &all[0]))
		few := all
		few[0].Effective, few[1].Effective = 1<<unix.CAP_NET_ADMIN, 1<<(unix.CAP_BPF-32)
		return errors.Join(unix.Capset(header, &few[0]), f(), unix.Capset(header, &all[0]))
	})
}

func (h *host) apply(steps ...mirror.Step) {
	h.t.Helper()
	if refused, err := h.try(steps...); err != nil || len(refused) > 0 {
		h.t.Fatalf("%v, and refused %v", err, refused)
	}
}

// point sets an exception. With no host, it drops.
func (h *host) point(tenant route.TenantID, addr netip.Addr, to *host) {
	h.t.Helper()
	r := mirror.Route{Tenant: tenant, Layer: mirror.Exception, Prefix: netip.PrefixFrom(addr, 32)}
	if to != nil {
		r.Via = to.addr
	}
	h.apply(mirror.Step{Op: mirror.SetRoute, Route: r}, mirror.Step{Op: mirror.OpenTenant, Tenant: tenant})
}

// everything is all that can be seen of a host's networking, less what changes by itself.
func (h *host) everything() string {
	return h.sh(`ip -4 route show table all; ip -4 rule; ip -4 addr; ip -d link | grep -v inet6; ip neigh show nud permanent; nft -s list ruleset
		grep -r . /proc/sys/net/ipv4/conf/all /proc/sys/net/ipv4/conf/default /proc/sys/net/ipv4/conf/eth0`)
}

type vm struct {
	machine
	mirror.Wiring
}

// plug makes a VM and its port, and wires nothing.
func (h *host) plug(tenant route.TenantID, addr string) *vm {
	h.lastPort++
	v := &vm{newMachine(h.t), mirror.Wiring{Port: h.lastPort, Tenant: tenant, Addr: ip(addr), MAC: route.MAC(h.lastPort.MAC())}}
	h.cable(v.Port.Name(), v.machine, v.Port.MAC().String())
	v.sh("ip link set eth0 mtu 1464; ip addr add %s/32 dev eth0; ip route add default via %v dev eth0 onlink", addr, Gateway)
	return v
}

// start makes a VM that every host has a route to.
func (h *host) start(tenant route.TenantID, addr string) *vm {
	h.t.Helper()
	v := h.plug(tenant, addr)
	h.point(tenant, v.Addr, nil)
	h.apply(mirror.Step{Op: mirror.Wire, Wiring: v.Wiring})
	for _, other := range h.hosts {
		if other != h {
			other.point(tenant, v.Addr, h)
		}
	}
	return v
}

func mustContain(t testing.TB, text string, words ...string) {
	t.Helper()
	for _, word := range words {
		if !strings.Contains(text, word) {
			t.Errorf("want %q in:\n%s", word, text)
		}
	}
}
