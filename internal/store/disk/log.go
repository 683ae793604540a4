package disk

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hashicorp/raft"
)

// Log is Raft's log: append-only files, and a copy in memory that serves every
// read. Snapshots keep both small. After a failed write it must be opened again.
type Log struct {
	dir string

	// writing is held across I/O, so that readers never wait for the disk.
	writing  sync.Mutex
	segments []*segment // in order, none empty; only the last can be open

	// mu guards entries, which changes only while writing is held too.
	mu      sync.RWMutex
	entries []raft.Log // consecutive, and all durable
}

var _ raft.MonotonicLogStore = (*Log)(nil)

// OpenLog opens or creates the log in dir. It keeps the entries up to the first
// that is unsound or does not follow from the one before, and drops the rest.
// [CheckLog] and [HasStrays] tell beforehand what that would hide.
func OpenLog(dir string) (*Log, error) {
	if err := makeDir(dir); err != nil {
		return nil, err
	}
	paths, err := LogFiles(dir)
	if err != nil {
		return nil, err
	}
	// All is read before anything is changed.
	l := &Log{dir: dir}
	var empty []*segment
	var lastBatch []byte
	for _, path := range paths {
		s := &segment{path: path}
		var batch []byte
		if l.entries, batch, err = s.read(l.entries); err != nil {
			return nil, err
		}
		if len(s.ends) > 0 {
			l.segments, lastBatch = append(l.segments, s), batch
		} else {
			empty = append(empty, s)
		}
	}
	for _, s := range empty {
		if err := s.remove(); err != nil {
			return nil, err
		}
	}
	if tail := l.tail(); tail != nil {
		if err = tail.truncate(len(tail.ends)); err == nil {
			err = tail.rewrite(lastBatch)
		}
	}
	if err = errors.Join(err, SyncDir(dir)); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Log) tail() *segment {
	if len(l.segments) == 0 {
		return nil
	}
	return l.segments[len(l.segments)-1]
}

// IsMonotonic tells Raft that the log can have no gaps.
func (*Log) IsMonotonic() bool { return true }

// FirstIndex returns 0 for an empty log.
func (l *Log) FirstIndex() (uint64, error) {
	first, _ := l.Bounds()
	return first, nil
}

// LastIndex returns 0 for an empty log.
func (l *Log) LastIndex() (uint64, error) {
	_, last := l.Bounds()
	return last, nil
}

// Bounds returns the first and the last index.
func (l *Log) Bounds() (first, last uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.entries) == 0 {
		return 0, 0
	}
	return l.entries[0].Index, l.entries[len(l.entries)-1].Index
}

// GetLog fills in an entry, whose Data must not be changed.
func (l *Log) GetLog(index uint64, entry *raft.Log) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.entries) == 0 || index < l.entries[0].Index || index > l.entries[len(l.entries)-1].Index {
		return raft.ErrLogNotFound
	}
	*entry = l.entries[index-l.entries[0].Index]
	return nil
}

// StoreLog appends one entry.
func (l *Log) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

// StoreLogs appends consecutive entries, and returns once they are durable.
func (l *Log) StoreLogs(entries []*raft.Log) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	var previous raft.Log
	if n := len(l.entries); n > 0 {
		if previous = l.entries[n-1]; entries[0].Index != previous.Index+1 {
			return fmt.Errorf("entry %d cannot follow entry %d", entries[0].Index, previous.Index)
		}
	}
	if tail := l.tail(); tail == nil || tail.size() >= segmentSize {
		next, err := createSegment(l.dir, entries[0].Index)
		if err != nil {
			return err
		}
		tail.close()
		l.segments = append(l.segments, next)
	}
	if err := l.tail().append(previous.Term, entries); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, entry := range entries {
		l.entries = append(l.entries, *entry)
	}
	return nil
}

// DeleteRange removes the entries at one end of the log. Files go one at a time
// from that end, so a crash leaves no gap.
func (l *Log) DeleteRange(from, to uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	switch first, last := l.Bounds(); {
	case last == 0 || to < first || from > last:
		return nil
	case from <= first:
		l.keep(slices.Clone(l.entries[min(to, last)+1-first:]))
		for len(l.segments) > 0 && l.segments[0].last() <= to {
			if err := l.segments[0].remove(); err != nil {
				return err
			}
			l.segments = l.segments[1:]
		}
		return nil
	case to >= last:
		l.keep(l.entries[:from-first])
		for l.tail().first >= from {
			if err := l.tail().remove(); err != nil {
				return err
			}
			l.segments = l.segments[:len(l.segments)-1]
		}
		return l.tail().truncate(int(from - l.tail().first))
	default:
		return fmt.Errorf("entries %d to %d are in the middle of the log", from, to)
	}
}

func (l *Log) keep(entries []raft.Log) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = entries
}

// Close releases the open file. Everything in it is durable already.
func (l *Log) Close() {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.tail().close()
}
