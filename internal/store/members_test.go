package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// insist repeats a change, on one running server after another, until it is made.
func (c *cluster) insist(what string, change func(*Store) error) {
	c.Helper()
	c.until(what, func() bool {
		return slices.ContainsFunc(c.controls, func(name string) bool { n := c.node(name); return n != nil && change(n.Store) == nil })
	})
}

// invite puts a node on the roster, and does not start it.
func (c *cluster) invite(name string) {
	c.Helper()
	c.insist(name+" is added", func(s *Store) error {
		_, r, err := s.AddMember(c.Context(), identityOf(name).Role, c.members(name)[0])
		c.setRoster(name, r)
		c.setRoster(name+".old", r)
		return err
	})
}

// enlist starts a node that was invited.
func (c *cluster) enlist(name string) {
	if c.start(name); name[0] == 'c' {
		c.controls = append(c.controls, name)
	} else {
		c.reflectors = append(c.reflectors, name)
	}
}

func (c *cluster) awaitFull(name string) {
	c.Helper()
	c.until(name+" counts", func() bool { m, _ := c.rosterOf(name).Find(name); return m.State == roster.Full })
}

func (c *cluster) add(names ...string) {
	c.Helper()
	for _, name := range names {
		c.invite(name)
		c.enlist(name)
		c.awaitFull(name)
	}
}

// remove leaves the node running, if it is.
func (c *cluster) remove(names ...string) {
	c.Helper()
	for _, name := range names {
		c.insist(name+" is removed", func(s *Store) error { _, err := s.RemoveMember(c.Context(), name); return err })
		is := func(other string) bool { return other == name }
		c.controls, c.reflectors = slices.DeleteFunc(c.controls, is), slices.DeleteFunc(c.reflectors, is)
	}
}

func (c *cluster) expectRefusal(err error, advice string) {
	c.Helper()
	if refusal, _ := errors.AsType[Refusal](err); !strings.Contains(string(refusal), advice) {
		c.Errorf("want a refusal with %q, got %v", advice, err)
	}
}

func (c *cluster) expectStop(name, why string) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), eventually)
	defer cancel()
	if err := c.node(name).Wait(ctx); err == nil || !strings.Contains(err.Error(), why) {
		c.Fatalf("%s should stop with %q, and says %v", name, why, err)
	}
}

func TestAClusterGrowsFromOneAndShrinksToAnother(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	for _, name := range []string{"c2", "r1", "c3", "c4", "r2", "c5"} {
		c.add(name)
		c.write(c.controls[len(c.controls)-1], "with-"+name)
	}
	for _, name := range []string{"c1", "r1", "c5", "c2", "c3"} {
		c.remove(name)
		c.write("c4", "without-"+name)
		if name[0] == 'c' {
			c.expectStop(name, "was removed")
		}
	}
	c.until("the removed reflector knows", func() bool { return c.rosterOf("r1").Removed("r1") })
	c.restart("c4", "kept")
	if got := c.read("c4"); len(slices.Compact(slices.Clone(got))) != 12 {
		t.Errorf("the last server has %v", got)
	}
}

func TestAJoinerThatNeverRunsCostsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.invite("c2")
	c.invite("c3")
	c.invite("r1")
	c.restart("c1", "kept")
	c.write("c1", "alone")
	c.remove("c2", "r1")

	c.kill("c1")
	c.start("c3")
	c.refuses("c3") // and founds no cluster of its own
	c.start("c1")
	c.awaitFull("c3")
	c.expect("alone", "c3")
}

// Bug 210. Nothing writes the whole roster between the old server's last step and the new one's first.
func TestAServerThatJoinedBeforeARemovalCountsAfterIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.kill("c3")
	c.invite("c4")
	c.remove("c3")
	c.enlist("c4")
	c.awaitFull("c4")
	c.remove("r3")
	c.kill("c1")
	c.write("c4", "with two of three")
}

// Bug 210.
func TestEachEntryThatGivesOrTakesAVoteIsOneStepOfTheRoster(t *testing.T) {
	t.Parallel()
	stays, leaves, joins := roster.Member{Name: "c1"}, roster.Member{Name: "c2", State: roster.Leaving}, roster.Member{Name: "c3", State: roster.Joining}
	for _, controls := range []roster.Members{{stays, leaves, joins}, {stays, joins, leaves}} {
		c := configurationOf(roster.Roster{Version: 7, Controls: controls})
		c.Servers = slices.Delete(c.Servers, indexOf(c, "c2"), indexOf(c, "c2")+1)
		c.Servers[indexOf(c, "c3")].Suffrage = raft.Voter
		r := rosterOf(c)
		if m, _ := r.Find("c3"); r.Version != 9 || !r.Removed("c2") || m.State != roster.Entering {
			t.Errorf("with c2 gone and c3 voting, the roster is %+v", r)
		}
	}
}

// Bug 211. The removal is asked for at once, before anybody knows that the disk has failed.
func TestARemovalCountsOnNoMemberThatCannotWrite(t *testing.T) {
	t.Parallel()
	refused := func(c *cluster, leader, name string) {
		c.until("the removal is refused", func() bool {
			_, err := c.node(leader).RemoveMember(c.Context(), name)
			if err == nil {
				c.Fatalf("%s was removed", name)
			}
			_, refused := errors.AsType[Refusal](err)
			return refused
		})
		c.write(leader, "after")
	}
	t.Run("a server", func(t *testing.T) {
		c := newCluster(t, 3, 3)
		leader, followers := c.roles()
		c.stallSyncs(followers[0] + "/")
		refused(c, leader, followers[1])
	})
	t.Run("a reflector", func(t *testing.T) {
		c := newCluster(t, 3, 2)
		leader, _ := c.roles()
		defer disk.BeforeSync(c.path("r1")+"/", func() error { return syscall.ENOSPC })()
		refused(c, leader, "r2")
	})
}

func TestChangesThatWouldDoHarmAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	remove := func(name string) error { _, err := c.node("c1").RemoveMember(t.Context(), name); return err }
	add := func(name string, m roster.Member) (roster.Member, error) {
		m.Name, m.ID = name, 0
		m, _, err := c.node("c1").AddMember(t.Context(), identityOf(name).Role, m)
		return m, err
	}
	c.kill("r2")
	c.expectRefusal(remove("r1"), "no reflector would be running")
	c.remove("r2")
	c.kill("c3")
	c.write("c1", "with-two")
	c.expectRefusal(remove("c2"), "first start or remove c3")
	c.expectRefusal(remove("c9"), "is named c9")
	c.remove("c3", "c3", "r2", "c2")
	c.expectRefusal(remove("c1"), "the only control server")

	for name, advice := range map[string]string{"c3": "never used twice", "r1": "choose another name", "c8": "perch member remove c1"} {
		_, err := add(name, c.members("c1")[0])
		c.expectRefusal(err, advice)
	}
	for range 2 {
		if m, err := add("c8", c.members("c3")[0]); err != nil || m.ID != 4 {
			t.Errorf("at a removed member's address: %+v, %v", m, err)
		}
	}
}

func TestADeadServerIsReplacedFromASnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.kill("c3")
	c.add("r2")
	for i := range 20 {
		c.write("c1", big(fmt.Sprint(i)))
	}
	for _, name := range c.controls[:2] {
		c.until("the log is compacted", func() bool { first, _ := c.node(name).running().disk.Bounds(); return first > 3 })
	}
	c.add("c4")
	c.remove("c3")
	c.kill("c1")
	c.restart("c4", "kept")
	c.expect("0", "c4")
	c.start("c3") // with its disk and roster from before
	c.expectStop("c3", "was removed")
}

// The founder's old roster has only itself, and so has the start of every log.
func TestTheFounderReturnsAsItWasWhenItWasAlone(t *testing.T) {
	for _, kind := range []string{"old", "empty"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			c.copyDisk("c1")
			c.add("c2", "c3")
			c.cut("c3")
			c.write("c1", "precious")
			c.kill("c1", "c2")
			c.heal()
			c.cut("c1", "c3") // only the witness can tell it
			c.restart("c1", kind)
			c.refuses("c1")
			c.heal()
			c.refuses("c1")
			c.start("c2")
			c.expect("precious", c.controls...)
		})
	}
}

func TestAFounderWithNobodyToAskIsFoundByTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.add("c2", "c3")
	c.write("c1", "precious")
	c.restart("c1", "empty")
	c.expect("precious", "c1")

	c.cut("c1") // now nothing tells it from a first start
	c.restart("c1", "empty")
	c.write("c1", "astray")
	c.heal()
	c.expectStop("c1", "carried on apart")
	c.restart("c1", "kept")
	if got := c.read("c1"); !slices.Contains(got, "precious") || slices.Contains(got, "astray") {
		t.Errorf("it has %v", got)
	}
}

func TestAServerWhoseRosterHasNobodyElseThatIsLeftCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.copyDisk("c1")
	c.add("c4", "c5", "r2")
	c.remove("c2", "c3", "r1")
	c.kill("c2", "c3", "r1")
	c.write("c4", "precious")
	c.settle()
	c.kill("c4", "c5")
	c.restart("c1", "old") // and must vote for a server that its log has never heard of
	c.start("c4")
	c.expect("precious", "c1", "c4")
}

func TestANoteOutlivesTheWitnessesThatHadIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, followers := c.roles()
	holder, lagging := followers[0], followers[1]
	c.copyDisk(holder)
	c.kill("r3", lagging)
	c.write(leader, "precious")
	c.kill("r1")
	c.start("r3")
	c.remove("r1", "r2")
	c.kill(leader, "r2")
	c.start(lagging)
	c.restart(holder, "old")
	c.refuses(holder)
	c.refuses(lagging)
	c.start(leader)
	c.expect("precious", c.controls...)
}

func TestTheLeaderIsRemovedWithNoWriteFailing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	for range 2 {
		leader, followers := c.roles()
		stored, removed := c.node(leader).running().disk, make(chan error)
		go func() {
			_, err := c.node(leader).RemoveMember(t.Context(), leader)
			if err != nil {
				t.Errorf("removing %s: %v", leader, err)
			}
			removed <- err
		}()
		for i := 0; !c.rosterOf(followers[0]).Removed(leader) && !t.Failed(); i++ {
			if _, err := c.propose(followers[0], fmt.Sprint(leader, "-", i)); err != nil {
				t.Errorf("a write through %s failed while %s was being removed: %v", followers[0], leader, err)
			}
		}
		if <-removed; t.Failed() {
			return
		}
		c.remove(leader)
		c.expectStop(leader, "was removed")
		if _, latest := stored.seated(); latest.Removed(leader) {
			t.Errorf("%s has stored its own removal, and so could have blocked an election", leader)
		}
	}
}

// The write is committed while both count, and the one that goes never records that.
func TestAWriteDoesNotWaitForAServerThatHasBeenRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 1)
	leader, followers := c.roles()
	c.stallSyncs(filepath.Join(followers[0], committedFile))
	n, answer := c.node(leader), make(chan error, 1)
	go func() { _, err := n.Propose(t.Context(), []byte("meanwhile")); answer <- err }()
	c.until("the write is committed", func() bool { return slices.Contains(n.history.list(), "meanwhile") })
	c.remove(followers[0])
	if err := <-answer; err != nil {
		t.Errorf("the only server has the write, and answers: %v", err)
	}
}

// The reflector has a later roster than the log that is kept. The override's must replace it, and lose no member (bug 330).
func TestAnOverridesRosterReplacesALaterOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.copyDisk("c1")
	c.invite("r2")
	c.until("the reflector knows", func() bool { return len(c.rosterOf("r1").Reflectors) == 2 })
	before := c.rosterOf("r1")
	c.restart("c1", "old")
	c.refuses("c1")
	must(0, Override(t.Context(), c.path("c1")))
	c.until("the reflector has the override's roster", func() bool { return c.rosterOf("r1").Version == FirstOf(1) })
	if after := c.rosterOf("r1"); !slices.Equal(after.Reflectors, before.Reflectors) {
		t.Errorf("the reflectors were %#v, and are %#v", before.Reflectors, after.Reflectors)
	}
	c.write("c1", "after")
}

// A leader can send an entry to a joiner alone, and then lose it with its disk.
func TestNobodyWaitsForAnEntryThatOnlyAJoinerHas(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.invite("c4")
	c.settle()
	leader, _ := c.roles()
	c.kill(c.controls...)
	must(0, os.CopyFS(c.path("c4"), os.DirFS(c.path(leader))))
	log := must(disk.OpenLog(filepath.Join(c.path("c4"), logDir)))
	var last raft.Log
	must(0, log.GetLog(must(log.LastIndex()), &last))
	must(0, log.StoreLog(&raft.Log{Index: last.Index + 1, Term: last.Term, Type: raft.LogNoop}))
	log.Close()

	c.start("c4", "c1", "c2")
	c.until("they have heard each other", func() bool {
		return strings.Contains(c.node("c1").Waiting(), "[c3]") && strings.Contains(c.node("c2").Waiting(), "[c3]")
	})
	c.start("c3")
	c.write("c1", "after")
	c.expect("after", "c4")
}

// A joiner that has skipped terms never stands for election, so only its answers can spread its term.
func TestAJoinerWithALaterTermCostsOneElection(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.invite("c4")
	joiner := must(openStorage(c.path("c4"), quiet, func(error) {}))
	must(0, joiner.abstainThrough(skipTerms(c.node("c1").machine.position().Term)))
	joiner.close()
	c.start("c4")
	c.expect("first", "c4")
}

// Bug 444. Each sync of the reflectors takes longer than one request for a note waits.
func TestAMemberIsAddedBesideSlowWitnesses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.roles()
	c.settle()
	c.slowSyncsOf(2*silence, c.reflectors...)
	c.invite("r4")
}
