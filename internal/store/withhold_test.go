package store

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// Bug 160. Every node but one reflector goes back, and that one returns when the older history has a leader.
func TestAWitnessThatKeptItsDiskDoesNotStopTheNewerDisks(t *testing.T) {
	for _, state := range []string{"halted", "unchecked"} {
		t.Run(state, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 3)
			goBack := slices.Concat(c.controls, []string{"r1", "r2"})
			for _, name := range goBack {
				c.copyDisk(name)
			}
			c.write("c1", "precious")
			c.settle()
			c.kill(c.everyone()...)

			c.traceless = true
			c.halted.Store(state == "halted")
			for _, name := range goBack {
				must(0, os.Rename(c.path(name), c.path(name+".newer")))
				if state == "unchecked" {
					c.unchecked.Store(name, true)
				}
				c.restart(name, "old")
			}
			for _, name := range c.controls {
				c.read(name)
			}
			c.until("the others have noted the new term", func() bool {
				leader, _ := c.roles()
				n := c.node(leader).running()
				return n != nil && !slices.ContainsFunc([]string{"r1", "r2"}, func(name string) bool {
					return n.forks.witnesses.get(n.store.mesh.Named(name)).agreed.Term != n.raft.CurrentTerm()
				})
			})
			c.start("r3")
			c.until("the leader has heard r3", func() bool {
				leader, _ := c.roles()
				n := c.node(leader).running()
				if n == nil {
					return false
				}
				n.notary.mu.Lock()
				defer n.notary.mu.Unlock()
				return n.notary.heard[n.store.mesh.Named("r3")] != 0
			})

			c.kill(c.everyone()...)
			c.halted.Store(false)
			c.unchecked.Clear()
			for _, name := range goBack {
				must(0, os.RemoveAll(c.path(name)))
				must(0, os.Rename(c.path(name+".newer"), c.path(name)))
			}
			c.start(c.everyone()...)
			c.expect("precious", c.controls...)
			c.write("c1", "after")
		})
	}
}

// Two servers stored an entry, and one of two witnesses noted it. Then one of those servers forgot it, so it was never committed.
func TestANoteOfAnEntryThatWasNeverCommittedHaltsNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	servers := c.part()
	holder, others := servers[0], servers[1:]
	life := c.loseLife(c.node(holder).running().disk.current(), "uncommitted")
	life.note(holder, "r2")
	c.kill(holder)
	life.append(holder)

	c.heal()
	c.until("the others wait", func() bool {
		return slices.ContainsFunc(others, func(name string) bool { return strings.Contains(c.node(name).Waiting(), "this server lacks") })
	})
	c.start(holder)
	c.write(others[0], "after")
	c.expectOneHistory("first", "after")
	for _, name := range c.controls {
		if c.node(name).history.halted() {
			t.Errorf("%s has halted", name)
		}
	}
}

// Bug 152.
func TestWhatASkipOfTermsCommitsIsWithheldEvenAfterARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	servers := c.part()
	holder := c.node(servers[0]).running()
	// A founder that starts late skips terms too. A real server's check would have settled that by now.
	holder.store.EndWithholding(holder.store.TermSkips())
	must(0, holder.disk.changeVote(func(*vote) {}))
	c.until("its commits are recorded", func() bool { return holder.commits.await(t.Context(), holder.commits.known()) })
	c.kill(c.everyone()...)
	c.heal()
	c.loseLife(holder.disk.current(), "unconfirmed").append(servers[0])

	for range 2 {
		c.start(servers[0], servers[1], "r1")
		c.expect("unconfirmed", servers[0])
		if shown := c.node(servers[0]).shown.Load(); shown == nil || !slices.Equal(*shown, []string{"first"}) {
			t.Fatalf("the reflectors may be shown %v, and should be only what was known to be committed", shown)
		}
		n := c.node(servers[0]).running()
		c.until("its commits are recorded", func() bool { return n.commits.await(t.Context(), n.commits.known()) })
		c.kill(c.everyone()...)
	}
}

// append gives the entry to a server that is down, with no record of a commit.
func (l lostLife) append(name string) {
	s := must(openStorage(l.path(name), quiet, func(error) {}))
	defer s.close()
	must(0, s.StoreLog(l.entry))
}

// Bug 276. The last step of a removal is committed while rosters are withheld.
func TestAWithheldRemovalStopsNoWrites(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 2, 3)
	var leader atomic.Pointer[Store]
	c.onceShown = func(publish func()) {
		if s := leader.Load(); s == nil || len(s.machine.withholding.newestRoster().RemovedControls) == 0 {
			publish()
		}
	}
	c.start(c.everyone()...)
	c.write("c1", "first")
	stays, followers := c.roles()
	s := c.node(stays).Store
	leader.Store(s)
	var removal sync.WaitGroup
	defer removal.Wait()
	removal.Go(func() { s.RemoveMember(t.Context(), followers[0]) })
	c.until("the removal is committed", func() bool {
		return len(s.machine.withholding.newestRoster().RemovedControls) > 0
	})
	c.kill(followers[0])
	c.write(stays, "alone")
}

// Bug 325. A roster in a snapshot is published at the next start, and by any server that is sent the snapshot.
func TestNoSnapshotGivesAwayAWithheldRoster(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 1, 2)
	var withholding atomic.Bool
	c.onceShown = func(publish func()) {
		if !withholding.Load() {
			publish()
		}
	}
	c.start(c.everyone()...)
	c.write("c1", "first")
	c.settle()
	s, before := c.node("c1").Store, c.rosterOf("c1").Version
	withholding.Store(true)
	ctx, giveUp := context.WithCancel(t.Context())
	var removal sync.WaitGroup
	removal.Go(func() {
		for ctx.Err() == nil && !s.withholdsRoster() {
			s.RemoveMember(ctx, "r2")
		}
	})
	c.until("a roster is withheld", s.withholdsRoster)
	giveUp()
	removal.Wait()
	c.write("c1", "second")
	_ = s.running().raft.Snapshot().Error() // as if the log had grown enough

	c.restart("c1", "kept")
	c.expect("second", "c1")
	if got := c.rosterOf("c1").Version; got != before {
		t.Fatalf("version %d of the roster was withheld, and a restart has published it", got)
	}

	withholding.Store(false)
	c.restart("c1", "kept")
	c.until("the removal is finished", func() bool { return c.rosterOf("c1").Removed("r2") })
	c.write("c1", "third")
	if err := c.node("c1").running().raft.Snapshot().Error(); err != nil {
		t.Errorf("nothing is withheld, and a snapshot fails: %v", err)
	}
}
