package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// A VM moves to each host in turn, and so also to those that the failed reflector fed.
// The limit is in simulated time: 40 ms to find the stall, and a few hops of at most 1 ms.
func TestAChangeDoesNotWaitForAReflectorThatHasStalled(t *testing.T) {
	const limit = 50 * time.Millisecond
	faults := map[string]func(w *world, r *reflector){
		"frozen": func(w *world, r *reflector) { r.frozenUntil = w.now + time.Second },
		"without power": func(w *world, r *reflector) {
			for _, h := range w.hosts { // so that they see no end of the session
				w.cut(r.node, h.node)
			}
			r.kill()
		},
	}
	for name, fail := range faults {
		for to := 2; to <= 4; to++ {
			t.Run(fmt.Sprintf("%s, to host-%d", name, to), func(t *testing.T) {
				playCase(t, 3, func(w *world) {
					fail(w, w.reflectors[0])
					w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: fmt.Sprint("host-", to)})
					for _, c := range w.controls {
						c.catchUp()
					}
					w.run(limit)
					w.checkConverged()
				})
			})
		}
	}
}
