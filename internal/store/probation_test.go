package store

import (
	"testing"
	"time"
)

// Bug 130. The leader is resumed, and so has to dial everybody again. r1 has the only note of the lost write, and is the last to be reached.
func TestAResumedLeaderWaitsForAWitnessThatIsLate(t *testing.T) {
	t.Parallel()
	for name, holderIsDown := range map[string]bool{"the other holder is down": true, "every server is resumed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 3)
			c.settle()
			time.Sleep(1500 * time.Millisecond) // until the detours of the start have ended, which breakConnections would leave working
			leader, followers := c.roles()
			if holderIsDown {
				c.kill(followers[0])
			}
			c.settle()
			c.loseLife(c.node(leader).running().disk.current(), "precious").note(leader, "r2", "r3")

			resumed := time.Now()
			c.bar("r1", false)
			c.breakConnections(leader, c.reflectors...)
			time.AfterFunc(longestProbation/2, c.barred.Clear)
			c.confirmsNothingInProbation(leader, resumed)
		})
	}
}

// Bug 130. All but r1 are resumed together, and so keep their connections. The leader finds out that the one to r1 is dead
// only when it uses it, and the reset takes a moment.
func TestAResumedLeaderWaitsForAWitnessThatResetsItsConnection(t *testing.T) {
	t.Parallel()
	// Each size is tried again until a run has been in time to be judged.
	for sizes, tries := []int{1, 3}, 0; len(sizes) > 0; tries++ {
		if tries == 12 {
			t.Fatal("the witness was never in time")
		}
		servers := sizes[0]
		c := newCluster(t, servers, 3)
		leader, _ := c.roles()
		time.Sleep(longestProbation)
		c.settle()
		c.loseLife(c.node(leader).running().disk.current(), "precious").note(leader, "r2", "r3")

		c.cut(leader, "r1")
		resumed := time.Now()
		reset := make(chan time.Duration, 1)
		time.AfterFunc(echoWait/2, func() {
			c.heal()
			c.breakConnections(leader, "r1")
			for l := c.node(leader).mesh.Named("r1"); l.ResetAt().Before(resumed) && time.Since(resumed) < echoWait; {
				time.Sleep(time.Millisecond)
			}
			reset <- time.Since(resumed)
		})
		_, err := c.propose(leader, "older")
		// A busy machine can make the witness later than is waited for.
		inTime := time.Since(resumed) < longestProbation
		inTime = <-reset < echoWait && inTime
		if err == nil && !inTime {
			continue
		}
		sizes = sizes[1:]
		if err == nil {
			t.Errorf("with %d servers, a write was confirmed on the older history", servers)
		}
	}
}

// Bug 130. As above, but r1's kernel still has the old connection, and ignores what comes on it.
// A busy machine can make r1's handshake later than is waited for, so it takes three failures in a row.
func TestAResumedLeaderWaitsForAWitnessThatIgnoresItsConnection(t *testing.T) {
	for range 3 {
		c := newCluster(t, 1, 3)
		c.settle()
		time.Sleep(longestProbation)
		c.loseLife(c.node("c1").running().disk.current(), "precious").note("c1", "r2", "r3")
		c.cut("c1", "r1")
		go c.node("c1").mesh.Named("r1").Echo() // the connection that carries something during a cut stays dead
		time.Sleep(echoWait)
		c.heal()
		if _, err := c.propose("c1", "older"); err != nil {
			return
		}
	}
	t.Error("a write was confirmed on the older history")
}

func TestAWitnessWhoseConnectionsKeepDyingStopsNoWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	c.settle()
	c.stallSyncs("r1/")
	go func() {
		for l := c.node("c1").mesh.Named("r1"); sleep(t.Context(), retryEvery); {
			if l.Up() {
				c.breakConnections("c1", "r1")
			}
		}
	}()
	time.Sleep(silence)
	c.write("c1", "first")
	c.write("c1", "second")
}

// Bug 130. The servers that lack the write meet again, and reach r1 only half a second later.
func TestAnElectionWaitsForAWitnessThatIsLate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	_, left := c.resumeWithAWitness()
	for i, name := range left { // so that a dial fails at once, and they meet as soon as it may succeed
		c.awaitOutOfReach(name, left[1-i])
		c.bar(name, false)
	}
	c.heal()
	time.Sleep(patience + silence) // the dials into the cut end

	resumed := time.Now()
	c.bar("r1", false)
	for i, name := range left {
		c.breakConnections(name, "r1")
		c.barred.Delete([2]string{name, left[1-i]})
	}
	time.AfterFunc(3*longestProbation/4, c.barred.Clear)
	c.confirmsNothingInProbation(left[0], resumed)
}

// confirmsNothingInProbation judges no later answer, as a busy machine can make a witness later than is waited for.
func (c *cluster) confirmsNothingInProbation(server string, resumed time.Time) {
	c.Helper()
	for ; time.Since(resumed) < longestProbation; time.Sleep(retryEvery) {
		_, err := c.propose(server, "older")
		if err == nil && time.Since(resumed) < longestProbation {
			c.Fatal("a write was confirmed on the older history")
		}
	}
}
