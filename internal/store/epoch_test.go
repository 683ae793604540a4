package store

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// What a server has applied, Raft takes to match every later leader's log.
func TestAServerThatHasAppliedWhatWasGivenUpDoesNotKeepIt(t *testing.T) {
	for _, where := range []string{"snapshot", "memory"} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			c.copyDisk("c2")
			c.copyDisk("c3")
			for i := range 20 {
				c.write("c1", fmt.Sprint("lost-", i))
			}
			c.settle()
			if where == "snapshot" {
				must(0, c.node("c1").running().raft.Snapshot().Error())
				c.kill("c1")
			} else {
				c.cut("c1")
			}
			c.kill("c2", "c3")
			c.restart("c2", "old")
			c.restart("c3", "old")
			for _, name := range []string{"c2", "c3"} {
				c.until("it waits", func() bool { return strings.Contains(c.node(name).Waiting(), "catching up") })
				must(0, Override(c.Context(), c.path(name)))
			}
			c.write("c2", "after")
			want := c.read("c2")

			if c.heal(); where == "snapshot" {
				c.start("c1")
			}
			back := c.node("c1")
			c.until("c1 stops", func() bool {
				if back.Barrier(c.Context()) == nil {
					t.Fatalf("c1 answers with %v, and the cluster has %v", back.history.list(), want)
				}
				ctx, cancel := context.WithTimeout(c.Context(), time.Millisecond)
				defer cancel()
				return back.Wait(ctx) != nil
			})
			c.restart("c1", "kept")
			if got := c.read("c1"); !slices.Equal(got, want) {
				t.Errorf("c1 has %v, and the cluster %v", got, want)
			}
			must(os.Stat(filepath.Join(c.path("c1"), asideDir, logDir)))
		})
	}
}

// Hosts would ignore an epoch that began twice. Here only the rosters remember the first.
func TestAnOverrideDoesNotRepeatAnEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.copyDisk("c1")
	for epoch := uint64(1); epoch <= 2; epoch++ {
		c.write("c1", "lost")
		c.settle()
		if c.kill("c1"); epoch == 2 {
			c.kill("r1", "r2")
			for _, name := range []string{"r1", "r2"} {
				must(0, os.RemoveAll(c.path(name)))
			}
			c.start("r1", "r2")
		}
		c.restart("c1", "old")
		c.until("it waits", func() bool { return strings.Contains(c.node("c1").Waiting(), "its disk is old") })
		must(0, Override(c.Context(), c.path("c1")))
		c.expect(fmt.Sprint("epoch-", epoch), "c1")
		c.until("the reflectors hear of the epoch", func() bool { return EpochOf(c.rosterOf("r1").Version) == epoch })
	}
}

// After a restore only the reflectors can tell the old servers that they are no longer the cluster.
func TestServersThatAllRestartedWaitForAReflector(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.kill(c.everyone()...)
	c.start(c.controls...)
	c.refuses("c1")
	c.restart("r2", "empty")
	c.expect("first", c.controls...)

	c.kill(c.everyone()...)
	c.setRoster("r1", roster.Roster{Version: FirstOf(1), Controls: c.members("c4"), Reflectors: c.members("r1", "r2"), RemovedControls: c.members(c.controls...)})
	c.start("r1", "c1", "c2", "c3")
	for _, name := range c.controls {
		c.expectStop(name, "was removed")
	}
}

// Its seqs would be those of the last epoch again, and hosts would ignore them.
func TestNoOverrideGoesPastTheLastEpoch(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 1, 1)
	last := roster.Roster{Version: FirstOf(uint64(route.MaxEpoch)), Controls: c.members("c1"), Reflectors: c.members("r1")}
	c.setRoster("founders", last)
	must(0, Seed(c.path("c1"), last, must(new(history).Snapshot())))
	c.start("c1", "r1")
	c.write("c1", "first")
	c.copyDisk("c1")
	c.write("c1", "lost")
	c.settle() // only a witness that is whole can tell it so
	c.restart("c1", "old")
	c.awaitReason("c1", "its disk is old")
	if err := Override(c.Context(), c.path("c1")); err == nil {
		t.Error("the override was carried out")
	}
	c.refuses("c1")
}
