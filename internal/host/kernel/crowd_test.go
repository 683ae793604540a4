package kernel

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// crowd makes ports with no VMs behind them, and returns a step for each.
func (h *host) crowd(ports int) (steps []mirror.Step) {
	var script strings.Builder
	for i := range ports {
		h.lastPort++
		fmt.Fprintf(&script, "tuntap add %[1]s mode tap\nlink set %[1]s up\n", h.lastPort.Name())
		w := mirror.Wiring{Port: h.lastPort, Tenant: blue, Addr: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)})}
		steps = append(steps, mirror.Step{Op: mirror.Wire, Wiring: w})
	}
	h.sh("ip -batch - <<END\n%sEND", &script)
	return steps
}

func TestAMissingPortHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	const missing route.Port = 999
	steps := append([]mirror.Step{{Op: mirror.Wire, Wiring: mirror.Wiring{Port: missing, Tenant: red, Addr: ip("10.0.0.1")}}}, h.crowd(10)...)
	if refused, err := h.try(steps...); err != nil || len(refused) != 1 || refused[missing] == nil {
		t.Fatalf("%v, and refused %v", err, refused)
	}
	wirings := h.read().Wirings
	for _, s := range steps[1:] {
		if !wirings[s.Wiring] {
			t.Errorf("not whole: %v", s)
		}
	}
}

func scatteredVacancies(tenant route.TenantID, count int) (steps []mirror.Step) {
	for i := 0; i < 2*count; i += 2 {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 32)
		steps = append(steps, mirror.Step{Op: mirror.SetRoute, Route: mirror.Route{Tenant: tenant, Layer: mirror.Vacancy, Prefix: prefix}})
	}
	return steps
}

func TestOneTenantsHugeTableCostsAnotherNoPacketAndNoRoom(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a, b := s.hosts[0], s.hosts[1]
	client := a.start(blue, "10.0.0.1")
	client.losesNothing(b.start(blue, "10.0.0.2"), func() { a.apply(scatteredVacancies(red, 300_000)...) })
	if !client.reaches(b.start(blue, "10.0.0.4")) {
		t.Error("a route that came after the other tenant's does not work")
	}
}

// BenchmarkCrowd wires and unwires as many ports as a host may have. Run it with -benchtime 1x.
func BenchmarkCrowd(b *testing.B) {
	for b.Loop() {
		h := newSite(b, 1).hosts[0]
		steps := h.crowd(1000)
		timed(b, "ms/wire", 1, func(int) {
			for plan := range slices.Chunk(steps, 32) {
				h.apply(plan...)
			}
		})
		timed(b, "ms/read", 1, func(int) { h.read() })
		for i := range steps {
			steps[i].Op = mirror.Unwire
		}
		timed(b, "ms/unwire", 1, func(int) { h.apply(steps...) })
	}
}

func TestAVacancyHidesItsBlockAndNoException(t *testing.T) {
	s := newSite(t, 2)
	h, other := s.hosts[0], s.hosts[1]
	at := func(layer mirror.Layer, prefix string, via netip.Addr) mirror.Route {
		return mirror.Route{Tenant: blue, Layer: layer, Prefix: netip.MustParsePrefix(prefix), Via: via}
	}
	client, server := h.start(blue, "10.0.0.1"), other.start(blue, "10.0.0.17")
	atServer := server.tap("eth0")
	exception := at(mirror.Exception, "10.0.0.17/32", other.addr)
	run, one := at(mirror.Vacancy, "10.0.0.16/28", netip.Addr{}), at(mirror.Vacancy, "10.0.0.17/32", netip.Addr{})
	for _, c := range []struct {
		op     mirror.Op
		route  mirror.Route
		passes bool
	}{
		{mirror.SetRoute, at(mirror.Block, "10.0.0.16/28", other.addr), true},
		{mirror.SetRoute, run, true},
		{mirror.SetRoute, one, true},
		{mirror.DeleteRoute, exception, false},
		{mirror.DeleteRoute, one, false},
		{mirror.DeleteRoute, run, true},
	} {
		step := mirror.Step{Op: c.op, Route: c.route}
		h.apply(step)
		client.send(packet{from: client.Addr, to: server.Addr})
		atServer.expect(map[bool]int{true: 1}[c.passes], fmt.Sprintf("after %v, the VM", step))
		if h.read().Routes[c.route] != (c.op == mirror.SetRoute) {
			t.Errorf("%v is not read back", step)
		}
	}
}

// BenchmarkScatteredVacancies is a tenant that has left every other one of 1,200,000 addresses vacant. Run it with -benchtime 1x.
func BenchmarkScatteredVacancies(b *testing.B) {
	steps := scatteredVacancies(blue, 600_000)
	for b.Loop() {
		h := newSite(b, 1).hosts[0]
		timed(b, "ms/load", 1, func(int) { h.apply(steps...) })
		timed(b, "ms/read", 1, func(int) { h.read() })
	}
}

func TestPortsWaitForTheProgramOnlyUntilTheyAreWiredOrTheNextPoll(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	steps := h.crowd(2)
	wired, spare := steps[0].Wiring.Port, steps[1].Wiring.Port
	h.kernel.guarding = 2 * guardingPerPoll
	must(t, h.Do(func() error { return errors.Join(h.kernel.FollowPort(wired), h.kernel.FollowPort(spare)) }))
	h.apply(steps[0])
	if len(h.programsOn(wired.Name())) != 1 || len(h.programsOn(spare.Name())) != 0 {
		t.Error("the wired port waits, or the spare one holds changes up")
	}
	for range steps { // a slow machine may have time for only one
		if h.poll() {
			t.Error("a port that waits counts as drift")
		}
	}
	if len(h.programsOn(spare.Name())) != 1 {
		t.Error("the spare port never got the program")
	}
}

// Bug 622.
func TestWiringEndsWhenItsTimeIsUp(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	steps := h.crowd(2)
	h.kernel.WiringTime = time.Nanosecond
	refused, err := h.try(steps...)
	if err != nil || len(refused) != 1 || !errors.Is(refused[steps[1].Wiring.Port], ErrNoTime) || len(h.read().Wirings) != 1 {
		t.Errorf("%v, and refused %v", err, refused)
	}
}

// Bug 1481. Each look at a port waits for Linux's lock on all devices, and a restarted host follows no change until Setup is done.
func TestAfterARestartPortsWaitTheirTurnForTheNewProgram(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	client, server := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2")
	outdated := func() (n int) {
		must(t, h.Do(func() error {
			for _, p := range h.kernel.wired {
				if h.kernel.lacksProgram(p.device) {
					n++
				}
			}
			return nil
		}))
		return n
	}
	restartWithNoTime := func() {
		h.open()
		h.kernel.guarding = 2 * guardingPerPoll
		for _, ensure := range []func() (bool, error){h.kernel.ensureTunnel, h.kernel.ensurePorts} {
			must(t, h.Do(func() error { _, err := ensure(); return err }))
		}
	}
	restartWithNoTime()
	if n := outdated(); n != 2 || !client.reaches(server) {
		t.Errorf("%d ports of 2 were left for later, or they do not forward meanwhile", n)
	}
	h.poll()
	h.poll() // a slow machine may have time for only one
	if n := outdated(); n > 0 {
		t.Errorf("%d ports never got the program", n)
	}

	h.sh("ip link del %s", Tunnel) // so nothing says that all ports' programs read the same maps
	restartWithNoTime()
	if n := outdated(); n > 0 {
		t.Errorf("%d ports were left with a program that may read other maps", n)
	}
}

// Bug 451. Other changes wait meanwhile. With no netlink socket, the work cannot wait for Linux's locks on devices or on nftables.
func TestACrowdOfPortsIsUnwiredInAMoment(t *testing.T) {
	t.Parallel()
	const crowd, withDevices, firstDevice = 3000, 400, 1000
	h := newSite(t, 1).hosts[0]
	steps := h.crowd(withDevices) // enough to miss the deadline if Linux made each wait for a grace period
	h.apply(steps...)
	for i := range steps {
		steps[i].Op = mirror.Unwire
	}
	for i := withDevices; i < crowd; i++ {
		w := mirror.Wiring{Port: route.Port(i + 1), Tenant: blue, Addr: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)})}
		must(t, h.Do(func() error { return h.kernel.enter(wiredPort{Wiring: w, device: int32(firstDevice + i)}) }))
		steps = append(steps, mirror.Step{Op: mirror.Unwire, Wiring: w})
	}
	must(t, errors.Join(h.kernel.routing.Close(), h.kernel.filter.Close()))
	var began, ended unix.Timespec
	deadline := time.Now().Add(convergence)
	must(t, h.Do(func() error { // which keeps to one thread
		untimed := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &began)
		_, err := h.kernel.Apply(steps)
		return errors.Join(untimed, err, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ended))
	}))
	if late := time.Since(deadline); late > 0 {
		t.Errorf("the last port was unwired %v late", late)
	}
	took, left := time.Duration(ended.Nano()-began.Nano()), len(h.counters().Ports)
	t.Logf("%d ports took %v of processor time", crowd, took)
	if took > time.Second || left > 0 {
		t.Errorf("that is too long, or %d ports are left", left)
	}
}
