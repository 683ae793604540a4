package fib

import (
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Bug 891.
func TestBroughtGroupsCountOnlyWholeAndUntilTheCursorHasThem(t *testing.T) {
	group := func(id route.SetID) route.Object {
		o := route.NewGroup(1, id, nil).Object()
		o.Seq = route.Seq(id)
		return o
	}
	table := New(1, 0)
	feed := func(to route.Seq, objects ...route.Object) {
		if err := table.Apply(&wire.Update{From: table.Cursor(), To: to, Objects: objects}); err != nil {
			t.Fatal(err)
		}
	}
	has := func(when string, asOf route.Seq, want ...route.SetID) {
		t.Helper()
		var ids []route.SetID
		for set := range table.GroupSets(1) {
			ids = append(ids, set.ID)
		}
		if !slices.Equal(ids, want) || table.GroupsCursor(1) != asOf {
			t.Fatalf("%s, the table has the sets %v as of %d", when, ids, table.GroupsCursor(1))
		}
	}
	stays, gone := route.KeyOf(1, 1), route.KeyOf(1, 2)
	data := wire.EncodeGroups([]wire.TenantGroups{{Tenant: 1, VMs: []route.Key{stays}, Kept: []route.SetID{1}, Objects: []route.Object{group(5)}}})
	bring := func(reflector uint32, to route.HostID, after, asOf route.Seq, parts ...uint32) {
		for _, n := range parts {
			table.TakeGroups(&wire.SignedGroups{To: to, After: after, AsOf: asOf, Part: n, Parts: 2, Data: [][]byte{data[:3], data[3:]}[n]}, reflector)
		}
	}
	feed(2, group(1), group(2))
	table.Assign(&wire.Assign{Through: 2, VMs: []wire.Assignment{{Key: stays, Seq: 1, Action: wire.Run}, {Key: gone, Seq: 2, Action: wire.Run}}})
	bring(1, 2, 2, 6, 0, 1)
	has("with another host's parts", 2, 1, 2)
	bring(1, 1, 3, 6, 0, 1)
	has("with parts for a later table", 2, 1, 2)
	bring(1, 1, 2, 6, 1, 1)
	bring(2, 1, 2, 5, 0)
	has("with one part from each reflector", 2, 1, 2)
	bring(1, 1, 2, 6, 0)
	has("with both parts", 6, 1, 5)
	if table.LeftBeforeBrought(stays) || !table.LeftBeforeBrought(gone) {
		t.Error("those rules are for the VM that stays, and not for the one that has gone")
	}
	bring(2, 1, 2, 5, 1)
	has("with older ones too", 6, 1, 5)
	confirmed := table.BroughtGroups()
	for range confirmTicks {
		table.Tick()
	}
	if confirmed != 6 || table.BroughtGroups() != 0 {
		t.Errorf("pongs confirm %d while parts come, and then %d", confirmed, table.BroughtGroups())
	}
	feed(3, group(3))
	has("with the feed on its way", 6, 1, 5)
	feed(7, group(7))
	has("with the feed past them", 7, 1, 2, 3, 7)
}
