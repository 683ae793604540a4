package firewall

import (
	"encoding/binary"

	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the bytes in which a Flow goes to another host: its fields in order, in network order.
// Package binary gives the same by reflection, which is too slow for the flows of a whole host.

// FlowSize is the length of an encoded Flow.
const FlowSize = 64

// AppendTo appends FlowSize bytes.
func (f *Flow) AppendTo(b []byte) []byte {
	b = append(b, f.Local[:]...)
	b = append(b, f.Remote[:]...)
	b = append(b, f.Ports.Local[:]...)
	b = append(b, f.Ports.Remote[:]...)
	b = append(b, f.Protocol, f.Kind, byte(f.Family), f.Try)
	b = binary.BigEndian.AppendUint32(b, f.Hash)
	b = binary.BigEndian.AppendUint32(b, f.Expires)
	b = binary.BigEndian.AppendUint16(b, uint16(f.Peer))
	b = append(b, byte(f.Opener), f.Seen)
	b = append(b, f.Verdicts[:]...)
	b = binary.BigEndian.AppendUint16(b, f.HeaderEnd)
	return append(b, f.Policy[:]...)
}

// DecodeFlow undoes AppendTo.
func DecodeFlow(encoded *[FlowSize]byte) (f Flow) {
	rest := encoded[:]
	next := func(size int) (field []byte) {
		field, rest = rest[:size], rest[size:]
		return field
	}
	fill := func(field []byte) { copy(field, next(len(field))) }
	fill(f.Local[:])
	fill(f.Remote[:])
	fill(f.Ports.Local[:])
	fill(f.Ports.Remote[:])
	f.Protocol = next(1)[0]
	f.Kind = next(1)[0]
	f.Family = policy.Table(next(1)[0])
	f.Try = next(1)[0]
	f.Hash = binary.BigEndian.Uint32(next(4))
	f.Expires = binary.BigEndian.Uint32(next(4))
	f.Peer = route.SetID(binary.BigEndian.Uint16(next(2)))
	f.Opener = route.Direction(next(1)[0])
	f.Seen = next(1)[0]
	fill(f.Verdicts[:])
	f.HeaderEnd = binary.BigEndian.Uint16(next(2))
	fill(f.Policy[:])
	return f
}
