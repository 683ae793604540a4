package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// An agent that is away for 2 s, and then needs 0.3 s to get ready, is not called
// down, whatever it was given to do just as it died.
func TestAnUpgradeTakesNoHostDown(t *testing.T) {
	t.Parallel()
	for name, op := range map[string]api.Op{
		"nothing":     {Verb: api.PutTenant, Tenant: "other", CIDR: "10.0.0.0/24"},
		"a stop":      {Verb: api.Stop, Tenant: "late", VM: "at-home"},
		"a move away": {Verb: api.Move, Tenant: "late", VM: "away", Host: "host-2"},
		"a start":     {Verb: api.Start, Tenant: "late", VM: "new", Host: "host-1", Address: "10.0.0.201"},
	} {
		t.Run(name, func(t *testing.T) {
			playPortCase(t, func(w *world) {
				h := w.hosts[0]
				w.slowestKernel = 2 * time.Millisecond
				w.portDelay = func() (time.Duration, bool) { return 0, true }
				for a := range w.eachArrival {
					w.plug(a, true)
				}
				w.run(time.Second + w.upTo(time.Second))
				w.commit(op)
				w.run(w.upTo([]time.Duration{2 * time.Millisecond, 600 * time.Millisecond}[w.IntN(2)])) // a standby may not have told it yet
				h.kill()
				w.run(2 * time.Second)
				h.start()
				h.kernel.busy = true
				w.run(300 * time.Millisecond)
				h.kernel.busy = false
				h.program()
				w.run(700 * time.Millisecond)
				w.checkConverged()
				w.run(convergeWithin)
				w.checkPorts()
			})
		})
	}
}
