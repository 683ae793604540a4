package sim

import (
	"testing"
	"time"
)

// Package explore found this story. A host's only reflector dies just as its cut from the
// other heals. That one has itself been cut off for a moment, and has missed its peer's word.
func TestAHostStaysUpThoughItsNextReflectorMissedTheLastOnesWord(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		next, last, lone := w.reflectors[0], w.reflectors[1], w.hosts[0]
		w.cut(lone.node, next.node)
		w.run(5*time.Second + w.upTo(time.Second))
		w.truth.steady = true
		w.cut(next.node, last.node)
		for _, c := range w.controls {
			w.cut(next.node, c.node)
		}
		w.run(time.Second + w.upTo(time.Second))
		clear(w.cuts)
		last.kill()
		w.run(withdrawWithin)
	})
}
