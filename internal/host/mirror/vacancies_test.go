package mirror

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

const (
	wideID    route.TenantID = 4
	widePort  route.Port     = 9
	shortPlan                = 5000 // steps
)

// A wide is a running twin with one more tenant, and a kernel that is quick to ask about that one.
type wide struct {
	*twin
	t      *testing.T
	tenant route.Tenant
	routes map[name]netip.Addr
}

func newWide(t *testing.T, cidr string, shareBits uint8) *wide {
	w := &wide{twin: running(), t: t, routes: map[name]netip.Addr{}}
	u := w.update()
	w.tenant = route.Tenant{ID: wideID, Seq: u.To, CIDR: netip.MustParsePrefix(cidr), ShareBits: shareBits}
	u.Objects = append(u.Objects, w.tenant.Object())
	w.table.Apply(u)
	w.kernel.Ports[widePort] = true
	w.mirror.SetPort(widePort, true)
	return w
}

func (w *wide) setRun(state route.State, first, count, stride uint32) {
	u := w.update()
	for i := range count {
		u.Routes.Add(route.Route{Key: route.KeyOf(wideID, first+i*stride), Seq: u.To, State: state})
	}
	w.table.Apply(u)
}

func (w *wide) resolve(offset uint32) netip.Addr {
	for bits := 32; bits >= w.tenant.CIDR.Bits(); bits-- {
		first := netip.PrefixFrom(w.tenant.Addr(route.KeyOf(wideID, offset)), bits).Masked().Addr()
		for layer := int(Exception); layer >= 0; layer-- {
			if via, ok := w.routes[nameOf(Layer(layer), first, bits)]; ok {
				return via
			}
		}
	}
	return w.kernel.Shares[w.kernel.Layouts[wideID].Share(w.tenant.Addr(route.KeyOf(wideID, offset)))]
}

func (w *wide) want(offset uint32) netip.Addr {
	if d := w.table.Forward(wideID, w.tenant.Addr(route.KeyOf(wideID, offset))); d.Result == probe.Forwarded {
		return d.Addr.Addr()
	}
	return netip.Addr{}
}

func (w *wide) mustBeRight() {
	w.t.Helper()
	for offset := range min(w.tenant.Size(), 1<<16) {
		if got := w.resolve(offset); got != w.want(offset) {
			w.t.Fatalf("offset %d goes to %v, and not to %v", offset, got, w.want(offset))
		}
	}
}

// plan does one, which must be short, and must not let a packet reach a table that is not right.
func (w *wide) plan(afterEach func()) {
	w.t.Helper()
	steps := w.mirror.Plan(w.now)
	if len(steps) > shortPlan {
		w.t.Fatalf("other changes wait for %d steps", len(steps))
	}
	for _, s := range steps {
		switch n := s.Route.Prefix; {
		case s.Route.Tenant == wideID && s.Op == SetRoute:
			w.routes[nameOf(s.Route.Layer, n.Addr(), n.Bits())] = s.Route.Via
		case s.Route.Tenant == wideID:
			delete(w.routes, nameOf(s.Route.Layer, n.Addr(), n.Bits()))
		case s.Op == OpenTenant && s.Tenant == wideID, s.Op == Wire && s.Wiring.Tenant == wideID:
			w.kernel.do(s)
			w.mustBeRight()
		default:
			w.kernel.do(s)
		}
		afterEach()
	}
}

// settle plans until nothing is left, and requires that each plan has another tenant's move.
func (w *wide) settle() {
	w.t.Helper()
	for i, more := 0, true; more; i, more = i+1, w.mirror.Unfinished() {
		to := 3 + i%2
		w.set(there, route.Announced, route.HostID(to))
		if w.plan(func() {}); w.kernel.resolve(1, tenants[0].Addr(there)).via != underlay(to).Addr() || i > 100 {
			w.t.Fatalf("plan %d lacks the move, or there is no end", i)
		}
	}
}

func (w *wide) restart() {
	state := w.kernel.read()
	for n, via := range w.routes {
		state.Routes[n.route(wideID, via)] = true
	}
	w.mirror = New(w.table)
	w.mirror.Adopt(state, w.now)
}

func TestARunOfVacantAddressesIsFewRoutes(t *testing.T) {
	w := newWide(t, "10.0.0.0/8", 12)
	w.setRun(route.Vacant, 5000, 60_000, 1)
	w.assign(route.KeyOf(wideID, 1), wire.Run, widePort)
	if w.plan(func() {}); !w.mirror.Wired()[widePort] || len(w.routes) > 300 {
		t.Errorf("wired: %v, with %d routes", w.mirror.Wired(), len(w.routes))
	}
}

func TestScatteredVacantAddressesHoldUpNoOtherTenant(t *testing.T) { comeAndGo(t, route.Vacant) }

func TestManyMarkersHoldUpNoOtherTenant(t *testing.T) { comeAndGo(t, route.Marker) }

// comeAndGo has a tenant with many addresses in some state come to the host, and leave it.
func comeAndGo(t *testing.T, state route.State) {
	w, vm := newWide(t, "10.0.0.0/16", 3), route.KeyOf(wideID, 1)
	w.setRun(state, 2, 20_000, 2)
	open := func() {
		t.Helper()
		w.assign(vm, wire.Run, widePort)
		if w.settle(); !w.mirror.Wired()[widePort] || !w.kernel.Tenants[wideID] {
			t.Fatal("the tenant is not opened")
		}
		if _, routes, _ := w.mirror.Size(); routes != len(w.routes)+len(w.kernel.Routes)+len(w.kernel.Shares) {
			t.Errorf("the mirror counts %d routes of %d", routes, len(w.routes)+len(w.kernel.Routes)+len(w.kernel.Shares))
		}
	}
	beginToClose := func() {
		w.assign(vm, wire.Stop, 0)
		w.setTenant(route.Tenant{ID: wideID})
		if w.plan(func() {}); w.kernel.Tenants[wideID] || len(w.routes) == 0 {
			t.Fatalf("the tenant is open, or has lost all its %d routes at once", len(w.routes))
		}
	}

	w.assign(vm, wire.Run, widePort)
	if w.plan(func() {}); w.mirror.Wired()[widePort] {
		t.Fatal("the VM counts as wired while its table is being filled")
	}
	w.setRun(route.Removed, 2, 100, 400) // both where it has been filled, and where it has not
	w.plan(func() {})
	w.restart()
	open()

	w.restart()
	if len(w.mirror.Plan(w.now)) > 0 || w.mirror.Unfinished() {
		t.Error("a restart changes a kernel that is right")
	}

	beginToClose()
	w.setTenant(w.tenant) // as a restore brings it back
	w.setRun(state, 2, 20_000, 2)
	w.setRun(route.Removed, 4, 100, 400) // of which the mirror takes no note, as the tenant is closed
	w.plan(func() {})
	open()

	beginToClose()
	w.restart()
	if w.settle(); len(w.routes) > 0 {
		t.Errorf("%d routes are left", len(w.routes))
	}
}

// A kernel that lost only the tenant's rule still has its ports, and so cannot be filled in parts.
func TestATableThatAPortReachesGetsAllItsVacanciesAtOnce(t *testing.T) {
	w := newWide(t, "10.0.0.0/16", 3)
	w.assign(route.KeyOf(wideID, 1), wire.Run, widePort)
	w.settle()
	w.setRun(route.Vacant, 2, 20_000, 2)
	delete(w.kernel.Tenants, wideID)
	w.restart()
	if steps := w.mirror.Plan(w.now); len(steps) < 20_000 || w.mirror.Unfinished() {
		t.Errorf("the plan has %d steps", len(steps))
	}
}

// A host that was cut off hears of them all at once, and cannot close a tenant whose VMs run.
func TestAnOpenTenantsNewVacanciesHoldUpNoOtherTenant(t *testing.T) {
	w := newWide(t, "10.0.0.0/16", 3)
	w.assign(route.KeyOf(wideID, 1), wire.Run, widePort)
	w.settle()
	w.setRun(route.Vacant, 2, 20_000, 2)
	knownbug.Expect(t, knownbug.Bug{ID: "261", Failure: "other changes wait for"}, func() error {
		if steps := w.mirror.Plan(w.now); len(steps) > shortPlan {
			return fmt.Errorf("other changes wait for %d steps", len(steps))
		}
		return nil
	})
}

func TestNoStepUncoversAVacantAddressAsRunsJoinAndSplit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for cidr, shareBits := range map[string]uint8{"10.0.0.0/22": 1, "10.0.4.0/23": 3, "10.0.0.192/26": 2, "10.0.0.8/29": 4} {
		w := newWide(t, cidr, shareBits)
		w.assign(route.KeyOf(wideID, 0), wire.Run, widePort)
		w.settle()
		size := w.tenant.Size()
		for range 30 {
			var old, wanted []netip.Addr
			first := random.Uint32N(size)
			w.setRun(route.Vacant, first, 1+random.Uint32N(size-first), 1)
			w.setRun(route.Removed, random.Uint32N(size), 1, 1)
			w.set(route.KeyOf(wideID, random.Uint32N(size)), route.Announced, 2+route.HostID(random.IntN(3)))
			for offset := range size {
				old, wanted = append(old, w.resolve(offset)), append(wanted, w.want(offset))
			}
			w.plan(func() {
				for offset := range size {
					if got := w.resolve(offset); got != old[offset] && got != wanted[offset] && (got.IsValid() || old[offset] == wanted[offset]) {
						t.Fatalf("offset %d of %s goes from %v to %v by way of %v", offset, cidr, old[offset], wanted[offset], got)
					}
				}
			})
			w.mustBeRight()
		}
	}
}

func TestARestartDoesNotTakeAVacantAddressForOneThatWasAnnounced(t *testing.T) {
	w := running()
	w.set(there, route.Vacant, 0)
	w.expect(t, "set vacancy 10.0.0.3/32 of tenant 1 to drop")
	w.set(there, route.Owed, 2) // the block's own host
	w.restart()
	w.expect(t, "set exception 10.0.0.3/32 of tenant 1 to drop", "delete vacancy 10.0.0.3/32 of tenant 1")
}
