package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

func TestSeedsWithTurnover(t *testing.T) { playSeeds(t, RunWithTurnover) }

func TestEveryReflectorIsReplacedWithNoBreakInTheFeed(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		w.truth.steady = true
		for range 3 {
			w.joinReflector()
			w.load(time.Second)
			w.removeReflector(0)
			for range 10 {
				w.write()
				w.run(500 * time.Millisecond)
				w.checkConverged()
			}
		}
		for _, r := range w.everyReflector[:3] {
			if r.running {
				w.failf("%s has not stopped", r.name)
			}
		}
	})
}

func TestAHostThatWasOffFindsTheRestThroughOneReflector(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		h := w.hosts[1]
		h.kill()
		for range 2 {
			w.joinReflector()
			w.removeReflector(0)
		}
		w.load(time.Second)
		h.start()
		w.run(time.Second)
		w.reflectors[0].kill()
		w.load(time.Second)
		w.run(convergeWithin)
		w.checkConverged()
	})
}

// In both cases a host restarts with no leader, when the only reflector that told
// it of a move is not in its roster. The check of each message would see it go back.
func TestNoRosterTakesARestartedHostBack(t *testing.T) {
	t.Parallel()
	moveSeenThrough := func(w *world, informed *reflector) {
		for _, r := range w.reflectors {
			for _, n := range w.nodes()[:len(w.controls)+len(w.reflectors)] {
				if r != informed {
					w.cut(r.node, n)
				}
			}
		}
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: "host-2"})
		w.run(convergeWithin)
	}
	restartWithNoLeader := func(w *world, h *host) {
		for _, c := range w.controls {
			c.kill()
		}
		h.start()
		w.run(withdrawWithin)
	}

	t.Run("its roster is old", func(t *testing.T) {
		playCase(t, 2, func(w *world) {
			h, fresh := w.hosts[2], w.joinReflector()
			w.run(convergeWithin)
			moveSeenThrough(w, fresh)
			h.rosters = h.rosters[:1]
			w.cut(h.node, fresh.node)
			restartWithNoLeader(w, h)
		})
	})
	t.Run("the reflector was removed", func(t *testing.T) {
		playCase(t, 2, func(w *world) {
			gone, left := w.reflectors[0], w.reflectors[1]
			moveSeenThrough(w, gone)
			w.removeReflector(0)
			gone.kill()
			left.relay.SetRoster(w.roster(), w.now)
			w.run(time.Second)
			restartWithNoLeader(w, w.hosts[2])
		})
	})
}

func TestAHostStartsWithNoLeaderOnceTheRosterHasSettled(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		w.joinReflector()
		w.removeReflector(0)
		w.run(convergeWithin)
		for _, c := range w.controls {
			c.kill()
		}
		h := w.hosts[2]
		h.rosters = h.rosters[:1]
		h.start()
		w.run(convergeWithin)
		w.checkConverged()
	})
}

func TestABlockPassesToANewHost(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: "host-2"})
		heir := w.replaceHost(w.hosts[0])
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "new", Host: heir.name})
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: heir.name})
		w.run(convergeWithin)
		w.checkConverged()
		if p := w.hosts[1].table.Describe(false); p.Blocks != hosts {
			w.failf("there are %d blocks", p.Blocks)
		}
	})
}

func TestAMoveHomeDoesNotLeadToTheBlocksLastOwner(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: "host-2"})
		w.run(convergeWithin)
		heir := w.addHost()
		heir.join()
		w.run(time.Second)

		// The cursor waits for a frozen host, while the move home overtakes.
		w.hosts[3].frozenUntil = w.now + time.Second
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "slow", Host: "host-4", Address: "10.0.0.200"})
		w.removeHost(w.hosts[0])
		w.register(heir)
		w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: "at-home", Host: heir.name})
		w.run(convergeWithin)
		w.checkConverged()
	})
}

// A control server that has just started may have replayed none of its log yet.
func TestAnOldIntentLocksNoHostOut(t *testing.T) {
	t.Parallel()
	playCase(t, 3, func(w *world) {
		w.truth.steady = true
		for _, c := range w.controls {
			c.kill()
		}
		for _, r := range w.reflectors {
			r.start()
		}
		w.run(withdrawWithin)

		log, c := w.truth.log, w.controls[0]
		w.truth.log = log[:w.IntN(hosts)]
		c.start()
		w.run(withdrawWithin)
		w.hosts[0].touched = true
		w.hosts[0].kill()
		w.run(withdrawWithin)
		w.checkWithdrawn(w.hosts[0])

		w.truth.log = log
		w.controls[1].start()
		w.hosts[0].start()
		w.run(convergeWithin)
		w.checkConverged()
	})
}
