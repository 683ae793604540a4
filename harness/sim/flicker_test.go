package sim

import (
	"io"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// Bug 782. Every edge passes each message on, but late, so no session is ever silent. The hosts can dial the reflectors, and so no change may be late.
func TestEdgesThatAreSlowButNeverSilent(t *testing.T) {
	playWithSlowEdges(t, func(w *world) {
		longest := 800*time.Millisecond + w.upTo(2*time.Second)
		var slowDown func()
		slowDown = func() {
			for _, e := range w.edges {
				e.reading.delay = min(e.reading.delay+20*time.Millisecond, longest)
			}
			w.after(50*time.Millisecond, slowDown)
		}
		slowDown()
	})
}

// Bug 782, as the audit found it. Every edge freezes for less than the silence after which a host falls
// back, and then runs too briefly to pass all that waits in both directions.
func TestEdgesThatFlicker(t *testing.T) {
	playWithSlowEdges(t, func(w *world) {
		frozen := 700*time.Millisecond + w.upTo(290*time.Millisecond)
		var flicker func(thaws int)
		flicker = func(thaws int) {
			for _, e := range w.edges {
				e.frozenUntil = w.now + frozen
				if thaws%2 == 0 {
					e.deafUntil = w.now + 2*frozen
				}
			}
			w.after(frozen+2*time.Millisecond, func() { flicker(thaws + 1) })
		}
		flicker(w.IntN(2))
	})
}

// Bug 782. Few seeds show it, and a change to the protocol may change which.
func TestEdgesThatFlickerAndReadNothingForSeconds(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "782", Failure: "though no fault touched either", Sometimes: true}, func() error {
		return runWithSlowEdges(810, nil, func(w *world) {
			frozen := 300*time.Millisecond + w.upTo(450*time.Millisecond)
			var flicker func()
			flicker = func() {
				for _, e := range w.edges {
					e.frozenUntil = w.now + frozen
					if w.IntN(2) == 0 {
						e.deafUntil = w.now + 2*frozen
					}
				}
				w.after(frozen+2*time.Millisecond, flicker)
			}
			flicker()
		})
	})
}

func playWithSlowEdges(t *testing.T, slowDown func(*world)) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		if seed%15 != 0 && trace == nil {
			return nil
		}
		return runWithSlowEdges(seed, trace, slowDown)
	})
}

func runWithSlowEdges(seed uint64, trace io.Writer, slowDown func(*world)) error {
	w := newWorld(seed, 3, 3, trace)
	w.hasPods = true
	w.setUp()
	w.run(2*convergeWithin + w.upTo(time.Second))
	w.truth.steady = true
	slowDown(w)
	for range 6 {
		w.writeInBursts(w.upTo(time.Second))
		w.write()
		w.run(convergeWithin)
		w.checkConverged()
	}
	return w.verdict(seed)
}

// Bug 782 again. At one thaw an echo gets through in both directions, but the answers to the
// assignments that come with it do not. At the next, the edges may read nothing of what hosts have sent.
func TestEdgesThatFlickerUnevenlyGetNoHostCalledDown(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		if seed%6 != 0 && trace == nil {
			return nil
		}
		w := newWorld(seed, 3, 3, trace)
		w.hasPods = true
		w.setUp()
		w.run(2*convergeWithin + w.upTo(time.Second))
		for _, h := range w.hosts {
			h.reading.delay = 5 * time.Millisecond
		}
		frozen := 800*time.Millisecond + w.upTo(190*time.Millisecond)
		for range 8 {
			thaw := w.now + frozen
			deaf := w.IntN(2) == 0
			for _, e := range w.edges {
				e.frozenUntil = thaw
				if deaf {
					e.deafUntil = thaw + frozen
				}
			}
			for range 6 {
				w.write()
			}
			for range 20 {
				w.run(frozen / 20)
				if up := w.controls[0].tally.Up().Len(); up != len(w.hosts) {
					w.failf("only %d hosts are up", up)
				}
			}
			w.run(time.Millisecond + w.upTo(4*time.Millisecond))
		}
		return w.verdict(seed)
	})
}
