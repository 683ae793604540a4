package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// Bug 434. The host's only reflector reaches one control server, which the other reflectors have lost.
func TestNoServerCallsAHostDownThatALoneReflectorServes(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		h, lone := w.hosts[0], w.reflectors[0]
		h.touched = true
		for _, c := range w.controls[1:] {
			w.cut(lone.node, c.node)
		}
		for _, r := range w.reflectors[1:] {
			w.cut(r.node, lone.node)
			w.cut(r.node, w.controls[0].node)
			w.cut(r.node, h.node)
		}
		for end := w.now + withdrawWithin; w.now < end && w.err == nil; w.run(10 * time.Millisecond) {
			for _, c := range w.controls {
				if c.tally.Absent(h.id) || c.tally.RefusesAlone(h.id) {
					w.failf("%s would refuse a VM for %s, which is connected", c.name, h.name)
				}
			}
		}
		w.checkState(h, api.Up)

		h.frozenUntil = w.now + 1200*time.Millisecond
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "late", CIDR: cidrs[0]})
		w.run(time.Second)
		for _, c := range w.controls {
			if c.tally.Converged() >= w.truth.state.Seq() {
				w.failf("%s does not wait for %s", c.name, h.name)
			}
		}

		w.controls[0].kill() // and its objection must end with it
		w.run(convergeWithin)
		for _, c := range w.controls[1:] {
			if !c.tally.Absent(h.id) || c.tally.Converged() < w.truth.state.Seq() {
				w.failf("%s still waits for %s, which no server hears", c.name, h.name)
			}
		}
	})
}
