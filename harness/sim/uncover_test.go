package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
)

// The block's host hears of neither the stop nor the new VM, and no verdict takes it down in time.
func TestANewVMDoesNotUncoverOneThatStopped(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"host-1", "host-2"} {
		playCase(t, 1, func(w *world) {
			r, a := w.reflectors[0], w.truth.addresses[len(w.truth.addresses)-1]
			w.cut(w.hosts[0].node, r.node)
			r.kill()
			w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
			stopped := w.truth.state.Seq()
			w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "again", Host: first, Address: a.ip.String()})
			w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "again", Host: "host-1"})
			r.start()
			w.run(convergeWithin)
			for range 300 {
				if path, d := w.follow(w.hosts[2], a); d.Result == probe.Delivered && d.Seq < stopped {
					w.failf("a packet for %v goes %v, and the old VM gets it", a, path)
				}
				w.run(20 * time.Millisecond)
			}
			clear(w.cuts)
			w.run(convergeWithin)
			w.checkConverged()
		})
	}
}
