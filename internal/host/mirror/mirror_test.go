package mirror

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

var (
	here  = route.KeyOf(1, 1) // 10.0.0.1, in this host's block
	there = route.KeyOf(1, 3) // 10.0.0.3, in host 2's
)

// running returns a twin whose kernel has a wired VM.
func running() *twin {
	w := newTwin()
	w.assign(here, wire.Run, 7)
	w.kernel.Ports[7] = true
	w.mirror.SetPort(7, true)
	for _, step := range w.mirror.Plan(0) {
		w.kernel.do(step)
	}
	return w
}

func (w *twin) expect(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for _, step := range w.mirror.Plan(w.now) {
		w.kernel.do(step)
		got = append(got, step.String())
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the plan is %q, and not %q", got, want)
	}
}

func (w *twin) restart() {
	w.table.DropPrevious(func(route.Route) bool { return true }) // as a new agent does
	w.mirror = New(w.table)
	w.mirror.Adopt(w.kernel.read(), w.now)
}

func TestALeaverKeepsItsPortUntilThereIsARoute(t *testing.T) {
	w := running()
	w.assign(here, wire.Leave, 0)
	w.expect(t)
	w.set(here, route.Announced, 3)
	w.expect(t, "set exception 10.0.0.1/32 of tenant 1 via 192.0.0.3", "unwire perch-000000007 as 10.0.0.1 of tenant 1")
}

// An exception to the block's own host is left out, so it must come back before the block goes elsewhere.
func TestABlockThatThisHostLosesStaysCovered(t *testing.T) {
	w := running()
	w.set(route.KeyOf(1, 0), route.Announced, self)
	w.expect(t)
	u := w.update()
	u.Objects = append(u.Objects, route.ObjectsOf(nil, []route.Host{{ID: self, Seq: u.To, Addr: underlay(1)}, {ID: 6, Seq: u.To, Addr: underlay(6), Block: 1}})...)
	w.table.Apply(u)
	w.expect(t, "add peer 6 at 192.0.0.6", "set exception 10.0.0.0/32 of tenant 1 to drop", "set share 1 via 192.0.0.6")
}

func TestARefusedPortIsNotWiredAndIsTriedAgain(t *testing.T) {
	w := running()
	w.mirror.Refused(7, w.now)
	if w.expect(t); w.mirror.Wired()[7] {
		t.Error("the port counts as wired")
	}
	w.now += Retry
	w.expect(t, "wire perch-000000007 as 10.0.0.1 of tenant 1")
}

func TestARestartKeepsWhatIsOwedOnlyToTheSameHost(t *testing.T) {
	w := running()
	w.set(there, route.Announced, 3)
	w.expect(t, "set exception 10.0.0.3/32 of tenant 1 via 192.0.0.3")

	w.set(there, route.Owed, 3)
	w.restart()
	w.expect(t)
	w.set(there, route.Owed, 3) // a later placement, which no agent has seen announced
	w.expect(t, "set exception 10.0.0.3/32 of tenant 1 to drop")

	w.set(there, route.Announced, 3)
	w.expect(t, "set exception 10.0.0.3/32 of tenant 1 via 192.0.0.3")
	w.set(there, route.Owed, 4)
	w.restart()
	w.expect(t, "set exception 10.0.0.3/32 of tenant 1 to drop")
}

func TestAnOwedRouteIsNotKeptForEver(t *testing.T) {
	w := running()
	w.set(there, route.Announced, 3)
	w.expect(t, "set exception 10.0.0.3/32 of tenant 1 via 192.0.0.3")
	w.set(there, route.Owed, 3) // placed there anew while the agent was away, and its port never comes
	w.restart()
	w.expect(t)
	w.now += Trust
	w.expect(t, "set exception 10.0.0.3/32 of tenant 1 to drop")
}

// Bugs 1824 and 1825. The VM on host 3 is replaced by another, which that host never hears of.
func TestACutOffHostNeitherSendsNorGetsThePacketsOfAVMThatItHasNotAnnounced(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := running()
		w.set(there, route.Announced, 3)
		w.expect(t, "set exception 10.0.0.3/32 of tenant 1 via 192.0.0.3")
		w.set(there, route.Marker, 0)
		w.set(there, route.Owed, 3)
		w.table.SetUp(route.HostSet{0b110110})
		w.table.SetHeadless(route.HostSet{0b1000})
		if restarts {
			w.restart()
		}
		for _, step := range w.mirror.Plan(w.now) {
			w.kernel.do(step)
		}
		addr := netip.MustParseAddr("10.0.0.3")
		if w.kernel.takes(3, 1, addr) {
			t.Errorf("the stopped VM is heard (after a restart: %v)", restarts)
		}
		if w.kernel.Routes[Route{1, Exception, netip.PrefixFrom(addr, 32), underlay(3).Addr()}] {
			t.Errorf("the stopped VM gets packets (after a restart: %v)", restarts)
		}
	}
}

func TestAHostRelaysLongAfterATenantsLastVMHasLeft(t *testing.T) {
	w := running()
	w.assign(here, wire.Leave, 0)
	w.set(here, route.Announced, 2)
	closes := func(s Step) bool { return s.Op == CloseTenant || s.Op == DeleteRoute }
	for range 3 {
		w.now += 24 * time.Hour
		if steps := w.mirror.Plan(w.now); slices.ContainsFunc(steps, closes) {
			t.Fatalf("the plan is %v", steps)
		}
	}
}

func TestATenantThatCouldNotBeClosedIsClosedByTheNextPlan(t *testing.T) {
	w := running()
	w.assign(here, wire.Stop, 0)
	w.setTenant(route.Tenant{ID: 1})
	w.mirror.Plan(w.now) // of which the kernel does nothing
	w.mirror.Adopt(w.kernel.read(), w.now)
	if steps := w.mirror.Plan(w.now); !slices.Contains(steps, Step{Op: CloseTenant, Tenant: 1}) {
		t.Errorf("the plan is %v", steps)
	}
}

func TestAKernelShowsWhoWasUp(t *testing.T) {
	w := running()
	w.table.SetUp(route.HostSet{0b110110})
	w.expect(t, "note that host 3 owns share 3", "note that host 3 is cut off", "delete share 3")
	believed, headless := w.kernel.Believed()
	if up := slices.Collect(believed.All()); !slices.Equal(up, []route.HostID{2, 4, 5}) || headless.Len() > 0 {
		t.Errorf("up are %v, and %d are headless", up, headless.Len())
	}
}

func anyKeyOfFleet() route.Key {
	return route.KeyOf(1+rand.N[route.TenantID](300), rand.Uint32N(1<<16))
}

// largeFleet is as a host sees it that has 30 VMs of 30 tenants. All 4,000 hosts are up.
func largeFleet(routes int) (w *world, up route.HostSet) {
	const hosts, tenants, here = 4000, 300, 30
	w = &world{table: fib.New(self, 0), seq: 1}
	u := &wire.Update{To: 1, Snapshot: true}
	for id := range route.HostID(hosts) {
		u.Objects = append(u.Objects, route.Host{ID: id + 1, Seq: 1, Addr: underlay(int(id + 1)), Block: route.Share(id + 1)}.Object())
		up.Add(id + 1)
	}
	for id := range route.TenantID(tenants) {
		u.Objects = append(u.Objects, route.Tenant{ID: id + 1, Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/16"), ShareBits: 12}.Object())
	}
	for range routes {
		u.Routes.Add(route.Route{Key: anyKeyOfFleet(), Seq: 1, Host: 1 + rand.N[route.HostID](hosts)})
	}
	w.table.Apply(u)
	w.table.SetUp(up)
	for id := range route.TenantID(here) {
		w.assign(route.KeyOf(id+1, 1), wire.Run, route.Port(id+1))
	}

	return w, up
}

// A plan is made under the agent's lock, and verdicts come thick and fast when a fleet returns.
// The memory that a plan takes stands in for its time, which a busy machine would change.
func TestAVerdictOnOneHostDoesNotGoOverAllThatAreCutOff(t *testing.T) {
	w, _ := largeFleet(0)
	w.table.SetUp(route.HostSet{0b0110})
	m := New(w.table)
	m.Plan(0)
	w.table.SetUp(route.HostSet{0b1110})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	steps := m.Plan(0)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 2<<20 || len(steps) != 3 {
		t.Errorf("the plan took %d KiB, and has %d steps", took>>10, len(steps))
	}
}

// BenchmarkPlan is the time under the agent's lock, in an aged fleet.
func BenchmarkPlan(b *testing.B) {
	w, up := largeFleet(85_000)
	benchmarkPlan(b, w, up)
}

func BenchmarkPlanWithMostHostsCutOff(b *testing.B) {
	w, up := largeFleet(85_000)
	clear(up[2:])
	w.table.SetUp(up)
	benchmarkPlan(b, w, up)
}

func benchmarkPlan(b *testing.B, w *world, up route.HostSet) {
	m := New(w.table)
	for i, change := range []func(){
		func() { m = New(w.table) },
		func() { m.adopted = true },
		func() { up[1] ^= 1; w.table.SetUp(up) },
		func() { w.set(anyKeyOfFleet(), route.Announced, 1+rand.N[route.HostID](4000)) },
	} {
		b.Run([]string{"load", "compare", "verdict", "move"}[i], func(b *testing.B) {
			steps := 0
			for b.Loop() {
				change()
				steps += len(m.Plan(0))
			}
			b.ReportMetric(float64(steps)/float64(b.N), "steps/op")
		})
	}
}

func TestADeletedTenantsPortUncoversNothingAfterAPlanThatFailed(t *testing.T) {
	w := running()
	other := route.KeyOf(1, 5) // whose port keeps the tenant's table in use
	w.assign(other, wire.Run, 8)
	w.kernel.Ports[8] = true
	w.mirror.SetPort(8, true)
	for _, step := range w.mirror.Plan(w.now) {
		w.kernel.do(step)
	}
	w.assign(here, wire.Leave, 0)
	w.set(here, route.Announced, 3)
	w.kernel.do(w.mirror.Plan(w.now)[0]) // and the port is still wired
	w.mirror.Adopt(w.kernel.read(), w.now)

	u := w.update()
	u.Objects = append(u.Objects, route.ObjectsOf([]route.Tenant{{ID: 1, Seq: u.To}}, nil)...)
	w.table.Apply(u)
	for _, step := range w.mirror.Plan(w.now) {
		w.kernel.do(step)
		if got := w.kernel.resolve(1, tenants[0].Addr(here)); got.via.IsValid() {
			t.Fatalf("after %v, packets of the deleted tenant go to %v", step, got.via)
		}
	}
}

func TestTenantsTakeTurnsToHavePortsWired(t *testing.T) {
	const crowd, others = 900, 30
	w, _ := largeFleet(0)
	m := New(w.table)
	for port := range route.Port(others + crowd) {
		if m.SetPort(port+1, true); port >= others {
			w.assign(route.KeyOf(1, uint32(port)), wire.Run, port+1)
		}
	}
	wired := map[route.TenantID]int{}
	for more := true; more; more = m.Unfinished() {
		steps := slices.DeleteFunc(m.Plan(0), func(s Step) bool { return s.Op != Wire })
		for _, s := range steps {
			wired[s.Wiring.Tenant]++
		}
		if len(steps) == 0 || len(steps) > 32 || len(wired) != others {
			t.Fatalf("a plan wires %d ports, and %d tenants have one", len(steps), len(wired))
		}
	}
	if wired[1] != 1+crowd || len(m.Wired()) != others+crowd {
		t.Errorf("%d ports are wired: %v", len(m.Wired()), wired)
	}
}
