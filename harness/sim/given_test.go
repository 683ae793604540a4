package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/host/fib"
)

// Each VM is placed on host-1 just after that has lost its reflectors, and must be reached there within 3 s.
func TestEveryKindOfPlacementReachesAHeadlessHostThroughItsHelpers(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(w *world){
		"nothing else fails": func(w *world) { w.run(convergeWithin) },
		"it loses the control servers too": func(w *world) {
			for _, c := range w.controls {
				w.cut(w.hosts[0].node, c.node)
			}
			w.run(convergeWithin)
		},
		"all reflectors restart": func(w *world) {
			w.run(700 * time.Millisecond)
			for _, r := range w.reflectors {
				r.kill()
				r.start()
			}
			w.run(convergeWithin - 700*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playCase(t, 3, func(w *world) {
				h, first := w.hosts[0], len(w.truth.addresses)
				still := func(verb api.Verb, vm, host string) {
					w.commit(api.Op{Verb: verb, Tenant: "still", VM: vm, Host: host})
				}
				w.quietVMsOn(h)
				still(api.Start, "returns", "host-1")
				still(api.Start, "arrives", "host-2")
				still(api.Start, "replaced", "host-1")
				still(api.Move, "returns", "host-3")
				w.run(convergeWithin)

				w.behead(h)
				still(api.Move, "home-host-1", "host-2")
				still(api.Move, "home-host-1", "host-1")
				still(api.Move, "returns", "host-1")
				still(api.Move, "arrives", "host-1")
				still(api.Stop, "replaced", "")
				still(api.Start, "successor", "host-1")
				still(api.Start, "new", "host-1")
				vms := w.truth.addresses[first:]
				choices := func() (all []fib.Decision) {
					for _, a := range vms {
						all = append(all, h.table.Forward(a.key.Tenant(), a.ip))
					}
					return all
				}
				before := choices()

				meanwhile(w)
				for i, a := range vms {
					for _, from := range w.hosts[1:] {
						want := a.history[len(a.history)-1]
						if path, d := w.follow(from, a); d.Seq != want.seq || d.Tenant == 0 || len(path) != 2 || path[1] != h.id {
							w.failf("%s does not deliver to %v: a packet goes %v, and ends in %+v", from.name, a, path, d)
						}
					}
					if now := choices()[i]; now != before[i] {
						w.failf("%s changed its own choice for %v with no reflector: from %+v to %+v", h.name, a, before[i], now)
					}
				}

				still(api.Move, "arrives", "host-3")
				still(api.Stop, "new", "")
				clear(w.cuts)
				w.run(convergeWithin)
				w.checkConverged()
				if left := h.table.GivenVMs(); len(left) > 0 {
					w.failf("after the heal %s still has %v", h.name, left)
				}
			})
		})
	}
}
