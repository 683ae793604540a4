package fib

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// A VM moves home, and its home host is slow, so this host goes on sending to the old
// one. Then the VM stops, and the home host confirms that before this host is fed again.
func TestAStopAtHomeEndsAMoveHomeThatWasNeverConfirmed(t *testing.T) {
	const home, old = 2, 3
	reflector := rib.New(&wire.Image{Seq: 1, Objects: base().Objects}, 0)
	table := newTable()
	position := reflector.End()
	publish := func(c route.Change) {
		c.Key = theKey
		c.Port = 2
		reflector.Extend(c, 0)
		reflector.Publish(func(route.HostID) bool { return true }, 0, 0)
	}
	feed := func() {
		table.Apply(reflector.Since(position))
		position = reflector.End()
	}

	publish(route.Change{Seq: 2, To: old, Effect: route.SetException})
	reflector.Announce(route.Placement{Key: theKey, Seq: 2, Host: old}, 0)
	feed()
	publish(route.Change{Seq: 3, From: old, To: home, Effect: route.Remove})
	feed()
	if d := table.Forward(blue.ID, theAddress); d.Next != old {
		t.Fatalf("while the move is pending, the table decides %+v", d)
	}

	publish(route.Change{Seq: 4, From: home, Effect: route.StopAtHome})
	reflector.Announce(route.Placement{Key: theKey, Seq: 4, Host: home}, 0)
	feed()
	if d := table.Forward(blue.ID, theAddress); table.Cursor() != 4 || d.Next == old {
		t.Errorf("at cursor %d, the table decides %+v", table.Cursor(), d)
	}
}
