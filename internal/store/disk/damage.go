package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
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
// A sector is a whole number of them.
const cacheLine = 64

// LogFiles returns the paths of the log's files in dir, in order.
func LogFiles(dir string) (paths []string, err error) {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) == segmentExt {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths, err
}

// CheckLog finds damage in the log in dir, and changes nothing. A loss of power
// can tear only the last batch.
func CheckLog(dir string) error { return checkLog(dir, false) }

// CheckCopiedLog is CheckLog for a log that may have been copied while it grew,
// and so can have a hole anywhere.
func CheckCopiedLog(dir string) error { return checkLog(dir, true) }

func checkLog(dir string, copied bool) error {
	paths, err := LogFiles(dir)
	if err != nil {
		return err
	}
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		at := 0
		for length := -1; length != 0; at += length {
			_, length = readEntry(data[at:])
		}
		rest := data[at:]
		wiped := len(rest) > 0 && bytes.IndexByte(rest[1:], opensBatch) >= 0
		if i < len(paths)-1 { // so it was full, and durable. One that has been cut short is merely old
			wiped = !zero(rest) || at < segmentSize && len(data) >= segmentSize
		}
		switch {
		case !torn(data, at):
			return Damaged(path, fmt.Sprintf("the entry at byte %d fails its checksum", at))
		case wiped && !copied:
			return Damaged(path, fmt.Sprintf("the entry at byte %d has been wiped, for later ones were written after it was saved", at))
		}
	}
	return nil
}

// torn reports whether what follows the last sound entry is what a loss of power or a
// full disk leaves, or a copy taken during a write: the start of an entry, if anything,
// and then zeros up to the end of the file or of some block.
func torn(data []byte, at int) bool {
	written, _, _ := bytes.Cut(data[at:], []byte{0})
	if !unfinished(written) {
		return false
	}
	from := at + len(written)
	to := len(data) - len(bytes.TrimLeft(data[from:], "\x00"))
	return to == len(data) || to%cacheLine == 0 && (from == at || from%cacheLine == 0)
}

// unfinished reports whether an entry could begin with these bytes, and have more.
func unfinished(written []byte) bool {
	if len(written) == 0 {
		return true
	}
	opener := written[0]
	if _, rest := unescape(written[1:]); opener != opensBatch && opener != opensEntry || len(rest) > 1 || len(rest) == 1 && rest[0] != escape {
		return false
	}
	// If all but the last byte is a whole entry, that byte is a closing mark that has gone wrong.
	body, rest := unescape(written[1:max(1, len(written)-1)])
	return len(rest) > 0 || !sound(opener, body)
}

// HasStrays reports whether [OpenLog] would drop a sound entry, as one before it is missing.
func HasStrays(dir string) (bool, error) {
	paths, err := LogFiles(dir)
	if err != nil {
		return false, err
	}
	var last *record
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return false, err
		}
		for skipped := false; len(data) > 0; {
			r, length := readEntry(data)
			switch {
			case length == 0:
				skipped, data = true, bytes.TrimLeft(data[1+plain(data[1:]):], "\x00")
			case skipped || last != nil && !r.follows(&last.Log):
				return true, nil
			default:
				last, data = &r, data[length:]
			}
		}
	}
	return false, nil
}

func zero(b []byte) bool { return len(bytes.TrimLeft(b, "\x00")) == 0 }
