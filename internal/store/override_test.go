package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// override runs it on servers that have been started, once they all wait for a reason.
func (c *cluster) override(why string, names ...string) {
	c.Helper()
	for _, name := range names {
		c.awaitReason(name, why)
	}
	for _, name := range names {
		ctx, cancel := context.WithTimeout(c.Context(), eventually)
		defer cancel()
		if err := Override(ctx, c.path(name)); err != nil {
			c.Fatalf("%s: %v", name, err)
		}
	}
}

// The disk fails, and the server opens an older copy in its place without having restarted.
func TestNoOverrideGoesBelowWhatTheServerHasApplied(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.copyDisk("c1")
	c.write("c1", "lost")
	n := c.node("c1")
	must(0, os.Rename(c.path("c1"), c.path("c1.failed")))
	must(0, os.Rename(c.path("c1.old"), c.path("c1")))
	n.running().disk.fail(errStopped)
	c.awaitReason("c1", "its disk is old")
	if err := Override(c.Context(), c.path("c1")); err == nil || !strings.Contains(err.Error(), "restart it") {
		t.Fatalf("the override answered %v, with %q in memory", err, n.history.list())
	}

	c.restart("c1", "kept")
	c.override("its disk is old", "c1")
	c.write("c1", "after")
	want := c.read("c1")
	c.restart("c1", "kept")
	if got := c.read("c1"); !slices.Equal(got, want) {
		t.Errorf("a restart has changed %q into %q", want, got)
	}
}

// putBack restarts servers from their copies, with the rosters that they have now.
func (c *cluster) putBack(names ...string) {
	c.kill(names...)
	for _, name := range names {
		c.setRoster(name+".old", c.rosterOf(name))
		c.restart(name, "old")
	}
}

func TestAnOverrideKeepsTheReflectorsThatTheHostsKnow(t *testing.T) {
	for _, left := range [][]string{{"c1"}, {"c1", "c2"}} {
		t.Run(strings.Join(left, " and "), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2*len(left)-1, 1)
			for _, name := range left {
				c.copyDisk(name)
			}
			c.add("r2")
			c.remove("r1")
			c.settle()
			c.kill(append(c.controls, "r1")...)
			c.putBack(left...)
			c.override("", left...)
			c.until("r2 hears of the epoch", func() bool { return EpochOf(c.rosterOf("r2").Version) > 0 })
			if r := c.rosterOf("r2"); r.Reflectors.Index("r2") < 0 || !r.Removed("r1") {
				t.Fatalf("the reflectors are %s", r.Reflectors)
			}
			c.write("c1", "after")
		})
	}
}

func TestAnOverrideKeepsTheControlServersThatRun(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.copyDisk("c1")
	c.copyDisk("c2")
	c.add("c4")
	c.remove("c3")
	c.settle()
	c.kill("c3", "c4")
	c.putBack("c1", "c2")
	c.override("", "c1", "c2")
	c.until("c3 is removed again", func() bool { r := c.rosterOf("c1"); return EpochOf(r.Version) > 0 && r.Removed("c3") })
	if r := c.rosterOf("c1"); r.Controls.Index("c4") < 0 {
		t.Errorf("the control servers are %s", r.Controls)
	}
}

// Raft would go by the log's roster, and elect nobody.
func TestNoOverrideKeepsALogWhoseServersAreGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.copyDisk("c1")
	c.remove("c2", "c3")
	c.settle()
	c.kill("c2", "c3")
	c.putBack("c1")
	c.awaitReason("c1", "its disk is old")
	// Bug 243. A second name shows whether the server writes in the request, which it may not if that is root's.
	request := filepath.Join(t.TempDir(), "request")
	must(0, os.WriteFile(request, nil, 0o600))
	must(0, os.Chtimes(request, time.Time{}, time.Unix(1, 0)))
	must(0, os.Link(request, filepath.Join(c.path("c1"), overrideFile)))
	if err := Override(c.Context(), c.path("c1")); err == nil || !strings.Contains(err.Error(), "do not answer") {
		t.Errorf("the override answered %v", err)
	}
	if len(must(os.ReadFile(request))) > 0 {
		t.Error("the server wrote its reason in the operator's file")
	}
}

func TestAnOverrideDoesWithoutReflectorsUntilTheyReturn(t *testing.T) {
	for name, left := range map[string][]string{"all are gone": nil, "most are gone": {"r1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1+2*len(left))
			c.kill(c.everyone()...)
			c.start(append(left, "c1", "c2")...)
			c.override("cannot tell", "c1", "c2")
			c.commit("c1", "an invitation")
			if len(left) > 0 {
				c.write("c1", "after")
			}
			c.expect("first", "c1", "c2")

			// From their return they vouch, so they must be told of all that a server lacks.
			c.start(c.reflectors[len(left):]...)
			c.settle()
			c.kill(c.reflectors...)
			if c.node("c1").Barrier(c.Context()) == nil {
				t.Error("two servers of three committed an entry with no witness")
			}
		})
	}
}

// commit insists until a command is saved that needs no note if no reflector is in reach, like a reflector's invitation.
func (c *cluster) commit(name, cmd string) {
	c.Helper()
	c.until(name+" saves an invitation", func() bool {
		_, err := c.node(name).ProposeToBringReflector(c.Context(), []byte(cmd))
		return err == nil
	})
}

// killInSightOf kills a member, and waits until a server has noticed.
func (c *cluster) killInSightOf(server, name string) {
	c.Helper()
	c.kill(name)
	c.until(name+" is out of reach", func() bool { return !c.node(server).mesh.Named(name).Up() })
}

// Bug 326. Such an override would take effect whenever a second server returned.
func TestAnOverrideCountsNoServerThatHasDiedSinceItAnswered(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.kill(c.everyone()...)
	c.start("c1", "c2")
	c.awaitReason("c1", "silent: [c3 r1]")
	c.killInSightOf("c1", "c2")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := Override(ctx, c.path("c1")); err == nil {
		t.Error("one server of three runs, and it has taken an override")
	}
}

// Bug 326.
func TestAnOverrideDoesWithoutAReflectorThatHasDiedSinceItAnswered(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.copyDisk("c1")
	c.write("c1", "lost")
	c.settle()
	c.putBack("c1")
	c.awaitReason("c1", "its disk is old")
	c.killInSightOf("c1", "r1")
	c.override("", "c1")
	c.commit("c1", "after")
}

// Bug 327. No reflector saw the override, so the restore takes an epoch that is no later.
func TestAnOverriddenServerWithNoReflectorStopsWhenARestoredOneReachesIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	old := c.rosterOf("c1")
	c.kill(c.everyone()...)
	c.start("c1")
	c.override("cannot tell", "c1")
	c.commit("c1", "after the override")
	c.until("c1 has a roster of the new epoch", func() bool { return EpochOf(c.rosterOf("c1").Version) == 1 })

	restored := roster.Roster{Version: FirstOf(1), Controls: c.members("c2"), Reflectors: old.Reflectors, RemovedControls: old.Controls}
	c.setRoster("c2", restored)
	must(0, Seed(c.path("c2"), restored, must(new(history).Snapshot())))
	c.start("c2")
	ctx, cancel := context.WithTimeout(t.Context(), eventually)
	defer cancel()
	if why := c.node("c1").Wait(ctx); why == nil || !strings.Contains(why.Error(), "was removed") {
		_, err := c.propose("c1", "doomed")
		t.Fatalf("c1 has not stopped (%v), and a write through it got the error %v", why, err)
	}
	c.start("r1")
	c.write("c2", "after the restore")
}

func TestAWriteAfterAnOverrideWithNoReflectorIsNoted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.kill(c.everyone()...)
	c.start("c1", "c2")
	c.override("cannot tell", "c1", "c2")
	c.expect("first", "c1", "c2")
	for _, name := range []string{"c1", "c2"} {
		if _, err := c.propose(name, "unnoted"); !errors.Is(err, ErrNoMajority) {
			t.Errorf("no reflector runs that could note a write, and %s answered: %v", name, err)
		}
	}
	// A follower asks this of the leader if it is the first to reach a reflector that has returned.
	leader, _ := c.roles()
	request := NoteRequest{At: c.node(leader).machine.position(), Least: attested}
	if c.node(leader).note(c.Context(), request) != unnoted {
		t.Error("the leader has reached no reflector, and says that one has noted an entry")
	}
	c.start("r1")
	c.write("c1", "noted")
	if slices.Contains(c.read("c1"), "unnoted") {
		t.Error("a write that was refused has been saved")
	}
}

// Bug 134. A server that starts cannot tell whether its disk is current, and no reflector can say.
func TestAnOverrideDoesWithoutReflectorsAfterARestartToo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.kill(c.everyone()...)
	c.start("c1", "c2")
	c.override("cannot tell", "c1", "c2")
	c.commit("c1", "before")
	c.kill("c1", "c2")
	c.start("c1", "c2")
	c.awaitReason("c1", "cannot tell")
	knownbug.Expect(t, knownbug.Bug{ID: "134", Failure: "cannot tell whether its disk is current"}, func() error {
		_, err := c.node("c1").ProposeToBringReflector(c.Context(), []byte("refused"))
		return err
	})

	c.override("cannot tell", "c1", "c2")
	c.commit("c1", "after")
	c.expect("before", "c1", "c2")
}

// Each was told that no control server runs, so both begin the same epoch under the same name.
func TestOfTwoRestoresAtOnceOnlyOneStarts(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 1, 2)
	own := roster.Roster{Version: FirstOf(1), Controls: c.members("c1"), Reflectors: c.members("r1", "r2")}
	rival := own
	rival.Controls = c.members("c1")
	rival.Controls[0].Addr = "127.0.0.1:1"
	c.setRoster("founders", own)
	c.setRoster("r2", rival) // the other has reached this reflector first
	must(0, Seed(c.path("c1"), own, must(new(history).Snapshot())))
	c.start(c.everyone()...)
	c.until("c1 says why it waits", func() bool {
		if _, err := c.propose("c1", "one of two"); err == nil {
			t.Fatal("c1 confirmed a write, and the other server can confirm one too")
		}
		return strings.Contains(c.node("c1").Waiting(), "restored at the same time")
	})
}

// Its first stamp takes two writes: the file, and then its time in the vote.
func TestARestoredServerThatDiesAsItStampsItsDiskStillTrustsIt(t *testing.T) {
	dir := t.TempDir()
	members := roster.Roster{Version: FirstOf(1), Controls: roster.Members{{Name: "c1", ID: 1, Addr: "127.0.0.1:1"}}}
	must(0, Seed(dir, members, must(new(history).Snapshot())))
	s := must(openStorage(dir, quiet, func(error) {}))
	must(0, s.abstainThrough(members.Version))
	path := filepath.Join(dir, voteFile)
	atDeath := must(os.ReadFile(path))
	defer disk.BeforeSync(path, func() error {
		if s.stampFile().Time() == 0 {
			atDeath = must(os.ReadFile(path))
		}
		return nil
	})()
	must(0, s.stamp())
	s.close()
	must(0, os.WriteFile(path, atDeath, 0o600))

	s = must(openStorage(dir, quiet, func(error) {}))
	defer s.close()
	if s.doubted.Load() {
		t.Fatal("it takes its own disk for a copy")
	}
	must(0, s.stamp())
	must(0, os.Remove(string(s.stampFile())))
	if !must(s.wasPutBack()) {
		t.Error("it would never notice a copy")
	}
}

func TestACopyOfADiskThatWasBeingStampedIsNotTrusted(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	members := roster.Roster{Version: FirstOf(1), Controls: roster.Members{{Name: "c1", ID: 1, Addr: "127.0.0.1:1"}}}
	must(0, Seed(dir, members, must(new(history).Snapshot())))
	s := must(openStorage(dir, quiet, func(error) {}))
	must(openCommitRecord(s, nil)).cell.Close()
	must(0, s.changeVote(func(v *vote) { v.Stamp = stamping }))
	must(0, s.stampFile().Renew())
	s.close()
	time.Sleep(300 * time.Millisecond) // a copy is known by files that were changed well after they were written
	must(0, os.CopyFS(copied, os.DirFS(dir)))

	s = must(openStorage(copied, quiet, func(error) {}))
	defer s.close()
	if !s.doubted.Load() {
		t.Error("it takes a copy for its own disk")
	}
}

// Bug 240. Such a directory has only a snapshot, whose times say nothing.
func TestACopyOfARestoredDiskThatHadNeverRunIsNotTrusted(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	members := roster.Roster{Version: FirstOf(1), Controls: roster.Members{{Name: "c1", ID: 1, Addr: "127.0.0.1:1"}}}
	must(0, Seed(dir, members, must(new(history).Snapshot())))
	time.Sleep(200 * time.Millisecond)
	must(0, os.CopyFS(copied, os.DirFS(dir)))
	files := map[string]bool{}
	must(0, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		files[path] = true
		return os.Chown(path, os.Getuid(), os.Getgid()) // as systemd does at the first start
	}))

	s := must(openStorage(dir, quiet, func(error) {}))
	if s.doubted.Load() {
		t.Error("it takes its own disk for a copy")
	}
	must(0, s.stamp())
	s.close()

	// The copy is also put back in place, by a tool that leaves the files that are the same.
	for _, entry := range must(os.ReadDir(dir)) {
		if path := filepath.Join(dir, entry.Name()); !files[path] {
			must(0, os.RemoveAll(path))
		}
	}
	for _, entry := range must(os.ReadDir(copied)) {
		if path := filepath.Join(dir, entry.Name()); !entry.IsDir() {
			must(0, os.WriteFile(path, must(os.ReadFile(filepath.Join(copied, entry.Name()))), 0o600))
		}
	}
	for how, path := range map[string]string{"whole": copied, "in place": dir} {
		s = must(openStorage(path, quiet, func(error) {}))
		if !s.doubted.Load() {
			t.Errorf("it trusts a copy that was put back %s", how)
		}
		s.close()
	}
}

// Bug 283.
func TestARestoredDiskThatLacksItsOriginalIsNotTrusted(t *testing.T) {
	dir := t.TempDir()
	members := roster.Roster{Version: FirstOf(1), Controls: roster.Members{{Name: "c1", ID: 1, Addr: "127.0.0.1:1"}}}
	must(0, Seed(dir, members, must(new(history).Snapshot())))
	must(0, original(dir).Remove())
	for start := range 2 {
		s := must(openStorage(dir, quiet, func(error) {}))
		if !s.doubted.Load() {
			t.Errorf("it trusts the disk at start %d", start+1)
		}
		s.close()
	}
}

// Bug 328. A server closes its log for a second when it takes an override, and for longer if its disk fails.
func TestAnOverrideTakesNoServerThatRunsForAbsent(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 3, 1)
	var closed atomic.Bool
	c.claim = func(dir string) error {
		if closed.Load() && dir == c.path("c3") {
			return errors.New("the disk fails")
		}
		return nil
	}
	c.start(c.everyone()...)
	c.write("c1", "first")
	c.settle()
	c.kill("c3")
	c.write("c1", "lost")
	c.kill("c1", "c2")
	c.restart("c1", "empty")
	c.restart("c2", "empty")
	c.start("c3")
	c.awaitReason("c3", "catching up to")
	closed.Store(true)
	c.node("c3").node.Load().stop(errOverrideRequested)
	c.until("c3 has closed its log", func() bool { return c.node("c3").node.Load() == nil })

	c.restart("c1", "kept") // so it has never heard c3's answer
	c.until("c1 reaches c3", func() bool { l := c.node("c1").mesh.Named("c3"); return l != nil && l.Up() })
	c.expectOverrideRefused("c1", "c3 runs")
	closed.Store(false)
	c.overrideUntilWritesWork("c1", "c2", "c3")
	c.expect("first", c.controls...)
}

// Bug 365. A server that stalls for a few seconds looks the same.
func TestNoOverrideKeepsNothingWhileAServerIsSilent(t *testing.T) {
	for name, reflectors := range map[string][]string{"a reflector shows the loss": {"r1"}, "no reflector answers": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			c.kill(c.everyone()...)
			c.start(reflectors...)
			c.restart("c1", "empty")
			c.restart("c2", "empty")
			c.awaitReason("c1", "silent: [c3")
			c.expectOverrideRefused("c1", "c3 is silent")
		})
	}
}

// expectOverrideRefused asks again if a request lapses, as it can on a busy machine. None may be taken.
func (c *cluster) expectOverrideRefused(name, why string) {
	c.Helper()
	c.until(name+" refuses an override: "+why, func() bool {
		err := Override(c.Context(), c.path(name))
		if err == nil {
			c.Fatalf("%s took an override, and should have answered: %s", name, why)
		}
		return strings.Contains(err.Error(), why)
	})
}

// overrideUntilWritesWork overrides servers in turn. The last may have followed the others by then, and refuse.
func (c *cluster) overrideUntilWritesWork(names ...string) {
	c.Helper()
	turn := 0
	c.until("an override lets writes work", func() bool {
		_ = Override(c.Context(), c.path(names[turn%len(names)]))
		turn++
		_, err := c.propose(names[0], "after")
		return err == nil
	})
}

// loseAllButTheFoundersFirstLog grows a cluster of one to three, and empties the disks of the new two.
func loseAllButTheFoundersFirstLog(t *testing.T) *cluster {
	c := newCluster(t, 1, 1)
	c.copyDisk("c1")
	c.add("c2")
	c.add("c3")
	c.settle()
	c.until("every server has the last roster", func() bool {
		return !slices.ContainsFunc(c.controls, func(name string) bool {
			return slices.ContainsFunc(c.rosterOf(name).Controls, func(m roster.Member) bool { return m.State != roster.Full })
		})
	})
	c.kill(c.controls...)
	for _, name := range []string{"c2", "c3"} {
		must(0, os.RemoveAll(c.path(name)))
	}
	c.putBack("c1")
	return c
}

// Bug 329.
func TestAnOverrideKeepsTheLogOfAFounderThatWasAlone(t *testing.T) {
	t.Parallel()
	c := loseAllButTheFoundersFirstLog(t)
	c.start("c2", "c3")
	c.awaitReason("c2", "silent: []")
	c.overrideUntilWritesWork("c1", "c2", "c3")
	c.expect("first", c.controls...)
}

// Bug 329.
func TestNoOverrideKeepsNothingWhileALogIsSetAside(t *testing.T) {
	t.Parallel()
	c := loseAllButTheFoundersFirstLog(t)
	c.kill("c1")
	must(0, setAside(c.path("c1")))
	c.start(c.controls...)
	c.awaitReason("c2", "silent: []")
	if err := Override(c.Context(), c.path("c2")); err == nil || !strings.Contains(err.Error(), "c1 has a log in "+asideDir) {
		t.Errorf("the override answered %v", err)
	}
}

// Bug 366. Such is the disk of a server that has no vote in the kept log, and was overridden after the voters.
func TestTheVotersFollowAServerWithoutAVoteIntoALaterEpoch(t *testing.T) {
	for name, voters := range map[string]int{"one voter": 1, "three voters": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, voters, 1)
			c.invite("c4")
			must(0, os.MkdirAll(c.path("c4"), 0o700))
			s := must(openStorage(c.path("c4"), quiet, func(error) {}))
			must(0, s.abstainThrough(FirstOf(1)))
			s.close()
			c.enlist("c4")
			c.awaitFull("c4")
			c.write("c4", "after")
			c.expect("first", c.controls...)
			c.expect("epoch-1", c.controls...)
		})
	}
}

// Bug 330. Their ids would be given out again.
func TestAnOverrideKeepsTheMembersThatAreJoining(t *testing.T) {
	member := func(name string, id uint32, state roster.State) roster.Member {
		return roster.Member{Name: name, ID: id, Addr: name + ":7410", State: state}
	}
	inLog := roster.Roster{Version: 1, Controls: roster.Members{member("c1", 1, roster.Full)}, Reflectors: roster.Members{member("r1", 1, roster.Full)}}
	newest := roster.Roster{Version: 3,
		Controls:   append(slices.Clone(inLog.Controls), member("c2", 2, roster.Joining)),
		Reflectors: append(slices.Clone(inLog.Reflectors), member("r2", 2, roster.Joining))}
	if got := afterOverride(inLog, newest, 1); !slices.Equal(got.Controls, newest.Controls) || !slices.Equal(got.Reflectors, newest.Reflectors) {
		t.Errorf("the members are %s and %s", got.Controls, got.Reflectors)
	}
}

// Bug 400. No server runs here, so no override can be taken.
func TestASecondOverrideAtOnceDoesNotPassForTaken(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, voteFile), nil, 0o600))
	ctx, giveUp := context.WithCancel(t.Context())
	first := make(chan error, 1)
	go func() { first <- Override(ctx, dir) }()
	for !overrideRequested(dir) && len(first) == 0 {
		time.Sleep(time.Millisecond)
	}
	time.AfterFunc(200*time.Millisecond, giveUp)
	if second, first := Override(t.Context(), dir), <-first; first == nil || second == nil {
		t.Errorf("the first override got %v, and the second %v", first, second)
	}
}

// Bug 1842. The leader has kept running, so it takes no override. It may have the longer log, and then only it can be elected.
func TestAServerThatKeptRunningDoesWithoutTheReflectorsThatAnOverrideGaveUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, followers := c.roles()
	c.kill(followers[0])
	c.write(leader, "before")
	c.kill(followers[1], "r2", "r3")
	c.start(followers[0])
	c.override("cannot tell", followers[0])
	c.write(followers[0], "overridden")
	c.write(leader, "running")
	c.controls = []string{leader, followers[0]}
	c.expectOneHistory("before", "overridden", "running")

	c.start("r2", "r3")
	c.settle()
	c.kill("r2", "r3")
	for _, name := range c.controls {
		if _, err := c.propose(name, "unnoted"); err == nil {
			t.Errorf("%s still does without reflectors that had returned", name)
		}
	}
}
