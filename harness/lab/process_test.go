package lab

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/cli/labfile"
)

func TestKillPauseAndRestart(t *testing.T) {
	l := testLab(t, 4, startStandIns)
	apply(t, l, Fault{Op: Pause, Nodes: []string{"host-2..host-3"}})
	apply(t, l, Fault{Op: Kill, Nodes: []string{"host-1..host-2"}})
	if got := Describe(l.Stopped()); got != "host-1..host-2" {
		t.Errorf("stopped: %s", got)
	}
	if birth(l.Node("host-1").PID) != "" {
		t.Error("a killed node is left as a zombie")
	}
	if !halted(l.Node("host-3").PID) || halted(l.Node("host-4").PID) {
		t.Error("of the nodes that are left, exactly host-3 should be paused")
	}
	apply(t, l, Fault{Op: Resume, Nodes: []string{"hosts"}})
	eventually(t, "host-3 runs again", func() bool { return !halted(l.Node("host-3").PID) })

	before := l.Node("host-4").PID
	apply(t, l, Fault{Op: Restart, Nodes: []string{"hosts"}})
	if n := len(search(l.Hosts())); n != 4 || !exited(before) {
		t.Errorf("after a restart %d hosts run, want 4 new ones", n)
	}
	saved, err := Open(l.Dir())
	must(t, err)
	if saved.Node("host-4").PID != l.Node("host-4").PID {
		t.Error("the new pid was not saved")
	}
}

func TestRestartWithEachDisk(t *testing.T) {
	l := testLab(t, 1, startStandIns)
	node, names := l.Node("control-1"), []string{"control-1"}
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(node.DataDir, name))
		return err == nil
	}
	put := func(name string) { must(t, os.WriteFile(filepath.Join(node.DataDir, name), nil, 0o600)) }

	if _, err := l.Apply(t.Context(), Fault{Op: Restart, Nodes: names, Disk: DiskOld}); err == nil || exited(node.PID) {
		t.Fatalf("with no copy, a restart on an old disk must fail and do no harm; got %v", err)
	}
	put("early")
	apply(t, l, Fault{Op: CopyDisk, Nodes: names})
	copied := len(numberedEntries(l.copyDir(node)))
	eventually(t, "the node goes on after the copy", func() bool { return len(numberedEntries(node.DataDir)) > copied+1 })
	put("late")

	for _, tc := range []struct {
		disk        string
		early, late bool
	}{{DiskKept, true, true}, {DiskOld, true, false}, {DiskEmpty, false, false}, {DiskOld, true, false}} {
		apply(t, l, Fault{Op: Restart, Nodes: names, Disk: tc.disk})
		if has("early") != tc.early || has("late") != tc.late {
			t.Errorf("disk %s: has early %v, late %v", tc.disk, has("early"), has("late"))
		}
	}

	apply(t, l, Fault{Op: Pause, Nodes: names})
	apply(t, l, Fault{Op: CopyDisk, Nodes: names})
	if !halted(node.PID) {
		t.Error("copying the disk of a paused node woke it")
	}
}

func TestDownEndsExactlyItsOwnNodes(t *testing.T) {
	l, neighbour := testLab(t, 3, startStandIns), testLab(t, 3, startStandIns)
	apply(t, l, Fault{Op: Kill, Nodes: []string{"host-1..host-2"}})
	apply(t, l, Fault{Op: Pause, Nodes: []string{"host-3"}})

	// Someone else restarts host-1, and host-2's pid goes to a stranger.
	argv := l.Node("host-1").Argv
	restarted := exec.Command(argv[0], argv[1:]...)
	must(t, restarted.Start())
	go restarted.Wait()
	eventually(t, "host-1 is found again", func() bool { return Describe(l.Stopped()) == "host-2" })
	l.Node("host-2").PID = neighbour.Node("host-2").PID
	must(t, l.save())

	opened, err := Open(l.Dir())
	must(t, err)
	apply(t, opened, Fault{Op: Kill, Nodes: []string{"host-2"}})
	must(t, opened.Down())
	if left := search(l.Nodes); len(left) > 0 || !exited(restarted.Process.Pid) {
		t.Errorf("still running: %v", left)
	}
	if stopped := neighbour.Stopped(); len(stopped) > 0 {
		t.Errorf("another lab lost %s", Describe(stopped))
	}
	if !l.IsDown() {
		t.Error("the owner cannot tell that its lab was taken down")
	}
}

func TestAStalePidMayBeAThreadOfTheSameNode(t *testing.T) {
	l := testLab(t, 1, startStandIns)
	node := l.Node("host-1")
	pid := node.PID
	eventually(t, "the node has a second thread", func() bool {
		threads := slices.DeleteFunc(numberedEntries(procDir(pid)+"/task"), func(id int) bool { return id == pid })
		if len(threads) > 0 {
			node.PID = threads[0]
		}
		return node.PID != pid
	})
	apply(t, l, Fault{Op: Kill, Nodes: []string{"host-1"}})
	if !exited(pid) {
		t.Error("the node survived")
	}
}

func TestNodesDieWithTheirOwner(t *testing.T) {
	dir := t.TempDir()
	owner := exec.Command(os.Args[0], "own", dir)
	owner.Stderr = os.Stderr
	output, err := owner.StdoutPipe()
	must(t, err)
	must(t, owner.Start())
	defer owner.Wait()
	defer owner.Process.Kill()
	_, err = bufio.NewReader(output).ReadString('\n')
	must(t, err)

	l, err := Open(dir)
	must(t, err)
	if stopped := l.Stopped(); len(stopped) > 0 {
		t.Fatalf("%s never ran", Describe(stopped))
	}
	must(t, owner.Process.Kill())
	eventually(t, "every node has died", func() bool { return len(search(l.Nodes)) == 0 })
}

func TestChildrenCostNoFiles(t *testing.T) {
	l := testLab(t, 60, installStandIns)
	must(t, l.start(l.Controls()))
	before := len(numberedEntries("/proc/self/fd"))
	must(t, l.start(l.Hosts()))
	if more := len(numberedEntries("/proc/self/fd")) - before; more > 5 {
		t.Errorf("60 children cost %d files", more)
	}
}

func TestUsage(t *testing.T) {
	l := testLab(t, 2, startStandIns)
	eventually(t, "the nodes have used something", func() bool {
		cpu, _ := l.CPU(l.Hosts()...)
		memory, _ := l.PrivateMemory(l.Hosts()...)
		return cpu > 0 && cpu < time.Minute && memory > 100<<10 && memory < 1<<30
	})
	apply(t, l, Fault{Op: Kill, Nodes: []string{"hosts"}})
	if cpu, err := l.CPU(l.Hosts()...); cpu != 0 || err != nil {
		t.Errorf("dead nodes use %v, %v", cpu, err)
	}
}

func TestAFailedStartSaysWhyAndLeavesNothing(t *testing.T) {
	bin, dir := t.TempDir(), t.TempDir()
	self, err := os.Executable()
	must(t, err)
	must(t, os.Symlink(self, filepath.Join(bin, "perch-host")))
	must(t, os.WriteFile(filepath.Join(bin, "perch"), []byte("#!/bin/sh\necho out of luck >&2\n"), 0o755))
	for range 2 { // the first must not be in the way of the second
		_, err = Up(t.Context(), Options{Dir: dir, Bin: bin, Hosts: 2, Detach: true})
		if err == nil || !strings.Contains(err.Error(), "out of luck") {
			t.Fatalf("got %v, want the node's last words", err)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, labfile.File)); err == nil {
		t.Error("a lab that never came up has a lab.json")
	}
}

func TestUpSparesWhatIsInItsDirectory(t *testing.T) {
	running := testLab(t, 1, startStandIns)
	running.release() // as when detached
	foreign := t.TempDir()
	must(t, os.Mkdir(filepath.Join(foreign, "data"), 0o755))

	for dir, want := range map[string]string{running.Dir(): "a lab is running", foreign: "is not a lab's"} {
		if _, err := Up(t.Context(), Options{Dir: dir, Hosts: 1}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if _, err := os.Stat(filepath.Join(dir, "data")); err != nil {
			t.Error(err)
		}
	}
	if len(running.Stopped()) > 0 {
		t.Error("the running lab lost nodes")
	}
}
