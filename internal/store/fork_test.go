package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/disk"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/witness"
)

// A test cannot snapshot a process. So it lets the process stand for the snapshot, and itself
// plays the life that is lost: it gives a confirmed write to all who would still have it.
type lostLife struct {
	*cluster
	entry *raft.Log
	mark  guard.Mark
}

// loseLife makes the entry that follows the end of a log, in the same term.
func (c *cluster) loseLife(end guard.Mark, cmd string) lostLife {
	term := end.Last.Term
	entry := &raft.Log{Index: end.Last.Index + 1, Term: term, Type: raft.LogCommand, Data: seal(envelope{term: term}, []byte(cmd))}
	end.Last, end.Sum = positionOf(entry), identify(entry).Sum
	return lostLife{c, entry, end}
}

// part cuts the servers from each other, and returns them once none leads, the longest log first.
func (c *cluster) part() []string {
	for _, name := range c.controls {
		c.cut(name, c.controls...)
	}
	c.until("no server leads", func() bool {
		return !slices.ContainsFunc(c.controls, func(name string) bool { return c.node(name).running().raft.State() == raft.Leader })
	})
	return slices.SortedFunc(slices.Values(c.controls), func(a, b string) int {
		p, q := c.node(a).running().disk.current().Last, c.node(b).running().disk.current().Last
		return cmp.Or(cmp.Compare(q.Term, p.Term), cmp.Compare(q.Index, p.Index))
	})
}

// note has the witnesses note the write, but for those that miss it, over the links of a server.
func (l lostLife) note(via string, miss ...string) {
	n := l.node(via)
	for _, w := range n.convene(n.Roster()).witnesses {
		if slices.Contains(miss, w.Name) {
			continue
		}
		l.until(w.Name+" has noted the write", func() bool {
			_, err := witness.Call(l.Context(), w, witness.Request{Mark: l.mark, Proof: witness.Prove(l.authority, l.mark)})
			return err == nil
		})
	}
}

// store gives the write to a server that is down.
func (l lostLife) store(name string) {
	s := must(openStorage(l.path(name), quiet, func(error) {}))
	defer s.close()
	must(0, s.StoreLog(l.entry))
	record := must(disk.OpenCell(filepath.Join(l.path(name), committedFile), new(guard.Position)))
	defer record.Close()
	must(0, record.Store(l.mark.Last))
}

func (c *cluster) expectOneHistory(cmds ...string) {
	c.Helper()
	want := c.read(c.controls[0])
	for _, name := range c.controls {
		if got := c.read(name); !slices.Equal(got, want) || slices.ContainsFunc(cmds, func(cmd string) bool { return !slices.Contains(got, cmd) }) {
			c.Fatalf("%s has %q, and %s has %q; both should have %q", name, got, c.controls[0], want, cmds)
		}
	}
}

// awaitLack tries writes until one of the servers says that it lacks a confirmed one.
func (c *cluster) awaitLack(names ...string) {
	c.Helper()
	c.until("a server says what it lacks", func() bool {
		if _, err := c.propose(names[0], "older"); err == nil {
			c.Fatal("a write was confirmed on the older history")
		}
		return slices.ContainsFunc(names, func(name string) bool {
			return strings.Contains(c.node(name).Waiting(), "confirmed writes that this server lacks")
		})
	})
}

// The leader and one follower confirmed a write. The leader has died, and the follower is resumed.
func TestAServerThatIsResumedWithItsMemoryLosesNoWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	servers := c.part()
	holder, left := servers[0], servers[1:]
	life := c.loseLife(c.node(holder).running().disk.current(), "precious")
	c.kill(holder)
	life.store(holder)
	life.note(left[0])

	c.heal()
	c.awaitLack(left...)
	c.start(holder)
	c.expectOneHistory("precious")
}

// resumeWithAWitness has a write confirmed by two servers, r1 and r2. One of those servers has
// died. The other is resumed, and so is r2, as when they share a machine. The servers are still apart.
func (c *cluster) resumeWithAWitness() (holder string, left []string) {
	servers := c.part()
	holder, left = servers[0], servers[1:]
	life := c.loseLife(c.node(holder).running().disk.current(), "precious")
	c.kill(holder)
	life.store(holder)
	life.note(left[0], "r2", "r3")
	return holder, left
}

// Bug 130.
func TestOneWitnessThatKnowsOfAWriteStopsAnElection(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	holder, left := c.resumeWithAWitness()
	for _, name := range left { // an election waits only a moment for r1, and a busy machine may take longer
		n := c.node(name).running()
		c.until(name+" has heard r1", func() bool {
			mark := guard.Mark{Term: n.raft.CurrentTerm()}
			_, err := n.forks.note(t.Context(), n.store.mesh.Named("r1"), witness.Request{Mark: mark, Proof: witness.Prove(c.authority, mark)})
			return err == nil
		})
	}

	c.heal()
	began := c.node(left[0]).running().raft.CurrentTerm()
	c.until("some elections have failed", func() bool {
		if _, err := c.propose(left[0], "older"); err == nil {
			t.Fatal("a write was confirmed on the older history")
		}
		return c.node(left[0]).running().raft.CurrentTerm() > began+2
	})
	c.awaitLack(left...)
	c.start(holder)
	c.expectOneHistory("precious")
}

// What is left of bug 130. The others see just what they would if no write had been made.
func TestAResumedServerAndWitnessLoseNothingWhileTheOtherWitnessIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	_, left := c.resumeWithAWitness()
	c.kill("r1")
	c.heal()
	knownbug.Expect(t, knownbug.Bug{ID: "130", Failure: "lacks the confirmed write"}, func() error {
		return checkReadHas("precious", c.read(left[0]))
	})
}

func checkReadHas(cmd string, read []string) error {
	if !slices.Contains(read, cmd) {
		return fmt.Errorf("a read gave %q, which lacks the confirmed write", read)
	}
	return nil
}

// Bug 132.
func TestAResumedSingleServerAsksAWitnessBeforeItAnswersARead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	n := c.node("c1")
	c.loseLife(n.running().disk.current(), "precious").note("c1")
	began := time.Now()
	// After that long it may have given the witness up, as a busy machine can make it.
	if n.Barrier(t.Context()) == nil && time.Since(began) < silence {
		t.Error(checkReadHas("precious", n.history.list()))
	}
}

// Bug 132. All three servers are resumed. So is r3, or it missed the write.
func TestResumedServersAskTheWitnessesBeforeTheyAnswerARead(t *testing.T) {
	t.Parallel()
	for _, reader := range []string{"the leader", "a follower"} {
		t.Run(reader, func(t *testing.T) {
			c := newCluster(t, 3, 3)
			leader, followers := c.roles()
			c.read(leader)
			n := c.node(leader)
			c.loseLife(n.running().disk.current(), "precious").note(leader, "r3")
			if reader == "a follower" {
				n = c.node(followers[0])
			}
			began := time.Now()
			if n.Barrier(t.Context()) == nil && time.Since(began) < silence { // as above
				t.Error(checkReadHas("precious", n.history.list()))
			}
		})
	}
}

// Bug 165. In the life that is lost, the server had restarted, and so led in a later term.
func TestAResumedSingleServerAnswersNoReadOnceAWitnessShowsALaterTerm(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	n := c.node("c1")
	end := n.running().disk.current()
	end.Term += 5
	end.Last.Term = end.Term
	c.loseLife(end, "precious").note("c1")
	began := time.Now()
	if n.Barrier(t.Context()) == nil && time.Since(began) < silence { // as above
		t.Error(checkReadHas("precious", n.history.list()))
	}
}

// Bug 165. In the life that is lost, an override had begun a later epoch, whose terms no server adopts.
func TestAResumedSingleServerAnswersNoReadOnceAWitnessShowsALaterEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	n := c.node("c1").running()
	end := n.disk.current()
	own := guard.Mark{Term: end.Term}
	end.Term = FirstOf(EpochOf(end.Term) + 1)
	end.Last.Term = end.Term
	c.loseLife(end, "precious").note("c1")
	c.until("c1 has heard r1", func() bool {
		_, err := n.forks.note(t.Context(), n.store.mesh.Named("r1"), witness.Request{Mark: own, Proof: witness.Prove(c.authority, own)})
		return err == nil
	})
	if n.store.Barrier(t.Context()) == nil {
		t.Error(checkReadHas("precious", c.node("c1").history.list()))
	}
}

// resumeWithNoWitness leaves a server that sees just what it would if the reflector had died, and no write had been made.
func resumeWithNoWitness(t *testing.T) *cluster {
	c := newCluster(t, 1, 1)
	c.kill("r1")
	life := c.loseLife(c.node("c1").running().disk.current(), "precious")
	var record struct {
		guard.Memory
		Proof witness.Proof
		Stamp int64
	}
	cell := must(disk.OpenCell(filepath.Join(c.path("r1"), "witness"), &record))
	record.Mark, record.Proof = life.mark, witness.Prove(c.authority, life.mark)
	must(0, errors.Join(cell.Store(record), cell.Close()))
	return c
}

// Bug 132.
func TestAResumedSingleServerThatReachesNoWitnessAnswersNoOldRead(t *testing.T) {
	t.Parallel()
	n := resumeWithNoWitness(t).node("c1")
	if err := n.VouchedBarrier(t.Context()); !errors.Is(err, ErrUnvouched) {
		t.Errorf("a read of %q got the error %v", n.history.list(), err)
	}
}

// What is left of bug 132: the barrier that checks the token of whoever replaces the reflectors needs no witness.
func TestAResumedSingleServerThatReachesNoWitnessChecksNoTokenByAnOldState(t *testing.T) {
	t.Parallel()
	c := resumeWithNoWitness(t)
	knownbug.Expect(t, knownbug.Bug{ID: "132", Failure: "lacks the confirmed write"}, func() error {
		return checkReadHas("precious", c.read("c1"))
	})
	c.start("r1")
	c.until("c1 has halted", c.node("c1").history.halted)
}

// The leader goes on in the term in which it confirmed the write, and puts another in its place.
func TestAResumedLeaderGivesWayToItsFollowers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.kill(followers[1])
	c.until("the follower has the write", func() bool { // it is turned down if an election has come between
		leader, followers = c.roles()
		c.read(followers[0])
		life := c.loseLife(c.node(leader).running().disk.current(), "precious")
		var reply Appended
		must(0, service{c.node(followers[0]).Store}.Append(Appending{Request: &raft.AppendEntriesRequest{
			RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(leader), Addr: []byte(leader)}, Term: life.entry.Term,
			PrevLogTerm: life.entry.Term, PrevLogEntry: life.entry.Index - 1, Entries: []*raft.Log{life.entry}, LeaderCommitIndex: life.entry.Index,
		}}, &reply))
		return reply.Response.Success
	})
	c.write(leader, "after")
	c.controls = []string{leader, followers[0]}
	c.expectOneHistory("precious", "after")
}

// No witness answered until the resumed leader and a lagging follower had passed the noted entry.
// Neither a survey nor an election can tell their logs from newer ones by where they end.
func TestAResumedLeaderThatOutgrowsTheNotedEntryLosesNoWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	servers := c.part()
	holder, left := servers[0], servers[1:]
	life := c.loseLife(c.node(holder).running().disk.current(), "precious")
	life.note(holder)
	c.kill(servers...)

	var log []*raft.Log
	s := must(openStorage(c.path(holder), quiet, func(error) {}))
	for entry := new(raft.Log); s.GetLog(uint64(len(log)+1), entry) == nil; entry = new(raft.Log) {
		log = append(log, entry)
	}
	s.close()
	for range 3 {
		log = append(log, &raft.Log{Index: uint64(len(log) + 1), Term: life.entry.Term, Type: raft.LogCommand, Data: blank(life.entry.Term)})
	}
	for _, name := range left {
		s := must(openStorage(c.path(name), quiet, func(error) {}))
		from := slices.IndexFunc(log, func(entry *raft.Log) bool { return !s.holds(positionOf(entry)) })
		if _, end := s.Bounds(); end >= log[from].Index {
			must(0, s.DeleteRange(log[from].Index, end))
		}
		must(0, s.StoreLogs(log[from:]))
		s.close()
	}
	life.store(holder)

	c.heal()
	c.start(left...)
	c.until("both have dropped those entries", func() bool {
		if _, err := c.propose(left[0], "older"); err == nil {
			t.Fatal("a write was confirmed on the older history")
		}
		return !slices.ContainsFunc(left, func(name string) bool {
			n := c.node(name).node.Load()
			return n == nil || !n.disk.current().Last.Before(life.mark.Last)
		})
	})
	c.start(holder)
	c.expectOneHistory("precious")
}

// A resumed process applies the entries of its lost life, which bear its own name.
func TestAnAttemptIsNotSettledByOneFromALostLife(t *testing.T) {
	lost, resumed := newReplica(new(history), nil, nil), newReplica(new(history), nil, nil)
	resumed.origin = lost.origin
	id, _ := lost.expect(1)
	time.Sleep(time.Millisecond)
	_, outcome := resumed.expect(1)
	resumed.Apply(&raft.Log{Index: 2, Term: 1, Data: seal(envelope{1, lost.origin, id}, []byte("another write"))})
	select {
	case out := <-outcome:
		t.Errorf("the attempt was answered with %+v", out)
	default:
	}
}

func TestTheServersThatWentBackStopOnceOneThatKnowsReturns(t *testing.T) {
	for _, how := range []string{"following", "with a failed disk", "far behind"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			f := c.fork(false)
			c.write(f.lagging, "older") // the store alone cannot prevent that
			others := []string{f.lagging, f.rolledBack}
			c.expect("older", others...)
			switch how {
			case "with a failed disk":
				c.node(f.intact).running().disk.fail(errStopped)
			case "far behind":
				for i := range 10 {
					c.write(f.lagging, fmt.Sprint("more-", i))
				}
				c.expect("more-9", others...)
				for _, name := range others {
					n := c.node(name).running()
					config := n.raft.ReloadableConfig()
					config.TrailingLogs = 1
					must(0, n.raft.ReloadConfig(config))
					must(0, n.raft.Snapshot().Error())
				}
			}

			c.heal()
			c.until("both have halted", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
				defer cancel()
				if _, err := c.node(f.intact).propose(ctx, "passed on"); err == nil {
					t.Fatal("the server that knows better has confirmed a write on the older history")
				}
				return c.node(others[0]).history.halted() && c.node(others[1]).history.halted()
			})
			c.awaitReason(f.intact, "the leader lacks confirmed writes")
			if got := c.node(f.intact).history.list(); !slices.Contains(got, "precious") {
				t.Errorf("the server that had the write has %q", got)
			}
		})
	}
}

// What it applied alone is no proof against the others, who would halt until an override.
func TestAFounderThatStrayedStopsNobodyElse(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.add("c2", "c3")
	c.cut("c1")
	c.restart("c1", "empty")
	c.read("c1")
	c.write("c2", "precious")
	c.heal()
	c.until("the founder has stopped", func() bool { return c.node("c1").ctx.Err() != nil })

	// It answers for some milliseconds more, and one such answer reaches the leader.
	var last Appended
	must(0, service{c.node("c1").Store}.Append(Appending{}, &last))
	for _, name := range []string{"c2", "c3"} {
		n := c.node(name).running()
		n.forks.continues(n.raft.CurrentTerm(), last.Holds)
	}
	c.write("c2", "after")
	if c.node("c2").history.halted() {
		t.Error("the cluster has halted")
	}
}

// A leader that is about to send it a snapshot asks for its status, and that brings the newer roster.
func TestAFounderThatStrayedShowsNothingInItsStatus(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.add("c2", "c3")
	c.cut("c1")
	c.restart("c1", "empty")
	c.write("c1", "stray")
	founder := c.node("c1")
	founder.publish(c.rosterOf("c2"))
	var status Status
	if (service{founder.Store}).Status(false, &status) == nil && status.Holds != (Holding{}) {
		t.Errorf("it shows %v, and a leader that lacks that would halt the cluster", status.Holds.Entry.Position)
	}
}

const haltCommand = "halt"

func (h *history) halted() bool { return slices.Contains(h.list(), haltCommand) }

func checkpointOf(commands []string) route.Checkpoint {
	return route.Checkpoint{Seq: route.Seq(len(commands)), Branch: uint64(crc32.ChecksumIEEE([]byte(strings.Join(commands, "\n"))))}
}

// Checkpoint implements Lineage.
func (h *history) Checkpoint() route.Checkpoint {
	h.mu.Lock()
	defer h.mu.Unlock()
	return checkpointOf(h.commands[:min(len(h.commands), 100)]) // the first few are enough, and quick
}

// Lacks implements Lineage.
func (h *history) Lacks(c route.Checkpoint) bool {
	own := h.list()
	isEpoch := func(cmd string) bool { return strings.HasPrefix(cmd, "epoch-") }
	return int(c.Seq) <= len(own) && checkpointOf(own[:c.Seq]) != c && !slices.ContainsFunc(own, isEpoch)
}

// Halt implements Lineage.
func (*history) Halt(route.Checkpoint) []byte { return []byte(haltCommand) }
