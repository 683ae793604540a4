package fib

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// A stop at home is fed as pending. Its host confirms it to the leader alone, so the
// intent has nothing to release when that host, or the tenant, then goes.
func TestAPendingTombstoneEndsWithItsBlock(t *testing.T) {
	const home = 2
	for name, last := range map[string]route.Change{
		"the host is removed":   route.Host{ID: home, Seq: 4}.Object().Change(),
		"the tenant is deleted": route.Tenant{ID: blue.ID, Seq: 4}.Object().Change(),
	} {
		t.Run(name, func(t *testing.T) {
			reflector := rib.New(&wire.Image{Seq: 1, Objects: base().Objects}, 0)
			table := newTable()
			for _, c := range []route.Change{
				{Seq: 2, Key: theKey, To: home, Port: 2},
				{Seq: 3, Key: theKey, From: home, Port: 2, Effect: route.StopAtHome},
				last,
			} {
				reflector.Extend(c, 0)
				reflector.Publish(func(route.HostID) bool { return true }, 0, 0)
				table.Apply(reflector.Since(reflector.Resume(table.Cursor())))
			}
			if reflector.Owed() != 0 {
				t.Error("the reflector still has the tombstone")
			}
			if p := table.Progress(); p.Settled != 4 || table.Describe(false).Markers != 0 {
				t.Errorf("the table still has the tombstone: %+v", p)
			}
		})
	}
}
