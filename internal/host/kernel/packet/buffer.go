// Package packet describes a packet of either IP family to the eBPF programs.
//
// The family is known when a program is generated, and not tested as it runs. So logic that
// takes an IP is written once and generated twice, and neither family pays for the other.
package packet

import (
	"encoding/binary"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
)

// SKB is struct __sk_buff of linux/bpf.h.
type SKB struct {
	Len, _, Mark, _ uint32
	Protocol        uint32 // an EtherType, in network order
	HasVLAN, _, _   uint32
	Priority        uint32
	_, Device       int32
	_               uint32
	Scratch         [5]uint32 // for programs to pass to each other
	_               [27]uint32
	SegmentSize     uint32 // if not zero, the packet will be cut into segments with so much payload
}

// InNetworkOrder returns an EtherType as SKB.Protocol has it.
func InNetworkOrder(n uint16) int {
	return int(binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, n)))
}

// A Buffer is a program that is being built, and the packet that it runs on.
type Buffer struct {
	*bpf.Program
	SKB *SKB
}

// Load copies bytes of the packet to v, or zeros if the packet is too short. The condition holds in that case, until the next call.
func Load[T any](b Buffer, at bpf.Value, v *T) (tooShort bpf.Cond) {
	return bpf.Ne(b.Call(asm.FnSkbLoadBytes, bpf.AddressOf(b.SKB), at, bpf.AddressOf(v), bpf.SizeOf(v)), 0)
}

// IfChecksumIsLate runs then if the sender has left a checksum to the device, which writes it after the program has run.
// It spoils the first two bytes of the buffer, so it is for a frame whose destination MAC is no longer needed.
func (b Buffer) IfChecksumIsLate(then func()) {
	b.Block(func(func()) {
		// No helper tells. But this one, which mends a checksum, leaves the bytes alone in just that case.
		first := bpf.Var[struct{ before, after uint16 }](b.Program)
		Load(b, 0, &first.before)
		b.Call(asm.FnL4CsumReplace, bpf.AddressOf(b.SKB), 0, 0, 1, bpf.SizeOf(&first.before))
		Load(b, 0, &first.after)
		b.If(bpf.Eq(&first.before, &first.after), then)
	})
}

// IfChecksumLandsBefore runs drop if a late checksum would be written ahead of where the transport's header begins.
// A guest says where its checksum is to go, and could so change its source after the program has checked it.
// It spoils what IfChecksumIsLate does, and has cut the packet short if it runs drop, which must end the program.
func (b Buffer) IfChecksumLandsBefore(transport bpf.Value, drop func()) {
	b.IfChecksumIsLate(func() {
		// Linux 6.12.124 and 7.3 refuse to cut ahead of the bytes that the checksum covers. A kernel that instead refuses
		// to cut off the checksum itself lets one pass that lands on just the last two bytes ahead of the transport's header.
		b.If(bpf.Ne(b.Call(asm.FnSkbChangeTail, bpf.AddressOf(b.SKB), bpf.Add(transport, -1), 0), -int(unix.EINVAL)), drop)
	})
}
