package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/hashicorp/raft"
)

const (
	segmentExt  = ".log"
	segmentSize = 4 << 20
	// A file grows by this many zeros at a time, so that most syncs overwrite
	// blocks that exist and need not wait for the file system's journal.
	growth = 256 << 10
)

// segment is one file of a log, named after its first index.
type segment struct {
	path  string
	first uint64
	ends  []int64 // where in the file each entry ends

	file   *os.File // nil unless this is the log's last segment
	zeroed int64    // the length of the open file; all past the last entry is zero
}

func createSegment(dir string, first uint64) (s *segment, err error) {
	s = &segment{path: filepath.Join(dir, fmt.Sprintf("%020d%s", first, segmentExt)), first: first}
	if s.file, err = os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return nil, err
	}
	if err := SyncDir(dir); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *segment) last() uint64 { return s.first + uint64(len(s.ends)) - 1 }

func (s *segment) size() int64 {
	if len(s.ends) == 0 {
		return 0
	}
	return s.ends[len(s.ends)-1]
}

// read appends to log as many of the file's entries as continue it. It also
// returns the bytes of the last batch among them.
func (s *segment) read(log []raft.Log) (_ []raft.Log, lastBatch []byte, err error) {
	data, err := os.ReadFile(s.path)
	if err != nil {
		return nil, nil, err
	}
	for batch := int64(0); ; {
		at := s.size()
		r, length := readEntry(data[at:])
		if length == 0 || len(log) > 0 && !r.follows(&log[len(log)-1]) {
			return log, data[batch:at], nil
		}
		if at == 0 {
			s.first = r.Index
		}
		if data[at] == opensBatch {
			batch = at
		}
		s.ends = append(s.ends, at+int64(length))
		log = append(log, r.Log)
	}
}

// rewrite makes durable the last batch, as it was read. If its sync failed, Linux still
// shows its pages, but takes them for clean: another sync succeeds, and writes nothing.
func (s *segment) rewrite(lastBatch []byte) error {
	if _, err := s.file.WriteAt(lastBatch, s.size()-int64(len(lastBatch))); err != nil {
		return err
	}
	return syncData(s.file)
}

func (s *segment) append(earlierTerm uint64, entries []*raft.Log) error {
	start := s.size()
	var buf []byte
	opener := byte(opensBatch)
	for _, entry := range entries {
		buf = appendEntry(buf, opener, earlierTerm, entry)
		s.ends = append(s.ends, start+int64(len(buf)))
		opener, earlierTerm = opensEntry, entry.Term
	}
	if s.size() > s.zeroed {
		buf = append(buf, make([]byte, growth)...)
		s.zeroed = start + int64(len(buf))
	}
	if _, err := s.file.WriteAt(buf, start); err != nil {
		return err
	}
	return syncData(s.file)
}

// truncate keeps the first n entries, and makes the segment ready for more.
func (s *segment) truncate(n int) (err error) {
	s.close()
	if s.file, err = os.OpenFile(s.path, os.O_WRONLY, 0); err != nil {
		return err
	}
	s.ends = s.ends[:n]
	s.zeroed = s.size()
	return errors.Join(s.file.Truncate(s.zeroed), syncData(s.file))
}

func (s *segment) remove() error {
	s.close()
	return errors.Join(os.Remove(s.path), SyncDir(filepath.Dir(s.path)))
}

func (s *segment) close() {
	if s != nil && s.file != nil {
		s.file.Close()
		s.file = nil
	}
}
