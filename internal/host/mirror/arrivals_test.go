package mirror

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Bug 1904.
func TestAVMThatMovesHereKeepsItsOldRouteUntilItsPortIsWired(t *testing.T) {
	w := running()
	w.set(there, route.Announced, 3)
	w.expect(t, "set exception 10.0.0.3/32 of tenant 1 via 192.0.0.3")
	w.kernel.Ports[8] = true
	w.mirror.SetPort(8, true)
	w.assign(there, wire.Run, 8)
	w.expect(t, "wire perch-000000008 as 10.0.0.3 of tenant 1", "set exception 10.0.0.3/32 of tenant 1 to drop")
}

func TestAVMThatMovesHereBeforeItsPortKeepsItsOldRoute(t *testing.T) {
	const drops = "set exception 10.0.0.3/32 of tenant 1 to drop"
	moved := func() *twin {
		w := running()
		w.set(there, route.Announced, 3)
		w.expect(t, "set exception 10.0.0.3/32 of tenant 1 via 192.0.0.3")
		w.assign(there, wire.Run, 8)
		w.expect(t)
		w.expect(t)
		return w
	}
	w := moved()
	w.kernel.Ports[8] = true
	w.mirror.SetPort(8, true)
	w.expect(t, "wire perch-000000008 as 10.0.0.3 of tenant 1", drops)

	w = moved()
	w.set(there, route.Owed, self) // the feed no longer waits for the port
	w.expect(t, drops)
}
