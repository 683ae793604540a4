package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/store/disk"
)

func TestSnapshotsKeepTheDiskFlatAndRefillAServer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.kill(followers[0])
	const writes = 64 // four times leastSnapshot
	for i := range writes {
		c.write(leader, big(fmt.Sprint(i)))
	}
	c.until("the log is compacted", func() bool { return diskUse(c.path(leader)) < 2*leastSnapshot+(4<<20) })
	c.restart(followers[0], "kept")
	c.restart(followers[1], "kept")
	c.settle()
	c.restart(leader, "empty")
	c.expect(fmt.Sprint(writes-1), c.controls...)
	c.expect("0", c.controls...)
	for _, name := range c.controls {
		if c.node(name).history.restores == 0 {
			t.Errorf("%s used no snapshot", name)
		}
	}
}

func diskUse(dir string) (bytes int64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}

func TestDamageIsReportedAndLeftButMissingFilesAreAnOldDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	for i := range 44 {
		c.write("c1", big(fmt.Sprint(i)))
	}
	dir := c.path("c2")
	first := func(pattern string) string { return append(must(filepath.Glob(filepath.Join(dir, pattern))), "")[0] }
	c.until("c2 has a snapshot", func() bool { return first("snapshots/*[0-9]/state.bin") != "" })
	c.write("c2", big("last"))
	c.kill("c2")

	for _, pattern := range []string{"vote", "log/*.log", "snapshots/*[0-9]/state.bin", "snapshots/*[0-9]/meta.json"} {
		path := first(pattern)
		sound := must(os.ReadFile(path))
		must(0, os.WriteFile(path, slices.Concat(sound[:9], []byte{'"', ^sound[10]}, sound[11:]), 0o600))
		before := contents(dir)
		_, err := openStorage(dir, slog.New(slog.DiscardHandler), nil)
		if !errors.Is(err, disk.ErrDamaged) || !strings.Contains(err.Error(), path) || !maps.Equal(before, contents(dir)) {
			t.Errorf("damage in %s must be named, and left as it is: %v", pattern, err)
		}
		must(0, os.WriteFile(path, sound, 0o600))
	}

	meta := first("snapshots/*[0-9]/meta.json")
	sound := must(os.ReadFile(meta))
	digit := bytes.Index(sound, []byte(`"Index":`)) + len(`"Index":`) + 1
	must(0, os.WriteFile(meta, slices.Concat(sound[:digit], []byte{sound[digit] ^ 1}, sound[digit+1:]), 0o600))
	if _, err := openStorage(dir, slog.New(slog.DiscardHandler), nil); !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("a snapshot with another index: %v", err)
	}
	must(0, os.WriteFile(meta, sound, 0o600))

	for _, path := range must(filepath.Glob(filepath.Join(dir, "snapshots/*/state.bin"))) {
		must(0, os.Remove(path))
	}
	c.start("c2")
	c.expect("0", "c2")
	must(os.Stat(filepath.Join(dir, asideDir, snapshotsDir)))
}

func contents(dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		sums[path] = sha256.Sum256(data)
		return nil
	})
	return sums
}

func TestALeaderWhoseDiskFailsStandsAsideAndRecovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	// With a file in the place of its directory, the log can neither grow a new
	// segment nor be opened again.
	log := filepath.Join(c.path(leader), logDir)
	must(0, os.Rename(log, log+".away"))
	must(0, os.WriteFile(log, nil, 0o600))
	for i := range 12 {
		c.write(leader, big(fmt.Sprint(i)))
	}
	c.until("it says what is wrong", func() bool { return c.node(leader).Waiting() != "" })
	c.write(leader, "forwarded")
	c.expect("forwarded", followers...)

	must(0, os.Remove(log))
	must(0, os.Rename(log+".away", log))
	c.settle()
	if got, want := c.read(leader), c.read(followers[0]); !slices.Equal(got, want) {
		t.Errorf("it has %v, and the others %v", got, want)
	}
}

func TestALeaderWhoseDiskHangsIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.until("another leads", func() bool {
		// A real hang does not end with the next append, as this one would.
		c.node(leader).running().disk.appending.Store(new(time.Now().Add(-time.Hour)))
		return slices.Contains(followers, c.node(followers[0]).Leader())
	})
}

// A leader repeats a request whose answer was lost, and may repeat a snapshot.
func TestRepeatsFromInsideTheSnapshotAreHarmless(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	for i := range 20 {
		c.write("c1", big(fmt.Sprint(i)))
	}
	leader, followers := c.roles()
	n := c.node(followers[0]).running()
	c.until("the log is compacted", func() bool { first, _ := n.disk.Bounds(); return first > 3 })
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(leader), Addr: []byte(leader)}
	term := n.raft.CurrentTerm()

	var appended Appended
	must(0, service{n.store}.Append(Appending{Request: &raft.AppendEntriesRequest{
		RPCHeader: header, Term: term, PrevLogEntry: 2, PrevLogTerm: term, Entries: []*raft.Log{{Index: 3, Term: term}},
	}}, &appended))
	if appended.Failure != "" || !appended.Response.Success && appended.Response.Term == term {
		t.Error("the request was refused")
	}
	must(0, service{n.store}.Install(&Piece{Data: []byte("x"), Request: raft.InstallSnapshotRequest{
		RPCHeader: header, Term: term, LastLogIndex: 3, LastLogTerm: term, Size: 1,
	}}, new(Reply[raft.InstallSnapshotResponse])))
	if _, last := n.disk.Bounds(); last == 0 {
		t.Error("an old snapshot has wiped the log")
	}
}

// A deposed leader's log can be longer than the snapshot that replaces it.
func TestASnapshotReplacesALongerLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	deposed, followers := c.roles()
	c.kill(deposed)
	log := must(disk.OpenLog(filepath.Join(c.path(deposed), logDir)))
	var entry raft.Log
	must(0, log.GetLog(must(log.LastIndex()), &entry))
	for range 200 { // as if it had gone on appending, unheard
		entry.Index++
		must(0, log.StoreLog(&entry))
	}
	log.Close()
	for i := range 20 {
		c.write(followers[0], big(fmt.Sprint(i)))
	}
	for _, name := range followers {
		c.until("the log is compacted", func() bool { first, _ := c.node(name).running().disk.Bounds(); return first > 10 })
	}
	c.start(deposed)
	c.expect("19", deposed)
}

// Bug 1421. The disk may have no free inodes.
func TestOpeningTheSnapshotsMakesNoFile(t *testing.T) {
	data, longAgo := t.TempDir(), time.Unix(1, 0)
	dir := filepath.Join(data, snapshotsDir)
	must(0, os.Mkdir(dir, 0o700))
	must(0, os.Chtimes(dir, longAgo, longAgo))
	must(openSnapshots(data, raftLogger(quiet), func(error) {}))
	if !must(os.Stat(dir)).ModTime().Equal(longAgo) {
		t.Error("a file was made in the directory")
	}
}
