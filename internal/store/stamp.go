package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// No program can set a file's time of change, so whatever puts files back leaves
// a trace. A server that has caught up makes an empty file, and writes that file's
// time into its vote. A disk on which the two differ is not the one that it left.
//
// A snapshot of the whole file system leaves no trace, so a disk that passes is
// still surveyed for. One that fails is only held to more: see [guard.Memory].

const (
	// unstamped matches no file, so a doubt outlasts a restart.
	unstamped = -1
	// stampSlack is how far a file system may set the two times of one write apart.
	stampSlack = 100 * time.Millisecond
)

// times returns when a file was last changed in any way, and when it claims to
// have been written. Both are zero if there is no such file.
func times(path string) (changed, written int64) {
	var stat syscall.Stat_t
	_ = syscall.Stat(path, &stat)
	return stat.Ctim.Nano(), stat.Mtim.Nano()
}

// wasPutBack must look before the log is opened, which writes to it. A directory
// that has never had a stamp, such as a restore's, passes.
func (s *storage) wasPutBack() bool {
	stamp, _ := times(filepath.Join(s.dir, stampFile))
	// A tool may replace only the files that differ, and give them their old times.
	segments, _ := filepath.Glob(filepath.Join(s.dir, logDir, "*"))
	for _, path := range segments {
		if changed, written := times(path); changed > stamp && time.Duration(changed-written) > stampSlack {
			return true
		}
	}
	return stamp != s.vote.Stamp
}

func (s *storage) doubt() error {
	s.doubted.Store(true)
	return s.changeVote(func(v *vote) { v.Stamp = unstamped })
}

// stamp says that the disk lacks nothing that anybody relies on, or ever will.
func (s *storage) stamp() error {
	path := filepath.Join(s.dir, stampFile)
	if stamp, _ := times(path); stamp != 0 && !s.doubted.Load() {
		return nil
	}
	if err := s.write(func() error { return touch(path) }); err != nil {
		return err
	}
	err := s.changeVote(func(v *vote) { v.Stamp, _ = times(path) })
	s.doubted.Store(err != nil)
	return err
}

// touch returns once the file is there, with a new time of change, for good.
func touch(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	return errors.Join(file.Sync(), dir.Sync())
}
