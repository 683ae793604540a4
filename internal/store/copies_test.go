package store

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func (c *cluster) awaitReason(name, why string) {
	c.Helper()
	c.until(name+" says: "+why, func() bool { return strings.Contains(c.node(name).Waiting(), why) })
}

// The guard must hold by the witnesses alone, where a server cannot tell.
func TestADiskThatWentBackWithoutATraceWaitsToo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	dead, holder, _ := c.leaveBehind()
	c.traceless = true
	c.restart(holder, "old")
	c.refuses(holder)
	c.awaitReason(holder, "catching up")
	c.start(dead)
	c.expect("precious", c.controls...)
}

func TestAnOldWitnessDoesNotVouchForABadDisk(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			c.copyDisk("r1")
			dead, holder, _ := c.leaveBehind()
			c.restart("r1", "old")
			c.restart(holder, disk)
			c.refuses(holder)
			c.restart(holder, "kept") // which must not launder it
			c.refuses(holder)
			c.start(dead)
			c.expect("precious", c.controls...)
		})
	}
}

func TestAWitnessThatALeaderHasSeenSinceItsRestartVouchesAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.restart("r1", "kept")
	c.settle()
	_, holder, lagging := c.leaveBehind()
	c.restart(lagging, "empty")
	c.start(holder)
	c.expect("precious", holder, lagging)
}

func TestEveryServerAnsweringIsNotEnoughIfMostHaveBadDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, _ := c.roles()
	c.copyDisk(leader)
	_, holder, _ := c.leaveBehind()
	c.cut("r1")
	c.restart(leader, "old")
	c.restart(holder, "old")
	c.refuses(holder)
}

// What every server stores is final without a note, and a reflector's invitation is confirmed so.
func TestBadDisksAloneDoNotGoByWitnessesThatWereCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.cut("r1")
	c.copyDisk("c2")
	c.copyDisk("c3")
	c.until("c1 saves a write", func() bool {
		_, err := c.node("c1").ProposeToBringReflector(c.Context(), []byte("precious"))
		return err == nil
	})
	c.kill(c.controls...)
	c.heal()
	c.restart("c2", "old")
	c.restart("c3", "old")
	c.refuses("c2")
	c.start("c1")
	c.expect("precious", c.controls...)
}

func TestASingleServersCopyIsNotVouchedForByAWitnessThatForgot(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			c.copyDisk("c1")
			c.copyDisk("r1")
			c.write("c1", "lost")
			c.kill("c1")
			c.restart("r1", disk)
			c.restart("c1", "old")
			c.refuses("c1")
		})
	}
}

func TestASingleServerMovesToAnotherDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.kill("c1")
	c.copyDisk("c1")
	c.restart("c1", "old")
	c.expect("first", "c1")
}

func TestAFounderThatWentBackAndIsCutOffConfirmsNothing(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 0)
			c.invite("c2")
			c.copyDisk("c1")
			c.enlist("c2")
			c.awaitFull("c2")
			c.add("c3")
			c.write("c1", "precious")
			c.cut("c1")
			c.restart("c1", disk)
			c.refuses("c1")
			c.heal()
			c.expect("precious", "c1")
		})
	}
}

// Its own entries have the terms and indexes of the cluster's.
func TestAFounderThatStrayedDropsItsLogEvenAfterARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.add("c2", "c3")
	for range 20 {
		c.write("c1", "precious")
	}
	c.cut("c1")
	c.restart("c1", "empty")
	c.write("c1", "astray")
	c.kill("c1")
	c.heal()
	c.start("c1")
	if got := c.read("c1"); !slices.Equal(got, c.read("c2")) {
		t.Errorf("it has %v", got)
	}
}

func TestTheWaysOfPuttingFilesBackAreNoticed(t *testing.T) {
	t.Parallel()
	segment := filepath.Join(logDir, "00000000000000000001.log")
	rewrite := func(path string) { must(0, os.WriteFile(path, must(os.ReadFile(path)), 0o600)) }
	for way, putBack := range map[string]func(dir string){
		"": func(dir string) { must(0, os.Rename(dir, dir+"2")); must(0, os.Rename(dir+"2", dir)) },
		"each file overwritten in place": func(dir string) {
			for _, name := range []string{stampFile, voteFile, segment} {
				rewrite(filepath.Join(dir, name))
			}
		},
		"only the log, with its old time": func(dir string) {
			rewrite(filepath.Join(dir, segment))
			must(0, os.Chtimes(filepath.Join(dir, segment), time.Time{}, time.Now().Add(-time.Second)))
		},
		"without the vote": func(dir string) { must(0, os.Remove(filepath.Join(dir, voteFile))) },
	} {
		c := newCluster(t, 1, 1)
		c.kill("c1")
		putBack(c.path("c1"))
		s := must(openStorage(c.path("c1"), quiet, func(error) {}))
		if s.close(); s.doubted.Load() != (way != "") {
			t.Errorf("%q: doubted is %v", way, s.doubted.Load())
		}
	}
}

// A copy of a running server's log can have any flaw, for entries are replaced as well as added.
func TestAFlawInACopyIsSetAside(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.copyDisk("c2")
	path := must(filepath.Glob(filepath.Join(c.path("c2.old"), logDir, "*")))[0]
	log := must(os.ReadFile(path))
	log[40] ^= 1
	must(0, os.WriteFile(path, log, 0o600))
	c.restart("c2", "old")
	c.expect("first", "c2")
	if !slices.Equal(log, must(os.ReadFile(filepath.Join(c.path("c2"), asideDir, logDir, filepath.Base(path))))) {
		t.Error("the log was not kept as it was")
	}
}

// The server cannot tell that it went back, so the reflector must notice its own copy.
func TestACopiedWitnessDoesNotVouchForATracelessDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.copyDisk("r1")
	dead, holder, lagging := c.leaveBehind()
	c.restart("r1", "old")
	c.traceless = true
	c.restart(holder, "old")
	c.refuses(holder)
	c.restart("r1", "kept") // which must not make it whole
	c.restart(holder, "kept")
	c.refuses(holder)
	c.awaitReason(lagging, "reflectors that have no record: [r1]")
	c.start(dead)
	c.expect("precious", c.controls...)
}
