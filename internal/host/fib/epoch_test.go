package fib

import (
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestARouteToAHeadlessHostIsUsedAcrossANewEpochUntilThatIsDown(t *testing.T) {
	tenant := route.Tenant{ID: 1, Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/24"), ShareBits: 4}
	k := route.KeyOf(1, 200)
	later, _ := route.Epoch(1).Start()
	for name, c := range map[string]struct {
		then route.Route
		next route.HostID
	}{
		"a new epoch":               {route.Route{Key: k, Seq: later + 1, Host: 2, State: route.Owed}, 2},
		"a new epoch, another host": {route.Route{Key: k, Seq: later + 1, Host: 3, State: route.Owed}, 0},
		"the address's next VM":     {route.Route{Key: k, Seq: 12, Host: 2, State: route.Owed}, 0},
	} {
		table := New(1, 0)
		table.SetHeadless(route.HostSet{0b1100})
		for _, r := range []route.Route{{Key: k, Seq: 10, Host: 2}, c.then} {
			u := &wire.Update{To: r.Seq, Snapshot: true, Objects: route.ObjectsOf([]route.Tenant{tenant}, nil)}
			for id := range route.HostID(3) {
				u.Objects = append(u.Objects, route.Host{ID: id + 1, Seq: 2, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(id+1))}.Object())
			}
			u.Routes.Add(r)
			table.Apply(u)
		}
		table.SetUp(route.HostSet{0b10})
		table.DropPreviousUpTo(route.MaxSeq)
		if d := table.Forward(1, tenant.Addr(k)); d.Next != c.next || table.UsesPrevious(route.MaxSeq) {
			t.Errorf("%s: a packet ends in %+v", name, d)
		}
		table.SetHeadless(nil)
		if d := table.Forward(1, tenant.Addr(k)); d.Next != 0 {
			t.Errorf("%s: a packet goes to a host that is down", name)
		}
	}
}
