package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// newCrowdedWorld has enough hosts for a crowd, and all have found each other.
func newCrowdedWorld(seed uint64) *world {
	w := newWorld(seed, 3, 3, nil)
	for len(w.hosts) < 48 {
		w.addHost()
	}
	w.setUp()
	w.run(withdrawWithin + w.upTo(time.Second))
	return w
}

// Thousands that dial at once are not all through in Patience. Here a few are simply kept out.
func TestTheFirstHostsBackFromACutKeepTheirRoutesToTheLast(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := newCrowdedWorld(seed)
		dead, last := w.hosts[0], w.hosts[1:4]
		w.truth.steady, dead.touched = true, true
		for _, r := range w.reflectors {
			for _, h := range w.hosts {
				w.cut(h.node, r.node)
			}
		}
		dead.kill()
		w.run(withdrawWithin + w.upTo(time.Second))

		clear(w.cuts)
		for _, r := range w.reflectors {
			for _, h := range last {
				w.cut(h.node, r.node)
			}
		}
		w.after(1200*time.Millisecond, func() { clear(w.cuts) }) // and a dial may take as long again
		w.run(convergeWithin)
		w.checkWithdrawn(dead)
		if err := w.verdict(seed); err != nil {
			t.Fatal(err)
		}
	}
}

// The hosts lose their last reflector, and find another before they have noticed.
// That one has heard none of them for long, and soon no longer has its peer's word.
func TestHostsThatFindOneReflectorAsTheyLoseAnotherKeepEachOther(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		w := newCrowdedWorld(seed)
		found, lost := w.reflectors[0], w.reflectors[1]
		w.truth.steady = true
		w.reflectors[2].kill()
		for _, h := range w.hosts {
			w.cut(h.node, found.node)
		}
		w.run(5*time.Second + w.upTo(time.Second))
		for _, n := range w.nodes() {
			w.cut(lost.node, n)
		}
		w.run(time.Second + w.upTo(time.Second))
		for _, h := range w.hosts {
			delete(w.cuts, [2]*node{h.node, found.node})
		}
		w.run(withdrawWithin)
		if err := w.verdict(seed); err != nil {
			t.Fatal(err)
		}
	}
}

// Hosts that have just started keep to one reflector for a while. That one's quick
// restart must cost them no more than its death would.
func TestAHostStaysUpWhileItsOnlyReflectorRestarts(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		only, other, lone := w.reflectors[0], w.reflectors[1], w.hosts[0]
		w.cut(lone.node, other.node)
		w.run(5 * time.Second)
		w.truth.steady = true
		only.start()
		lone.frozenUntil = w.now + time.Second
		clear(w.cuts)
		w.run(withdrawWithin)
	})
}

func TestAThirdOfTheFleetCatchesUpTogetherWithItsReflector(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := newCrowdedWorld(seed)
		apart := []*node{w.controls[0].node, w.reflectors[0].node}
		for _, h := range w.hosts[:len(w.hosts)/3] {
			apart = append(apart, h.node)
		}
		for _, other := range w.nodes() {
			for _, n := range apart {
				if !slices.Contains(apart, other) {
					w.cut(n, other)
				}
			}
		}
		w.after(2500*time.Millisecond, func() { w.reflectors[1].frozenUntil = w.now + 2300*time.Millisecond })
		for range 13 {
			w.write()
			w.run(500 * time.Millisecond)
		}
		clear(w.cuts)
		w.run(convergeWithin)
		w.checkConverged()
		if err := w.verdict(seed); err != nil {
			t.Fatal(err)
		}
	}
}

// The reflectors have had their 10 s, and are not sound when the cut heals. The hosts get 3 s.
func TestHostsBackFromACutLearnOfADeathFromReflectorsThatWereNotSound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newCrowdedWorld(seed)
		dead := w.hosts[0]
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "quiet", CIDR: "10.0.0.0/24"})
		w.startOrStopAtHome(dead)
		w.run(convergeWithin)
		w.truth.steady, dead.touched = true, true
		for _, r := range w.reflectors {
			for _, h := range w.hosts {
				w.cut(h.node, r.node)
			}
		}
		dead.kill()
		w.run(withdrawWithin)
		for _, c := range w.controls[1:] {
			c.kill()
		}
		w.run(2*time.Second + w.upTo(3*time.Second))
		clear(w.cuts)
		w.run(convergeWithin)
		w.checkWithdrawn(dead)
		if err := w.verdict(seed); err != nil {
			t.Fatal(err)
		}
	}
}
