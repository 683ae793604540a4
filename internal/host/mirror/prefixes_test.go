package mirror

import (
	"maps"
	"math"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

var (
	nested = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("100.64.0.0/16"), netip.MustParsePrefix("100.64.0.1/32"),
		netip.MustParsePrefix("::/0"), netip.MustParsePrefix("2001:db8::/32")}
	// outside has an address for each of those to be the longest match of, and two that none may match.
	outside = []netip.Addr{netip.MustParseAddr("8.8.8.8"), netip.MustParseAddr("100.64.0.2"), netip.MustParseAddr("100.64.0.1"),
		netip.MustParseAddr("2001:db9::1"), netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("169.254.0.1")}
)

func objectOf(p route.Prefix, seq route.Seq) route.Object {
	o := p.Object()
	o.Seq = seq
	return o
}

func (w *world) putPrefixes(prefixes ...route.Prefix) {
	u := w.update()
	for _, p := range prefixes {
		u.Objects = append(u.Objects, objectOf(p, u.To))
	}
	w.table.Apply(u)
}

// changePrefix sets or deletes a few of one tenant's at once.
func (w *world) changePrefix(t *rapid.T) { w.putPrefixes(anyPrefixes(t)...) }

// hearPrefixes has another host say which lead here.
func (w *world) hearPrefixes(t *rapid.T) {
	m := &wire.HostedPrefixes{AsOf: w.seq, Last: math.MaxUint64}
	for _, p := range anyPrefixes(t) {
		if p.Body != "" {
			m.Prefixes = append(m.Prefixes, route.HostedPrefix{Prefix: p, There: rapid.Uint64Range(1, 3).Draw(t, "there")})
		}
	}
	w.table.HearHosted(m)
}

// routing returns that of an address's longest match.
func (w *world) routing(id route.TenantID, addr netip.Addr) (fib.Routing, bool) {
	if tenant, known := w.table.Tenant(id); known && route.MayMatchPrefix(tenant, w.table.IPv6(id), addr) {
		for _, cidr := range slices.Backward(nested) {
			if r, ok := w.table.Routing(id, cidr); ok && cidr.Contains(addr) {
				return r, true
			}
		}
	}
	return fib.Routing{}, false
}

func anyPrefixes(t *rapid.T) []route.Prefix {
	tenant := rapid.SampledFrom(tenants).Draw(t, "tenant")
	vm := rapid.Map(rapid.Uint32Range(0, min(tenant.Size()-1, 3)), func(offset uint32) route.Key { return route.KeyOf(tenant.ID, offset) })
	var prefixes []route.Prefix
	for _, cidr := range rapid.SliceOfNDistinct(rapid.SampledFrom(nested), 1, 3, rapid.ID).Draw(t, "prefixes") {
		p := route.NewPrefix(tenant.ID, cidr)
		if rapid.IntRange(0, 3).Draw(t, "kept") > 0 {
			vms := rapid.SliceOfNDistinct(vm, 0, 2, rapid.ID).Draw(t, "VMs")
			members := rapid.IntRange(0, len(vms)).Draw(t, "members")
			p = p.With(vms[:members], vms[members:])
		}
		prefixes = append(prefixes, p)
	}
	return prefixes
}

// somePrefixes returns those that a snapshot keeps.
func (w *world) somePrefixes(t *rapid.T, seq route.Seq) (objects []route.Object) {
	for _, tenant := range tenants {
		for p := range w.table.Prefixes(tenant.ID) {
			if rapid.Bool().Draw(t, "kept") {
				objects = append(objects, objectOf(p, seq))
			}
		}
	}
	return objects
}

// watchPrefixes returns a check for after each step. An address must lead to its old group or its new one, and that
// group must exist. And once a VM is wired, the kernel must have the last word on what it gets and may send.
func (w *twin) watchPrefixes() func(*rapid.T, []Step) {
	before := w.kernel.Clone()
	return func(t *rapid.T, done []Step) {
		last := done[len(done)-1]
		if last.Op == Wire {
			w.checkPrefixesOf(t, tenants[last.Wiring.Tenant-1])
		}
		for _, tenant := range tenants {
			for _, addr := range outside {
				old, had := before.Match(tenant.ID, addr)
				got, has := w.kernel.Match(tenant.ID, addr)
				r, wanted := w.routing(tenant.ID, addr)
				isOld := has == had && (!has || got == old)
				isNew := has == (wanted && w.hadVM[tenant.ID]) && (!has || got == groupOf(tenant.ID, r) && w.kernel.Groups[got] != nil)
				if !isOld && !isNew || isOld && has && before.Groups[old] != nil && w.kernel.Groups[old] == nil {
					t.Fatalf("%v of tenant %d leads to %x after %v", addr, tenant.ID, got, done)
				}
			}
		}
	}
}

func (w *twin) checkPrefixes(t *rapid.T) {
	used := map[Group]bool{}
	for id, target := range w.kernel.Prefixes {
		if _, exists := w.table.Routing(id.Tenant, id.CIDR); !exists || !w.kernel.Tenants[id.Tenant] {
			t.Fatalf("the prefix %v is left over", id.CIDR)
		}
		used[target.Group] = true
	}
	if len(used) != len(w.kernel.Groups) || len(used) != len(w.mirror.groups) || len(used) == 0 && len(w.mirror.members) > 0 {
		t.Fatalf("the prefixes use %v, and the kernel has %v", used, w.kernel.Groups)
	}
	for s := range w.kernel.Senders {
		if !used[s.Group] {
			t.Fatalf("the sender %x is left over", s)
		}
	}
	for _, tenant := range tenants {
		if w.kernel.Tenants[tenant.ID] {
			w.checkPrefixesOf(t, tenant)
		}
	}
}

// checkPrefixesOf compares every slot and every sender with the table's own answer.
func (w *twin) checkPrefixesOf(t *rapid.T, tenant route.Tenant) {
	addrOf := func(k route.Key) (addr [4]byte) {
		if k != 0 {
			addr = tenant.Addr(k).As4()
		}
		return addr
	}
	for _, addr := range outside {
		p, _ := w.table.Match(tenant.ID, addr)
		_, wanted := w.routing(tenant.ID, addr)
		group, has := w.kernel.Match(tenant.ID, addr)
		if has != wanted {
			t.Fatalf("%v of tenant %d is in a prefix: %v", addr, tenant.ID, has)
		} else if !has {
			continue
		}
		for slot, got := range w.kernel.Groups[group] {
			want := fib.Choice{
				Sent:     w.table.ForwardFlow(tenant.ID, addr, route.Slot(slot)).Member,
				Received: w.table.ReceiveFlow(tenant.ID, addr, route.Slot(slot), 0, false).Member,
			}
			if got.Sent != addrOf(want.Sent) || got.Received != addrOf(want.Received) {
				t.Fatalf("slot %d of %v has %v, and not %v", slot, p.CIDR(), got, want)
			}
		}
		want := map[Sender]bool{}
		neighbours := w.table.Neighbours()
		for k := range p.VMs() {
			if w.table.MaySend(k, addr) {
				want[Sender{Group: group, VM: addrOf(k)}] = true
			}
			_, at := w.table.Senders(tenant, k)
			if n := neighbour(neighbours, at); n.CutOff && !n.Unstarted && w.kernel.Groups[group].sendTo(addrOf(k)) {
				want[Sender{Group: group, VM: addrOf(k), Host: AnyCutOffHost}] = true
			}
			if n := neighbour(neighbours, at); n.CutOff && !n.Unstarted {
				want[Sender{Group: group, Host: at}] = true
			}
		}
		got := maps.Clone(w.kernel.Senders)
		maps.DeleteFunc(got, func(s Sender, _ bool) bool { return s.Group != group })
		if !maps.Equal(got, want) {
			t.Fatalf("%v may be sent from by %v, and not %v", addr, got, want)
		}
	}
}

func (w *twin) tamperWithPrefixes(t *rapid.T) {
	stray := Group{Tenant: 1, Digest: [8]byte{1}}
	switch rapid.IntRange(0, 3).Draw(t, "harm") {
	case 0:
		clear(w.kernel.Prefixes)
	case 1:
		clear(w.kernel.Groups)
		clear(w.kernel.Senders)
	case 2:
		for group := range w.kernel.Groups {
			w.kernel.Groups[group] = &Slots{{Sent: [4]byte{10, 0, 0, 9}}}
			w.kernel.Senders[Sender{Group: group, VM: [4]byte{10, 0, 0, 9}}] = true
		}
	case 3:
		w.kernel.Groups[stray] = new(Slots)
		w.kernel.Senders[Sender{Group: stray, Host: 2}] = true
		w.kernel.Prefixes[PrefixName{1, nested[1]}] = Target{Group: stray}
	}
}

// manyPrefixes gives tenant 1 a VM here, and so many prefixes. members returns those of the nth.
func manyPrefixes(w *world, count int, members func(n int) []route.Key) *Mirror {
	w.assign(route.KeyOf(1, 0), wire.Run, 1)
	var prefixes []route.Prefix
	for n := range count {
		p := route.NewPrefix(1, netip.PrefixFrom(netip.AddrFrom4([4]byte{100, byte(n >> 8), byte(n), 0}), 24))
		prefixes = append(prefixes, p.With(members(n), nil))
	}
	w.putPrefixes(prefixes...)
	return New(w.table)
}

func TestAMembersMoveOrDeathCostsFewWrites(t *testing.T) {
	w, mover, other := newWorld(), route.KeyOf(1, 2), route.KeyOf(1, 4) // on hosts 2 and 3
	m := manyPrefixes(w, 10_000, func(int) []route.Key { return []route.Key{mover, other} })
	m.Plan(0)
	aboutPrefixes := func() []Step { return slices.DeleteFunc(m.Plan(0), func(s Step) bool { return s.Prefix == nil }) }
	w.set(mover, route.Announced, 4)
	if steps := aboutPrefixes(); len(steps) > 0 {
		t.Errorf("a move takes %v", steps)
	}
	w.table.SetUp(route.HostSet{0xff &^ (1 << 4)})
	if steps := aboutPrefixes(); len(steps) != 2 || steps[0].Op != AddSender || steps[1].Op != SetGroup {
		t.Errorf("a death takes %d steps", len(steps))
	}
}

// slotsWith counts the slots of the kernel's one group by their two VMs.
func (w *twin) slotsWith(sent, received route.Key) (count int) {
	for _, slots := range w.kernel.Groups {
		for _, slot := range slots {
			if slot.Sent == tenants[0].Addr(sent).As4() && slot.Received == tenants[0].Addr(received).As4() {
				count++
			}
		}
	}
	return count
}

func (w *twin) apply() {
	for _, s := range w.mirror.Plan(w.now) {
		w.kernel.do(s)
	}
}

func (w *twin) plug(port route.Port) {
	w.kernel.Ports[port] = true
	w.mirror.SetPort(port, true)
}

func TestAMemberWhosePortIsLateTakesNoPacketOfAnothers(t *testing.T) {
	w, ready, late := newTwin(), route.KeyOf(1, 0), route.KeyOf(1, 4)
	w.plug(1)
	w.assign(ready, wire.Run, 1)
	w.putPrefixes(route.NewPrefix(1, nested[1]).With([]route.Key{ready, late}, nil))
	w.assign(late, wire.Run, 2)
	w.set(late, route.Owed, self)
	w.apply()
	if w.slotsWith(late, ready) != route.Slots/2 {
		t.Errorf("while the port is missing, the groups are %v", w.kernel.Groups)
	}
	w.plug(2)
	w.apply()
	if w.slotsWith(late, late) != route.Slots/2 {
		t.Errorf("once the port is there, the groups are %v", w.kernel.Groups)
	}
}

func TestARestartKeepsTheSlotsOfAMemberWhoseRouteIsKept(t *testing.T) {
	w, moved, other := newTwin(), route.KeyOf(1, 2), route.KeyOf(1, 4)
	w.assign(route.KeyOf(1, 0), wire.Run, 1)
	w.putPrefixes(route.NewPrefix(1, nested[1]).With([]route.Key{moved, other}, nil))
	w.set(moved, route.Announced, 4)
	w.apply()

	// The next agent has its table from a reflector that has just restarted, and calls the route owed.
	old := w.table
	w.world = newWorld()
	w.assign(route.KeyOf(1, 0), wire.Run, 1)
	u := &wire.Update{To: w.next(), Snapshot: true, Objects: route.ObjectsOf(tenants, old.Describe(true).Hosts)}
	for p := range old.Prefixes(1) {
		u.Objects = append(u.Objects, objectOf(p, 1))
	}
	u.Routes.Add(route.Route{Key: moved, Seq: u.To, Host: 4, State: route.Owed})
	w.table.Apply(u)
	w.mirror = New(w.table)
	w.mirror.Adopt(w.kernel.read(), w.now)
	w.apply()
	if w.slotsWith(moved, other) != route.Slots/2 {
		t.Errorf("after the restart, the groups are %v", w.kernel.Groups)
	}
	w.now += Trust
	w.apply()
	if w.slotsWith(other, other) != route.Slots {
		t.Errorf("once the route is given up, the groups are %v", w.kernel.Groups)
	}
}

// BenchmarkPrefixes has 10,000 of one tenant, each with two of 1,000 VMs.
func BenchmarkPrefixes(b *testing.B) {
	w, _ := largeFleet(0)
	m := manyPrefixes(w, 10_000, func(n int) []route.Key {
		return []route.Key{route.KeyOf(1, uint32(16+n%1000*16)), route.KeyOf(1, uint32(17+n/10*16))}
	})
	b.Run("all", func(b *testing.B) {
		for b.Loop() {
			m.Adopt(NewState(), 0)
			m.Plan(0)
		}
	})
	b.Run("a move", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			w.set(route.KeyOf(1, 16), route.Announced, route.HostID(3+i%2))
			m.Plan(0)
		}
	})
}
