package wire

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// This file lets messages gain fields without breaking nodes of the previous release.
//
// A message is written at the lowest level that holds all of it. So one that leaves its newer fields
// zero has the very bytes that it had before they existed, and signatures over those bytes stay good.
// A frame above the base level says so: it has levelFlag in its first byte, and its level before its fields.

const (
	// baseLevel is that of a frame with no flag. Nodes of level 11 send such frames too,
	// so its layout must stay readable for as long as they are supported.
	baseLevel = level.L10
	levelFlag = 0x80
)

// level returns the level that added the kind.
func (k kind) level() level.Level {
	switch {
	case k <= kindSignedHost:
		return level.L10
	case k <= kindHostedPrefixes:
		return level.L11
	}
	return level.L12
}

// since codes fields that were added at a level. They may stand anywhere in a message. A frame of a
// lower level lacks them, and they are then read as zero: so zero must mean what the lower level meant.
func (c *coder) since(added level.Level, fields func()) {
	switch {
	case c.level >= added:
		fields()
	case !c.reading && c.needed < added:
		// Every zero value, and no other, is written as zero bytes.
		start := len(c.buf)
		fields()
		if slices.ContainsFunc(c.buf[start:], func(b byte) bool { return b != 0 }) {
			c.needed = max(c.needed, added)
		}
		c.buf = c.buf[:start]
	}
}

// FrameLevel returns the level that a node must know in order to read a frame from Encode.
func FrameLevel(frame []byte) level.Level {
	if len(frame) <= HeaderSize || frame[0]&levelFlag == 0 {
		return baseLevel
	}
	return level.Level(frame[HeaderSize])
}

// EncodeAt returns m's frame for a reader that may know no higher level than limit. It leaves
// out the fields of higher levels, and returns nil if the message itself is of a higher one.
func EncodeAt(m Message, limit level.Level) []byte {
	if m.kind().level() > limit {
		return nil
	}
	first := min(shortestLevel(m), limit)
	frame, needed := encode(m, first)
	if at := min(needed, limit); at > first {
		frame, _ = encode(m, at)
	}
	return frame
}

// Downgrade is EncodeAt for a message that is already encoded. A frame that is
// within the limit is returned as it is, so that sessions go on sharing it.
func Downgrade(frame []byte, limit level.Level) []byte {
	if Holds[*Detour](frame) {
		return downgradeDetour(frame, limit)
	}
	return downgrade(frame, limit)
}

func downgrade(frame []byte, limit level.Level) []byte {
	if FrameLevel(frame) <= limit {
		return frame
	}
	m, err := new(Decoder).Decode(frame)
	if err != nil { // it came from another node, inside a Detour
		return nil
	}
	return EncodeAt(m, limit)
}

// downgradeDetour also lowers the frame that a Detour carries.
func downgradeDetour(frame []byte, limit level.Level) []byte {
	m, err := new(Decoder).Decode(frame)
	if err != nil {
		return nil
	}
	detour := m.(*Detour)
	detour.Frame = downgrade(detour.Frame, limit)
	if detour.Frame == nil {
		return nil
	}
	return EncodeAt(detour, limit)
}
