package disk

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// twinnedCell is stampedCell, for a cell that is kept as the commit record and the witness's are.
func twinnedCell(t *testing.T) (stamp Stamp, cell *Cell, path string, old []byte) {
	stamp, cell, path, _ = stampedCell(t)
	cell.KeepTraces()
	must(0, cell.Store("old"))
	return stamp, cell, path, must(os.ReadFile(path))
}

// stalling is a value whose Store stands still between the seal and the write.
type stalling struct{}

func (stalling) MarshalJSON() ([]byte, error) {
	time.Sleep(2 * stampSlack)
	return []byte(`"new"`), nil
}

// Bug 125. The cell is as it would be had these bytes been put back later, with their seal.
func TestADeathAfterStandingStillInAWriteIsNoCopy(t *testing.T) {
	for name, die := range map[string]func(c *Cell, path string, old []byte){
		"killed after the spare sector": func(c *Cell, _ string, _ []byte) {
			_ = c.Store(dying(func() {
				time.Sleep(2 * stampSlack)
				must(0, c.write(cellWrites(appendFrame(nil, []byte(`"new"`)))[:1]))
			}))
		},
		"killed after the last sector": func(c *Cell, _ string, _ []byte) {
			must(0, c.Write("new"))
			time.Sleep(2 * stampSlack)
			must(0, c.write(cellWrites(nil)[2:]))
		},
		"the power fails when only the file's times are saved": func(c *Cell, path string, old []byte) {
			defer BeforeSync(path, func() error {
				must(c.file.WriteAt(old, 0))
				return syscall.EIO
			})()
			_ = c.Store(stalling{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stamp, cell, path, old := twinnedCell(t)
			die(cell, path, old)
			if stamp.WasPutBack(stamp.Time(), path) {
				t.Error("its own disk is taken for a copy")
			}
		})
	}
}

// The traces are not synced. Here the new value leaves none, as after a loss of power.
func TestATwinVouchesForNoCopy(t *testing.T) {
	for name, treat := range map[string]func(twin string, old []byte) error{
		"left alone": func(string, []byte) error { return nil },
		"put back":   func(twin string, old []byte) error { return os.WriteFile(twin, old, 0o600) },
		"emptied":    func(twin string, _ []byte) error { return os.Truncate(twin, 0) },
		"deleted":    func(twin string, _ []byte) error { return os.Remove(twin) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stamp, cell, path, old := twinnedCell(t)
			oldTwin := must(os.ReadFile(path + twinExt))
			traces := cell.traces
			cell.traces = nil
			must(0, cell.Store("new"))
			cell.traces = traces
			time.Sleep(2 * stampSlack)
			must(0, os.WriteFile(path, old, 0o600))
			must(0, treat(path+twinExt, oldTwin))
			if !stamp.WasPutBack(stamp.Time(), path) {
				t.Error("the copy went unnoticed")
			}
		})
	}
}

func TestAValueIsNotStoredUntilItsTwinIs(t *testing.T) {
	_, cell, path, _ := twinnedCell(t)
	defer BeforeSync(path+twinExt, func() error { return syscall.EIO })()
	if cell.Store("new") == nil || cell.Store(stalling{}) == nil {
		t.Error("after a loss of power the twin could vouch for the value before")
	}
}

func TestADamagedTwinIsReplaced(t *testing.T) {
	_, cell, path, _ := stampedCell(t)
	must(0, os.WriteFile(path+twinExt, []byte("wrong bytes"), 0o600))
	cell.KeepTraces()
	must(0, cell.Store("new"))
	if !twinVouches(path) {
		t.Error("the cell has no twin")
	}
}

// Bug 125. The twin could not be made at the start.
func TestACellGetsItsTwinOnceThereIsRoom(t *testing.T) {
	stamp, cell, path, _ := stampedCell(t)
	must(0, os.Mkdir(path+twinExt, 0o700)) // KeepTraces fails to open that, and removes it
	cell.KeepTraces()
	if cell.twin != nil {
		t.Fatal("the cell has a twin already")
	}
	cell.twinTried = cell.twinTried.Add(-retryTwinEvery)
	must(0, cell.Store("old"))
	_ = cell.Store(dying(func() {
		time.Sleep(2 * stampSlack)
		must(0, cell.write(cellWrites(appendFrame(nil, []byte(`"new"`)))[:1]))
	}))
	if stamp.WasPutBack(stamp.Time(), path) {
		t.Error("its own disk is taken for a copy")
	}
}

// What is left of bug 125: the disk had no room for a twin.
func TestADeathInAWriteWithNoTwinIsNoCopy(t *testing.T) {
	stamp, cell, path, _ := stampedCell(t)
	_ = cell.Store(dying(func() {
		time.Sleep(2 * stampSlack)
		must(0, cell.write(cellWrites(appendFrame(nil, []byte(`"new"`)))[:1]))
	}))
	knownbug.Expect(t, knownbug.Bug{ID: "125", Failure: "taken for a copy"}, func() error {
		if stamp.WasPutBack(stamp.Time(), path) {
			return errors.New("its own disk is taken for a copy")
		}
		return nil
	})
}
