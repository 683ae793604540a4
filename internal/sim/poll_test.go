package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// In these cases hosts are blind, and must drop the others neither early nor late.

// outrunHistory commits changes that the next image will not show.
func (w *world) outrunHistory(name string) {
	w.noHistory = true
	w.commit(api.Op{Verb: api.PutTenant, Tenant: name + "-1", CIDR: "10.0.0.0/24"})
	w.commit(api.Op{Verb: api.PutTenant, Tenant: name + "-2", CIDR: "10.0.0.0/24"})
}

// loseReflector has the only reflector be dead for longer than its history.
func (w *world) loseReflector() *reflector {
	w.truth.steady = true
	w.reflectors[0].kill()
	w.outrunHistory("meanwhile")
	w.run(2 * convergeWithin)
	return w.reflectors[0]
}

func TestABlindHostDoesNotCountAReflectorsFreezeAgainstOthers(t *testing.T) {
	playCase(t, 1, func(w *world) {
		r := w.loseReflector()
		w.cut(w.hosts[0].node, r.node)
		r.start()
		w.run(700 * time.Millisecond)
		r.frozenUntil = w.now + 1400*time.Millisecond
		w.run(1500 * time.Millisecond)
		clear(w.cuts)
		w.run(withdrawWithin)
	})
}

func TestABlindHostGivesOthersTimeToAnswerASecondImage(t *testing.T) {
	playCase(t, 1, func(w *world) {
		r := w.loseReflector()
		r.start()
		w.run(300 * time.Millisecond)
		for _, c := range w.controls {
			w.cut(r.node, c.node)
		}
		w.outrunHistory("again")
		w.run(2*time.Second + w.upTo(time.Second))
		w.slowest = 300 * time.Millisecond
		clear(w.cuts)
		w.run(withdrawWithin)
	})
}

// An answer counts only once its host has been fed the markers in its block.
func TestABlindHostKeepsThoseWhoWaitForAColdFeed(t *testing.T) {
	playCase(t, 1, func(w *world) {
		r := w.loseReflector()
		w.hosts[1].touched = true
		w.cut(w.hosts[1].node, r.node)
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "unannounced", Host: "host-3"})
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "unannounced", Host: "host-2"})
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: "host-3"})
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
		r.start()
		w.load(convergeWithin)
		w.run(convergeWithin)
	})
}

func TestABlindHostThatWasInTouchEndsDeliveryInTime(t *testing.T) {
	playCase(t, 1, func(w *world) {
		r, stopped := w.reflectors[0], w.truth.addresses[len(w.truth.addresses)-1]
		w.truth.steady, w.hosts[0].touched = true, true
		w.cut(w.hosts[0].node, r.node)
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
		w.outrunHistory("later")
		r.start()
		w.run(convergeWithin)
		w.neverDelivers(stopped, w.hosts[1:])
	})
}
