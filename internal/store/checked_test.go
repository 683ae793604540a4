package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hashicorp/raft"
)

// rollBackAllButC3 takes snapshots, calls isolate, and saves a write that c3 misses. Then
// the other nodes go back. It returns once c1 and c2 have a leader, which is unchecked.
func rollBackAllButC3(c *cluster, isolate func()) {
	c.copyDisk("c1")
	c.copyDisk("c2")
	rollBackWitness := c.snapshotWitness("r1")
	isolate()
	c.write("c1", "lost")

	c.kill("c1", "c2")
	rollBackWitness()
	c.traceless = true
	for _, name := range []string{"c1", "c2"} {
		c.unchecked.Store(name, true)
		c.restart(name, "old")
	}
	c.read("c1")
}

// A server with a failed disk takes no part in Raft, so it sees no skip of terms.
func TestAServerWithAFailedDiskSavesNoWriteThroughAnUncheckedLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c3 := c.node("c3")
	rollBackAllButC3(c, func() {
		log := filepath.Join(c.path("c3"), logDir)
		must(0, os.Rename(log, log+".away"))
		must(0, os.WriteFile(log, nil, 0o600))
		c3.running().stop(errors.New("the disk has failed"))
	})
	c.until("c3 has found the new leader", func() bool { return c3.leader.get().term > termGap })

	_, err := c.propose("c3", "too-soon")
	if err == nil || slices.Contains(c.read("c1"), "too-soon") {
		t.Fatalf("a leader that had not checked for a rollback saved a write: %v", err)
	}
	c.until("the check's own command is saved", func() bool {
		_, err := c3.ProposeForCheck(t.Context(), []byte("branch"))
		return err == nil
	})
	c.unchecked.Clear()
	c.write("c3", "checked")
}

// A leader that reaches no reflector and only one other server may never end its own check.
func TestAFollowersCheckIsEnoughAndSoIsTheLeaders(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	savesWhile := func(leaderIsUnchecked bool) bool {
		leader, followers := c.roles()
		unchecked := followers[0]
		if leaderIsUnchecked {
			unchecked = leader
		}
		c.unchecked.Store(unchecked, true)
		defer c.unchecked.Clear()
		_, err := c.propose(followers[0], "write")
		return err == nil && c.node(leader).IsLeader()
	}
	c.until("a write is saved on the follower's check", func() bool { return savesWhile(true) })
	c.until("a write is saved on the leader's check", func() bool { return savesWhile(false) })
}

// c3 heard of a skip, and was cut off before it got an entry. The next skip ends below its term.
// It must still see one, for it will answer reads from the older history, and may come to lead it.
func TestAServerWithASkippedTermButNoEntryOfItSeesTheNextSkip(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c3 := c.node("c3")
	rollBackAllButC3(c, func() {
		c.cut("c3")
		req := &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}}
		transport{c3.running()}.adoptLaterTerm(req, 100*termGap)
	})
	before := c3.TermSkips()
	if before == 0 {
		t.Fatal("c3 did not take the term of the earlier skip")
	}
	c.heal()
	if slices.Contains(c.read("c3"), "lost") {
		t.Fatal("c3 should have missed the write")
	}
	if c3.TermSkips() == before {
		t.Error("c3 confirmed a read of the older history, and saw no skip of terms")
	}
}

// Or else each election would stop writes for the length of a check.
func TestAnElectionAfterASkipHasBeenCommittedIsNoSkip(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.kill(c.everyone()...)
	c.start(c.everyone()...)
	c.settle()
	leader, followers := c.roles()
	survivor := c.node(followers[0])
	before := survivor.TermSkips()
	c.kill(leader)
	c.write(followers[0], "after")
	if after := survivor.TermSkips(); before == 0 || after != before {
		t.Errorf("it had seen %d skips before the election, and %d after", before, after)
	}
}
