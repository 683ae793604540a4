package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// WriteFile replaces a file whole or not at all, for its owner's eyes only.
func WriteFile(path string, content []byte) error { return writeFile(path, content, inherit) }

// WriteOwnFile is WriteFile, but the file stays its writer's, whoever owns the directory.
func WriteOwnFile(path string, content []byte) error {
	return writeFile(path, content, func(string) error { return nil })
}

// ReplaceFile is WriteFile without a sync, for a file that need not outlast a loss of power.
func ReplaceFile(path string, content []byte) error {
	return replaceFile(path, content, func(file *os.File) error { return inherit(file.Name()) })
}

func writeFile(path string, content []byte, handOver func(path string) error) error {
	if err := replaceFile(path, content, func(file *os.File) error { return errors.Join(handOver(file.Name()), file.Sync()) }); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

// replaceFile calls finish before the new file gets its name.
func replaceFile(path string, content []byte, finish func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, finish(file), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Writable makes a directory, and fails unless files can be made in it. The
// flag is the one that names it.
func Writable(path, flag string) error {
	_, err := os.Stat(path)
	if err != nil {
		if err = os.MkdirAll(path, 0o700); err == nil {
			err = inherit(path)
		}
	}
	if err == nil {
		var trial *os.File
		if trial, err = os.CreateTemp(path, ".new-*"); err == nil {
			return errors.Join(trial.Close(), os.Remove(trial.Name()))
		}
	}
	if cause, ok := errors.AsType[*fs.PathError](err); ok {
		err = cause.Err
	}
	return fmt.Errorf("cannot write in %s (%w): run this as a user who may, or name another %s", path, err, flag)
}

// inherit gives what root has made to the owner of the directory that it is in. So
// 'sudo perch join' leaves nothing that a node, which is not root, cannot read.
func inherit(path string) error {
	var parent syscall.Stat_t
	if os.Geteuid() != 0 || syscall.Stat(filepath.Dir(filepath.Clean(path)), &parent) != nil || parent.Uid == 0 {
		return nil
	}
	// In a user namespace the owner may be one that cannot be named.
	if err := os.Lchown(path, int(parent.Uid), int(parent.Gid)); !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}

// InheritAll gives all that root has made in a directory to that directory's owner.
func InheritAll(dir string) error {
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == dir {
			return err
		}
		return inherit(path)
	})
}
