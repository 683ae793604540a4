package mirror

import (
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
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
	w := running()
	w.set(there, route.Announced, 3)
	w.expect(t, "set exception 10.0.0.3/32 of tenant 1 via 192.0.0.3")
	w.assign(there, wire.Run, 8)
	knownbug.Expect(t, knownbug.Bug{ID: "1904", Failure: "to drop"}, func() error {
		if steps := w.mirror.Plan(w.now); len(steps) > 0 {
			return fmt.Errorf("the plan is %v", steps)
		}
		return nil
	})
}
