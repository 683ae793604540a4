package store

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// slowSyncsOf makes each sync of some nodes take longer, until the test ends.
func (c *cluster) slowSyncsOf(by time.Duration, names ...string) {
	for _, name := range names {
		c.Cleanup(disk.BeforeSync(c.path(name)+"/", func() error { sleep(c.Context(), by); return nil }))
	}
}

// stallSyncs makes the syncs under a path in the cluster's directory hang, until the test ends.
func (c *cluster) stallSyncs(path string) {
	c.Cleanup(disk.BeforeSync(c.path(path), func() error { <-c.Context().Done(); return nil }))
}

// An election has syncs in a row, and must not be given up sooner than they can be done.
func TestSlowDisksElectALeader(t *testing.T) {
	for name, slow := range map[string]func(c *cluster, followers []string){
		"all":       func(c *cluster, _ []string) { c.slowSyncsOf(150*time.Millisecond, c.everyone()...) },
		"one":       func(c *cluster, followers []string) { c.slowSyncsOf(450*time.Millisecond, followers[0]) },
		"reflector": func(c *cluster, _ []string) { c.slowSyncsOf(450*time.Millisecond, "r1") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			leader, followers := c.roles()
			slow(c, followers)
			c.kill(leader)
			c.write(followers[1], "after")
		})
	}
}

// Any disk that does not count as hung. The slow voter's log is the shorter, so it cannot stand itself.
func TestAVerySlowDiskElsewhereLetsALeaderBeElected(t *testing.T) {
	for _, slow := range []string{"reflector", "voter"} {
		t.Run(slow, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			leader, followers := c.roles()
			name := "r1"
			if slow == "voter" {
				name = followers[1]
				c.cut(name)
				c.write(leader, "without the voter")
			}
			before := c.node(followers[0]).running().raft.CurrentTerm()
			c.slowSyncsOf(1800*time.Millisecond, name)
			c.kill(leader)
			c.heal()
			began := time.Now()
			// It takes some rounds of several seconds, which is too near to the limit of c.until.
			ctx, cancel := context.WithTimeout(t.Context(), 3*eventually)
			defer cancel()
			view := &c.node(followers[0]).leader
			if !view.mu.await(ctx, func() bool { return view.current.name != "" && view.current.name != leader }) {
				t.Fatal("nobody was elected")
			}
			if terms := c.node(followers[0]).running().raft.CurrentTerm() - before; terms > 3 { // one split vote takes two more
				t.Errorf("it took %d terms, so rounds were given up that could have been won", terms)
			}
			knownbug.Expect(t, knownbug.Bug{ID: "48", Failure: "the election took", Sometimes: true}, func() error {
				if took := time.Since(began); took > 3*time.Second {
					return fmt.Errorf("the election took %v, and writes are owed after 3 s", took.Round(100*time.Millisecond))
				}
				return nil
			})
		})
	}
}

// What is left of bug 48. The candidate, the voter and the witness sync one after another.
func TestAnElectionAmongVerySlowDisksEndsInTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.slowSyncsOf(1100*time.Millisecond, append(followers, "r1")...)
	began := time.Now()
	c.kill(leader)
	c.roles()
	knownbug.Expect(t, knownbug.Bug{ID: "48", Failure: "the election took", Sometimes: true}, func() error {
		if took := time.Since(began); took > 3*time.Second {
			return fmt.Errorf("the election took %v, and writes are owed after 3 s", took.Round(100*time.Millisecond))
		}
		return nil
	})
}

func TestARoundGetsLongerOnlyForSlowDisksOrAfterFailures(t *testing.T) {
	const ms = time.Millisecond
	var pace electionPace
	for i, step := range []struct {
		hasLeader  bool
		term       uint64
		took, want time.Duration
	}{
		{true, 2, 50 * ms, silence}, {true, 2, 150 * ms, 600 * ms}, {true, 2, time.Minute, patience},
		{false, 3, ms, silence}, {false, 4, ms, silence}, {false, 4, ms, silence},
		{false, 5, ms, 2 * silence}, {false, 6, ms, longestGuess}, {false, 7, ms, longestGuess}, {true, 7, ms, silence},
	} {
		if got := pace.round(step.hasLeader, step.term, step.took, 0); got != step.want {
			t.Errorf("step %d: a round gets %v, want %v", i, got, step.want)
		}
	}
}

// It would make a round last 2 s, which outlasts a write's patience.
func TestOneSlowSyncIsNotASlowDisk(t *testing.T) {
	t.Parallel()
	s := must(openStorage(t.TempDir(), quiet, func(error) {}))
	defer s.close()
	for i, step := range []struct {
		takes time.Duration
		slow  bool
	}{{0, false}, {patience / 4, false}, {patience / 4, true}, {0, false}} {
		must(0, s.write(func() error { time.Sleep(step.takes); return nil }))
		if usual := s.took.usual(); usual >= patience/4 != step.slow {
			t.Errorf("after write %d, the disk is taken to need %v", i, usual)
		}
	}
}

// It has voted for nobody, so there is no result to wait for. And its log may be the only one that can win.
func TestALeaderThatLostItsLeaseStandsAgainSoonHoweverSlowItsDisk(t *testing.T) {
	var pace electionPace
	pace.round(true, 2, time.Second, 0)
	if wait := pace.wait(pace.round(false, 2, time.Second, 0)); wait != silence {
		t.Errorf("it waits %v for an election that nobody has begun", wait)
	}
	if wait := pace.wait(pace.round(false, 3, time.Second, 0)); wait != patience {
		t.Errorf("it waits only %v for an election in which it may have voted", wait)
	}
}

func TestRoundsThatFailAllowForWhatOtherDisksWereSeenToTake(t *testing.T) {
	const others = 1800 * time.Millisecond
	var pace electionPace
	pace.round(true, 2, 0, others)
	for i, want := range []time.Duration{silence, silence, others, others} {
		if got := pace.round(false, uint64(3+i), 0, others); got != want {
			t.Errorf("round %d gets %v, want %v", i+1, got, want)
		}
	}
}

// Bug 257. It takes a few seconds to send all that the server lacks, and two to send a full message.
func TestAServerCatchesUpBehindASlowLink(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"by the log", "by a snapshot"} {
		t.Run(way, func(t *testing.T) {
			c := newCluster(t, 3, 3)
			leader, followers := c.roles()
			far := followers[0]
			c.kill(far)
			for i := range 20 {
				c.write(leader, fmt.Sprint(i, " ", strings.Repeat("x", 16<<10)))
			}
			if way == "by a snapshot" {
				for _, name := range []string{leader, followers[1]} {
					n := c.node(name).running()
					n.tune(func(c *raft.ReloadableConfig) { c.TrailingLogs = 0 })
					must(0, n.raft.Snapshot().Error())
				}
			}
			want := len(c.read(leader))
			c.slowLink.Store(&far)
			c.start(far)
			c.until(far+" has caught up", func() bool { return len(c.node(far).history.list()) >= want })
		})
	}
}

// Bug 258.
func TestACandidateThatHasBegunNoTermTriesAgainSoonHoweverSlowItsDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, _ := c.roles()
	n := c.node(leader).running()
	c.cut(leader)
	c.until(leader+" stands", func() bool { return n.raft.State() == raft.Candidate })
	c.until("it allows for no round trip", func() bool { return n.store.RoundTrip() == 0 }) // on a busy machine it keeps the last one for longer
	n.disk.took.add(time.Second)                                                            // it writes nothing while it is cut off
	n.disk.took.add(time.Second)
	time.Sleep(4 * watchEvery)
	if limit := time.Duration(n.elections.wait.Load()); limit != silence {
		t.Errorf("after a pre-vote that failed it waits %v", limit)
	}
}

// Bug 258. The round waits for the witness's disk when the candidate loses its voter, and the voter its candidate.
func TestACandidateThatIsCutOffInMidRoundStandsAgainInTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	stalled, release := context.WithCancel(t.Context())
	defer release()
	c.Cleanup(disk.BeforeSync(c.path("r1")+"/", func() error { <-stalled.Done(); return nil }))
	term := c.node(leader).running().raft.CurrentTerm()
	c.kill(leader)
	both := func(holds func(*node) bool) func() bool {
		return func() bool { return holds(c.node(followers[0]).running()) && holds(c.node(followers[1]).running()) }
	}
	c.until("both are in a long round", both(func(n *node) bool {
		n.disk.took.add(time.Second)
		n.disk.took.add(time.Second)
		return n.raft.CurrentTerm() > term && n.elections.timeout() >= patience
	}))
	c.cut(followers[0])
	c.until("neither waits that round out", both(func(n *node) bool { return 2*n.elections.timeout() < 3*time.Second }))
	release()
	c.heal()
	c.write(followers[0], "after")
}

// Bug 1422. The library makes a server that has no leader a candidate, in the term that it once won.
func TestARoundThatWasWonHoldsUpNoLaterElection(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	for _, name := range c.controls { // so that only the round could keep this term going
		c.node(name).running().elections.notBefore.Store(int64(never))
	}
	c.kill(followers[1])
	n := c.node(leader).running()
	n.round.record(n.raft.CurrentTerm(), raft.ServerID(followers[0]), inFavour)
	c.until(leader+" is a candidate", func() bool {
		if n.raft.State() == raft.Leader {
			n.followNobody(n.raft.CurrentTerm())
		}
		return n.raft.State() == raft.Candidate
	})
	if n.ownProspect() == winnable {
		t.Error("it waits for the result of the election that it has won")
	}
}

// What is left of bug 257. The link needs 4 s for this entry.
func TestALargeEntryBreaksNoSlowLink(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, followers := c.roles()
	toFar := c.node(leader).mesh.Named(followers[0]).Direct()
	c.until("the link is up", toFar.Up)
	c.slowLink.Store(&followers[0])
	began := time.Now()
	c.write(leader, big("large"))
	for !slices.Contains(c.node(followers[0]).history.list(), "large") {
		if !toFar.Up() || time.Since(began) > eventually {
			t.Fatal("the connection was dropped in the middle of the entry, or that never came")
		}
		time.Sleep(time.Millisecond)
	}
}

// Bug 347.
func TestALeaderWithASlowDiskGivesWay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.slowSyncsOf(700*time.Millisecond, leader)
	for i := range 3 * slowWrites {
		c.write(followers[0], fmt.Sprint(i))
	}
	c.until("a server with a fast disk leads", func() bool {
		_, _ = c.propose(followers[0], "more") // the others' disks may have been slow just then
		now := c.node(followers[0]).Leader()
		return now != "" && now != leader
	})
}

func TestALeaderHasNoHeirWhileItWouldStillWaitForASlowDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.slowSyncsOf(slowWrite, leader, followers[0])
	for i := range 2 * slowWrites {
		c.write(leader, fmt.Sprint(i))
	}
	if heir := c.node(leader).running().fasterServer(); heir != "" && c.node(leader).running().disk.took.usual() < 4*slowWrite {
		t.Errorf("it would give way to %s", heir)
	}
}

// Bug 347. The leader's second slow write never ends, and never gets old enough to count as hung.
func TestALeaderWithAVerySlowDiskGivesWayInMidWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	slow := c.node(leader).running().disk
	c.stallSyncs(leader + "/" + logDir + "/")
	go c.node(leader).Barrier(c.Context())
	c.until("the leader is in a write", func() bool { return slow.appending.Load() != nil })
	c.until("a server with a fast disk leads", func() bool {
		slow.took.add(verySlowWrite)
		slow.appending.Store(new(time.Now().Add(-verySlowWrite)))
		for _, name := range followers { // however busy this machine is
			c.node(name).running().disk.took.add(0)
		}
		return slices.Contains(followers, c.node(followers[0]).Leader())
	})
	c.write(followers[0], "after")
}

// Bug 347.
func TestTheElectionOfAHandoverAllowsForTheLeadersDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.until("a follower would give a round long enough", func() bool {
		leader, followers := c.roles()
		old, heir := c.node(leader).running(), c.node(followers[0]).running()
		old.disk.took.add(verySlowWrite)
		old.disk.took.add(0)
		old.warnOfSlowElection()
		heir.paceElections(&electionPace{}, false, 1)
		return heir.raft.ReloadableConfig().ElectionTimeout == longestRound && heir.elections.wait.Load() == int64(patience)
	})
}

func TestOneVerySlowWriteCostsNoHandover(t *testing.T) {
	var s storage
	s.appending.Store(new(time.Now().Add(-patience)))
	if s.crawls() {
		t.Error("it gives way in the first slow write")
	}
	s.took.add(patience)
	if s.appending.Store(new(time.Now().Add(time.Hour))); s.crawls() {
		t.Error("it gives way in a quick write after a slow one")
	}
}

// Bug 1423. A read needs the leader's sync, a follower's and the witness's.
func TestAReadGetsAsLongAsAWriteForSlowDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.slowSyncsOf(680*time.Millisecond, c.everyone()...)
	c.until("a read succeeds", func() bool { return c.node("c1").VouchedBarrier(t.Context()) == nil })
}

// noWriteFails sends 20 writes through a server, five a second.
func (c *cluster) noWriteFails(through string) error {
	var writes sync.WaitGroup
	var failed atomic.Int32
	for i := range 20 {
		writes.Go(func() {
			if _, err := c.propose(through, fmt.Sprint(i)); err != nil {
				failed.Add(1)
			}
		})
		time.Sleep(200 * time.Millisecond)
	}
	writes.Wait()
	if failed.Load() > 0 {
		return fmt.Errorf("%d of 20 writes failed", failed.Load())
	}
	return nil
}

// What is left of bug 347. The server gets the result of a write that it has itself committed only from its own machine, some syncs later.
func TestNoWriteFailsWhileALeaderWithAVerySlowDiskGivesWay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, _ := c.roles()
	c.slowSyncsOf(1900*time.Millisecond, leader)
	knownbug.Expect(t, knownbug.Bug{ID: "347", Failure: "writes failed", Sometimes: true}, func() error { return c.noWriteFails(leader) })
}

// What is left of bug 347. With two reflectors down, every write needs the slow server, whoever leads.
func TestNoWriteFailsInAHandoverWhoseElectionNeedsTheSlowDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, followers := c.roles()
	c.kill("r1")
	c.kill("r2")
	c.slowSyncsOf(time.Second, leader)
	knownbug.Expect(t, knownbug.Bug{ID: "347", Failure: "writes failed", Sometimes: true}, func() error { return c.noWriteFails(followers[0]) })
}

// Bug 347. Every write still waits for the slow disk, but for fewer of its syncs than if it leads.
func TestALeaderWithASlowDiskGivesWayWhileMostWitnessesAreDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.kill("r2", "r3")
	slow, followers := c.roles()
	c.slowSyncsOf(400*time.Millisecond, slow)
	c.until("another server leads, and saves a write", func() bool {
		_, err := c.propose(followers[0], "load")
		return err == nil && !c.node(slow).IsLeader()
	})
}

// What is left of bug 1643.
func TestAMemberIsRemovedInOneRequestOnSlowDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, _ := c.roles()
	c.slowSyncsOf(600*time.Millisecond, c.everyone()...)
	knownbug.Expect(t, knownbug.Bug{ID: "1643", Failure: "the removal failed"}, func() error {
		if _, err := c.node(leader).RemoveMember(t.Context(), "r1"); err != nil {
			return fmt.Errorf("the removal failed: %w", err)
		}
		return nil
	})
}
