package netns_test

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/lab/labtest"
	"github.com/kestrel-mobile/perch/harness/lab/netns"
)

func init() { runtime.LockOSThread() } // so that TestMain runs on the main thread

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "visit" {
		_ = (&netns.Namespace{File: os.NewFile(3, "")}).Do(func() error { os.Stdout.Close(); time.Sleep(time.Hour); return nil })
	}
	labtest.Isolated(m)
}

func fresh(t *testing.T) *netns.Namespace {
	t.Helper()
	n, err := netns.New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

func TestDoComesBack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	loopbackIsUp := func() bool {
		lo, err := net.InterfaceByName("lo")
		return err == nil && lo.Flags&net.FlagUp != 0
	}
	failure := errors.New("failure")
	err := fresh(t).Do(func() error {
		if loopbackIsUp() {
			t.Error("the function ran outside")
		}
		return failure
	})
	if err != failure || !loopbackIsUp() {
		t.Errorf("Do returned %v; back outside: %v", err, loopbackIsUp())
	}
}

func TestEvictKillsOnlyResidents(t *testing.T) {
	doomed, other := fresh(t), fresh(t)
	resident, neighbour, visitor := exec.Command("sleep", "3600"), exec.Command("sleep", "3600"), exec.Command("/proc/self/exe", "visit")
	visitor.ExtraFiles = []*os.File{doomed.File}
	inside, err := visitor.StdoutPipe()
	if err := errors.Join(err, doomed.Do(resident.Start), other.Do(neighbour.Start), visitor.Start()); err != nil {
		t.Fatal(err)
	}
	_, _ = inside.Read(make([]byte, 1))

	netns.Evict(doomed)
	for cmd, want := range map[*exec.Cmd]string{resident: "signal: killed", neighbour: "signal: terminated", visitor: "signal: terminated"} {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		if err := cmd.Wait(); err == nil || err.Error() != want {
			t.Errorf("%v ended with %v, want %s", cmd.Args, err, want)
		}
	}
}
