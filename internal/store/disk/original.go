package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// An Original is the path of a file that holds its own time of birth, which no copy has.
//
// It does for a directory whose owner has yet to run what a [Stamp] does later. A stamp cannot
// be made so early: systemd changes the owner of every file at the first start, and so their times of change.
type Original string

// Make returns once the file is there for good.
func (o Original) Make() error {
	file, err := os.OpenFile(string(o), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	born, err := o.birth()
	if err != nil {
		return err
	}
	_, err = file.WriteString(born)
	return errors.Join(err, file.Sync(), SyncDir(filepath.Dir(string(o))))
}

// IsCopy reports whether the file is there, and is not the one that Make made.
func (o Original) IsCopy() (bool, error) {
	held, err := os.ReadFile(string(o))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	born, err := o.birth()
	return err == nil && string(held) != born, err
}

// Remove deletes the file, if it is there. A tool that puts back only the files that differ must then make it afresh.
func (o Original) Remove() error {
	if err := os.Remove(string(o)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return SyncDir(filepath.Dir(string(o)))
}

// birth falls back on the inode's number, on a file system that keeps no time of birth.
func (o Original) birth() (string, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, string(o), 0, unix.STATX_BTIME|unix.STATX_INO, &stat); err != nil {
		return "", &fs.PathError{Op: "statx", Path: string(o), Err: err}
	}
	if stat.Mask&unix.STATX_BTIME == 0 {
		return fmt.Sprintf("inode %d\n", stat.Ino), nil
	}
	return fmt.Sprintf("born %d.%09d\n", stat.Btime.Sec, stat.Btime.Nsec), nil
}
