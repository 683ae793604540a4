package sim

import (
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
)

func TestAReleaseSendsNoPacketToAHostThatTheVMHadLeft(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "brief", CIDR: "10.0.0.0/24"})
		w.commit(api.Op{Verb: api.Start, Tenant: "brief", VM: "web", Host: "host-1"})
		w.commit(api.Op{Verb: api.Move, Tenant: "brief", VM: "web", Host: "host-2"})
		w.commit(api.Op{Verb: api.Stop, Tenant: "brief", VM: "web"})
		w.run(withdrawWithin)
		a, sender := w.truth.addresses[len(w.truth.addresses)-1], w.hosts[2]
		checkDropped := func(when string) {
			w.checkConverged()
			if path, d := w.follow(sender, a); len(path) > 1 || d.Result != probe.NoRoute {
				w.failf("%s, packets go by %v to a host which the VM had left", when, path)
			}
		}
		checkDropped("before the release")

		w.release(100)
		w.run(convergeWithin)
		checkDropped("after the release")
		if left := sender.table.Describe(false).Markers; left != 0 {
			w.failf("the release left %d markers in the table", left)
		}

		for _, r := range w.reflectors {
			r.kill()
			r.start()
		}
		sender.kill()
		sender.start()
		w.run(withdrawWithin)
		checkDropped("after an image and a snapshot")

		w.commit(api.Op{Verb: api.Start, Tenant: "brief", VM: "next", Host: "host-1"})
		w.run(convergeWithin)
		w.checkDelivers(sender, []*address{a})
	})
}
