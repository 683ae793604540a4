// Package disk has the two kinds of file that consensus needs: a [Cell] and a
// [Log]. Both are written with one fdatasync, and both read a torn copy of
// themselves as a state that they once had, or as empty. Package guard makes that
// as safe as any other old disk. Wrong bytes are another matter: see [ErrDamaged].
package disk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// A disk writes a sector whole or not at all.
const sectorSize = 512

// Cell keeps one small value. It is overwritten in place, so it goes on working
// when the disk is full. It is not safe for concurrent use.
type Cell struct{ file *os.File }

// OpenCell opens or creates a cell, and reads it into value unless it is empty.
// Only one process at a time can have it open.
func OpenCell(path string, value any) (*Cell, error) {
	if err := makeDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	c := &Cell{file}
	if err := errors.Join(c.lock(), syncDir(filepath.Dir(path)), c.read(value)); err != nil {
		file.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cell) lock() error {
	if err := syscall.Flock(int(c.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("%s is in use: give each node a data directory of its own (%w)", c.file.Name(), err)
	}
	return nil
}

func (c *Cell) read(value any) error {
	var sectors [2 * sectorSize]byte
	if _, err := c.file.ReadAt(sectors[:], 0); err != nil && err != io.EOF {
		return err
	}
	if zero(sectors[:sectorSize]) {
		return nil
	}
	body, _ := unframe(sectors[:sectorSize])
	if body == nil {
		body, _ = unframe(sectors[sectorSize:])
	}
	if body == nil {
		return Damaged(c.file.Name(), "it fails its checksum")
	}
	// An earlier run may have died between its write and its sync.
	return errors.Join(json.Unmarshal(body, value), syncData(c.file))
}

// Store returns once the value is durable.
func (c *Cell) Store(value any) error {
	if err := c.Write(value); err != nil {
		return err
	}
	return c.Sync()
}

// Sync makes what has been written durable. It may be called during a Write.
func (c *Cell) Sync() error { return syncData(c.file) }

// Write stores a value that outlasts the process, but not yet a loss of power.
func (c *Cell) Write(value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	frame := appendFrame(nil, body)
	if len(frame) > sectorSize {
		return fmt.Errorf("%d bytes do not fit in %s", len(body), c.file.Name())
	}
	for _, w := range cellWrites(frame) {
		if _, err := c.file.WriteAt(w.sector, w.offset); err != nil {
			return err
		}
	}
	return nil
}

type cellWrite struct {
	sector []byte
	offset int64
}

// cellWrites keeps the frame in a second sector while the first changes, for a
// copy that catches it halfway. At rest there is one, so a wrong byte is noticed.
func cellWrites(frame []byte) []cellWrite {
	sector := make([]byte, sectorSize)
	copy(sector, frame)
	return []cellWrite{{sector, sectorSize}, {sector, 0}, {make([]byte, sectorSize), sectorSize}}
}

// Close lets another process open the cell.
func (c *Cell) Close() error { return c.file.Close() }
