package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// In these cases host-1 keeps talking, but does not let go of a VM. A hole keeps
// packets from that VM. But only the host's going down ends a wait for the stop, and
// lets the others do without the routes that it will not announce.

// stopAndWait stops host-1's VM, with wait=converged.
func (w *world) stopAndWait(tenant string) {
	w.commit(api.Op{Verb: api.Stop, Tenant: tenant, VM: "at-home"})
	w.run(convergeWithin)
	w.checkGivenUp(w.hosts[0])
}

func (w *world) checkGivenUp(late *host) {
	if got, want := w.controls[0].tally.Converged(), w.truth.state.Seq(); got < want {
		w.failf("a wait for seq %d does not end, as %s is at %d", want, late.name, got)
	}
	for _, h := range w.hosts {
		if h != late && h.table.Describe(false).Up.Has(late.id) {
			w.failf("%s would send to %s, which has not let go of a VM", h.name, late.name)
		}
	}
}

func TestAHostWhoseKernelHangsHoldsUpNoStop(t *testing.T) {
	t.Parallel()
	playPortCase(t, func(w *world) {
		for w.hosts[0].kernel.busy && w.err == nil { // work that is under way would end the hang when it finishes
			w.run(100 * time.Microsecond)
		}
		w.hosts[0].kernel.busy, w.hosts[0].touched = true, true
		w.stopAndWait("late")
	})
}

// hideBehind leaves host-1 with one reflector, and that one with no control server.
func (w *world) hideBehind(stale *reflector) {
	for _, c := range w.controls {
		w.cut(stale.node, c.node)
		c.start() // which ends the session at once
	}
	for _, r := range w.reflectors {
		if r != stale {
			w.cut(w.hosts[0].node, r.node)
		}
	}
	w.run(withdrawWithin)
}

func TestAHostBehindAStaleReflectorHoldsUpNoStop(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		w.hideBehind(w.reflectors[0])
		w.stopAndWait("quiet")
	})
}

// To a reflector that has just loaded an image, the stop is news.
func TestAnImageGivesAnOverdueHostNoMoreTime(t *testing.T) {
	t.Parallel()
	t.Run("an informed reflector restarts", func(t *testing.T) {
		playCase(t, 3, func(w *world) {
			w.wholeHistory = true
			w.hideBehind(w.reflectors[0])
			w.stopAndWait("quiet")
			w.reflectors[1].start()
			for range 300 {
				w.run(20 * time.Millisecond)
				w.checkGivenUp(w.hosts[0])
			}
		})
	})
	// The control servers take the healed reflector's word as it is, but a host does not.
	t.Run("the stale one is healed, just as the host is cut off", func(t *testing.T) {
		playCase(t, 2, func(w *world) {
			late, stale := w.hosts[0], w.reflectors[0]
			w.cut(w.hosts[1].node, stale.node) // and so it never learns of the new horizon
			w.hideBehind(stale)
			w.stopAndWait("quiet")
			w.commit(api.Op{Verb: api.PutTenant, Tenant: "later", CIDR: "10.0.0.0/24"})
			w.run(time.Second)
			w.noHistory = true
			w.cut(late.node, stale.node)
			w.uncut(stale)
			for range 300 {
				if w.run(20 * time.Millisecond); w.hosts[1].table.Describe(false).Up.Has(late.id) {
					w.failf("%s is up again", late.name)
				}
			}
		})
	})
}
