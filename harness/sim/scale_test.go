package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
)

// standsFor is how many of 4,000 hosts each one of a large world stands for. So what
// a reflector does for one of them costs that many times as much.
const standsFor = 10

const largeSeed = 1

func newLargeWorld() *world { return enlarge(newWorld(largeSeed, 3, 3, nil)) }

func enlarge(w *world) *world {
	w.unwatched = true
	for len(w.hosts) < 4000/standsFor {
		w.addHost()
	}
	w.setUp()
	w.run(withdrawWithin)
	return w
}

// expectWhenSlow plays a case twice. It must pass with ample means, and is expected to fail with scarce ones.
func expectWhenSlow(t *testing.T, id, failure string, ample, scarce time.Duration, play func(w *world, cost time.Duration)) {
	t.Helper()
	t.Parallel()
	outcome := func(cost time.Duration) error {
		w := newLargeWorld()
		play(w, cost)
		return w.verdict(largeSeed)
	}
	if err := outcome(ample); err != nil {
		t.Fatalf("at a cost of only %v: %v", ample, err)
	}
	knownbug.Expect(t, knownbug.Bug{ID: id, Failure: failure}, func() error { return outcome(scarce) })
}

// playAtBothCosts plays a case with ample means, and with scarce ones. It must pass with both.
func playAtBothCosts(t *testing.T, ample, scarce time.Duration, play func(w *world, cost time.Duration)) {
	t.Helper()
	t.Parallel()
	for _, cost := range []time.Duration{ample, scarce} {
		w := newLargeWorld()
		play(w, cost)
		if err := w.verdict(largeSeed); err != nil {
			t.Errorf("at a cost of %v: %v", cost, err)
		}
	}
}

// cutFleet cuts every host from every reflector, and says what each handshake will cost one.
func (w *world) cutFleet(handshake time.Duration) {
	for _, r := range w.reflectors {
		r.setHandshakeCost(handshake * standsFor)
		for _, h := range w.hosts {
			w.cut(h.node, r.node)
		}
	}
}

// resumedHandshake is what BenchmarkResumption in package session measured.
const resumedHandshake = 450 * time.Microsecond

// This is the scenario fleet-returns. Hosts that are all catching up are slow to answer pings.
func TestABusyFleetThatReturnsAtOnceWithdrawsADeadHostInTime(t *testing.T) {
	playAtBothCosts(t, 0, 300*time.Millisecond, func(w *world, datagramDelay time.Duration) {
		dead := w.hosts[1]
		w.quietVMsOn(dead)
		w.run(convergeWithin)
		w.cutFleet(resumedHandshake)
		dead.kill()
		w.run(withdrawWithin + time.Second)
		clear(w.cuts)
		w.datagramDelay = datagramDelay
		w.run(convergeWithin)
		w.checkWithdrawn(dead)
	})
}

// Agents that have restarted need a full handshake with each reflector, and then a snapshot.
func TestAFleetThatRestartedBehindACutCatchesUpInTime(t *testing.T) {
	playAtBothCosts(t, resumedHandshake, 4*resumedHandshake, func(w *world, handshake time.Duration) {
		w.freeHellos = true
		restartBehindACut(w, handshake)
	})
}

// Bug 55. Hosts that wait for long dial the other reflectors too, and each hello costs those time.
func TestAFleetThatRestartedBehindACutIsNotMadeLateByItsOwnDials(t *testing.T) {
	expectWhenSlow(t, "55", "is not ready", resumedHandshake, 4*resumedHandshake, restartBehindACut)
}

func restartBehindACut(w *world, handshake time.Duration) {
	w.cutFleet(handshake)
	for _, h := range w.hosts {
		h.touched = true
		h.kill()
		h.start()
	}
	w.run(convergeWithin)
	clear(w.cuts)
	w.run(convergeWithin)
	w.checkConverged()
}

// A reflector that says that it is busy keeps hosts from the others for a while. That must leave them time to catch up.
func TestOneSlowReflectorDoesNotMakeAReturningFleetLate(t *testing.T) {
	playAtBothCosts(t, 10*resumedHandshake, 100*resumedHandshake, func(w *world, handshake time.Duration) {
		w.quietVMsOn(w.hosts[1])
		w.run(convergeWithin)
		w.cutFleet(resumedHandshake)
		w.reflectors[0].setHandshakeCost(handshake * standsFor)
		w.run(withdrawWithin)
		w.commit(api.Op{Verb: api.Move, Tenant: "still", VM: "home-host-2", Host: "host-4"})
		clear(w.cuts)
		w.run(convergeWithin)
		w.checkConverged()
	})
}

// restartReflectorsInTurn restarts one each second, twice round, so that two always run. It calls look now and then.
func (w *world) restartReflectorsInTurn(handshake time.Duration, look func()) {
	for _, r := range w.reflectors {
		r.setHandshakeCost(handshake * standsFor)
	}
	for i := range 2 * len(w.reflectors) {
		r := w.reflectors[i%len(w.reflectors)]
		r.kill()
		w.run(200 * time.Millisecond)
		r.start()
		w.run(800 * time.Millisecond)
		look()
	}
}

func TestABusyFleetThatKeepsChangingReflectorsConvergesInTime(t *testing.T) {
	playAtBothCosts(t, resumedHandshake, 4*resumedHandshake, moveAfterRestarts)
}

func moveAfterRestarts(w *world, handshake time.Duration) {
	w.quietVMsOn(w.hosts[1])
	w.run(convergeWithin)
	w.restartReflectorsInTurn(handshake, func() {})
	w.commit(api.Op{Verb: api.Move, Tenant: "still", VM: "home-host-2", Host: "host-4"})
	w.run(convergeWithin)
	w.checkConverged()
}

func TestABusyFleetThatKeepsChangingReflectorsIsRefusedNoVM(t *testing.T) {
	playAtBothCosts(t, resumedHandshake, 4*resumedHandshake, watchHostsThroughRestarts)
}

func watchHostsThroughRestarts(w *world, handshake time.Duration) {
	look := func() {
		for _, h := range w.hosts {
			if c := w.controls[0]; c.tally.Down(h.id) || c.tally.Absent(h.id) {
				w.failf("%s would refuse a VM for %s, which runs and is not cut off", c.name, h.name)
				return
			}
		}
	}
	w.restartReflectorsInTurn(handshake, look)
	for range 6 {
		w.run(time.Second / 2)
		look()
	}
}

// Bug 55. These are the same cases as they were first written, when the simulator's hosts had none of Perch's rules for dialling.
func TestAFleetThatDialsPlainlyKeepsItsDeadlines(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		play    func(w *world, handshake time.Duration)
		failure string
	}{
		"restart behind a cut":   {restartBehindACut, "is not ready"},
		"move after restarts":    {moveAfterRestarts, "has not converged"},
		"hosts through restarts": {watchHostsThroughRestarts, "would refuse a VM"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcome := func(handshake time.Duration) error {
				w := newWorld(largeSeed, 3, 3, nil)
				w.plainDials = true
				c.play(enlarge(w), handshake)
				return w.verdict(largeSeed)
			}
			if err := outcome(resumedHandshake); err != nil {
				t.Fatalf("at the measured cost: %v", err)
			}
			knownbug.Expect(t, knownbug.Bug{ID: "55", Failure: c.failure}, func() error { return outcome(4 * resumedHandshake) })
		})
	}
}

// With a tenth of a processor, a reflector's handshakes alone take longer than the deadline.
func TestAFleetCatchesUpInTimeThoughItsReflectorsLackProcessors(t *testing.T) {
	expectWhenSlow(t, "P8", "has not converged", resumedHandshake, 10*resumedHandshake, func(w *world, handshake time.Duration) {
		w.quietVMsOn(w.hosts[1])
		w.run(convergeWithin)
		w.cutFleet(handshake)
		w.run(withdrawWithin)
		w.commit(api.Op{Verb: api.Move, Tenant: "still", VM: "home-host-2", Host: "host-4"})
		clear(w.cuts)
		w.run(convergeWithin)
		w.checkConverged()
	})
}

// Bug 146. The load is 5 s of the peak, and begins after a quiet time.
func TestThePeakConvergesOverLinksThatCarryFewPackets(t *testing.T) {
	playAtBothCosts(t, time.Second/70_000, time.Second/35_000, func(w *world, packet time.Duration) {
		const peak, vms = 300, 3000
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "busy", CIDR: "10.0.0.0/16"})
		for i := range vms {
			w.commit(api.Op{Verb: api.Start, Tenant: "busy", VM: fmt.Sprint("vm", i), Host: w.hosts[i%len(w.hosts)].name})
		}
		w.run(withdrawWithin)
		for _, r := range w.reflectors {
			r.packets.cost = packet * standsFor
		}
		for i := range 5 * peak {
			w.commit(api.Op{Verb: api.Move, Tenant: "busy", VM: fmt.Sprint("vm", i), Host: w.hosts[w.IntN(len(w.hosts))].name})
			w.run(time.Second / peak)
		}
		w.run(convergeWithin)
		w.checkConverged()
	})
}

// The same, with rounds that are as long as those of 4,000 hosts, and not a tenth of that.
func TestAPeakAfterAQuietTimeOverrunsNoNarrowLink(t *testing.T) {
	for _, packetsASecond := range []time.Duration{35_000, 28_000} {
		t.Run(fmt.Sprint(int(packetsASecond)), func(t *testing.T) {
			t.Parallel()
			const peak, vms = 300, 3000
			w := newLargeWorld()
			for _, r := range w.reflectors {
				r.kill()
				r.pacePerHost = 7 * time.Microsecond * standsFor
				r.start()
			}
			w.run(withdrawWithin)
			w.commit(api.Op{Verb: api.PutTenant, Tenant: "busy", CIDR: "10.0.0.0/16"})
			for i := range vms {
				w.commit(api.Op{Verb: api.Start, Tenant: "busy", VM: fmt.Sprint("vm", i), Host: w.hosts[i%len(w.hosts)].name})
			}
			w.run(withdrawWithin)
			for _, r := range w.reflectors {
				r.packets.cost = time.Second / packetsASecond * standsFor
			}
			var longest time.Duration
			for i := range 5 * peak {
				w.commit(api.Op{Verb: api.Move, Tenant: "busy", VM: fmt.Sprint("vm", i), Host: w.hosts[w.IntN(len(w.hosts))].name})
				w.run(time.Second / peak)
				for _, r := range w.reflectors {
					longest = max(longest, r.packets.freeAt-w.now)
				}
			}
			w.run(convergeWithin)
			w.checkConverged()
			if err := w.verdict(largeSeed); err != nil {
				t.Error(err)
			}
			if t.Logf("the longest queue was %v", longest); longest > liveness.Keepalive/2 {
				t.Error("keepalives wait in that queue too")
			}
		})
	}
}
