package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
)

// silence kills hosts, and restarts the reflectors, which then take 4 s to call them down.
func (w *world) silence(silent ...*host) {
	for _, h := range silent {
		h.touched = true
		h.kill()
	}
	for _, r := range w.reflectors {
		r.start()
	}
	w.run(time.Second)
}

func (w *world) checkNotDelivered(a *address) {
	for _, h := range w.hosts {
		if path, d := w.follow(h, a); h.running && d.Result == probe.Delivered {
			w.failf("3 s after the VM left, a packet goes %v and is delivered where it was", path)
		}
	}
}

func TestFurtherMovesDoNotProlongDeliveryAtTheHostThatAVMLeft(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		a, silent := w.quietVMsOn(w.hosts[0])[0], w.hosts[3:5]
		w.run(convergeWithin)
		w.silence(silent...)
		for i := range 6 {
			w.commit(api.Op{Verb: api.Move, Tenant: "still", VM: "home-host-1", Host: silent[i%2].name})
			w.run(convergeWithin / 6)
		}
		w.checkNotDelivered(a)
	})
}

func TestAMoveToASilentHostEndsDeliveryAtTheOldOneThoughTheLeaderIsLost(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		a := w.quietVMsOn(w.hosts[0])[0]
		w.run(convergeWithin)
		w.silence(w.hosts[3])
		w.commit(api.Op{Verb: api.Move, Tenant: "still", VM: "home-host-1", Host: "host-4"})
		w.after(500*time.Millisecond, w.controls[0].kill)
		w.after(500*time.Millisecond, w.controls[1].kill)
		w.run(convergeWithin)
		w.checkNotDelivered(a)
	})
}
