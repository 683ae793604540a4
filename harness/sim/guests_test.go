package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func (w *world) joinHost() *host {
	h := w.addHost()
	h.touched = true
	w.register(h)
	h.join()
	return h
}

func TestAHeadlessHostTakesPacketsFromAHostThatJoinedLater(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		headless := w.hosts[0]
		vms := w.quietVMsOn(headless)
		w.run(convergeWithin)
		w.behead(headless)
		w.run(w.upTo(5 * time.Second))
		stays, goes := w.joinHost(), w.joinHost()
		w.run(withdrawWithin) // from when a new host counts as connected
		w.runDelivering(withdrawWithin, []*host{stays, goes}, vms)

		w.removeHost(goes)
		clear(w.cuts)
		w.runDelivering(convergeWithin, []*host{stays}, vms)
		if headless.takesPacketsOf(goes) {
			w.failf("%s has caught up, and still takes the packets of a host that was removed", headless.name)
		}
	})
}

func TestAnIntroductionCountsOnlyFromAKnownHostAndOnlyWhileHeadless(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		h, known := w.hosts[0], w.hosts[1]
		stranger := &host{id: 99}
		introduce := func(from *host, id route.HostID, at *host) {
			h.speaker.Meet(&wire.Introduction{Hosts: []route.Host{{ID: id, Seq: route.MaxSeq, Addr: at.address()}}}, from.address(), w.now)
		}
		expect := func(want bool, when string) {
			if _, got := h.table.HostAt(stranger.address()); got != want || !h.takesPacketsOf(known) {
				w.failf("%s: the stranger's packets are taken: %v; and a known host's: %v", when, got, h.takesPacketsOf(known))
			}
		}
		introduce(known, stranger.id, stranger)
		expect(false, "while connected")
		w.behead(h)
		w.run(convergeWithin)
		introduce(stranger, stranger.id, stranger)
		expect(false, "by its own word")
		introduce(known, known.id, stranger)
		expect(false, "under another's id")
		introduce(known, stranger.id, known)
		expect(false, "at another's address")
		introduce(known, stranger.id, stranger)
		expect(true, "by a known host's word")
		clear(w.cuts)
		w.run(convergeWithin)
		expect(false, "after the heal")
	})
}

// The reflectors hear only hosts that joined after the cut, so the headless ones know nobody who pings them.
func TestHeadlessHostsTakePacketsWhenOnlyNewHostsAreConnected(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		vms := w.quietVMsOn(w.hosts[0])
		w.run(convergeWithin)
		for _, h := range w.hosts {
			w.behead(h)
		}
		late := w.joinHost()
		w.run(withdrawWithin)
		w.checkDelivers(late, vms)
	})
}

// Bug 76. Its id is below one that the headless hosts know of, as a removed host's would be.
func TestHeadlessHostsTakePacketsWhenOnlyANewHostWithALowIDIsConnected(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		vms := w.quietVMsOn(w.hosts[0])
		low := w.addHost()
		low.touched = true
		w.joinHost()
		w.run(withdrawWithin)
		for _, h := range w.hosts {
			if h != low {
				w.behead(h)
			}
		}
		w.register(low)
		low.join()
		w.run(withdrawWithin)
		w.checkDelivers(low, vms)
	})
}

func TestARemovedHostsCredentialCountsForNothing(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		h, gone := w.hosts[0], w.joinHost()
		w.run(convergeWithin)
		w.removeHost(gone)
		w.run(convergeWithin)
		w.behead(h)
		w.run(convergeWithin)
		if h.hear(new(wire.Credential), gone); h.takesPacketsOf(gone) {
			w.failf("%s takes the packets of a host whose removal it has heard of", h.name)
		}
	})
}

// checks reports whether a kernel would take from another host only the addresses that the table has there.
func (h *host) checks(other *host) bool { return h.table.Neighbours()[other.id].CutOff }

func TestAHeadlessHostChecksAnotherOnlyWhileThatIsCutOff(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		h, back, stays := w.hosts[0], w.hosts[1], w.hosts[2]
		vms := w.quietVMsOn(back)
		expect := func(want bool, when string) {
			if h.checks(back) != want || h.checks(stays) {
				w.failf("%s, %s checks the host that was away: %v; and one that never was: %v", when, h.name, h.checks(back), h.checks(stays))
			}
		}
		everybody := &wire.HostsUp{Part: route.HostSet{0xff}}
		back.touched = true
		back.kill()
		w.run(withdrawWithin)
		h.hear(everybody, stays)
		expect(true, "while a reflector says that it is down")

		w.behead(h)
		w.run(withdrawWithin)
		h.hear(everybody, &host{id: 99})
		expect(true, "on a stranger's word")

		back.start()
		w.run(convergeWithin)
		expect(false, "when it is back")
		if d := h.table.Forward(vms[0].key.Tenant(), vms[0].ip); d.Next != 0 {
			w.failf("%s has changed a route with no reflector", h.name)
		}

		back.kill()
		w.run(withdrawWithin)
		expect(true, "when it is down again")

		h.hear(everybody, stays)
		clear(w.cuts)
		w.run(convergeWithin)
		expect(true, "after a false word and the heal")
	})
}

// A kernel knows the machine by its address, and so by the id that was removed.
func TestAHeadlessHostDoesNotCheckAMachineThatHasJoinedAfresh(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		h, old := w.hosts[0], w.joinHost()
		w.run(withdrawWithin)
		expect := func(want bool, when string) {
			if w.run(withdrawWithin); h.checks(old) != want {
				w.failf("%s, %s checks the packets from its address: %v", when, h.name, !want)
			}
		}
		old.kill()
		expect(true, "when the machine is dead")
		w.behead(h)
		for range 2 {
			last := w.hosts[len(w.hosts)-1]
			w.removeHost(last)
			afresh := w.addHost()
			afresh.touched, afresh.reinstalls = true, last
			w.register(afresh)
			expect(true, "before its agent has started")
			afresh.join()
			expect(false, "when it has joined afresh")
			afresh.kill()
			expect(true, "when it is dead again")
		}
	})
}

// Bug 436. The other host is frozen just as the first is called headless.
func TestAServerKnowsWhenEveryHostChecksOneThatIsCutOff(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		w.checkKnownToAll(func(h *host) { h.frozenUntil = w.now + time.Second })
	})
}

// Bug 436. A host keeps a lost reflector's last report for 2 s, and tells nobody.
func TestAServerKnowsThatOfAHostThatHasJustLostAReflector(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		w.checkKnownToAll(func(*host) { w.reflectors[0].kill() })
	})
}

// Bug 436. The others take the host to be up by a reflector that no control server hears.
func TestAServerKnowsThatOfAHostWithAReflectorThatIsCutOff(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		w.checkKnownToAll(func(other *host) {
			w.cut(w.reflectors[0].node, other.node)
			for _, c := range w.controls {
				w.cut(w.reflectors[0].node, c.node)
			}
		})
	})
}

// checkKnownToAll cuts a host from its reflectors, and does something to another just before that is noticed.
func (w *world) checkKnownToAll(meanwhile func(other *host)) {
	gone, other, tally := w.hosts[0], w.hosts[1], w.controls[0].tally
	w.run(withdrawWithin)
	w.behead(gone)
	w.run(2200 * time.Millisecond)
	meanwhile(other)
	w.commit(api.Op{Verb: api.PutTenant, Tenant: "late", CIDR: cidrs[0]}) // any change that it lacks
	seq := w.truth.state.Seq()
	for end := w.now + withdrawWithin; tally.Converged() < seq || !tally.Departed(gone.id, seq); w.run(10 * time.Millisecond) {
		if w.now > end || w.err != nil {
			w.failf("the server never knows that all hosts check %s", gone.name)
			return
		}
	}
	if !other.checks(gone) {
		w.failf("%s still takes any packet from %s", other.name, gone.name)
	}
}
