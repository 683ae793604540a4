package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// CopyDir makes a durable copy of a directory, which only its owner can read.
func CopyDir(to, from string) error {
	if err := errors.Join(makeDir(filepath.Dir(to)), makeDir(to)); err != nil {
		return err
	}
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	return filepath.WalkDir(to, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return file.Sync()
	})
}
