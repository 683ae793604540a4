package store

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	nodedir "github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/store/disk"
	"github.com/kestrel-mobile/perch/internal/store/guard"
)

// snapshotAt has a server take a snapshot and keep none of its log, and returns the snapshot's directory.
func (c *cluster) snapshotAt(name string) string {
	c.Helper()
	c.read(name)
	n := c.node(name).running()
	n.keepNoLog()
	must(0, n.raft.Snapshot().Error())
	return must(snapshotDirs(c.path(name)))[0]
}

func TestAFileThatCannotBeReadJustNowIsNotMissing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	snapshot := c.snapshotAt("c1")
	c.write("c1", "after the snapshot")
	c.kill("c1")
	for _, name := range []string{metaFile, stateFile, sealFile} {
		path := filepath.Join(snapshot, name)
		must(0, os.Rename(path, path+".away"))
		must(0, os.Symlink(name, path)) // a loop, which not even root can open
		before := contents(c.path("c1"))
		s, err := openStorage(c.path("c1"), quiet, func(error) {})
		if err == nil {
			s.close()
		}
		if err == nil || !strings.Contains(err.Error(), path) || !maps.Equal(before, contents(c.path("c1"))) {
			t.Fatalf("%s must be named, and all be left as it is: %v", name, err)
		}
		must(0, os.Rename(path+".away", path))
	}
	c.start("c1")
	c.expect("first", "c1")
}

func TestNothingThatWasSetAsideIsEverDeleted(t *testing.T) {
	dir := t.TempDir()
	var want []string
	for i, keep := range []func(string) error{setAside, setAside, copyAside, setAside} {
		for _, name := range []string{logDir, snapshotsDir} {
			must(0, os.MkdirAll(filepath.Join(dir, name), 0o700))
		}
		want = append(want, fmt.Sprint("log ", i))
		must(0, os.WriteFile(filepath.Join(dir, logDir, "file"), []byte(want[i]), 0o600))
		must(0, keep(dir))
	}
	var got []string
	for _, suffix := range []string{".1", ".2", ".3", ""} {
		text, _ := os.ReadFile(filepath.Join(dir, asideDir+suffix, logDir, "file"))
		got = append(got, string(text))
	}
	if !slices.Equal(got, want) {
		t.Errorf("it has kept %q", got)
	}
}

func TestTheFilesBehindAGapInTheLogAreKept(t *testing.T) {
	dir := t.TempDir()
	s := must(openStorage(dir, quiet, func(error) {}))
	for index, size := range []int{4 << 20, 4 << 20, 1} {
		must(0, s.StoreLog(&raft.Log{Index: uint64(index + 1), Term: 1, Data: bytes.Repeat([]byte("x"), size)}))
	}
	must(0, s.stamp())
	s.close()
	files := must(disk.LogFiles(filepath.Join(dir, logDir)))
	last := must(os.ReadFile(files[2]))
	must(0, os.Remove(files[1]))
	s = must(openStorage(dir, quiet, func(error) {}))
	s.close()
	if kept, _ := os.ReadFile(filepath.Join(dir, asideDir, logDir, filepath.Base(files[2]))); !bytes.Equal(kept, last) || s.current().Last.Index != 1 {
		t.Errorf("the log ends at %v, and %d bytes of its last file were kept", s.current().Last, len(kept))
	}
}

// putBackWhatDiffers is restart with an old disk, as rsync -rc would do it: no times, and no file that is the same.
func (c *cluster) putBackWhatDiffers(name string, only ...string) {
	c.kill(name)
	time.Sleep(200 * time.Millisecond) // a copy that is younger cannot be told from the write itself
	old := os.DirFS(c.path(name + ".old"))
	must(0, fs.WalkDir(old, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || only != nil && !slices.Contains(only, filepath.Dir(path)) {
			return err
		}
		to, data := filepath.Join(c.path(name), path), must(fs.ReadFile(old, path))
		if here, err := os.ReadFile(to); err == nil && bytes.Equal(here, data) {
			return nil
		}
		return os.WriteFile(to, data, 0o600)
	}))
	c.start(name)
}

func TestACopyOfOnlyTheFilesThatDifferIsNoticed(t *testing.T) {
	for name, only := range map[string][]string{"all": nil, "the log": {logDir}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			c.copyDisk("r1")
			dead, holder, lagging := c.leaveBehind()
			c.putBackWhatDiffers("r1")
			c.putBackWhatDiffers(holder, only...)
			c.until(holder+" has opened its disk", func() bool { return c.node(holder).Store.node.Load() != nil })
			if !c.node(holder).Store.node.Load().disk.doubted.Load() {
				t.Fatal("the server's copy went unnoticed")
			}
			c.awaitReason(lagging, "reflectors that have no record: [r1]")
			c.start(dead)
			c.expect("precious", c.controls...)
		})
	}
}

func TestALeaderWithADamagedSnapshotStandsAside(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	path := filepath.Join(c.snapshotAt(leader), stateFile)
	state := must(os.ReadFile(path))
	state[20] ^= 1
	must(0, os.WriteFile(path, state, 0o600))
	c.restart(followers[0], "empty")
	c.expect("first", followers[0])
	// Should another have taken the lead meanwhile, it is the next to ask for the snapshot that finds out.
	if n := c.node(leader).running(); n != nil {
		_, _, _ = n.disk.snapshots.Open(filepath.Base(filepath.Dir(path)))
	}
	c.awaitReason(leader, path+" is damaged")
}

func TestASnapshotThatCannotBeStoredIsAFailedWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	_, others := c.roles()
	full := others[0]
	c.cut(full)
	for _, name := range c.controls {
		if name != full {
			c.write(name, "missed")
			c.write(name, "missed")
		}
	}
	for _, name := range c.controls {
		if name != full {
			c.snapshotAt(name)
		}
	}
	dir := filepath.Join(c.path(full), snapshotsDir)
	must(0, os.Remove(dir))
	must(0, os.WriteFile(dir, nil, 0o600))
	c.heal()
	c.awaitReason(full, "it has stopped, and starts again")
	must(0, os.Remove(dir))
	c.expect("missed", full)
}

func TestASnapshotThatFailsLeavesNoPieces(t *testing.T) {
	dir := t.TempDir()
	s := must(openSnapshots(dir, hclog.NewNullLogger(), func(err error) { t.Error(err) }))
	sink := must(s.Create(raft.SnapshotVersionMax, 1, 1, raft.Configuration{}, 1, transport{}))
	meta := filepath.Join(s.dir, sink.ID()+unfinishedExt, metaFile)
	must(0, os.Remove(meta))
	must(0, os.Mkdir(meta, 0o700))
	if err, left := sink.Close(), must(os.ReadDir(s.dir)); err == nil || len(left) > 0 {
		t.Errorf("it has left %v, and says %v", left, err)
	}
}

func TestAServerWhoseDiskHangsForwardsWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.stallSyncs(leader + "/")
	c.write(followers[0], "through another")
	c.write(leader, "through itself")
	c.awaitReason(leader, "its disk hangs")
}

func TestAnotherNodesDiskIsRefusedUnderARunningServerToo(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 1, 1)
	named := func(name string) *nodedir.Dir {
		return &nodedir.Dir{Credentials: must(c.authority.Issue(identityOf(name)))}
	}
	c.claim = named("c1").Claim
	c.start(c.everyone()...)
	c.write("c1", "first")
	c.settle()
	must(0, named("c2").Claim(c.path("other")))
	must(0, os.Rename(c.path("c1"), c.path("failed")))
	must(0, os.Rename(c.path("other"), c.path("c1")))
	before := contents(c.path("c1"))
	c.node("c1").running().stop(syscall.EIO)
	c.awaitReason("c1", "holds the data of c2")
	if !maps.Equal(before, contents(c.path("c1"))) {
		t.Error("the other node's directory was changed")
	}
}

// Bug 14.
func TestACommitRecordThatIsPutBackAtOnceIsNoticed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := filepath.Join(dir, committedFile)
	s := must(openStorage(dir, quiet, func(error) {}))
	defer s.close()
	must(0, s.stamp())
	record := must(openCommitRecord(s, new(replica)))
	defer record.cell.Close()
	old := must(os.ReadFile(path))
	must(0, record.cell.Store(guard.Position{Term: 2, Index: 1}))
	if must(s.wasPutBack()) {
		t.Fatal("it takes its own disk for a copy")
	}
	must(0, os.WriteFile(path, old, 0o600))
	if !must(s.wasPutBack()) {
		t.Error("the copy went unnoticed")
	}
}
