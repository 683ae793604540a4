package sim

import "testing"

// What is left of bug 434. The host's only reflector reaches one control server, which the other reflectors have lost.
func TestNoServerCallsAHostDownThatALoneReflectorServes(t *testing.T) {
	expectBug(t, "434", "would refuse a VM", func(w *world) {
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
		w.run(withdrawWithin)
		if !w.controls[0].tally.Up().Has(h.id) {
			w.failf("%s is not connected", h.name)
		} else if c := w.controls[1]; c.tally.SurelyDown(h.id) {
			w.failf("%s would refuse a VM for %s, which is connected", c.name, h.name)
		}
	})
}
