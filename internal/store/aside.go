package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// A log that is given up may be the only copy of some writes, so a server never deletes
// one. The latest is in set-aside/, and those before it in set-aside.1/, set-aside.2/...

// setAside moves the log and the snapshot out of the way.
func setAside(dir string) error {
	aside := filepath.Join(dir, asideDir)
	if err := vacate(aside); err != nil {
		return err
	}
	if err := os.Mkdir(aside, 0o700); err != nil {
		return err
	}
	for _, name := range []string{logDir, snapshotsDir} {
		if err := os.Rename(filepath.Join(dir, name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(disk.SyncDir(aside), disk.SyncDir(dir))
}

// hasSetAside reports whether a log has been set aside in a data directory.
func hasSetAside(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, asideDir, logDir))
	return err == nil
}

// copyAside is setAside, but leaves the log in its place. If it fails, it leaves nothing behind.
func copyAside(dir string) error {
	aside := filepath.Join(dir, asideDir)
	unfinished := aside + unfinishedExt
	defer os.RemoveAll(unfinished)
	err := os.RemoveAll(unfinished)
	for _, name := range []string{logDir, snapshotsDir} {
		err = errors.Join(err, disk.CopyDir(filepath.Join(unfinished, name), filepath.Join(dir, name)))
	}
	if err == nil {
		err = vacate(aside)
	}
	if err == nil {
		err = os.Rename(unfinished, aside)
	}
	return errors.Join(err, disk.SyncDir(dir))
}

// vacate gives a directory the first number that is free, unless it is empty.
func vacate(path string) error {
	if err := os.Remove(path); err == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for number := 1; ; number++ {
		to := fmt.Sprint(path, ".", number)
		if _, err := os.Lstat(to); errors.Is(err, fs.ErrNotExist) {
			return os.Rename(path, to)
		} else if err != nil {
			return err
		}
	}
}
