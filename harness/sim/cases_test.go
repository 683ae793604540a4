package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	playCase(t, 1, func(w *world) {
		w.truth.steady = true
		for range 60 {
			w.reflectors[0].start()
			w.run(w.upTo(time.Second))
		}
	})
}

func TestAHostBackFromACutLearnsOfADeathInTime(t *testing.T) {
	t.Parallel()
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

// checkRelease releases what may be while the cuts last, which should spare the marker of
// a host that is behind. Once they have healed every marker must go, and reach no VM.
func (w *world) checkRelease() {
	w.release(100)
	w.run(convergeWithin)
	w.checkConnected()

	clear(w.cuts)
	w.run(convergeWithin)
	w.release(100)
	w.run(convergeWithin)
	if left := w.truth.state.Counts().Markers; left > 0 {
		w.failf("%d markers were not released after the heal", left)
	}
	w.checkConverged()
}

func TestAReleasedAddressDoesNotLeadBackToAStoppedVM(t *testing.T) {
	t.Parallel()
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
		w.checkRelease()
	})
}

func TestAStopAtHomeEndsDeliveryThoughEveryReflectorHasJustRestarted(t *testing.T) {
	t.Parallel()
	for _, stopAfter := range []time.Duration{0, 500 * time.Millisecond} {
		playCase(t, 3, func(w *world) {
			w.truth.steady, w.hosts[0].touched = true, true
			for _, r := range w.reflectors {
				w.cut(w.hosts[0].node, r.node)
				r.start()
			}
			if stopAfter > 0 {
				w.run(stopAfter)
			}
			w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
			w.run(convergeWithin)
			for range 60 { // and it stays so, through more restarts
				w.checkConnected()
				if w.run(100 * time.Millisecond); w.IntN(20) == 0 {
					w.reflectors[w.IntN(3)].start()
				}
			}

			clear(w.cuts)
			w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "again", Host: "host-1", Address: w.truth.addresses[len(w.truth.addresses)-1].ip.String()})
			w.run(convergeWithin)
			w.checkConverged()
		})
	}
}

func TestAGreetingDoesNotStandInForAMarker(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		home, last, lagging, informed := w.hosts[0], w.hosts[1], w.reflectors[0], w.reflectors[1]
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: last.name})
		w.run(convergeWithin)
		for _, c := range w.controls {
			w.cut(lagging.node, c.node)
		}
		w.cut(home.node, informed.node)
		w.cut(last.node, informed.node)
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
		w.run(withdrawWithin)

		// The block's host gets through for long enough to answer a greeting, but
		// not to be fed.
		delete(w.cuts, [2]*node{home.node, informed.node})
		for had := home.table.Assigned(); home.table.Assigned() == had; {
			w.run(100 * time.Microsecond)
		}
		w.run(w.upTo(2 * time.Millisecond))
		w.cut(home.node, informed.node)

		w.run(withdrawWithin)
		w.checkRelease()
	})
}

// The host is down for not having stopped its VM. No reflector may bring it back
// while that one learns of the stop, on a peer's word or on its own.
func TestAReflectorThatCatchesUpDoesNotReviveAStoppedVM(t *testing.T) {
	t.Parallel()
	for name, catchUp := range map[string]func(w *world, lagging, other *reflector){
		"another restarts": func(w *world, _, other *reflector) {
			w.uncut(other)
			other.start()
		},
		"another is healed": func(w *world, _, other *reflector) { w.uncut(other) },
		"its own is healed, just as the host is cut off": func(w *world, lagging, _ *reflector) {
			w.cut(w.hosts[0].node, lagging.node)
			w.uncut(lagging)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playCase(t, 3, func(w *world) {
				w.truth.steady, w.hosts[0].touched = true, true
				for i, r := range w.reflectors[:2] {
					for _, c := range w.controls {
						w.cut(r.node, c.node)
					}
					w.cut(w.hosts[0].node, w.reflectors[1+i].node)
				}
				w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
				w.run(withdrawWithin)
				catchUp(w, w.reflectors[0], w.reflectors[1])
				stopped := w.truth.addresses[len(w.truth.addresses)-1]
				for range 300 {
					w.run(20 * time.Millisecond)
					for _, h := range w.hosts[1:] {
						if path, d := w.follow(h, stopped); d.Result == probe.Delivered {
							w.failf("a packet for %v goes %v, and is delivered", stopped, path)
						}
					}
				}
			})
		})
	}
}

// uncut lets a reflector reach the control servers again.
func (w *world) uncut(r *reflector) {
	for _, c := range w.controls {
		delete(w.cuts, [2]*node{r.node, c.node})
	}
}

// Reflectors that have just started take 4 s to call a host down, and the move has 3 s.
func TestAMoveToASilentHostEndsDeliveryAtTheOldOne(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		silent := w.hosts[3]
		silent.touched = true
		silent.kill()
		for _, r := range w.reflectors {
			r.start()
		}
		w.run(w.upTo(500 * time.Millisecond))
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: silent.name})
		w.run(convergeWithin)
		a := w.truth.addresses[len(w.truth.addresses)-1]
		for _, h := range w.hosts {
			if path, d := w.follow(h, a); h != silent && d.Result == probe.Delivered {
				w.failf("3 s after the move, a packet goes %v and is delivered where the VM was", path)
			}
		}
	})
}
