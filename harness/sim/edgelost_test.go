package sim

import (
	"io"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// Bug 1002. A pod that still has one edge must cost the reflectors no handshake.
func TestNoHostDialsAReflectorWhileOneOfItsEdgesWorks(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		if seed%3 != 0 && trace == nil {
			return nil
		}
		w := newWorld(seed, 3, 3, trace)
		w.hasPods = true
		w.setUp()
		w.run(2*withdrawWithin + w.upTo(time.Second))
		w.checkCarried()
		before := w.fallbacks
		pass := []func(time.Duration){w.run, w.writeInBursts}[w.IntN(2)]
		for _, i := range w.Perm(len(w.reflectors))[1:] {
			w.breakEdge(w.edges[i], w.upTo(4*time.Second))
			pass(w.upTo(3 * time.Second))
		}
		pass(2 * convergeWithin)
		if w.fallbacks > before {
			w.failf("hosts dialled a reflector %d times", w.fallbacks-before)
		}
		return w.verdict(seed)
	})
}

// What is left of bug 770.
func TestARegionThatLosesEveryEdgeConvergesInTime(t *testing.T) {
	t.Parallel()
	outcome := func(coresForHandshakes time.Duration) error {
		g := newRegion()
		g.giveReflectors(1)
		for _, r := range g.reflectors {
			r.handshakes.cost /= coresForHandshakes
		}
		for _, e := range g.edges {
			e.kill()
		}
		g.load(400 * time.Millisecond)
		g.run(convergeWithin)
		g.checkConverged()
		return g.verdict(largeSeed)
	}
	if err := outcome(8); err != nil {
		t.Fatalf("with eight cores: %v", err)
	}
	knownbug.Expect(t, knownbug.Bug{ID: "770", Failure: "has not converged"}, func() error { return outcome(1) })
}
