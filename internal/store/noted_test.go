package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// cutOff cuts some nodes from all the others, and leaves them each other.
func (c *cluster) cutOff(side ...string) {
	for _, inside := range side {
		for _, outside := range c.everyone() {
			if !slices.Contains(side, outside) {
				c.cut(inside, outside)
			}
		}
	}
}

// awaitOutOfReach returns once a server has no connection to some members.
func (c *cluster) awaitOutOfReach(server string, members ...string) {
	c.Helper()
	for _, name := range members {
		c.until(server+" has missed "+name, func() bool { return !c.node(server).mesh.Named(name).Up() })
	}
}

// expectAwaiting demands that a write is refused, in words that name what is awaited and are true.
func (c *cluster) expectAwaiting(server string, words ...string) {
	c.Helper()
	_, err := c.propose(server, "refused")
	if !errors.Is(err, ErrNoMajority) || strings.Contains(err.Error(), "no majority") {
		c.Fatalf("%s answered a write with %v", server, err)
	}
	for _, word := range words {
		if !strings.Contains(err.Error(), word) {
			c.Errorf("%s does not say %q: %v", server, word, err)
		}
	}
}

func TestEveryServerAndOneWitnessConfirmAWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.kill("r2", "r3")
	for _, name := range c.controls {
		c.write(name, "by-"+name)
	}

	c.kill("r1")
	for _, name := range c.controls {
		c.awaitOutOfReach(name, c.reflectors...)
		c.expectAwaiting(name, "a reflector must note each write", "[r1 r2 r3]")
	}
	c.expect("by-c3", "c1") // reads go on

	c.restart("r2", "empty")
	c.write("c1", "after")
	if got := c.read("c1"); slices.Contains(got, "refused") {
		t.Errorf("a write that was refused is in %v", got)
	}
}

func TestMostServersAndMostWitnessesConfirmAWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, followers := c.roles()
	c.kill(followers[0], "r2", "r3")
	for _, name := range []string{leader, followers[1]} {
		c.awaitOutOfReach(name, followers[0], "r2", "r3")
		c.expectAwaiting(name, "most reflectors must note", "["+followers[0]+" r2 r3]")
	}

	c.restart("r2", "empty")
	c.write(followers[1], "by-two-witnesses")
	c.start(followers[0])
	c.settle()
	leader, followers = c.roles()
	c.kill(leader) // two are enough for an election too
	c.expect("by-two-witnesses", followers...)
}

// The promise that was given up to cure bug 1.
func TestOneReflectorIsEnoughForAMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, followers := c.roles()
	c.kill(followers[0], "r2", "r3")
	c.awaitOutOfReach(leader, followers[0], "r2", "r3")
	knownbug.Expect(t, knownbug.Bug{ID: "P1", Failure: "most reflectors must note each write"}, func() error {
		_, err := c.propose(leader, "by-one-witness")
		return err
	})
}

// The promise that was given up to cure bug 8.
func TestAllServersAreEnoughWithNoReflector(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.kill("r1")
	c.awaitOutOfReach("c1", "r1")
	knownbug.Expect(t, knownbug.Bug{ID: "P1", Failure: "a reflector must note each write"}, func() error {
		_, err := c.propose("c1", "unnoted")
		return err
	})
}

// Bug 1. The fewest members that can confirm a write do so. Then one server and one witness go back.
func TestOneOldServerAndOneOldWitnessLoseNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, followers := c.roles()
	holder, lagging := followers[0], followers[1]
	c.copyDisk(holder)
	rollBackWitness := c.snapshotWitness("r1")
	c.kill("r2", "r3")
	c.cut(lagging)
	if _, err := c.propose(leader, "precious"); err != nil {
		c.start("r2")
		c.write(leader, "precious")
	}
	c.kill(leader, holder)
	c.heal()
	rollBackWitness()
	c.restart("r2", "kept")
	c.start("r3")
	c.traceless = true
	c.restart(holder, "old")
	c.refuses(holder)
	c.start(leader)
	c.expect("precious", c.controls...)
}

// Bug 7. The links still seem to be up, so the write enters the log.
func TestASingleServerConfirmsNothingThatOnlyItsDiskHas(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.cut("r1")
	if _, err := c.propose("c1", "unnoted"); err == nil {
		t.Error("the write was confirmed, and a copy of the disk from before it would pass for current")
	}
}

func TestASingleServersCopyWaitsForTheOneWitnessThatKnows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	c.copyDisk("c1")
	c.cut("r1")
	c.cut("r2")
	c.write("c1", "lost")
	c.kill("c1", "r3")
	c.heal()
	c.restart("c1", "old")
	c.refuses("c1")
}

// Bug 8. The fewest witnesses that can confirm a write note it. Then two servers go back.
func TestTwoOldServersWaitForTheOneWitnessThatKnows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.copyDisk("c2")
	c.copyDisk("c3")
	c.cutOff(c.controls...)
	c.kill("r3")
	c.awaitOutOfReach("c1", c.reflectors...)
	if _, err := c.propose("c1", "precious"); err != nil {
		c.heal()
		c.cut("r1")
		c.cut("r2")
		c.start("r3")
		c.write("c1", "precious")
	}
	c.kill("c1", "c2", "c3", "r3")
	c.heal()
	c.traceless = true
	c.restart("c2", "old")
	c.restart("c3", "old")
	c.refuses("c2")
	c.start("r3")
	c.until("c2 has ended its survey", func() bool { return c.node("c2").running() != nil })
	if n := c.node("c2").running(); n.admits(n.disk.current().Last.Term, n.disk.current().Last.Index) {
		t.Fatal("c2 would vote for a log that lacks the write")
	}
	c.start("c1")
	c.expect("precious", c.controls...)
}

// Bug 49.
func TestARestartWithAServerAndAWitnessAwayStopsNoWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.kill("c3", "r3")
	c.write("c1", "with-two")
	c.restart("c2", "kept")
	c.write("c2", "after-a-restart")
	c.expect("with-two", "c1", "c2")
}

// loseTheLeaderAndEmpty has two servers return with their disks to some witnesses that have none.
func (c *cluster) loseTheLeaderAndEmpty(witnesses ...string) {
	c.kill(c.controls...)
	for _, name := range witnesses {
		c.restart(name, "empty")
	}
	c.start("c1", "c2")
}

// Bug 49.
func TestOneEmptiedWitnessStopsNoWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.loseTheLeaderAndEmpty("r3")
	c.write("c1", "after")
	c.expect("first", "c1", "c2")
}

// What is left of bug 49. The two may have been all that noted a write.
func TestTwoEmptiedWitnessesStopNoWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.loseTheLeaderAndEmpty("r2", "r3")
	c.until("c1 has had every answer", func() bool {
		why := c.node("c1").Waiting()
		return why == "" || strings.Contains(why, "silent: [c3], reflectors that have no record: [r2 r3]")
	})
	knownbug.Expect(t, knownbug.Bug{ID: "49", Failure: "reflectors that have no record: [r2 r3]"}, func() error {
		_, err := c.propose("c1", "after")
		return err
	})
}

func TestASingleServerKnowsWhatARestartWouldWaitFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	c.kill("r2")
	c.until("c1 knows", func() bool { return slices.Equal(c.node("c1").RestartWaitsFor(), []string{"r2"}) })
}

// Bug 81.
func TestAWitnessThatCannotWriteCountsAsAway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	mend := disk.BeforeSync(c.path("r1")+"/", func() error { return syscall.ENOSPC })
	defer mend()
	c.read("c1") // which gives it something to note
	for _, name := range c.controls {
		c.until(name+" refuses writes", func() bool {
			_, err := c.propose(name, "unnoted")
			return errors.Is(err, ErrNoMajority) && strings.Contains(err.Error(), "[r1] take no notes")
		})
		c.until(name+" names the witness", func() bool { return slices.Equal(c.node(name).TakeNoNotes(), []string{"r1"}) })
	}
	mend()
	c.write("c2", "after")
	c.until("c2 names no witness", func() bool { return len(c.node("c2").TakeNoNotes()) == 0 })
}

// Bug 80.
func TestOneWitnessOfTwoDoesNotStandInForAServer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.kill("c3", "r2")
	c.awaitOutOfReach("c1", "c3", "r2")
	c.expectAwaiting("c1", "most reflectors must note", "[c3 r2]")
}

func TestAReflectorIsBroughtInWhenAllAreDead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.kill(c.reflectors...)
	c.commit("c2", "invitation")
	c.invite("r4")
	c.enlist("r4")
	c.until("r4 awaits consent", func() bool { return len(c.node("c1").AwaitsConsent()) > 0 })
	must(0, Override(c.Context(), c.path("c1")))
	c.awaitFull("r4")
	c.write("c2", "after")
	c.remove("r1", "r2", "r3")
}

// inviteWithNoNoteAndGoBack has a reflector's invitation confirmed while every reflector is cut off.
// Then every server gets a copy of its disk from just before. It returns an error if they go on without the invitation.
func inviteWithNoNoteAndGoBack(c *cluster) error {
	for _, name := range c.reflectors {
		c.cut(name)
	}
	for _, name := range c.controls {
		c.awaitOutOfReach(name, c.reflectors...)
		c.copyDisk(name)
	}
	c.commit("c1", "invitation")
	c.kill(c.controls...)
	c.heal()
	for _, name := range c.controls {
		c.restart(name, "old")
	}
	if len(c.controls) == 1 {
		return checkReadHas("invitation", c.read("c1"))
	}
	for began := time.Now(); time.Since(began) < patience; time.Sleep(retryEvery) {
		if n := c.node("c1"); n.Barrier(c.Context()) == nil {
			return checkReadHas("invitation", n.history.list())
		}
	}
	return nil
}

// Bug 1401.
func TestCopiesOfSeveralServersLoseNoInvitationThatHasNoNote(t *testing.T) {
	t.Parallel()
	if err := inviteWithNoNoteAndGoBack(newCluster(t, 3, 3)); err != nil {
		t.Error(err)
	}
}

// Bug 1401. The server sees just what it would if its directory had been moved by copying, and nobody had been invited.
func TestACopyOfASingleServerLosesNoInvitationThatHasNoNote(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	knownbug.Expect(t, knownbug.Bug{ID: "1401", Failure: "lacks the confirmed write"}, func() error { return inviteWithNoNoteAndGoBack(c) })
}
