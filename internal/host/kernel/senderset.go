package kernel

import (
	"math/bits"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the filter's phrases that move a sender's set of security groups between a packet's
// priority and its tunnel header; see forward/groups.go.

// gpeAt is where the VXLAN-GPE header begins, behind UDP's. The set is in its second and third bytes.
const gpeAt, setAt = 8, gpeAt + 1

// nft cannot load a listing that copies a priority into a packet, and a saved ruleset must load. So each byte goes through a map.
var (
	highBytes = byteMap(20, "__map_high")
	lowBytes  = byteMap(21, "__map_low")

	hasSet = isNot(header(expr.PayloadBaseTransportHeader, setAt, 2), []byte{0, 0})
	// takeSet leaves the header as the tunnel's device wants it.
	takeSet = phrase{
		header(expr.PayloadBaseTransportHeader, gpeAt, 4)(1), setPriority,
		&expr.Immediate{Register: 1, Data: []byte{0, 0}}, writeHeader(setAt, 2),
	}
	// putSet ends its line unless the priority has a set.
	putSet = all(putByte(setAt, highBytes, forward.HighByteMask), putByte(setAt+1, lowBytes, forward.LowByteMask))
)

func byteMap(id uint32, name string) *nftables.Set {
	oneByte := nftables.TypeInteger
	oneByte.Bytes = 1
	return &nftables.Set{ID: id, Name: name, Anonymous: true, Constant: true, IsMap: true, KeyType: nftables.TypeClassID, DataType: oneByte}
}

// constantElements returns those of a set that never changes.
func constantElements(set *nftables.Set) (elements []nftables.SetElement) {
	add := func(key uint32, value route.SetID) {
		elements = append(elements, nftables.SetElement{Key: native.AppendUint32(nil, key), Val: []byte{byte(value)}})
	}
	for b := range route.SetID(256) {
		if set.Name == lowBytes.Name {
			add(forward.PriorityOf(b)&forward.LowByteMask, b)
		} else if set.Name == highBytes.Name {
			key := forward.PriorityOf(b<<8) & forward.HighByteMask
			add(key, b)
			if turned := bits.ReverseBytes32(key); turned != key { // as nft may load it from a saved ruleset
				add(turned, b)
			}
		}
	}
	return elements
}

func putByte(offset uint32, bytes *nftables.Set, mask uint32) phrase {
	return phrase{
		meta(expr.MetaKeyPRIORITY)(1),
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: native.AppendUint32(nil, mask), Xor: make([]byte, 4)},
		&expr.Lookup{SourceRegister: 1, DestRegister: 1, IsDestRegSet: true, SetName: bytes.Name},
		writeHeader(offset, 1),
	}
}

// writeHeader has no checksum to mend, as the tunnel sends none.
func writeHeader(offset, size uint32) expr.Any {
	return &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: size}
}
