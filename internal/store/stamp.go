package store

import (
	"os"
	"path/filepath"

	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// A server that has caught up renews its [disk.Stamp], and writes the stamp's time
// into its vote. A disk on which the two differ is not the one that it left.
//
// A snapshot of the whole file system leaves no trace, so a disk that passes is
// still surveyed for. One that fails is only held to more: see [guard.Memory].

// unstamped matches no file, so a doubt outlasts a restart.
const unstamped = -1

// stamping has the disk judged as one with no stamp. It stands in the vote of a trusted disk while that gets its first stamp.
const stamping = -2

func (s *storage) stampFile() disk.Stamp { return disk.Stamp(filepath.Join(s.dir, stampFile)) }

// original tells the directory that a restore has made from a copy of it, until it has its first stamp.
func original(dir string) disk.Original { return disk.Original(filepath.Join(dir, restoredFile)) }

// wasPutBack must look before the log is opened, which writes to it.
func (s *storage) wasPutBack() (bool, error) {
	if s.vote.Stamp == 0 || s.vote.Stamp == stamping {
		if copied, err := original(s.dir).IsCopy(); copied || err != nil {
			return copied, err
		}
	}
	files, err := disk.LogFiles(filepath.Join(s.dir, logDir))
	if s.vote.Stamp == 0 && len(files) == 0 && s.lacksOriginal() {
		return true, err
	}
	stamp, recorded := s.stampFile(), s.vote.Stamp
	if recorded == stamping { // the other files can still show a copy
		stamp, recorded = "", 0
	}
	return stamp.WasPutBack(recorded, append(files, filepath.Join(s.dir, committedFile))...), err
}

// lacksOriginal is for a disk that has never run. Only a restore gives such a one a snapshot, and it leaves an original too.
func (s *storage) lacksOriginal() bool {
	_, err := os.Stat(string(original(s.dir)))
	return HasSnapshot(s.dir) && err != nil
}

func (s *storage) doubt() error {
	s.doubted.Store(true)
	return s.changeVote(func(v *vote) { v.Stamp = unstamped })
}

// stamp says that the disk lacks nothing that anybody relies on, or ever will.
func (s *storage) stamp() error {
	if err := s.renewStamp(); err != nil {
		return err
	}
	if _, err := os.Lstat(string(original(s.dir))); err != nil {
		return nil // all but a restored server's first start
	}
	return s.write(original(s.dir).Remove)
}

func (s *storage) renewStamp() error {
	file := s.stampFile()
	if !s.doubted.Load() {
		s.voting.Lock()
		recorded := s.vote.Stamp
		s.voting.Unlock()
		if file.Time() != 0 && recorded != stamping {
			return nil
		}
		if err := s.changeVote(func(v *vote) { v.Stamp = stamping }); err != nil {
			return err
		}
	}
	if err := s.write(file.Renew); err != nil {
		return err
	}
	err := s.changeVote(func(v *vote) { v.Stamp = file.Time() })
	s.doubted.Store(err != nil)
	return err
}
