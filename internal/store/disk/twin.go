package disk

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"os"
	"time"
)

// A seal runs out if its owner stands still in the middle of a write. After a death just then,
// the cell alone cannot show that it is no copy. Its twin can.
//
// The twin is a second cell, whose value is the time of the first one's latest value. Both are durable
// before Store returns. So whoever puts an older cell back either leaves a twin that is ahead of
// it, or puts the twin back too, which that one's time of change shows. The owner writes to the twin
// only while the cell would pass by itself, so a death spoils one of the two at most.

const twinExt = ".twin"

// openTwin returns nil if there can be none, as on a full disk.
func openTwin(path string) *Cell {
	var latest int64
	twin, err := OpenCell(path+twinExt, &latest)
	if errors.Is(err, ErrDamaged) && os.Remove(path+twinExt) == nil {
		twin, err = OpenCell(path+twinExt, &latest)
	}
	if err != nil {
		return nil
	}
	// A new twin takes its room at once, with a value that vouches for nothing.
	if latest == 0 && twin.Write(int64(math.MaxInt64)) != nil {
		twin.Close()
		return nil
	}
	return twin
}

// retryTwinEvery is how often a cell whose twin found no room tries again.
const retryTwinEvery = 10 * time.Second

func (c *Cell) retryTwin() {
	if c.twin == nil && c.traces != nil && time.Since(c.twinTried) >= retryTwinEvery {
		c.twin = openTwin(c.file.Name())
		c.twinTried = time.Now()
	}
}

// syncWithTwin makes a value that has been written durable, and the twin's record of it. While a seal
// vouches for the bytes that a loss of power would bring back, the two syncs can run side by side.
func (c *Cell) syncWithTwin(oldIsSealed bool) error {
	if c.twin == nil {
		return c.Sync()
	}
	synced := make(chan error, 1)
	if oldIsSealed {
		go func() { synced <- c.Sync() }()
	} else if err := c.Sync(); err != nil {
		return err
	} else {
		synced <- nil
	}
	err := c.twin.Write(c.written)
	if err == nil {
		err = c.twin.Sync()
	}
	return cmp.Or(<-synced, err)
}

// twinVouches reports whether a file is a cell whose owner has stored no later value.
func twinVouches(path string) bool {
	written, named := marksOf(path)
	// An earlier release leaves traces, and lets the twin fall behind.
	if traced, _ := times(path + traceExts[named.file()]); named == 0 || traced != named.changed() {
		return false
	}
	var latest int64
	value, _ := unframe(firstSector(path + twinExt))
	if json.Unmarshal(value, &latest) != nil || latest > written {
		return false
	}
	twinWritten, _ := marksOf(path + twinExt)
	twinChanged, _ := times(path + twinExt)
	return time.Duration(twinChanged-twinWritten) <= stampSlack
}
