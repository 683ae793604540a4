package sim

import (
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/knownbug"
	"github.com/kestrel-mobile/perch/probe"
)

func TestAReleaseSendsNoPacketToAHostThatTheVMHadLeft(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "47", Failure: "which the VM had left"}, func() error {
		w := newWorld(1, 3, 3, nil)
		w.setUp()
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "quiet", CIDR: "10.0.0.0/24"})
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "web", Host: "host-1"})
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "web", Host: "host-2"})
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "web"})
		w.run(withdrawWithin)
		a, sender := w.truth.addresses[len(w.truth.addresses)-1], w.hosts[2]
		if _, d := w.follow(sender, a); d.Result != probe.NoRoute {
			t.Fatalf("before the release a packet ends in %+v", d)
		}

		w.release(100)
		w.run(convergeWithin)
		w.checkConverged() // so whatever else happens, no packet is delivered
		if err := w.verdict(1); err != nil {
			t.Fatal(err)
		}
		if path, _ := w.follow(sender, a); len(path) > 1 {
			return fmt.Errorf("after the release, packets go to host-%d, which the VM had left", path[1])
		}
		return nil
	})
}
