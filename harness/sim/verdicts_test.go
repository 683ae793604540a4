package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/host/fib"
)

// A host has missed a death. As it returns the reflectors begin to listen anew,
// and another host is lost, so that they must listen in full.
func TestAHostThatReturnsLearnsOfADeathThoughReflectorsListenAnew(t *testing.T) {
	t.Parallel()
	for name, upset := range map[string]func(w *world){
		"they restart": func(w *world) {
			for _, r := range w.reflectors {
				r.start()
			}
		},
		"they thaw": func(w *world) {
			for _, r := range w.reflectors {
				r.frozenUntil = w.now + 2500*time.Millisecond
			}
			w.run(2500 * time.Millisecond)
		},
		"they are not sound for a moment, just as its patience ends": func(w *world) {
			for _, h := range w.hosts[3:5] {
				h.kill()
			}
			w.run(1500 * time.Millisecond)
			w.after(1200*time.Millisecond, func() {
				for _, c := range w.controls {
					c.kill()
					w.after(100*time.Millisecond, c.start)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			playCase(t, 3, func(w *world) {
				dead, away := w.hosts[0], w.hosts[1]
				for _, r := range w.reflectors {
					w.cut(away.node, r.node)
				}
				dead.kill()
				w.run(withdrawWithin)
				upset(w)
				w.hosts[2].kill()
				clear(w.cuts)
				w.run(convergeWithin)
				if away.table.Describe(false).Up.Has(dead.id) {
					w.failf("%s still takes %s to be up", away.name, dead.name)
				}
			})
		})
	}
}

// Only a host that was down before is called down early.
func TestARestartedReflectorStillWaitsForAHostThatWasUp(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		dead, slow := w.hosts[0], w.hosts[1]
		dead.kill()
		w.run(withdrawWithin)
		w.truth.steady, dead.touched = true, true
		w.cut(slow.node, w.reflectors[0].node)
		w.reflectors[0].start()
		w.run(2700 * time.Millisecond) // and a dial may take 1.2 s more
		clear(w.cuts)
		w.run(withdrawWithin)
	})
}

// The island's control server has changes that its hosts lack, and then its reflector starts.
func TestAReflectorThatIsNotSoundTellsReadyHostsNothing(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		stays, restarts := w.hosts[0], w.hosts[1]
		island := []*node{w.controls[0].node, w.reflectors[0].node, stays.node, restarts.node}
		decisions := func() (all []fib.Decision) {
			for _, a := range w.truth.addresses {
				all = append(all, stays.table.Forward(a.key.Tenant(), a.ip))
			}
			return all
		}
		w.reflectors[0].kill()
		for _, other := range w.nodes() {
			for _, n := range island {
				if !slices.Contains(island, other) {
					w.cut(n, other)
				}
			}
		}
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: "host-5"})
		for range 10 {
			w.write()
		}
		w.run(convergeWithin)
		before := decisions()
		w.reflectors[0].start()
		restarts.start()
		w.run(withdrawWithin)
		if after := decisions(); !slices.Equal(before, after) {
			w.failf("%s decided %+v, and now decides %+v", stays.name, before, after)
		}
		if !restarts.speaker.Ready() { // in the simulator any control server can ask the leader
			w.failf("%s has not got ready", restarts.name)
		}
		clear(w.cuts)
		w.run(convergeWithin)
		w.checkConverged()
	})
}

// No reflector runs for long enough to say that all hosts have had time to dial it.
func TestADeadHostGoesThoughEachReflectorRestartsEveryTwoSeconds(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		dead := w.hosts[0]
		w.truth.steady = true
		dead.touched = true
		dead.kill()
		for i := range 16 {
			w.after(time.Duration(i)*700*time.Millisecond, w.reflectors[i%3].start)
		}
		w.run(withdrawWithin)
		w.checkWithdrawn(dead)
	})
}
