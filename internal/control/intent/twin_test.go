package intent

import (
	"bytes"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// twin is the API's rules in the plainest form: maps and loops, with no ids,
// bitmaps or digests. It takes an allocated address from the real answer, and
// checks that the choice was a good one.
type twin struct {
	shareBits int
	cidrs     map[string]netip.Prefix
	hosts     []string          // by share, and then those that have none
	ids       map[string]uint32 // the latest of each name
	removed   map[uint32]bool
	vms       map[[2]string]api.VM
	markers   map[place]route.Seq
	saved     map[string]savedWrite // by key
	hostLimit int
	quotas    map[string]int
}

// vacant stands in twin.hosts for a host that was removed.
const vacant = "-"

type place struct {
	tenant string
	addr   netip.Addr
}

type savedWrite struct {
	op     api.Op
	result api.Result
}

// refusal returns the code with which op must be refused, or "".
func (w *twin) refusal(op Op) string {
	cidr, tenantExists := w.cidrs[op.Tenant]
	vm, vmExists := w.vms[[2]string{op.Tenant, op.VM}]
	quota, hasQuota := w.quotas[op.Tenant]
	switch {
	case op.Verb == api.SetHostLimit:
		return ""
	case op.Verb == api.PutHost && (w.removed[op.ID] || slices.Contains(w.hosts, op.Host) && w.ids[op.Host] != op.ID):
		return api.CodeExists
	case op.Verb == api.PutHost:
		return ""
	case op.Verb == api.DeleteHost && !slices.Contains(w.hosts, op.Host):
		return api.CodeNoHost
	case op.Verb == api.DeleteHost && slices.ContainsFunc(slices.Collect(maps.Values(w.vms)), func(vm api.VM) bool { return vm.Host == op.Host }):
		return api.CodeNotEmpty
	case op.Verb == api.DeleteHost:
		return ""
	case op.Verb == api.PutTenant && tenantExists && cidr.String() != op.CIDR:
		return api.CodeExists
	case op.Verb == api.PutTenant:
		return ""
	case !tenantExists:
		return api.CodeNoTenant
	case op.Verb == api.DeleteTenant && len(w.free(op.Tenant)) < len(usable(cidr)):
		return api.CodeNotEmpty
	case op.Verb == api.DeleteTenant, op.Verb == api.SetQuota, op.Verb == api.DeleteQuota:
		return ""
	case op.Verb == api.Start && vmExists:
		return api.CodeExists
	case op.Verb != api.Start && !vmExists:
		return api.CodeNoVM
	case op.IfMatch != 0 && op.IfMatch != vm.Seq:
		return api.CodeSeqMismatch
	case op.Verb == api.Stop:
		return ""
	case !slices.Contains(w.hosts, op.Host):
		return api.CodeNoHost
	case op.Address != "" && !slices.Contains(usable(cidr), netip.MustParseAddr(op.Address)):
		return api.CodeAddressUnfit
	case op.Address != "" && !slices.Contains(w.free(op.Tenant), netip.MustParseAddr(op.Address)):
		return api.CodeAddressTaken
	case op.Verb == api.Start && len(w.free(op.Tenant)) == 0:
		return api.CodeFull
	case op.Verb == api.Start && hasQuota && len(usable(cidr))-len(w.free(op.Tenant)) >= quota:
		return api.CodeOverQuota
	case vm.Host != op.Host && w.vmsOn(op.Host) >= w.hostLimit:
		return api.CodeHostFull
	case op.HostDown:
		return api.CodeHostDown
	}
	return ""
}

func (w *twin) vmsOn(host string) (n int) {
	for _, vm := range w.vms {
		if vm.Host == host {
			n++
		}
	}
	return n
}

func (w *twin) check(t *rapid.T, op Op, got api.Result) {
	want := w.refusal(op)
	if before, seen := w.saved[op.Key]; seen && before.op == op.Op {
		if !reflect.DeepEqual(got, before.result) {
			t.Fatalf("the repeat of %+v got %+v, not %+v", op, got, before.result)
		}
		return
	} else if seen {
		want = api.CodeKeyReused
	}
	if code := api.CodeOf(got.Err()); code != want {
		t.Fatalf("%+v got %q (%v), want %q", op, code, got.Err(), want)
	} else if code != "" {
		return
	}
	if op.Key != "" {
		w.saved[op.Key] = savedWrite{op.Op, got}
	}

	name := [2]string{op.Tenant, op.VM}
	switch op.Verb {
	case api.PutHost:
		if w.ids[op.Host] = op.ID; slices.Contains(w.hosts, op.Host) {
			break
		}
		if i := slices.Index(w.hosts, vacant); i >= 0 {
			w.hosts[i] = op.Host
		} else {
			w.hosts = append(w.hosts, op.Host)
		}
	case api.DeleteHost:
		w.hosts[slices.Index(w.hosts, op.Host)], w.removed[w.ids[op.Host]] = vacant, true
	case api.PutTenant:
		w.cidrs[op.Tenant] = netip.MustParsePrefix(op.CIDR)
	case api.DeleteTenant:
		delete(w.cidrs, op.Tenant)
		delete(w.quotas, op.Tenant)
		maps.DeleteFunc(w.markers, func(p place, _ route.Seq) bool { return p.tenant == op.Tenant })
	case api.SetHostLimit:
		w.hostLimit = int(op.MaxVMs)
	case api.SetQuota:
		w.quotas[op.Tenant] = int(op.MaxVMs)
	case api.DeleteQuota:
		delete(w.quotas, op.Tenant)
	case api.Start:
		if best := w.best(op); !slices.Contains(best, got.VM.Address) {
			t.Fatalf("%+v got %s, want one of %v", op, got.VM.Address, best)
		}
		port := route.Port(got.VM.Seq)
		w.vms[name] = api.VM{Tenant: op.Tenant, Name: op.VM, Address: got.VM.Address, Host: op.Host, Seq: got.VM.Seq, Port: port.Name(), MAC: port.MAC().String()}
		delete(w.markers, place{op.Tenant, got.VM.Address})
	case api.Move:
		vm := w.vms[name]
		vm.Host, vm.Seq = op.Host, got.VM.Seq
		w.vms[name] = vm
	case api.Stop:
		if vm := w.vms[name]; w.owner(op.Tenant, vm.Address) != vm.Host {
			w.markers[place{op.Tenant, vm.Address}] = route.Seq(got.VM.Seq)
		}
		delete(w.vms, name)
	}
}

// best returns the addresses that a start may get.
func (w *twin) best(op Op) []netip.Addr {
	if op.Address != "" {
		return []netip.Addr{netip.MustParseAddr(op.Address)}
	}
	ranks := make([][]netip.Addr, 5)
	for _, addr := range w.free(op.Tenant) {
		_, marked := w.markers[place{op.Tenant, addr}]
		owner := w.owner(op.Tenant, addr)
		rank := slices.Index([]bool{owner == op.Host && !marked, owner == op.Host, owner == "", marked, true}, true)
		ranks[rank] = append(ranks[rank], addr)
	}
	return ranks[slices.IndexFunc(ranks, func(addrs []netip.Addr) bool { return len(addrs) > 0 })]
}

// owner returns the host whose block holds an address, or "".
func (w *twin) owner(tenant string, addr netip.Addr) string {
	addrs := usable(w.cidrs[tenant])
	block := (len(addrs) + 2) >> w.shareBits
	if offset := slices.Index(addrs, addr) + 1; block > 0 && offset/block < len(w.hosts) {
		return w.hosts[offset/block]
	}
	return ""
}

func (w *twin) free(tenant string) []netip.Addr {
	addrs := usable(w.cidrs[tenant])
	for _, vm := range w.vms {
		addrs = slices.DeleteFunc(addrs, func(a netip.Addr) bool { return vm.Tenant == tenant && vm.Address == a })
	}
	return addrs
}

func usable(cidr netip.Prefix) (addrs []netip.Addr) {
	for a := cidr.Addr().Next(); cidr.Contains(a.Next()); a = a.Next() {
		addrs = append(addrs, a)
	}
	return addrs
}

// follower is a table that knows only the changes.
type follower struct {
	cursor route.Seq
	routes map[route.Key]route.Placement
	vacant route.Vacancies
	// unconfirmed is the stops at home and the returns home that no release has named.
	unconfirmed map[route.Key]route.Placement
}

func (f *follower) follow(t *rapid.T, s *State) {
	changes, _ := s.Since(f.cursor, route.HistoryLimit)
	for _, c := range changes {
		if f.cursor++; c.Seq != f.cursor {
			t.Fatalf("change %d came after %d", c.Seq, f.cursor-1)
		}
		_, had := f.routes[c.Key]
		_, covered := f.unconfirmed[c.Key]
		delete(f.unconfirmed, c.Key)
		had = had || f.vacant.Has(c.Key)
		f.vacant.Remove(c.Key)
		if t, ok := c.Tenant(); ok {
			f.vacant.RemoveTenant(t.ID)
		}
		switch {
		case c.Effect == route.SetVacant && had && f.routes[c.Key].Host == 0:
			delete(f.routes, c.Key)
			f.vacant.Add(c.Key)
		case c.Effect == route.SetException, c.Effect == route.SetMarker:
			f.routes[c.Key] = route.Placement{Key: c.Key, Seq: c.Seq, Host: c.To}
		case c.Effect == route.StopAtHome && !had:
			f.unconfirmed[c.Key] = route.Placement{Key: c.Key, Seq: c.Seq, Host: c.From}
		case (had || covered) != (c.Effect == route.Remove):
			t.Fatalf("%+v, but the table's having a route for it is %v", c, had || covered)
		case c.Effect == route.Remove && c.To != 0:
			f.unconfirmed[c.Key] = route.Placement{Key: c.Key, Seq: c.Seq, Host: c.To}
			fallthrough
		default:
			delete(f.routes, c.Key)
		}
	}
}

// release draws how far each host has come, and returns what a leader would then
// propose. The twin and the follower work out for themselves what that must do.
func (w *twin) release(t *rapid.T, s *State, f *follower, through route.Seq) []route.Placement {
	progress := rapid.SliceOfN(rapid.Uint64Range(0, 2*uint64(s.Seq())), 40, 40).Draw(t, "settled")
	settled := func(h route.HostID) route.Seq { return route.Seq(progress[h]) }
	maps.DeleteFunc(f.unconfirmed, func(_ route.Key, p route.Placement) bool { return settled(p.Host) >= p.Seq })
	for key, p := range f.routes {
		tenant, name := s.TenantByID(key.Tenant())
		at := place{name, tenant.Addr(key)}
		home := route.HostID(w.ids[w.owner(name, at.addr)])
		if p.Host == 0 && w.markers[at] <= through && (home == 0 || settled(home) >= p.Seq) {
			delete(w.markers, at)
		}
	}
	return append(s.Confirmations(settled, 1000), s.DueMarkers(through, settled, 1000)...)
}

// agree compares the state, the table that followed its changes, and the twin.
func agree(t *rapid.T, s *State, f *follower, w *twin) {
	want, home := map[place]string{}, 0
	for p := range w.markers {
		want[p] = ""
	}
	for _, vm := range w.vms {
		if got, _ := s.VM(vm.Tenant, vm.Name); got != vm {
			t.Fatalf("read %+v, want %+v", got, vm)
		}
		if w.owner(vm.Tenant, vm.Address) == vm.Host {
			home++
		} else {
			want[place{vm.Tenant, vm.Address}] = vm.Host
		}
	}
	image, got := s.Snapshot().Image(), map[place]string{}
	for _, p := range image.Away {
		if f.routes[p.Key] != p.Placement {
			t.Fatalf("the image has %+v, and the changes led to %+v", p, f.routes[p.Key])
		}
		tenant, name := s.TenantByID(p.Key.Tenant())
		got[place{name, tenant.Addr(p.Key)}] = s.HostName(p.Host)
	}
	if !slices.Equal(image.Vacant, f.vacant.Pages()) {
		t.Fatalf("the image has %v vacant; want %v", image.Vacant, f.vacant.Pages())
	}
	stray := func(p route.Placement) bool { return f.unconfirmed[p.Key] != p }
	if len(image.Unconfirmed) != len(f.unconfirmed) || slices.ContainsFunc(image.Unconfirmed, stray) {
		t.Fatalf("the image has %v unconfirmed; want %v", image.Unconfirmed, f.unconfirmed)
	}
	if !maps.Equal(got, want) || len(f.routes) != len(want) || len(image.Home) != home {
		t.Fatalf("the image has %v and %d at home, the changes led to %v; want %v and %d", got, len(image.Home), f.routes, want, home)
	}
}

func drawOp(t *rapid.T, w *twin) Op {
	pick := func(label string, from ...string) string { return rapid.SampledFrom(from).Draw(t, label) }
	if keys := slices.Sorted(maps.Keys(w.saved)); len(keys) > 0 && rapid.IntRange(0, 9).Draw(t, "repeat") == 9 {
		return Op{Op: w.saved[pick("key", keys...)].op, HostDown: rapid.Bool().Draw(t, "down")}
	}
	host := rapid.IntRange(1, 6).Draw(t, "host")
	op := Op{Op: api.Op{Tenant: pick("tenant", "a", "b"), VM: fmt.Sprint("vm-", rapid.IntRange(0, 15).Draw(t, "vm")), Host: fmt.Sprint("host-", host)}}
	switch op.Verb = api.Verb(pick("verb", "start", "start", "start", "move", "stop", "stop", "put_host", "put_host", "delete_host", "put_tenant", "delete_tenant")); op.Verb {
	case api.PutHost:
		op.Op = putHost(host)
		op.ID += 10 * rapid.Uint32Range(0, 3).Draw(t, "life")
	case api.DeleteHost:
		op.Tenant, op.VM = "", ""
	case api.PutTenant:
		op.VM, op.Host, op.CIDR = "", "", pick("cidr", "10.0.0.0/28", "10.0.0.8/29", "10.0.0.0/27")
	case api.DeleteTenant:
		op.VM, op.Host = "", ""
	case api.Start:
		op.Address = pick("address", "", "", "", "", "10.0.0.0", "10.0.0.9", "10.0.0.14", "10.0.0.15")
	case api.Stop:
		op.Host = ""
		fallthrough
	case api.Move:
		op.IfMatch = rapid.SampledFrom([]uint64{0, w.vms[[2]string{op.Tenant, op.VM}].Seq, 1}).Draw(t, "if-match")
	}
	switch rapid.IntRange(0, 60).Draw(t, "limit") {
	case 57:
		op.Op = api.Op{Verb: api.SetHostLimit, MaxVMs: rapid.SampledFrom([]uint32{1, 3, 100}).Draw(t, "most")}
	case 58:
		op.Op = api.Op{Verb: api.SetQuota, Tenant: pick("whose", "a", "b"), MaxVMs: rapid.SampledFrom([]uint32{4, 0, 100}).Draw(t, "most")}
	case 59, 60:
		op.Op = api.Op{Verb: api.DeleteQuota, Tenant: pick("whose", "a", "b")}
	}
	op.Key = pick("key", "", fmt.Sprint("new-", len(w.saved)), fmt.Sprint("new-", len(w.saved)), "new-0")
	op.HostDown = rapid.IntRange(0, 9).Draw(t, "down") == 9
	return op
}

// TestAgainstTwin also runs a replica, which gets every command as bytes and is
// now and then replaced by a restored snapshot. It must never differ.
func TestAgainstTwin(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &twin{
			shareBits: rapid.IntRange(1, 4).Draw(t, "share bits"),
			cidrs:     map[string]netip.Prefix{}, vms: map[[2]string]api.VM{},
			markers: map[place]route.Seq{}, saved: map[string]savedWrite{},
			ids: map[string]uint32{}, removed: map[uint32]bool{},
			hostLimit: 1000, quotas: map[string]int{},
		}
		s, replica, table, now := New(), New(), &follower{routes: map[route.Key]route.Placement{}, unconfirmed: map[route.Key]route.Placement{}}, epoch
		for range rapid.IntRange(100, 300).Draw(t, "commands") {
			now = now.Add(time.Second)
			cmd := Command{At: now, ShareBits: uint8(w.shareBits)}
			if rapid.IntRange(0, 20).Draw(t, "release") == 20 {
				cmd.Release = w.release(t, s, table, route.Seq(rapid.Uint64Range(0, uint64(s.Seq())).Draw(t, "old enough")))
				cmd.Ops = []Op{{Op: api.Op{Verb: api.Stop, Tenant: "a", VM: "none"}}} // which changes nothing
			} else {
				for range rapid.IntRange(1, 3).Draw(t, "ops") {
					cmd.Ops = append(cmd.Ops, drawOp(t, w))
				}
			}

			reply := s.Apply(cmd)
			for i, op := range cmd.Ops {
				w.check(t, op, reply.Results[i])
			}
			table.follow(t, s)
			agree(t, s, table, w)

			echo := must(DecodeReply(replica.Apply(must(DecodeCommand(cmd.Encode()))).Encode()))
			if !reflect.DeepEqual(echo, reply) {
				t.Fatalf("the replica answered %+v, not %+v", echo, reply)
			}
			if rapid.IntRange(0, 20).Draw(t, "restore") == 20 {
				replica = must(Restore(bytes.NewReader(written(s.Snapshot()))))
			}
		}
		if !bytes.Equal(written(s.Snapshot()), written(replica.Snapshot())) {
			t.Fatal("the replica's snapshot differs")
		}
	})
}
