package store

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// snapshotWitness returns what restarts a witness as from a snapshot of its file system.
func (c *cluster) snapshotWitness(name string) (rollBack func()) {
	path := filepath.Join(c.path(name), "witness")
	record := must(os.ReadFile(path))
	return func() {
		c.kill(name)
		putBackCell(path, record)
		c.start(name)
	}
}

// putBackCell leaves no trace, as the cell gets a new time of writing too.
func putBackCell(path string, record []byte) {
	must(0, os.WriteFile(path, record, 0o600))
	var value json.RawMessage
	cell := must(disk.OpenCell(path, &value))
	must(0, errors.Join(cell.Store(value), cell.Close()))
}

// A fork is a cluster of three in which one server alone has the write "precious".
type fork struct{ intact, rolledBack, lagging string }

// fork cuts off a server, confirms a write, and takes one of its holders and the only
// witness back without a trace. The other holder is left running, and cut off.
func (c *cluster) fork(leaderLags bool) (f fork) {
	leader, followers := c.roles()
	f = fork{intact: leader, rolledBack: followers[0], lagging: followers[1]}
	if leaderLags {
		f.intact, f.lagging = f.lagging, f.intact
	}
	c.copyDisk(f.rolledBack)
	rollBackWitness := c.snapshotWitness("r1")
	c.cut(f.lagging)
	c.write(f.intact, "precious")
	c.read(f.intact)
	c.kill(f.rolledBack, "r1")
	c.heal()
	c.cut(f.intact)
	rollBackWitness()
	c.traceless = true
	c.restart(f.rolledBack, "old")
	return f
}

func TestTheLastServerWithAConfirmedWriteKeepsIt(t *testing.T) {
	for name, tc := range map[string]struct{ leaderLags, restarts bool }{
		"running":           {false, false},
		"restarted":         {false, true},
		"after an election": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			f := c.fork(tc.leaderLags)
			c.write(f.lagging, "on the older history") // the store alone cannot prevent that
			if tc.restarts {
				c.kill(f.intact)
				c.heal()
				c.start(f.intact)
			}
			c.heal()
			c.awaitReason(f.intact, "the leader lacks confirmed writes")

			// The way on that docs/rollback.md gives.
			c.kill(c.controls...)
			c.start(f.intact)
			c.restart(f.rolledBack, "empty")
			c.restart(f.lagging, "empty")
			for _, name := range []string{f.intact, f.rolledBack} {
				must(0, Override(c.Context(), c.path(name)))
			}
			c.expect("precious", c.controls...)
		})
	}
}

// A loss of power can take the record of what is committed.
func TestALogIsCopiedBeforeALeaderThatMayHaveGoneBackCutsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	f := c.fork(false)
	c.write(f.lagging, "on the older history")
	end := c.node(f.intact).running().disk.current().Last
	c.kill(f.intact)
	must(0, os.RemoveAll(filepath.Join(c.path(f.intact), "committed")))
	c.heal()
	c.start(f.intact)
	c.read(f.intact)
	log := must(disk.OpenLog(filepath.Join(c.path(f.intact), asideDir, logDir)))
	defer log.Close()
	if kept := (&storage{Log: log}); !kept.holds(end) {
		t.Errorf("the copy lacks %v", end)
	}
}

// The log of a later term shows that a write was not saved, but only if no disk went back.
func TestAWriteThatALeaderHadTakenIsNeverSaidToHaveFailed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.halted.Store(true)
	c.cut(leader)
	if _, err := c.propose(followers[0], "in doubt"); !errors.Is(err, ErrUnknown) {
		t.Errorf("the answer is %v", err)
	}
}

func TestAWaitingServerAppliesWhatItKnowsToBeCommitted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	leader, followers := c.roles()
	c.write(leader, "in the snapshot")
	c.settle()
	must(0, c.node(followers[0]).running().raft.Snapshot().Error())
	c.kill("r2")
	c.write(leader, "unsent")
	want := c.node(leader).history.list()
	for _, name := range followers { // the answer waited only for a majority
		c.node(name).running().commits.await(t.Context(), c.node(leader).machine.position())
	}
	c.kill(c.controls...)
	c.start(followers[0], followers[1])
	for _, name := range followers {
		c.until(name+" has the write", func() bool { return slices.Equal(c.node(name).history.list(), want) })
	}
	c.refuses(followers[0])
	c.start(leader)
	if got := c.read(followers[0]); !slices.Equal(got, want) {
		t.Errorf("it has %v, not %v", got, want)
	}
}

// A call from another server can outlast the node, whose files are closed by then.
func TestANodeThatHasEndedLendsNoFiles(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	n := c.node("c1").running()
	c.kill("c1")
	if err := n.forks.beforeCut(skipTerms(n.disk.current().Term)); !errors.Is(err, errStopped) {
		t.Errorf("a copy of the log was made, or failed with %v", err)
	}
}

// The snapshots are from before an earlier skip of terms, and the one server that
// remembers it misses the survey. So the new skip ends below that server's term.
func TestAServerThatMissedTheSurveySeesASkipAlthoughItsTermIsHigher(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.copyDisk("c1")
	c.copyDisk("c2")
	rollBackWitness := c.snapshotWitness("r1")
	c.kill("c3")
	earlier := must(openStorage(c.path("c3"), quiet, func(error) {}))
	must(0, earlier.abstainThrough(100*termGap))
	earlier.close()
	c.start("c3")
	c.until("c3's term is the cluster's", func() bool { return c.node("c3").Barrier(t.Context()) == nil })
	c.settle()

	c.cut("c3")
	c.kill("c1", "c2")
	rollBackWitness()
	c.traceless = true
	c.mu.Lock()
	c.cuts[[2]string{"c2", "c1"}] = true // so c2 answers c1's survey but cannot end its own, and the two elect nobody
	c.mu.Unlock()
	c.restart("c2", "old")
	c.restart("c1", "old")
	c.until("c1 has ended its survey", func() bool { return c.node("c1").running() != nil })
	c.kill("c2")

	before := c.node("c3").TermSkips()
	c.heal()
	c.write("c3", "on the older history")
	if c.node("c3").TermSkips() == before {
		t.Error("c3 saved a write with a server that had gone back, and saw no skip of terms")
	}
}

// As above, but the two that went back elect a leader, which then takes over the higher
// term. So the third sees no skip, and learns of that leader before it refuses its log.
func TestAServerPassesNoWriteToALeaderWhoseLogItRefuses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.copyDisk("c1")
	c.copyDisk("c2")
	rollBackWitness := c.snapshotWitness("r1")
	c.kill("c3")
	earlier := must(openStorage(c.path("c3"), quiet, func(error) {}))
	must(0, earlier.abstainThrough(100*termGap))
	earlier.close()
	c.start("c3")
	c.write("c3", "lost")
	c.settle()

	c.cut("c3")
	c.kill("c1", "c2")
	rollBackWitness()
	c.traceless = true
	c.unchecked.Store("c1", true)
	c.unchecked.Store("c2", true)
	c.restart("c2", "old")
	c.restart("c1", "old")
	end := c.node("c3").running().disk.current().Last.Index
	c.until("their log is the longer, so its end contradicts nothing", func() bool {
		return c.node("c1").Barrier(t.Context()) == nil && c.node("c1").machine.position().Index > end+10
	})
	c.until("c3 has missed its leader", func() bool { return c.node("c3").Leader() == "" })

	before := c.node("c3").TermSkips()
	c.heal()
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		_, err := c.node("c3").propose(ctx, "older")
		cancel()
		if err == nil && c.node("c3").TermSkips() == before {
			t.Fatal("c3 saved a write through a leader that had gone back, and saw no skip of terms")
		}
	}
}

// The leader confirms a write while the reflectors run, and every server dies at once.
// Whichever two return must wait, as a reflector is away, and one of them must know the write.
func TestAnyMajorityThatWaitsHasAConfirmedWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	leader, followers := c.roles()
	for _, name := range followers {
		c.node(name).history.slowdown.Store(int64(100 * time.Millisecond))
	}
	c.write(leader, "confirmed")
	// A server that the test kills still finishes what it is applying, which one that crashes does not.
	records := map[string][]byte{}
	for _, name := range followers {
		path := filepath.Join(c.path(name), committedFile)
		records[path] = must(os.ReadFile(path))
	}
	c.kill(c.everyone()...)
	for path, record := range records {
		putBackCell(path, record)
	}
	c.start("r1", followers[0], followers[1])
	c.until("one of them has the write", func() bool {
		return slices.ContainsFunc(followers, func(name string) bool { return slices.Contains(c.node(name).history.list(), "confirmed") })
	})
}

// With so few reflectors, the one server that is left of three may have to give hosts the write.
func TestWithOneReflectorOfThreeEveryServerKnowsAConfirmedWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, followers := c.roles()
	c.kill("r1", "r2")
	stuck := c.node(followers[0]).running().commits
	stuck.mu.Lock()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := c.node(leader).propose(ctx, "unrecorded")
	stuck.mu.Unlock()
	if err == nil {
		t.Errorf("the write was confirmed before %s had recorded it", followers[0])
	}
	c.write(leader, "recorded")
}

// A snapshot from the leader leaves no entry in the log for the record to name.
func TestAWaitingServerAppliesASnapshotThatEndsItsLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	leader, followers := c.roles()
	n := c.node(followers[0]).running()
	n.keepNoLog()
	c.write(leader, "last")
	hasWrite := func() bool { return slices.Contains(c.node(followers[0]).history.list(), "last") }
	c.until("it has the write", hasWrite)
	must(0, n.raft.Snapshot().Error())
	n.commits.await(t.Context(), n.store.machine.position())
	c.kill(c.everyone()...)
	c.start(followers[0])
	c.until("it has the write again", hasWrite)
}

// A server can crash after a leader's snapshot has replaced its log, and before its record has caught up.
func TestAWaitingServerAppliesASnapshotOfALaterTermThanItsRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.write("c1", "recorded")
	c.expect("recorded", c.controls...)
	n := c.node("c1").running()
	n.commits.await(t.Context(), n.store.machine.position())
	c.kill(c.controls...)
	path := filepath.Join(c.path("c1"), committedFile)
	record := must(os.ReadFile(path))

	c.start(c.controls...)
	c.write("c1", "later")
	c.expect("later", c.controls...)
	c.dropLogs()
	c.kill(c.everyone()...)
	putBackCell(path, record)
	c.start("c1")
	c.until("it has the write again", func() bool { return slices.Contains(c.node("c1").history.list(), "recorded") })
}
