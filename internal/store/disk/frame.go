package disk

import (
	"encoding/binary"
	"hash/crc32"
)

// A frame holds a value in a [Cell]. It is the length and the CRC-32C of its body, then the body.
const frameHeader = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFrame(buf []byte, parts ...[]byte) []byte {
	start := len(buf)
	buf = append(buf, make([]byte, frameHeader)...)
	for _, part := range parts {
		buf = append(buf, part...)
	}
	body := buf[start+frameHeader:]
	binary.BigEndian.PutUint32(buf[start:], uint32(len(body)))
	binary.BigEndian.PutUint32(buf[start+4:], crc32.Checksum(body, castagnoli))
	return buf
}

// unframe returns a nil body unless buf begins with a sound frame.
func unframe(buf []byte) (body, rest []byte) {
	if len(buf) < frameHeader {
		return nil, buf
	}
	size, sum := uint64(binary.BigEndian.Uint32(buf)), binary.BigEndian.Uint32(buf[4:])
	rest = buf[frameHeader:]
	if size == 0 || size > uint64(len(rest)) || crc32.Checksum(rest[:size], castagnoli) != sum {
		return nil, buf
	}
	return rest[:size:size], rest[size:]
}
