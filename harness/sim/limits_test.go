package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/probe"
)

// expectBug plays a case that is expected to fail, in a world that has settled.
func expectBug(t *testing.T, id, failure string, play func(w *world)) {
	t.Helper()
	t.Parallel()
	const seed = 1
	w := newWorld(seed, 3, 3, nil)
	w.setUp()
	w.run(withdrawWithin)
	knownbug.Expect(t, knownbug.Bug{ID: id, Failure: failure}, func() error {
		play(w)
		return w.verdict(seed)
	})
}

// cutOffWholly cuts a host from every other node.
func (w *world) cutOffWholly(h *host) {
	h.touched = true
	for _, n := range w.nodes() {
		if n != h.node {
			w.cut(h.node, n)
		}
	}
}

func TestAHostThatIsCutOffWithdrawsADeadOne(t *testing.T) {
	expectBug(t, "P4", "host-1 still forwards", func(w *world) {
		dead := w.hosts[1]
		w.quietVMsOn(dead)
		w.run(convergeWithin)
		w.cutOffWholly(w.hosts[0])
		dead.kill()
		w.run(withdrawWithin)
		w.checkDropped(dead, w.hosts[2:])
		w.checkWithdrawn(dead)
	})
}

// The reflectors die while the new route is on its way to the host.
func TestAHostTakesNoNewsAfterItsLastReflectorHasDied(t *testing.T) {
	expectBug(t, "P5", "host-1 changed its choice with no reflector", func(w *world) {
		h := w.hosts[0]
		a := w.quietVMsOn(w.hosts[1])[0]
		w.run(convergeWithin)
		choice := func() any { return h.table.Forward(a.key.Tenant(), a.ip) }
		before := choice()

		h.frozenUntil = w.now + 100*time.Millisecond // its messages are so long on their way
		w.commit(api.Op{Verb: api.Move, Tenant: "still", VM: "home-host-2", Host: "host-3"})
		w.run(50 * time.Millisecond)
		for _, r := range w.reflectors {
			r.kill()
		}
		if choice() != before {
			t.Fatal("the news came too soon")
		}
		w.run(convergeWithin)
		if after := choice(); after != before {
			w.failf("%s changed its choice with no reflector: from %+v to %+v", h.name, before, after)
		}
	})
}

func TestAHostThatIsCutOffStopsDeliveringToAVMThatHasMoved(t *testing.T) {
	expectBug(t, "P6", "host-1 delivers to a VM that has left it", func(w *world) {
		h := w.hosts[0]
		a := w.quietVMsOn(h)[0]
		w.run(convergeWithin)
		w.behead(h)
		w.commit(api.Op{Verb: api.Move, Tenant: "still", VM: "home-host-1", Host: "host-2"})
		w.run(convergeWithin)
		for _, from := range w.hosts[1:] {
			if path, d := w.follow(from, a); d.Result != probe.Delivered || path[len(path)-1] != 2 {
				w.failf("a connected host's packet goes %v, and ends in %+v", path, d)
			}
		}
		if h.table.Forward(a.key.Tenant(), a.ip).Result == probe.Delivered {
			w.failf("%s delivers to a VM that has left it", h.name)
		}
	})
}

func TestAVMThatIsPlacedOnAHostJustAsThatIsCutOffIsReached(t *testing.T) {
	expectBug(t, "P6", "host-2 does not deliver", func(w *world) {
		w.cutOffWholly(w.hosts[0])
		w.checkNewVMIsReached()
	})
}

func TestAVMThatIsPlacedOnAHostJustAsThatLosesItsReflectorsIsReached(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		w.behead(w.hosts[0])
		w.checkNewVMIsReached()
	})
}

// checkNewVMIsReached starts one on the first host.
func (w *world) checkNewVMIsReached() {
	w.commit(api.Op{Verb: api.PutTenant, Tenant: "late", CIDR: "10.0.0.0/24"})
	w.commit(api.Op{Verb: api.Start, Tenant: "late", VM: "vm", Host: "host-1"})
	w.run(convergeWithin)
	w.checkDelivers(w.hosts[1], w.truth.addresses[len(w.truth.addresses)-1:])
}

func TestADeadHostGoesThoughNoReflectorRuns(t *testing.T) {
	expectBug(t, "42", "host-1 still forwards", func(w *world) {
		dead := w.hosts[1]
		w.quietVMsOn(dead)
		w.run(convergeWithin)
		for _, r := range w.reflectors {
			r.kill()
		}
		dead.kill()
		w.run(withdrawWithin)
		w.checkWithdrawn(dead)
	})
}
