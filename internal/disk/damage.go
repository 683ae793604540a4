package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// ErrDamaged says that a file holds bytes that were never written to it.
var ErrDamaged = errors.New("damaged")

// Damaged returns the error for such a file.
func Damaged(path, how string) error {
	return fmt.Errorf("%s is %w: %s. Nothing was changed. Check the disk, move the data directory aside, and start with an empty one: "+
		"the other nodes will refill it. If no other control server has the data, see 'perch restore --help'", path, ErrDamaged, how)
}

// cacheLine is the grain at which a reader can overtake a write, and be overtaken.
const cacheLine = 64

// longestEntry is far beyond any that the store appends.
const longestEntry = 64 << 20

// CheckLog finds damage in the log in dir, and changes nothing. A loss of power
// can tear only the last batch.
func CheckLog(dir string) error { return checkLog(dir, false) }

// CheckCopiedLog is CheckLog for a log that may have been copied while it grew,
// and so can have a hole anywhere.
func CheckCopiedLog(dir string) error { return checkLog(dir, true) }

func checkLog(dir string, copied bool) error {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+segmentExt))
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		rest := data
		for body := data; body != nil; {
			body, rest = unframe(rest)
		}
		switch at := len(data) - len(rest); {
		case !torn(data, at):
			return Damaged(path, fmt.Sprintf("the entry at byte %d fails its checksum", at))
		case !copied && !zero(rest) && (i < len(paths)-1 || hasFrame(rest, opensBatch)):
			return Damaged(path, fmt.Sprintf("the entry at byte %d has been wiped, for later ones were written after it was saved", at))
		}
	}
	return nil
}

// torn reports whether the unsound frame at an offset is what a loss of power
// leaves, or a copy taken during a write: a part of it is missing, or still zero.
func torn(data []byte, at int) bool {
	if len(data)-at < frameHeader {
		return true
	}
	size := int(binary.BigEndian.Uint32(data[at:]))
	end := at + frameHeader + size
	switch {
	case size > longestEntry:
		return false
	case end > len(data):
		return !hasFrame(data[at+1:], 0)
	}
	// A few zeros at the edge of a line are too common in sound frames to be a sign.
	return hasHole(data, at, end, sectorSize, 1) || hasHole(data, at, end, cacheLine, frameHeader)
}

// hasHole reports whether a frame is zero up to the end of some block, for at
// least so many bytes: from the block's start or its own, or from its last byte.
func hasHole(data []byte, at, end, block, least int) bool {
	hole := func(b []byte) bool { return len(b) >= least && zero(b) }
	for from := at; from < end; {
		to := min(from-from%block+block, len(data))
		if hole(data[from:to]) || to >= end && hole(data[end-1:to]) {
			return true
		}
		from = to
	}
	return false
}

// hasFrame looks for a sound entry that has some flags.
func hasFrame(data []byte, flags byte) bool {
	for at := range data {
		if body, _ := unframe(data[at:]); len(body) >= entryHeader && body[entryHeader-1]&flags == flags {
			return true
		}
	}
	return false
}

func zero(b []byte) bool { return len(bytes.TrimLeft(b, "\x00")) == 0 }
