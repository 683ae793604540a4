package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

func (w *world) checkAbsent(h *host, want bool, when string) {
	for _, c := range w.controls {
		if c.running && c.tally.Absent(h.id) != want {
			w.failf("%s, %s has %s as absent: %v", when, c.name, h.name, !want)
		}
	}
}

func TestALeaderThatHearsNoReflectorDecidesByTheOtherServersViews(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		h := w.hosts[0]
		h.touched = true
		for _, r := range w.reflectors {
			w.cut(r.node, w.leader().node)
		}
		w.run(convergeWithin)
		w.checkAbsent(h, false, "while it runs")
		h.kill()
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "late", CIDR: cidrs[0]})
		w.run(convergeWithin + 300*time.Millisecond)
		w.checkAbsent(h, true, "after its death")
		if c := w.controls[1]; c.tally.Converged() < w.truth.state.Seq() {
			w.failf("%s still waits for %s", c.name, h.name)
		}
		h.start()
		w.run(convergeWithin)
		w.checkAbsent(h, false, "after its return")
	})
}

func TestAHostThatReturnsWithNoMajorityIsNoLongerChecked(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		h, other := w.hosts[0], w.hosts[1]
		w.behead(h)
		w.run(withdrawWithin)
		w.controls[1].kill()
		w.controls[2].kill()
		clear(w.cuts)
		w.run(withdrawWithin)
		w.checkAbsent(h, true, "with no majority")
		if other.checks(h) {
			w.failf("%s still checks %s", other.name, h.name)
		}
	})
}

func TestWaitsEndBeforeAndAfterTheLevelIsRaised(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w := newWorld(seed, 3, 3, nil)
		w.oldLevel = true
		if seed%2 == 0 {
			w.after(w.upTo(20*time.Second), func() { w.agree(intent.Command{Raise: level.Highest}) })
			w.play()
		} else {
			w.setUp()
			w.checkKnownToAll(func(h *host) { h.frozenUntil = w.now + time.Second })
			w.checkAbsent(w.hosts[0], false, "at the old level")
			w.agree(intent.Command{Raise: level.Highest})
			w.run(200 * time.Millisecond)
			w.checkAbsent(w.hosts[0], true, "at the new level")
		}
		if err := w.verdict(seed); err != nil {
			t.Fatal(err)
		}
	}
}

// A check costs a kernel entries for each host, and these hosts are only waiting for their handshakes.
func TestAFleetThatReturnsDoesNotCheckItself(t *testing.T) {
	t.Parallel()
	w := newLargeWorld()
	w.cutFleet(resumedHandshake)
	w.run(withdrawWithin)
	clear(w.cuts)
	for end := w.now + convergeWithin; w.now < end && w.err == nil; w.run(100 * time.Millisecond) {
		for _, h := range w.hosts {
			checked := slices.DeleteFunc(h.table.Neighbours(), func(n fib.Neighbour) bool { return !n.CutOff })
			if len(checked) > len(w.hosts)/4 {
				w.failf("%s checks %d hosts", h.name, len(checked))
			}
		}
	}
	for _, h := range w.hosts {
		w.checkAbsent(h, false, "after the heal")
	}
	t.Logf("%d hosts went and returned in %d decisions", len(w.hosts), w.truth.state.History().Absence().Number)
	if err := w.verdict(largeSeed); err != nil {
		t.Fatal(err)
	}
}

// Bug 642. A lost reflector's last report still has the host up, and a new session makes the others hold their large set back.
func TestAHostStaysCheckedWhileManyAreAbsentAndSessionsAreNew(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		gone, other, restarted := w.hosts[0], w.hosts[1], w.hosts[2]
		w.unwatched = true
		for range 70 {
			w.register(w.addHost())
		}
		for _, c := range w.controls {
			c.tally.Register(w.truth.state.HostIDs())
		}
		w.checkKnownToAll(func(*host) { w.reflectors[0].kill() })
		restarted.kill()
		restarted.start()
		for end := w.now + convergeWithin; w.now < end && w.err == nil; w.run(10 * time.Millisecond) {
			if !other.checks(gone) {
				w.failf("%s takes any packet from %s again", other.name, gone.name)
			}
		}
	})
}
