package mirror

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/fib"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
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
	u.Hosts = []route.Host{{ID: self, Seq: u.To, Addr: underlay(1)}, {ID: 6, Seq: u.To, Addr: underlay(6), Block: 1}}
	w.table.Apply(u)
	w.expect(t, "add peer 6 at 192.0.0.6", "set exception 10.0.0.0/32 of tenant 1 to drop", "set block 10.0.0.0/31 of tenant 1 via 192.0.0.6")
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

func TestATenantThatCouldNotBeClosedDoesNotLingerAgain(t *testing.T) {
	w := running()
	w.assign(here, wire.Stop, 0)
	w.now += Linger
	w.mirror.Plan(w.now) // of which the kernel does nothing
	w.mirror.Adopt(w.kernel.read(), w.now)
	if steps := w.mirror.Plan(w.now); !slices.Contains(steps, Step{Op: CloseTenant, Tenant: 1}) {
		t.Errorf("the plan is %v", steps)
	}
}

func TestAKernelShowsWhoWasUp(t *testing.T) {
	w := running()
	w.table.SetUp(route.HostSet{0b110110})
	w.expect(t, "note that host 3 runs 10.0.0.4/31 of tenant 1", "note that host 3 is cut off", "delete block 10.0.0.4/31 of tenant 1")
	if up := slices.Collect(w.kernel.Up().All()); !slices.Equal(up, []route.HostID{2, 4, 5}) {
		t.Errorf("up are %v", up)
	}
}

// BenchmarkPlan is the time under the agent's lock, on a host that has 30 VMs
// of 30 tenants, in an aged fleet of 4,000.
func BenchmarkPlan(b *testing.B) {
	const hosts, routes, tenants, here = 4000, 85_000, 300, 30
	anyKey := func() route.Key { return route.KeyOf(1+rand.N[route.TenantID](tenants), rand.Uint32N(1<<16)) }
	w := &world{table: fib.New(self, 0), seq: 1}
	u := &wire.Update{To: 1, Snapshot: true}
	var up route.HostSet
	for id := range route.HostID(hosts) {
		u.Hosts = append(u.Hosts, route.Host{ID: id + 1, Seq: 1, Addr: underlay(int(id + 1)), Block: route.Share(id + 1)})
		up.Add(id + 1)
	}
	for id := range route.TenantID(tenants) {
		u.Tenants = append(u.Tenants, route.Tenant{ID: id + 1, Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/16"), ShareBits: 12})
	}
	for range routes {
		u.Routes.Add(route.Route{Key: anyKey(), Seq: 1, Host: 1 + rand.N[route.HostID](hosts)})
	}
	w.table.Apply(u)
	w.table.SetUp(up)
	for id := range route.TenantID(here) {
		w.assign(route.KeyOf(id+1, 1), wire.Run, route.Port(id+1))
	}

	m := New(w.table)
	for i, change := range []func(){
		func() { m = New(w.table) },
		func() { m.adopted = true },
		func() { up[1] ^= 1; w.table.SetUp(up) },
		func() { w.set(anyKey(), route.Announced, 1+rand.N[route.HostID](hosts)) },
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
