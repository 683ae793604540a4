package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
)

// These cases have a second fault fall inside the deadline of a first.

func TestAStopAtHomeEndsDeliveryThoughReflectorsAreLostMeanwhile(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(w *world, r *reflector){
		"killed": func(_ *world, r *reflector) { r.kill() },
		"frozen": func(w *world, r *reflector) { r.frozenUntil = w.now + time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			playCase(t, 3, func(w *world) {
				w.truth.steady, w.hosts[0].touched = true, true
				for _, r := range w.reflectors {
					w.cut(w.hosts[0].node, r.node)
				}
				w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
				for _, r := range w.reflectors[1:] {
					w.after(w.upTo(convergeWithin), func() { lose(w, r) })
				}
				w.run(convergeWithin)
				w.checkConnected()
			})
		})
	}
}

// One reflector never hears the host confirm, nor that the address is in use again.
func TestAHoleThatOneReflectorKeepsDoesNotHideANewVM(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		stale, address := w.reflectors[0], w.truth.addresses[len(w.truth.addresses)-1]
		for _, r := range w.reflectors {
			w.cut(w.hosts[0].node, r.node)
		}
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
		w.run(convergeWithin)
		for _, c := range w.controls {
			w.cut(stale.node, c.node)
		}
		for _, r := range w.reflectors[1:] {
			delete(w.cuts, [2]*node{w.hosts[0].node, r.node})
		}
		w.cut(w.hosts[1].node, w.reflectors[2].node)
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "again", Host: "host-1", Address: address.ip.String()})
		w.run(convergeWithin)
		w.checkConnected()
		w.reflectors[1].start() // which leaves host-2 with the stale one's word alone
		for range 50 {
			w.run(100 * time.Millisecond)
			if path, d := w.follow(w.hosts[1], address); d.Result != probe.Delivered {
				w.failf("a packet for %v goes %v, and ends in %+v", address, path, d)
			}
		}
	})
}

func TestAHostThatThawsLearnsOfADeathThoughTheControlServersWereAway(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		dead, frozen := w.hosts[0], w.hosts[1]
		frozen.frozenUntil = w.now + withdrawWithin
		dead.kill()
		w.run(withdrawWithin - 500*time.Millisecond)
		for _, c := range w.controls[1:] {
			c.kill()
			w.after(time.Second, c.start)
		}
		w.run(500*time.Millisecond + convergeWithin)
		w.checkWithdrawn(dead)
	})
}
