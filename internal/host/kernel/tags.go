package kernel

import (
	"errors"

	"github.com/google/nftables/expr"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
)

// This file has the filter's phrases and the map by which a prefix's packet names its VM; see forward/tags.go.

var (
	sourcePortsFirstByte = header(expr.PayloadBaseTransportHeader, 0, 1)

	putTag = phrase{
		sourcePort(1),
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 2, Mask: []byte{0xff, 0xff}, Xor: []byte{0x80, 0}}, writeHeader(0, 2),
		&expr.Immediate{Register: 1, Data: port(0)}, writeHeader(6, 2), // the checksum, for the reason that setSourcePort gives
	}
	hasTag = masked(sourcePortsFirstByte, []byte{forward.TagMask}, expr.CmpOpEq, []byte{forward.TagBits})
	// takeTagAndSet is takeSet for a packet with a tag. A priority can be set only from four bytes in a row,
	// so it borrows the two before the set: the end of the UDP checksum, which is zero, and VXLAN-GPE's flags.
	takeTagAndSet = phrase{
		// A byte at a time, as nft cannot load a listing that copies a whole port to anything but a port.
		sourcePortsFirstByte(1), writeHeader(setAt-2, 1),
		header(expr.PayloadBaseTransportHeader, 1, 1)(1), writeHeader(setAt-1, 1),
		header(expr.PayloadBaseTransportHeader, setAt-2, 4)(1), setPriority,
		&expr.Immediate{Register: 1, Data: []byte{0, forward.GPEFlags, 0, 0}}, writeHeader(setAt-2, 4),
	}
)

// setTags has the map hold the tag of each wired VM. It leaves out a tag that two VMs of one tenant share, so that the host's own prefixes decide.
func (k *Kernel) setTags() (err error) {
	holders := make(map[forward.TagKey]int, len(k.locals.entries))
	for local := range k.locals.entries {
		holders[forward.KeyOfTag(local.VM)]++
	}
	for key := range k.tags.entries {
		if holders[key] != 1 {
			err = errors.Join(err, k.tags.remove(key))
		}
	}
	for local := range k.locals.entries {
		if key := forward.KeyOfTag(local.VM); holders[key] == 1 {
			err = errors.Join(err, k.tags.put(key, local.VM.Addr))
		}
	}
	return err
}
