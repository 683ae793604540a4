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
	t.Parallel()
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
	t.Parallel()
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

// chillFeed leaves a route that nobody will announce, and a marker in host-1's block.
func (w *world) chillFeed(r *reflector) {
	w.hosts[1].touched = true
	w.cut(w.hosts[1].node, r.node)
	w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "unannounced", Host: "host-3"})
	w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "unannounced", Host: "host-2"})
	w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: "host-3"})
	w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
}

// An answer counts only once its host has been fed the markers in its block.
func TestABlindHostKeepsThoseWhoWaitForAColdFeed(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		r := w.loseReflector()
		w.chillFeed(r)
		r.start()
		w.load(convergeWithin)
		w.run(convergeWithin)
	})
}

func TestABlindHostThatWasInTouchEndsDeliveryInTime(t *testing.T) {
	t.Parallel()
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

// The feed is still cold when the time to answer is over. Meanwhile a reflector that
// still listens does not call host-1 up, and one that has listened is unsure of it.
func TestABlindHostKeepsThoseWhoWaitForAFeedThatOutlastsThePoll(t *testing.T) {
	t.Parallel()
	for _, ranFor := range []time.Duration{time.Second, withdrawWithin} {
		playCase(t, 1, func(w *world) {
			r, stragglers := w.reflectors[0], w.hosts[2:]
			w.truth.steady = true
			for _, c := range w.controls {
				w.cut(r.node, c.node)
			}
			r.start()
			w.outrunHistory("meanwhile")
			w.chillFeed(r)
			for _, h := range stragglers {
				h.touched = true
				w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: h.name, Host: "host-1"})
				w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: h.name, Host: h.name})
			}
			w.run(ranFor)
			w.uncut(r)
			for r.relay.Status().Intent == 0 && w.err == nil {
				w.run(50 * time.Microsecond)
			}
			for i, h := range stragglers { // each announcement puts the feed off again
				h.frozenUntil = w.now + time.Duration(700+200*i)*time.Millisecond
			}
			w.run(withdrawWithin)
		})
	}
}

func TestABlindHostGivesOthersTimeToDialAReflectorThatThaws(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		r, slow := w.reflectors[0], w.hosts[0]
		w.truth.steady = true
		r.frozenUntil = w.now + withdrawWithin
		w.cut(slow.node, r.node)
		w.run(convergeWithin)
		for _, c := range w.controls { // or the changes would wait in its sockets
			c.start()
		}
		w.outrunHistory("meanwhile")
		w.run(r.frozenUntil - w.now + 1200*time.Millisecond) // and a dial may take 1.2 s more
		clear(w.cuts)
		w.run(withdrawWithin)
	})
}

// A reflector that is not sound greets no ready host, so none can answer its image.
func TestABlindHostGivesOthersTimeToAnswerOnceTheReflectorIsInformed(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		r := w.loseReflector()
		for _, c := range w.controls[1:] {
			w.cut(r.node, c.node)
		}
		for _, h := range w.hosts[2:] {
			h.touched = true
			w.cut(h.node, r.node)
		}
		r.start()
		w.run(withdrawWithin)
		w.uncut(r)
		w.run(withdrawWithin)
	})
}

// The image comes so late that the poll outlasts the 3 s.
func TestABlindHostDoesNotWaitForThePollToDropOneThatWasDown(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		stale, informed, home := w.reflectors[0], w.reflectors[1], w.hosts[0]
		stopped := w.truth.addresses[len(w.truth.addresses)-1]
		w.cut(home.node, stale.node)
		w.hideBehind(stale)
		informed.kill()
		delete(w.cuts, [2]*node{home.node, stale.node})
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
		w.outrunHistory("later")
		w.run(withdrawWithin)
		w.startWithLateImage(informed)
		w.run(100*time.Millisecond + convergeWithin)
		w.neverDelivers(stopped, w.hosts[1:])
	})
}
