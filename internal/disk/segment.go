package disk

import (
	"encoding/binary"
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
	// An entry is a frame: index, term, the term of the entry before, type, data.
	// The earlier term chains the entries, so that files copied at different
	// times cannot add up to a log that never was.
	entryHeader = 8 + 8 + 8 + 1
	// opensBatch is set in the type of an entry that was written when all before
	// it were durable.
	opensBatch = 0x80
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
	if err := syncDir(dir); err != nil {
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

// read appends to log as many of the file's entries as continue it.
func (s *segment) read(log []raft.Log) ([]raft.Log, error) {
	data, err := os.ReadFile(s.path)
	if err != nil {
		return nil, err
	}
	for body, rest := unframe(data); len(body) >= entryHeader; body, rest = unframe(rest) {
		entry := raft.Log{
			Index: binary.BigEndian.Uint64(body),
			Term:  binary.BigEndian.Uint64(body[8:]),
			Type:  raft.LogType(body[entryHeader-1] &^ opensBatch),
			Data:  body[entryHeader:],
		}
		earlierTerm := binary.BigEndian.Uint64(body[16:])
		if n := len(log); n > 0 && (log[n-1].Index+1 != entry.Index || log[n-1].Term != earlierTerm) {
			break
		}
		if len(s.ends) == 0 {
			s.first = entry.Index
		}
		s.ends = append(s.ends, int64(len(data)-len(rest)))
		log = append(log, entry)
	}
	return log, nil
}

func (s *segment) append(earlierTerm uint64, entries []*raft.Log) error {
	start := s.size()
	var buf []byte
	for _, entry := range entries {
		header := make([]byte, 0, entryHeader)
		header = binary.BigEndian.AppendUint64(header, entry.Index)
		header = binary.BigEndian.AppendUint64(header, entry.Term)
		header = binary.BigEndian.AppendUint64(header, earlierTerm)
		kind := byte(entry.Type)
		if len(buf) == 0 {
			kind |= opensBatch
		}
		buf = appendFrame(buf, append(header, kind), entry.Data)
		s.ends = append(s.ends, start+int64(len(buf)))
		earlierTerm = entry.Term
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
	return errors.Join(os.Remove(s.path), syncDir(filepath.Dir(s.path)))
}

func (s *segment) close() {
	if s != nil && s.file != nil {
		s.file.Close()
		s.file = nil
	}
}
