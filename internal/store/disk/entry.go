package disk

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/hashicorp/raft"
)

// In a log's file an entry lies between two marks:
//
//	opensBatch or opensEntry | index, term, the term of the entry before, type, data, CRC-32C | closesEntry
//
// The earlier term chains the entries, so that files copied at different times
// cannot add up to a log that never was.
//
// Between the marks, zeros and marks are escaped. So a mark is always the log's own, and
// a zero is always a byte that was not written, whatever a client has put in the data.
const (
	escape      = 0xfc // the next byte has had escapeBit flipped
	opensBatch  = 0xfd // an entry that was written when all before it were durable
	opensEntry  = 0xfe
	closesEntry = 0xff

	escapeBit   = 0x40
	entryHeader = 8 + 8 + 8 + 1
)

// record is an entry as a file has it.
type record struct {
	raft.Log
	earlierTerm uint64
}

func (r record) follows(earlier *raft.Log) bool {
	return r.Index == earlier.Index+1 && r.earlierTerm == earlier.Term
}

func appendEntry(buf []byte, opener byte, earlierTerm uint64, entry *raft.Log) []byte {
	header := make([]byte, 0, entryHeader)
	header = binary.BigEndian.AppendUint64(header, entry.Index)
	header = binary.BigEndian.AppendUint64(header, entry.Term)
	header = binary.BigEndian.AppendUint64(header, earlierTerm)
	header = append(header, byte(entry.Type))
	sum := crc32.Update(checksum(opener, header), castagnoli, entry.Data)

	buf = appendEscaped(append(buf, opener), header)
	buf = appendEscaped(buf, entry.Data)
	return append(appendEscaped(buf, binary.BigEndian.AppendUint32(nil, sum)), closesEntry)
}

func checksum(opener byte, body []byte) uint32 { return crc32.Update(uint32(opener), castagnoli, body) }

func appendEscaped(buf, data []byte) []byte {
	for {
		n := plain(data)
		if buf = append(buf, data[:n]...); n == len(data) {
			return buf
		}
		buf, data = append(buf, escape, data[n]^escapeBit), data[n+1:]
	}
}

// plain counts the bytes at the start that stand for themselves.
//
//go:norace
func plain(data []byte) int {
	for i, b := range data {
		if b == 0 || b >= escape {
			return i
		}
	}
	return len(data)
}

// unescape returns the bytes up to the first mark or zero, and what is left from there.
func unescape(data []byte) (body, rest []byte) {
	for {
		n := plain(data)
		body, data = append(body, data[:n]...), data[n:]
		if len(data) < 2 || data[0] != escape || plain(data[1:2]) == 0 {
			return body, data
		}
		body, data = append(body, data[1]^escapeBit), data[2:]
	}
}

// readEntry returns the sound entry with which data begins, and its length there, or zero.
func readEntry(data []byte) (r record, length int) {
	if len(data) == 0 || data[0] != opensBatch && data[0] != opensEntry {
		return r, 0
	}
	body, rest := unescape(data[1:])
	if len(rest) == 0 || rest[0] != closesEntry || !sound(data[0], body) {
		return r, 0
	}
	end := len(body) - crc32.Size
	r.Index, r.Term, r.earlierTerm = binary.BigEndian.Uint64(body), binary.BigEndian.Uint64(body[8:]), binary.BigEndian.Uint64(body[16:])
	r.Type, r.Data = raft.LogType(body[entryHeader-1]), body[entryHeader:end:end]
	return r, len(data) - len(rest) + 1
}

// sound reports whether a body ends in its checksum.
func sound(opener byte, body []byte) bool {
	end := len(body) - crc32.Size
	return end >= entryHeader && checksum(opener, body[:end]) == binary.BigEndian.Uint32(body[end:])
}
