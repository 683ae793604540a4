package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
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

// longWaits are never over, so no crowded machine makes a witness pass for silent.
var longWaits = witnessWaits{veto: time.Hour, echo: time.Hour, freshDial: time.Hour, probation: time.Hour}

// The tests that set longWaits do not hold these, which docs/limits.md states.
func TestAServerGivesAWitnessTheDocumentedTime(t *testing.T) {
	t.Parallel()
	want := witnessWaits{veto: 50 * time.Millisecond, echo: 50 * time.Millisecond, freshDial: 100 * time.Millisecond, probation: time.Second}
	if got := newCluster(t, 1, 1).node("c1").running().notary.waits; got != want {
		t.Errorf("it waits for %+v, and not %+v", got, want)
	}
}

// resumeAllButR1 returns a cluster in which only r1 knows of a lost write. The others have kept their connections.
// The leader's to r1 carries nothing any more. beforeSnapshot is the last thing that happened in the life that is kept.
func resumeAllButR1(t *testing.T, servers int, waits witnessWaits, beforeSnapshot func(c *cluster, leader string)) (*cluster, string) {
	c := planCluster(t, servers, 3)
	c.witnessWaits = waits
	c.start(c.everyone()...)
	c.write("c1", "first")
	c.settle()
	leader, _ := c.roles()
	beforeSnapshot(c, leader)
	s := c.node(leader)
	n := s.running()
	c.until("no witness is on probation", func() bool {
		council := s.convene(s.Roster())
		n.notary.mu.Lock()
		defer n.notary.mu.Unlock()
		isOnProbation := func(l *link.Link) bool { return !l.Direct().Up() || !n.notary.counts(council, l) }
		return !s.IsLeader() || !slices.ContainsFunc(council.witnesses, isOnProbation)
	})

	if !c.loseLifeAtR1(leader) { // an election has come between, so no such write can have been confirmed
		c.kill(c.everyone()...)
		return resumeAllButR1(t, servers, waits, beforeSnapshot)
	}
	return c, leader
}

// loseLifeAtR1 has r1 note a write over a connection of its own, once the leader's carry nothing. It reports whether r1 took that.
func (c *cluster) loseLifeAtR1(leader string) bool {
	s := c.node(leader)
	n := s.running()
	ep := must(session.Listen(addressOf("l1")+":0", s.credentials))
	defer ep.Close()
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	protocols := map[pki.Role]string{pki.Control: Protocol, pki.Reflector: witness.Protocol}
	r1 := link.NewMesh(ctx, ep, s.dir, protocols, quiet).To(pki.Reflector, s.mesh.Named("r1").Member)
	c.until("the lost life reaches r1", r1.Up)
	for _, conn := range c.connections(leader, "r1") {
		c.deaf.Store(conn, true)
	}
	mark := c.loseLife(n.disk.current(), "precious").mark
	led := n.leads(mark.Last.Term)
	var reply witness.Reply
	c.until("r1 has been told of the write", func() bool {
		var err error
		reply, err = witness.Call(ctx, r1, witness.Request{Mark: mark, Proof: witness.Prove(c.authority, mark)})
		return err == nil
	})
	return led && reply.Mark == mark
}

// expectR1ToStopAWrite calls meanwhile once the other witnesses have had time to confirm the write.
func (c *cluster) expectR1ToStopAWrite(leader string, meanwhile func()) {
	c.Helper()
	defer time.AfterFunc(silence, meanwhile).Stop()
	c.until("a server has learnt of the lost write", func() bool {
		if _, err := c.propose(leader, "older"); err == nil {
			c.Fatal("a write was confirmed on the older history")
		}
		return slices.ContainsFunc(c.controls, func(name string) bool {
			n := c.node(name).running()
			return c.node(name).history.halted() || n != nil && n.forks.lacking().Index > 0
		})
	})
}

// Bug 130. The leader finds out that its connection to r1 is dead only when it uses it, and the reset takes a moment.
// Bug 1840 is the same, just after another reset.
func TestAResumedLeaderWaitsForAWitnessThatResetsItsConnection(t *testing.T) {
	t.Parallel()
	for name, beforeSnapshot := range map[string]func(*cluster, string){
		"once": func(*cluster, string) {},
		"again": func(c *cluster, leader string) {
			l, began := c.node(leader).mesh.Named("r1"), time.Now()
			c.breakConnections(leader, "r1")
			c.until("r1 has been dialled again", func() bool { return l.ConnectedAt().After(began) })
		},
	} {
		for _, servers := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", of ", servers), func(t *testing.T) {
				t.Parallel()
				c, leader := resumeAllButR1(t, servers, longWaits, beforeSnapshot)
				c.expectR1ToStopAWrite(leader, func() { c.breakConnections(leader, "r1") })
			})
		}
	}
}

// Bug 130. As above, but r1's kernel still has the old connection, and ignores what comes on it.
// In bug 1841 the link times out before r1 has answered a new dial.
func TestAResumedLeaderWaitsForAWitnessThatIgnoresItsConnection(t *testing.T) {
	t.Parallel()
	for name, echo := range map[string]time.Duration{"a new dial is answered": echoWait, "the link times out first": longWaits.echo} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waits := longWaits
			waits.echo = echo
			c, leader := resumeAllButR1(t, 1, waits, func(*cluster, string) {})
			c.expectR1ToStopAWrite(leader, func() {})
		})
	}
}

// Bug 1844. The write races with the leader's next dial.
func TestAResumedLeaderAsksAWitnessThatWasOutOfReachAtTheSnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	c.cut("c1", "r1")
	c.awaitOutOfReach("c1", "r1")
	c.write("c1", "second")
	c.until("r1 has noted the lost write", func() bool { return c.loseLifeAtR1("c1") })
	c.heal()
	knownbug.Expect(t, knownbug.Bug{ID: "1844", Failure: "older history", Sometimes: true}, func() error {
		if _, err := c.propose("c1", "older"); err == nil {
			return errors.New("a write was confirmed on the older history")
		}
		return nil
	})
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

// Each of these resets begins a probation.
func TestAWitnessWhoseConnectionDiesAfterEachAnswerStopsNoWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	no, l := c.node("c1").running().notary, c.node("c1").mesh.Named("r1")
	go func() {
		var broken time.Time
		for no.mu.await(t.Context(), func() bool { return no.compared[l].After(broken) }) {
			broken = time.Now()
			c.breakConnections("c1", "r1")
		}
	}()
	for range 5 {
		c.write("c1", "more")
	}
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
