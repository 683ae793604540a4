package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// stampedCell returns a cell that holds "old", and the bytes of its file.
func stampedCell(t *testing.T) (stamp Stamp, cell *Cell, path string, old []byte) {
	dir := t.TempDir()
	stamp, path = Stamp(filepath.Join(dir, "stamp")), filepath.Join(dir, "cell")
	must(0, stamp.Renew())
	time.Sleep(stampSlack / 4) // longer than a tick of the file system's clock
	cell = must(OpenCell(path, new(string)))
	t.Cleanup(func() { cell.Close() })
	must(0, cell.Store("old"))
	return stamp, cell, path, must(os.ReadFile(path))
}

// dying is a value whose Store ends where the bytes would be written.
type dying func()

func (d dying) MarshalJSON() ([]byte, error) {
	d()
	return nil, errors.New("died")
}

// keepsTimesOfAccess is false on a file system that is mounted with strictatime.
func keepsTimesOfAccess(t *testing.T) bool {
	path, ahead := filepath.Join(t.TempDir(), "file"), time.Now().Add(sealLead)
	must(0, errors.Join(os.WriteFile(path, []byte("x"), 0o600), os.Chtimes(path, ahead, time.Now())))
	must(os.ReadFile(path))
	return must(os.Stat(path)).Sys().(*syscall.Stat_t).Atim.Nano() == ahead.UnixNano()
}

func keepsAttributes(t *testing.T) bool {
	return syscall.Setxattr(t.TempDir(), "user.test", []byte("x"), 0) == nil
}

// A time of access in the past is replaced by the next read, as any is with strictatime.
func TestSealsWorkWhereEveryReadReplacesTheTimeOfAccess(t *testing.T) {
	defer func(lead time.Duration) { sealLead = lead }(sealLead)
	sealLead = -time.Hour
	t.Run("a death", TestADeathInTheMiddleOfAWriteIsNoCopy)
	t.Run("a copy", TestASealExcusesNoCopy)
	t.Run("a copy under its owner", TestACopyUnderARunningOwnerIsNotSealed)
}

func TestADeathInTheMiddleOfAWriteIsNoCopy(t *testing.T) {
	newCell := stampedCell // a seal must do by itself, where the file system keeps any
	if !keepsTimesOfAccess(t) && !keepsAttributes(t) {
		newCell = twinnedCell
	}
	for name, die := range map[string]func(c *Cell, path string, old []byte){
		"killed after the spare sector": func(c *Cell, _ string, _ []byte) {
			_ = c.Store(dying(func() { must(0, c.write(cellWrites(appendFrame(nil, []byte(`"new"`)))[:1])) }))
		},
		"the power fails when only the file's times are saved": func(c *Cell, path string, old []byte) {
			defer BeforeSync(path, func() error {
				must(c.file.WriteAt(old, 0))
				return syscall.EIO
			})()
			_ = c.Store("new")
		},
		"killed after a slow sync": func(c *Cell, path string, _ []byte) {
			defer BeforeSync(path, func() error {
				time.Sleep(2 * stampSlack)
				return nil
			})()
			must(0, c.Store("new"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			// If this process stands still in mid-write, the death is not the one that was meant.
			for {
				stamp, cell, path, old := newCell(t)
				time.Sleep(2 * stampSlack)
				began := time.Now()
				die(cell, path, old)
				if took := time.Since(began); took > stampSlack/2 && name != "killed after a slow sync" {
					t.Logf("the write took %v", took)
					continue
				}
				must(os.ReadFile(path)) // as a backup does
				if stamp.WasPutBack(stamp.Time(), path) {
					t.Error("its own disk is taken for a copy")
				}
				return
			}
		})
	}
}

func TestASealExcusesNoCopy(t *testing.T) {
	t.Run("older bytes, just after a death in mid-write", func(t *testing.T) {
		stamp, cell, path, old := stampedCell(t)
		time.Sleep(2 * stampSlack)
		must(0, cell.Store("new"))
		_ = cell.Store(dying(func() {}))
		must(0, os.WriteFile(path, old, 0o600))
		if !stamp.WasPutBack(stamp.Time(), path) {
			t.Error("the copy went unnoticed")
		}
	})
	t.Run("the bytes with their seal", func(t *testing.T) {
		stamp, cell, path, old := stampedCell(t)
		stat := must(os.Stat(path)).Sys().(*syscall.Stat_t)
		var attribute [16]byte
		_, absent := syscall.Getxattr(path, sealAttribute, attribute[:])
		time.Sleep(2 * stampSlack)
		must(0, cell.Store("new"))
		must(0, os.WriteFile(path, old, 0o600))
		if absent == nil { // cp -a brings that too
			must(0, syscall.Setxattr(path, sealAttribute, attribute[:], 0))
		}
		must(0, os.Chtimes(path, time.Unix(stat.Atim.Unix()), time.Now()))
		if !stamp.WasPutBack(stamp.Time(), path) {
			t.Error("the copy went unnoticed")
		}
	})
}

// The owner must not vouch for bytes that it has neither read nor written.
func TestACopyUnderARunningOwnerIsNotSealed(t *testing.T) {
	stamp, cell, path, old := stampedCell(t)
	time.Sleep(2 * stampSlack)
	must(0, cell.Store("new"))
	must(0, os.WriteFile(path, old, 0o600))
	_ = cell.Store(dying(func() {}))
	if !stamp.WasPutBack(stamp.Time(), path) {
		t.Error("the copy went unnoticed")
	}
}

// A reader can replace the time of access, by a second mount with strictatime. So a cell
// at rest must pass without its seal: it must not have changed since it was written.
func TestACellDoesNotChangeAfterASlowSync(t *testing.T) {
	_, cell, path, _ := stampedCell(t)
	var written int64
	defer BeforeSync(path, func() error {
		written = must(cell.changed())
		time.Sleep(2 * stampSlack)
		return nil
	})()
	must(0, cell.Store("new"))
	if changed := must(cell.changed()); changed != written {
		t.Errorf("it changed %v after its write, so only its seal keeps it from passing for a copy", time.Duration(changed-written))
	}
}
