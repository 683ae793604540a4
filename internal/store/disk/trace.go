package disk

import (
	"os"
	"path/filepath"
	"time"
)

// The time that a cell holds shows a copy only if that is put back over stampSlack later.
// Trace files show it however soon it comes.
//
// They are two empty files beside the cell. Each value names one of them, in turn, with its time of
// change. Once a value is durable, the owner changes the other file, which the value before had named.
// No program can set a time of change back, so an older value names a file that has changed since.
// A death at any moment leaves a value whose file has not: at worst that file's time is an earlier one.

var traceExts = [2]string{".trace-0", ".trace-1"}

// A trace is how a value names its file: that file's time of change, with its number in the top bit.
// It is zero for a cell that keeps no traces.
type trace uint64

func (t trace) file() int      { return int(t >> 63) }
func (t trace) changed() int64 { return int64(t << 1 >> 1) }

// KeepTraces has every later [Cell.Store] leave a trace, and write to a twin, for [Stamp.WasPutBack],
// which must have looked before. If there is no room for the files, the cell works without them.
func (c *Cell) KeepTraces() {
	path := c.file.Name()
	defer func() {
		if c.twin == nil { // one that fell behind would vouch for old values
			_ = os.Remove(path + twinExt)
		}
	}()
	var files []*os.File
	for _, ext := range traceExts {
		if file, err := os.OpenFile(path+ext, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			files = append(files, file)
		}
	}
	if len(files) < len(traceExts) || SyncDir(filepath.Dir(path)) != nil {
		for _, file := range files {
			file.Close()
		}
		return
	}
	written, last := marksOf(path)
	c.traces = files
	c.twin = openTwin(path)
	c.twinTried = time.Now()
	c.next = 1 - last.file()

	// If the last owner died just after its sync, the value before still names a file that has not
	// changed. No new value is stored until that one is old enough to be known by its time.
	if other, err := timeOfChange(files[c.next]); written != 0 && (err != nil || last == 0 || other <= written) {
		if changed, err := c.changed(); err == nil {
			time.Sleep(min(time.Until(time.Unix(0, changed)), 0) + stampSlack + 2*coarsestTick)
		}
	}
}

// nextTrace returns the trace for the value that is being written.
func (c *Cell) nextTrace() trace {
	if c.traces == nil {
		return 0
	}
	changed, err := timeOfChange(c.traces[c.next])
	if err != nil || changed <= 0 {
		return 0
	}
	return trace(c.next)<<63 | trace(changed)
}

// leaveTrace must be called only once a value is durable. It needs no sync of its own:
// if the power fails first, the file has an earlier time, which shows no copy.
func (c *Cell) leaveTrace() {
	if c.traces == nil {
		return
	}
	c.next = 1 - c.next
	file := c.traces[c.next]
	before, _ := timeOfChange(file)
	for range 2 * coarsestTick / time.Millisecond { // the file system's clock may not have moved yet
		if file.Chmod(0o600) != nil {
			return
		}
		if after, err := timeOfChange(file); err != nil || after != before {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// hasBeenSucceeded reports whether a file is a cell whose owner has since stored a later value.
// What happened before the time of the directory's stamp does not count, as that stamp vouches for it.
func hasBeenSucceeded(path string, stamp int64) bool {
	var changed [2]int64
	for i, ext := range traceExts { // before the cell, in case its owner is still at work
		changed[i], _ = times(path + ext)
	}
	_, named := marksOf(path)
	return named != 0 && changed[named.file()] > max(named.changed(), stamp)
}
