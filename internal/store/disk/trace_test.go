package disk

import (
	"os"
	"syscall"
	"testing"
	"time"
)

// Bug 14.
func TestACellThatIsPutBackAtOnceIsNoticed(t *testing.T) {
	for writes := 1; writes <= 4; writes++ {
		for _, withTimes := range []bool{false, true} {
			stamp, cell, path, _ := stampedCell(t)
			cell.KeepTraces()
			must(0, cell.Store("old"))
			old := must(os.ReadFile(path))
			before := map[string]*syscall.Stat_t{}
			for _, ext := range []string{"", traceExts[0], traceExts[1]} {
				before[path+ext] = must(os.Stat(path + ext)).Sys().(*syscall.Stat_t)
			}
			for range writes {
				must(0, cell.Store("new"))
				if hasBeenSucceeded(path, 0) {
					t.Fatal("its own disk is taken for a copy")
				}
			}
			must(0, os.WriteFile(path, old, 0o600))
			for name, stat := range before {
				if withTimes { // as cp -a does
					must(0, os.Chtimes(name, time.Unix(stat.Atim.Unix()), time.Unix(stat.Mtim.Unix())))
				}
			}
			if !stamp.WasPutBack(stamp.Time(), path) {
				t.Errorf("after %d writes the copy went unnoticed (with its times: %v)", writes, withTimes)
			}
		}
	}
}

func TestNoDeathLeavesTheTraceOfACopy(t *testing.T) {
	_, cell, path, _ := stampedCell(t)
	cell.KeepTraces()
	for step := range 12 {
		must(0, cell.Store("old"))
		durable := must(os.ReadFile(path))
		undo := BeforeSync(path, func() error { return syscall.EIO })
		for range 1 + step%2 {
			_ = cell.Store("new")
		}
		undo()
		if step%3 > 0 { // a restart finds the bytes that never reached the disk, and fails too
			must(0, cell.Close())
			cell = must(OpenCell(path, new(string)))
			t.Cleanup(func() { cell.Close() })
			cell.KeepTraces()
			undo = BeforeSync(path, func() error { return syscall.EIO })
			_ = cell.Store("newer")
			undo()
		}
		if hasBeenSucceeded(path, 0) {
			t.Fatalf("step %d: after a kill, its own disk is taken for a copy", step)
		}
		if step%3 < 2 {
			must(0, os.WriteFile(path, durable, 0o600))
			if hasBeenSucceeded(path, 0) {
				t.Fatalf("step %d: after a loss of power, its own disk is taken for a copy", step)
			}
		}
	}
}

func TestACopyIsNoticedThoughADeathLeftNoTraceOfItsSuccessor(t *testing.T) {
	stamp, cell, path, _ := stampedCell(t)
	cell.KeepTraces()
	must(0, cell.Store("old"))
	old := must(os.ReadFile(path))
	must(0, cell.Write("unanswered"))
	must(0, cell.Sync())
	must(0, cell.Close())

	cell = must(OpenCell(path, new(string)))
	defer cell.Close()
	cell.KeepTraces()
	must(0, cell.Store("new"))
	must(0, os.WriteFile(path, old, 0o600))
	if !stamp.WasPutBack(stamp.Time(), path) {
		t.Error("the copy went unnoticed")
	}
}
