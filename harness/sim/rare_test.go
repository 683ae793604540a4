package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
)

// The reflector's dials wait in vain for frozen servers that then restart, so its image comes late.
func TestALateImageOpensItsHolesInTime(t *testing.T) { playCase(t, 1, lateImage) }

func TestALateImageOpensItsHolesInTimeThoughManyHostsAreStarting(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		const many = 40
		for range many {
			w.addHost()
			w.register(w.hosts[len(w.hosts)-1])
		}
		w.after(time.Millisecond, func() {
			for _, h := range w.hosts[hosts:] {
				h.join()
			}
		})
		lateImage(w)
	})
}

func (w *world) startWithLateImage(r *reflector) {
	for _, c := range w.controls {
		c.frozenUntil = w.now + withdrawWithin
		w.after(100*time.Millisecond, c.start)
	}
	r.start()
}

func lateImage(w *world) {
	w.wholeHistory = true
	r := w.reflectors[0]
	r.kill()
	w.cut(w.hosts[0].node, r.node)
	w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
	w.startWithLateImage(r)
	w.run(100*time.Millisecond + convergeWithin)
	a := w.truth.addresses[len(w.truth.addresses)-1]
	if path, _ := w.follow(w.hosts[1], a); len(path) > 1 {
		w.failf("a packet for %v goes %v", a, path)
	}
}

// The sender has run for long, but had no reflector. It hears that host-1 is up before
// the image comes, and gets ready late, as the feed waits for a route of host-1's.
func TestAHostHasTheHolesOfALateImageAsSoonAsItIsReady(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		w.wholeHistory = true
		r, sender, stopped := w.reflectors[0], w.hosts[1], w.truth.addresses[len(w.truth.addresses)-1]
		r.kill()
		sender.start()
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "unannounced", Host: "host-3"})
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "unannounced", Host: "host-1"})
		w.run(withdrawWithin)
		w.startWithLateImage(r)
		w.after(1900*time.Millisecond, func() { w.cut(w.hosts[0].node, r.node) })
		w.run(2100 * time.Millisecond)
		w.load(900 * time.Millisecond)
		w.run(100 * time.Millisecond)
		for range 200 {
			if path, d := w.follow(sender, stopped); sender.speaker.Ready() && d.Result == probe.Delivered {
				w.failf("a packet for %v goes %v, and is delivered", stopped, path)
			}
			w.run(10 * time.Millisecond)
		}
	})
}

// The host is silent for long enough to get a hole, and is given the same address again.
func TestAStartIntoAHoleHasConvergedOnlyOnceTheHoleIsClosedEverywhere(t *testing.T) {
	t.Parallel()
	for _, silence := range []time.Duration{1500 * time.Millisecond, withdrawWithin} {
		playCase(t, 3, func(w *world) {
			home, a, tally := w.hosts[0], w.truth.addresses[len(w.truth.addresses)-1], w.controls[0].tally
			home.frozenUntil = w.now + silence
			w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
			w.run(silence - 200*time.Millisecond)
			for tally.Down(home.id) && w.err == nil {
				w.run(time.Millisecond)
			}
			w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "again", Host: home.name, Address: a.ip.String()})
			for end := w.now + convergeWithin; !tally.Arrived(home.id, w.truth.state.Seq()) && w.err == nil; w.run(time.Millisecond) {
				if w.now > end {
					w.failf("the start does not converge")
				}
			}
			w.checkConverged()
		})
	}
}

// A dial to the frozen reflector has only just begun when that restarts.
func TestABlindHostKeepsOneWhoseDialWasWaitingOnAFrozenReflector(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		r, slow := w.reflectors[0], w.hosts[0]
		w.loseReflector()
		r.start()
		r.frozenUntil = w.now + withdrawWithin
		w.run(700 * time.Millisecond)
		for _, h := range w.hosts[1:] {
			h.frozenUntil = w.now + 3*time.Second
		}
		slow.frozenUntil = w.now + 3*time.Second - 10*time.Millisecond
		w.run(3*time.Second - 5*time.Millisecond)
		r.start()
		w.run(withdrawWithin)
	})
}

// staysUpAfterAMoveTo gives a host that lacks the new route the time to be taken for a laggard.
func (w *world) staysUpAfterAMoveTo(owner, honest *host) {
	w.run(withdrawWithin)
	w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: owner.name})
	w.run(2 * withdrawWithin)
	if !w.hosts[5].table.Describe(false).Up.Has(honest.id) {
		w.failf("%s is down", honest.name)
	}
}

// The second reflector calls host-2 up on the word of the third, which has no intent to give it.
// So it lacks host-2's route, and so does host-3, which reaches no other.
func TestAHostIsNoLaggardForLackingWhatItsReflectorLacks(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		knows, lacks, stale := w.reflectors[0].node, w.reflectors[1].node, w.reflectors[2].node
		owner, honest := w.hosts[1], w.hosts[2]
		for _, c := range w.controls {
			w.cut(stale, c.node)
		}
		w.cut(knows, lacks)
		w.cut(knows, stale)
		w.cut(lacks, owner.node)
		w.cut(knows, honest.node)
		w.cut(stale, honest.node)
		w.staysUpAfterAMoveTo(owner, honest)
	})
}

// Likewise, but the one that judges host-3 is cut from its peers, and calls host-2 down.
// Its other hosts therefore wait for no route from there.
func TestAHostIsNoLaggardForHearingOfMoreHostsThanItsReflectorDoes(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		apart, lacks, stale := w.reflectors[0].node, w.reflectors[1].node, w.reflectors[2].node
		owner, honest := w.hosts[1], w.hosts[2]
		for _, c := range w.controls {
			w.cut(stale, c.node)
		}
		for _, n := range []*node{lacks, stale, owner.node} {
			w.cut(apart, n)
		}
		for _, h := range w.hosts {
			if h != honest {
				w.cut(lacks, h.node)
			}
		}
		w.staysUpAfterAMoveTo(owner, honest)
	})
}

// The hosts miss more than a history holds, while their reflector still calls them
// all up. Then they find an informed one, each in its own time.
func TestBlindHostsWaitForEachOtherAtTheirFirstInformedReflector(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		stale, informed := w.reflectors[0], w.reflectors[1]
		w.noHistory, w.truth.steady = true, true
		informed.kill()
		w.cut(stale.node, informed.node)
		for _, c := range w.controls {
			w.cut(stale.node, c.node)
		}
		for _, h := range w.hosts {
			w.cut(h.node, informed.node)
		}
		w.load(time.Second)
		informed.start()
		w.run(2500 * time.Millisecond) // its poll is over, and it still listens
		for _, h := range w.hosts {
			delete(w.cuts, [2]*node{h.node, informed.node})
		}
		w.run(convergeWithin)
		w.checkConverged()
	})
}

// The VM comes home and stops there while no reflector runs, so its block's host is told of neither.
// That host answers a greeting, and is cut off before a cold feed has ended its old route.
func TestAGreetingDoesNotStandInForAMoveHome(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		r, home, last := w.reflectors[0], w.hosts[0], w.hosts[1]
		stopped := w.truth.addresses[len(w.truth.addresses)-1]
		w.wholeHistory = true
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: last.name})
		w.run(convergeWithin)

		r.kill()
		w.cut(last.node, r.node)
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "unannounced", Host: last.name, Address: "10.0.0.200"})
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: home.name})
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
		for i := range 3 { // more than a greeting lists as changes
			w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: fmt.Sprint("more-", i), Host: home.name, Address: fmt.Sprint("10.0.0.", 201+i)})
		}
		r.start()
		began := w.now
		for had := home.table.Assigned(); home.table.Assigned() == had && w.err == nil; {
			w.run(time.Millisecond)
		}
		w.run(5 * time.Millisecond)
		w.cut(home.node, r.node)
		w.run(began + convergeWithin - w.now)
		w.neverDelivers(stopped, w.hosts[2:])
	})
}
