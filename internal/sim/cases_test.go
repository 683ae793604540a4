package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/intent"
)

// These are schedules that chance is unlikely to draw. Each is played with many
// seeds, which shift the nodes' timers against each other.
func playCase(t *testing.T, reflectors int, play func(w *world)) {
	t.Helper()
	for seed := range uint64(40) {
		w := newWorld(seed, 3, reflectors, nil)
		w.setUp()
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "quiet", CIDR: "10.0.0.0/24"})
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "at-home", Host: "host-1"})
		w.run(withdrawWithin + w.upTo(time.Second))
		play(w)
		if err := w.verdict(seed); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAStopAtHomeEndsDeliveryThoughItsHostIsCutOff(t *testing.T) {
	for _, keeps := range []int{0, 1} {
		t.Run(fmt.Sprint("it keeps ", keeps, " reflector with no intent"), func(t *testing.T) {
			playCase(t, 3, func(w *world) {
				for _, c := range w.controls {
					w.cut(w.reflectors[0].node, c.node)
				}
				for _, r := range w.reflectors[keeps:] {
					w.cut(w.hosts[0].node, r.node)
				}
				w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
				w.run(convergeWithin)
				w.checkConnected()
			})
		})
	}
}

func TestADeadHostGoesThoughReflectorsKeepRestarting(t *testing.T) {
	for _, reflectors := range []int{1, 3} {
		playCase(t, reflectors, func(w *world) {
			dead := w.hosts[0]
			w.truth.steady, dead.touched = true, true
			dead.kill()
			for i, r := range w.reflectors {
				w.after(time.Duration(i)*time.Second, func() {
					for n := range time.Duration(4) {
						w.after(n*3500*time.Millisecond, r.start)
					}
				})
			}
			w.run(withdrawWithin)
			w.checkWithdrawn(dead)
		})
	}
}

func TestNoLiveHostGoesThoughReflectorsKeepRestarting(t *testing.T) {
	playCase(t, 1, func(w *world) {
		w.truth.steady = true
		for range 60 {
			w.reflectors[0].start()
			w.run(w.upTo(time.Second))
		}
	})
}

func TestAHostBackFromACutLearnsOfADeathInTime(t *testing.T) {
	playCase(t, 1, func(w *world) {
		dead := w.hosts[0]
		for _, h := range w.hosts[1:] {
			w.cut(h.node, w.reflectors[0].node)
		}
		dead.kill()
		w.run(withdrawWithin + w.upTo(time.Second))
		clear(w.cuts)
		w.run(convergeWithin)
		w.checkWithdrawn(dead)
	})
}

func TestAReleasedAddressDoesNotLeadBackToAStoppedVM(t *testing.T) {
	playCase(t, 3, func(w *world) {
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: "host-2"})
		w.run(convergeWithin)
		// Its first host and its last now hear only a reflector that hears no news.
		for _, c := range w.controls {
			w.cut(w.reflectors[0].node, c.node)
		}
		for _, r := range w.reflectors[1:] {
			w.cut(w.hosts[0].node, r.node)
			w.cut(w.hosts[1].node, r.node)
		}
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
		w.run(withdrawWithin)
		w.agree(intent.Command{Release: 100, ReleaseBefore: epoch.Add(w.now)})
		w.run(convergeWithin)
		w.checkConnected()
	})
}
