package disk

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
)

// hooks has what tests have passed to [BeforeSync], by prefix.
var hooks sync.Map

// BeforeSync is for tests, to make a disk slow, hang or fail. Until undo is called, hook
// runs before each sync of a cell or a log whose path has a prefix. Its error is the sync's.
func BeforeSync(prefix string, hook func() error) (undo func()) {
	hooks.Store(&prefix, hook)
	return func() { hooks.Delete(&prefix) }
}

func syncData(file *os.File) error {
	for prefix, hook := range hooks.Range {
		if strings.HasPrefix(file.Name(), *prefix.(*string)) {
			if err := hook.(func() error)(); err != nil {
				return err
			}
		}
	}
	if err := syscall.Fdatasync(int(file.Fd())); err != nil {
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
	}
	return nil
}

func makeDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(dir))
}

// SyncDir makes durable the names in a directory.
func SyncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
