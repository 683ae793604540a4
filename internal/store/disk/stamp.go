package disk

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// stampSlack is how far a file system may set the two times of one write apart.
const stampSlack = 100 * time.Millisecond

// A Stamp is the path of an empty file that tells a data directory from a copy of it.
//
// No program can set a file's time of change (ctime), so whatever puts files back
// leaves a trace. The owner keeps the stamp's time in one of its other files, and
// the two differ in a copy. A snapshot of the whole file system leaves no such trace.
type Stamp string

// Time returns the stamp's time of change, or zero if there is no such file.
func (s Stamp) Time() int64 {
	changed, _ := times(string(s))
	return changed
}

// Renew returns once the file is there, with a new time of change, for good.
func (s Stamp) Renew() error {
	file, err := os.OpenFile(string(s), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return errors.Join(file.Sync(), SyncDir(filepath.Dir(string(s))))
}

// WasPutBack reports whether the directory is a copy, given the stamp's time as the
// owner recorded it. It also checks the files given, before the owner writes to them:
// a tool may replace only those that differ. If it keeps their times of writing, those are
// too early for their times of change. If not, the time that a [Cell] holds is, and no seal or twin vouches for it.
// A cell that keeps traces is known by those, however soon it was put back.
func (s Stamp) WasPutBack(recorded int64, files ...string) bool {
	stamp := s.Time()
	for _, path := range files {
		changed, written := times(path)
		held, _ := marksOf(path)
		written = cmp.Or(held, written)
		if hasBeenSucceeded(path, stamp) {
			return true
		}
		if changed > stamp && time.Duration(changed-written) > stampSlack && !isSealed(path) && !twinVouches(path) {
			return true
		}
	}
	return stamp != recorded
}

// times returns when a file was last changed in any way, and when it claims to
// have been written. Both are zero if there is no such file.
func times(path string) (changed, written int64) {
	var stat syscall.Stat_t
	_ = syscall.Stat(path, &stat)
	return stat.Ctim.Nano(), stat.Mtim.Nano()
}
