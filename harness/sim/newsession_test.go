package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// One reflector is cut from the control servers, and the other from everything else. The first
// host to find the second again has a sound reflector already, and so is not patient.
func TestHostsThatFindAnInformedReflectorKeepEachOther(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		stale, informed := w.reflectors[0], w.reflectors[1]
		w.truth.steady = true
		w.cut(stale.node, informed.node)
		for _, c := range w.controls {
			w.cut(stale.node, c.node)
		}
		for _, h := range w.hosts {
			w.cut(h.node, informed.node)
		}
		w.run(withdrawWithin)
		clear(w.cuts)
		w.run(withdrawWithin)
	})
}

// A reflector that is cut from hosts and peers is found again, just after the other has died.
func TestHostsKeepEachOtherWhenTheirReflectorDiesAsTheyFindAnother(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		found, lost := w.reflectors[0], w.reflectors[1]
		w.truth.steady = true
		w.cut(found.node, lost.node)
		for _, h := range w.hosts {
			w.cut(h.node, found.node)
		}
		w.run(withdrawWithin)
		clear(w.cuts)
		w.after(w.upTo(time.Second), lost.kill)
		w.run(withdrawWithin)
	})
}

// A control server that called these hosts down would refuse them VMs, and end a wait without them.
func TestControlServersKeepHostsWhoseReflectorDiesAsTheyFindAnother(t *testing.T) {
	playFewSeeds(t, 2, func(w *world) {
		dies, found := w.reflectors[0], w.reflectors[1]
		w.cut(found.node, dies.node)
		for _, h := range w.hosts {
			w.cut(found.node, h.node)
		}
		w.run(5500 * time.Millisecond)
		clear(w.cuts)
		w.cut(found.node, dies.node)
		w.after(150*time.Millisecond, dies.kill)
		for end := w.now + withdrawWithin; w.now < end && w.err == nil; w.run(10 * time.Millisecond) {
			for _, h := range w.hosts {
				w.checkState(h, api.Up)
			}
		}
	})
}
