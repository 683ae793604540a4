package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// splitInHalves leaves the first three hosts with only the first reflector, and the rest with only the second.
func (w *world) splitInHalves() {
	for i, h := range w.hosts {
		w.cut(h.node, w.reflectors[1-2*i/hosts].node)
	}
}

// runSteady runs under load, and fails if any host loses another at any moment.
// Hosts that are known to have died must be marked as touched.
func (w *world) runSteady(length time.Duration) {
	w.truth.steady = true
	w.load(length)
	w.run(convergeWithin)
}

// Two reflectors have half the hosts each, and can talk only through a control server.
func TestTwoHalvesReachEachOtherThroughAControlServer(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(w *world, a, b *node){
		"cut both ways": func(w *world, a, b *node) { w.cut(a, b) },
		"cut one way":   func(w *world, a, b *node) { w.oneWayCuts = map[[2]*node]bool{{a, b}: true} },
		"the other way": func(w *world, a, b *node) { w.oneWayCuts = map[[2]*node]bool{{b, a}: true} },
		"the reflectors reach different majorities": func(w *world, a, b *node) {
			w.cut(a, b)
			w.cut(a, w.controls[0].node)
			w.cut(b, w.controls[2].node)
		},
		"the cut comes long after the hosts were split": func(w *world, a, b *node) {
			w.runSteady(2 * time.Second)
			w.cut(a, b)
		},
		"the control servers restart in turn": func(w *world, a, b *node) {
			w.cut(a, b)
			for i, c := range w.controls {
				w.after(time.Duration(i+1)*1500*time.Millisecond, c.start)
			}
		},
		"a reflector restarts": func(w *world, a, b *node) {
			w.cut(a, b)
			w.after(4*time.Second, b.start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playCase(t, 2, func(w *world) {
				w.splitInHalves()
				cut(w, w.reflectors[0].node, w.reflectors[1].node)
				w.runSteady(5 * time.Second)
				w.checkConverged()

				dead := w.hosts[w.IntN(hosts)]
				dead.touched = true
				dead.kill()
				w.run(withdrawWithin)
				w.checkWithdrawn(dead)
			})
		})
	}
}

// TestReflectorsThatShareOnlyControlServers cuts reflectors from each other, and
// each from a minority of the control servers. Each host keeps one reflector, so
// every delivery stays owed.
func TestReflectorsThatShareOnlyControlServers(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		w := newWorld(seed, []int{1, 3, 5}[seed%3], 2+int(seed%4), trace)
		w.setUp()
		w.run(withdrawWithin + w.upTo(time.Second))
		w.slowest = []time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond}[w.IntN(3)]
		w.oneWayCuts = map[[2]*node]bool{}
		cut := func(a, b *node) {
			w.after(w.upTo(2*time.Second), func() {
				if w.IntN(2) == 0 {
					w.cut(a, b)
				} else {
					w.logf("%s cannot send to %s", a.name, b.name)
					w.oneWayCuts[[2]*node{a, b}] = true
				}
			})
		}
		for _, r := range w.reflectors {
			for _, peer := range w.reflectors {
				if peer != r && w.IntN(4) > 0 {
					cut(r.node, peer.node)
				}
			}
			for _, i := range w.Perm(len(w.controls))[:len(w.controls)/2] {
				cut(r.node, w.controls[i].node)
			}
		}
		for _, h := range w.hosts {
			for _, i := range w.Perm(len(w.reflectors))[1:] {
				cut(w.reflectors[i].node, h.node)
			}
		}
		w.runSteady(5 * time.Second)
		w.checkConverged()

		dead := w.hosts[w.IntN(hosts)]
		dead.touched = true
		dead.kill()
		w.run(withdrawWithin)
		w.checkWithdrawn(dead)
		return w.verdict(seed)
	})
}

// A control server repeats, for ever, all that it carried from two runs of a
// reflector. Without the second run, the count in a Heard would give the copies away.
func TestAControlServerCannotKeepADeadHostUpWithOldNews(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		a, b := w.reflectors[0], w.reflectors[1]
		w.splitInHalves()
		w.cut(a.node, b.node)
		i := slices.IndexFunc(a.ends, func(e *end) bool { return !e.closed && e.other.owner == w.controls[0].node })
		session := a.ends[i]
		var carried [][]byte
		receive := session.receive
		session.receive = func(m wire.Message, frame []byte) {
			if wire.Holds[*wire.Detour](frame) {
				carried = append(carried, frame)
			}
			receive(m, frame)
		}
		w.run(time.Second)
		b.start()
		w.run(convergeWithin)
		session.receive = receive
		if len(carried) == 0 {
			w.failf("nothing went through %s", w.controls[0].name)
			return
		}

		w.controls[0].every(20*time.Millisecond, func() { session.other.Queue(carried[w.IntN(len(carried))]) })
		dead := w.hosts[hosts-1]
		dead.touched = true
		dead.kill()
		w.truth.steady = true
		w.run(withdrawWithin)
		w.checkWithdrawn(dead)
	})
}

func TestNothingGoesThroughAControlServerOnceTheCutHasHealed(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		detoured := func() (n uint64) {
			for _, r := range w.reflectors {
				n += r.relay.Counters.Detoured
			}
			return n
		}
		w.cut(w.reflectors[0].node, w.reflectors[1].node)
		w.load(2 * time.Second)
		w.heal()
		before := detoured()
		w.load(2 * time.Second)
		if before == 0 || detoured() != before {
			w.failf("%d messages took a detour during the cut, and %d after it", before, detoured()-before)
		}
	})
}
