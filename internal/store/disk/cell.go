// Package disk has the two kinds of file that consensus needs: a [Cell] and a
// [Log]. Both are written with one fdatasync, and both read a torn copy of
// themselves as a state that they once had, or as empty. Package guard makes that
// as safe as any other old disk. Wrong bytes are another matter: see [ErrDamaged].
package disk

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// A disk writes a sector whole or not at all.
const sectorSize = 512

const timeFrame = frameHeader + 8 + 8

// Cell keeps one small value. It is overwritten in place, so it goes on working
// when the disk is full. It is not safe for concurrent use.
//
// Its sector has two frames: the value, and the time that the file system gave
// to the write, with its trace. By those a [Stamp] can tell that the bytes were put there later.
type Cell struct {
	file *os.File
	own  time.Duration // the sum of the sector that it last read or wrote: see seal.go

	traces []*os.File // both trace files, or nil: see trace.go
	next   int        // the one that the next value names; the last durable value names the other

	twin      *Cell     // or nil: see twin.go
	twinTried time.Time // when it was last opened, or that failed
	written   int64     // the time in the sector that it last wrote
}

// OpenCell opens or creates a cell, and reads it into value unless it is empty.
// Only one process at a time can have it open.
//
// What it reads need not be durable, and to sync it is no help: after a sync has failed, Linux
// shows the new bytes, and never writes them. So [Cell.Store] it again before relying on that.
func OpenCell(path string, value any) (*Cell, error) {
	if err := makeDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	c := &Cell{file: file}
	if err := errors.Join(c.lock(), SyncDir(filepath.Dir(path)), c.read(value)); err != nil {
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
	c.own = sumOf(sectors[:sectorSize])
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
	return json.Unmarshal(body, value)
}

// Store returns once the value is durable.
func (c *Cell) Store(value any) error {
	c.retryTwin()
	sealed := c.seal()
	old := c.own
	began := time.Now()
	if err := c.Write(value); err != nil {
		return err
	}
	if err := c.syncWithTwin(sealed && sealNames(c.file, old)); err != nil {
		return err
	}
	c.leaveTrace()
	// That seal is for the old value, which from now on would be a copy. One that has run out is left:
	// a new one would move the time of change so far that the file passed only as long as it kept its seal.
	if sealed && time.Since(began) <= stampSlack+coarsestTick {
		c.seal()
	}
	return nil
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
	if len(frame)+timeFrame > sectorSize {
		return fmt.Errorf("%d bytes do not fit in %s", len(body), c.file.Name())
	}
	for tries := 3; ; tries-- {
		// The first write only draws a time from the file system, whose clock may not be this process's.
		if err := c.write(cellWrites(frame)[:1]); err != nil {
			return err
		}
		began, err := c.changed()
		if err != nil {
			return err
		}
		marks := binary.BigEndian.AppendUint64(nil, uint64(began))
		if named := c.nextTrace(); named != 0 {
			marks = binary.BigEndian.AppendUint64(marks, uint64(named))
		}
		if err := c.write(cellWrites(appendFrame(slices.Clip(frame), marks))[1:]); err != nil {
			return err
		}
		c.written = began
		// If this process stood still in between, its own write would look like a later one.
		if ended, err := c.changed(); err != nil || time.Duration(ended-began) <= stampSlack || tries == 0 {
			return err
		}
	}
}

func (c *Cell) write(writes []cellWrite) error {
	for _, w := range writes {
		if _, err := c.file.WriteAt(w.sector, w.offset); err != nil {
			return err
		}
		if w.offset == 0 {
			c.own = sumOf(w.sector)
		}
	}
	return nil
}

func (c *Cell) changed() (int64, error) { return timeOfChange(c.file) }

func timeOfChange(file *os.File) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Stat_t).Ctim.Nano(), nil
}

// marksOf returns the time and the trace that a cell holds. They are zero if the file is no cell, or cannot be read.
func marksOf(path string) (written int64, named trace) {
	_, rest := unframe(firstSector(path))
	body, _ := unframe(rest)
	if len(body) == 8 || len(body) == 16 {
		written = int64(binary.BigEndian.Uint64(body))
	}
	if len(body) == 16 {
		named = trace(binary.BigEndian.Uint64(body[8:]))
	}
	return written, named
}

// firstSector returns zeros for what it cannot read.
func firstSector(path string) []byte {
	sector := make([]byte, sectorSize)
	if file, err := os.Open(path); err == nil {
		_, _ = file.ReadAt(sector, 0)
		file.Close()
	}
	return sector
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
func (c *Cell) Close() error {
	for _, file := range c.traces {
		file.Close()
	}
	if c.twin != nil {
		c.twin.Close()
	}
	return c.file.Close()
}
