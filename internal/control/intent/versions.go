package intent

import (
	"errors"
	"fmt"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// This file chooses the version of the bytes that are written, and checks the version of those that are read.
//
// A version is a level: the first byte of a command, a reply or a snapshot names the level whose
// fields follow. A snapshot is written at the cluster's level. Everything else is written at the
// lowest version that can hold it. So a value's bytes depend on the value alone, and never on the
// release that encodes it. That matters, because commands and ops are encoded again and hashed,
// into checkpoints and into the digests of idempotency keys.

// firstVersion is the oldest that any release wrote. Unlike level.Oldest it never rises: stored data stays readable.
const firstVersion = level.L10

// ErrVersion says that bytes come from an older or a newer Perch.
var ErrVersion = errors.New("the format is not this Perch's")

// since reports whether to code fields that were added at a level. used must be true
// if any of them is not zero, for the value then cannot be written at a lower version.
//
//	if c.since(level.L11, cmd.Raise != 0) {
//		number(c, &cmd.Raise)
//	}
func (c *coder) since(added level.Level, used bool) bool {
	if used {
		c.needs = max(c.needs, added)
	}
	return c.version >= added
}

// writer returns a coder that has written a version.
func writer(version level.Level, size int) *coder {
	return &coder{version: version, buf: append(make([]byte, 0, size), byte(version))}
}

// encode returns the lowest version that can hold some fields, followed by those fields. size is a guess at the length.
func encode(size int, fields func(*coder)) []byte {
	c := writer(firstVersion, size)
	fields(c)
	for c.needs > c.version {
		c = writer(c.needs, size)
		fields(c)
	}
	return c.buf
}

// encodeForDigest is encode without the version, which the digests of idempotency keys leave out.
func encodeForDigest(size int, fields func(*coder)) []byte { return encode(size, fields)[1:] }

// versionOf returns the version of what encode returned.
func versionOf(encoded []byte) level.Level { return level.Level(encoded[0]) }

// reader returns a coder that has read a version.
func reader(data []byte) (*coder, error) {
	if len(data) == 0 {
		return nil, ErrMalformed
	}
	version := versionOf(data)
	switch {
	case version < firstVersion:
		return nil, fmt.Errorf("%w (an older Perch wrote version %d, and this one reads %d to %d)", ErrVersion, version, firstVersion, level.Highest)
	case version > level.Highest:
		return nil, fmt.Errorf("%w (a newer Perch wrote version %d, and this one reads %d to %d)", ErrVersion, version, firstVersion, level.Highest)
	}
	return &coder{version: version, buf: data[1:], reading: true}, nil
}
