package forward

import (
	"math"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file fragments an IPv4 packet that is too big and lacks "don't fragment", as a router does (RFC 791 §3.2).
//
// To cut a packet short loses its tail. So for each fragment the program sends a whole copy out by the tunnel's device,
// where the inspector (checksums.go) cuts it. The copy then goes on into the tunnel, or to a port of this host.

// fragmentMark is the mark of such a copy, and of no packet that is to leave.
const fragmentMark = DryRunMark + 2

const (
	// firstPayload is that of the first fragment. It must fit the inspector's stack: see keepFirstBytes.
	firstPayload = 256
	// mostLaterFragments are enough for a packet of longestCut bytes, at an MTU of 576.
	mostLaterFragments = 22
)

// A fragmentRequest is the argument of sendFragments.
type fragmentRequest struct {
	to     paddedMAC // the VM's, if device is set
	device Device    // a port, or zero for the tunnel, whose key the packet must have
	mtu    uint32
	at     uint32 // of the IP header
}

type paddedMAC struct {
	route.MAC
	_ [2]byte
}

// A cut is what the inspector is asked for one fragment, in SKB.Scratch.
type cut struct {
	span   *uint32 // where the fragment begins in the packet's payload, in the high half, and its size
	mark   *uint32 // that the fragment is to have
	to     *[2]uint32
	device *uint32 // this and to are the request's
}

func cutOf(skb *packet.SKB) cut {
	return cut{&skb.Scratch[0], &skb.Scratch[1], (*[2]uint32)(skb.Scratch[2:]), &skb.Scratch[4]}
}

func (c cut) from() bpf.Value { return bpf.ShiftRight(c.span, 16) }
func (c cut) size() bpf.Value { return bpf.And(c.span, math.MaxUint16) }

// ifFragmented runs then if the packet has been sent on in fragments: to a port or, if that is nil, into the tunnel.
func (b builder) ifFragmented(ip datagram, mtu bpf.Value, port *Port, device *Device, then func()) {
	if ip.Is6() { // only its sender may fragment it
		return
	}
	b.Block(func(func()) {
		request := bpf.Var[fragmentRequest](b.Program)
		b.Set(&request.mtu, mtu)
		b.Set(&request.at, ip.at)
		if port != nil {
			b.Set(&request.at, ethernetSize) // by now, even if the packet came from the tunnel
			bpf.Copy(b.Program, &request.to.MAC, &port.MAC)
			b.Set(&request.device, device)
		}
		b.If(bpf.Ne(b.fragment.Call(b.Program, request), 0), then)
	})
}

// sendFragments is the body of a function that returns zero if it cannot fragment the packet. It has then sent nothing.
func (b builder) sendFragments(request *fragmentRequest) {
	refuse := func() { b.Return(0) }
	ip := packet.IP{Buffer: b.buffer(), At: &request.at, V4: bpf.Var[packet.IPv4](b.Program)}
	load(b, ip.At, ip.V4)
	length := &ip.V4.Length
	payload := b.Let(bpf.Add(length, -packet.IPv4Size))
	room := b.Let(bpf.And(bpf.Add(&request.mtu, -packet.IPv4Size), ^7))
	b.If(bpf.Any(bpf.Ne(bpf.And(&ip.V4.Fragment, packet.DontFragment), 0), bpf.Ne(&b.skb.SegmentSize, 0)), refuse)
	b.If(bpf.Any(bpf.Not(bpf.Above(length, &request.mtu)), bpf.Below(&request.mtu, packet.IPv4Size+firstPayload)), refuse)
	b.If(bpf.Any(bpf.Above(length, longestCut), bpf.Above(payload, bpf.Add(bpf.Mul(room, mostLaterFragments), firstPayload))), refuse)
	// An offset that overflowed would make a first fragment, whose ports no security group has judged.
	b.If(bpf.Above(bpf.Add(ip.Transport().FragmentOffset, length), math.MaxUint16), refuse)
	_, exists := b.maps.Devices.Find(b.Program, &b.settings.Tunnel) // or another device may have its index
	b.If(bpf.Not(exists), refuse)

	asked := cutOf(b.skb)
	b.Set(asked.mark, &b.skb.Mark)
	b.Set(asked.device, &request.device)
	bpf.CopyBytes(b.Program, asked.to, &request.to)
	b.Set(&b.skb.Mark, fragmentMark)
	send := func(from, size bpf.Value) bpf.Value {
		b.Set(asked.span, bpf.Or(bpf.ShiftLeft(from, 16), size))
		return b.Call(asm.FnCloneRedirect, bpf.AddressOf(b.skb), &b.settings.Tunnel, 0)
	}
	b.If(bpf.Ne(send(0, firstPayload), 0), func() {
		b.Set(&b.skb.Mark, asked.mark)
		refuse()
	})
	from := b.Let(firstPayload)
	b.Block(func(isLast func()) {
		for range mostLaterFragments - 1 {
			b.If(bpf.Not(bpf.Above(payload, bpf.Add(from, room))), isLast)
			send(from, room)
			b.Set(from, bpf.Add(from, room))
		}
	})
	send(from, bpf.Add(bpf.Mul(from, -1), payload))
	b.Return(1)
}

// cutFragment is the inspector's part. It ends that program.
func (b builder) cutFragment() {
	asked := cutOf(b.skb)
	header := bpf.Var[packet.IPv4](b.Program)
	load(b, 0, header)
	b.Block(func(done func()) {
		b.If(bpf.Eq(asked.from(), 0), func() {
			b.buffer().IfChecksumIsLate(func() { b.finishChecksum(header) })
			b.keepFirstBytes()
			done()
		})
		b.change(asm.FnSkbChangeTail, bpf.Add(bpf.Add(asked.from(), asked.size()), packet.IPv4Size), 0)
		b.removePayload(asked.from())
	})
	b.buffer().IfChecksumIsLate(func() { b.Return(dropped) }) // it would be written into the fragment

	b.Set(&header.Fragment, bpf.Add(bpf.ShiftRight(asked.from(), 3), &header.Fragment))
	b.If(bpf.Below(bpf.Add(asked.from(), &b.skb.Len), &header.Length), func() {
		b.Set(&header.Fragment, bpf.Or(&header.Fragment, packet.MoreFragments))
	})
	b.Set(&header.Length, &b.skb.Len)
	b.Set(&header.Checksum, 0)
	b.Set((*[2]byte)(&header.Checksum), checksum(b, header))
	write(b, 0, header)

	b.Set(&b.skb.Mark, asked.mark)
	b.If(bpf.Eq(asked.device, 0), func() { b.Return(toFilters) })
	to := bpf.Var[paddedMAC](b.Program)
	bpf.CopyBytes(b.Program, to, asked.to)
	b.change(asm.FnSkbChangeHead, ethernetSize, 0)
	b.addressTo(&to.MAC, unix.ETH_P_IP)
	b.Return(b.Call(asm.FnRedirect, asked.device, 0))
}

// keepFirstBytes cuts the payload to firstPayload. It takes those bytes out and writes them over the next ones:
// Linux forgets that a checksum is left to the device once its place has been taken from a packet's front.
func (b builder) keepFirstBytes() {
	kept := bpf.Var[[firstPayload]byte](b.Program)
	load(b, packet.IPv4Size, kept)
	b.change(asm.FnSkbChangeTail, packet.IPv4Size+2*firstPayload, 0)
	b.removePayload(firstPayload)
	write(b, packet.IPv4Size, kept)
}

// removePayload takes up to longestCut bytes out from behind the IP header.
func (b builder) removePayload(bytes bpf.Value) {
	const behindIP, mostAtOnce = 0, 0xfff // BPF_ADJ_ROOM_NET, and the helper's limit
	left := b.Let(bytes)
	for range longestCut / mostAtOnce {
		b.If(bpf.Above(left, mostAtOnce), func() {
			b.change(asm.FnSkbAdjustRoom, -mostAtOnce, behindIP, 0)
			b.Set(left, bpf.Add(left, -mostAtOnce))
		})
	}
	b.change(asm.FnSkbAdjustRoom, bpf.Mul(left, -1), behindIP, 0)
}

// finishChecksum computes the checksum of UDP or TCP that a guest has left to its host. It may pad the packet.
//
// It drops a packet whose late checksum is another, such as one inside the guest's own tunnel. No helper tells
// the place, but a sender leaves the sum of the pseudo-header there.
func (b builder) finishChecksum(header *packet.IPv4) {
	refuse := func() { b.Return(dropped) }
	t := packet.IP{Buffer: b.buffer(), At: 0, V4: header}.Transport()
	b.If(bpf.Any(t.IsFragment, bpf.Not(bpf.In(t.Protocol, unix.IPPROTO_UDP, unix.IPPROTO_TCP))), refuse)
	at := b.Let(bpf.Add(t.At, udpChecksumAt))
	b.If(bpf.Eq(t.Protocol, unix.IPPROTO_TCP), func() { b.Set(at, bpf.Add(t.At, tcpChecksumAt)) })
	field := bpf.Var[uint16](b.Program)
	load(b, at, field)
	pseudo := bpf.Var[struct {
		src, dst         Addr
		protocol, length bpf.Net16
	}](b.Program)
	b.Set(&pseudo.src, &header.Src)
	b.Set(&pseudo.dst, &header.Dst)
	b.Set(&pseudo.protocol, t.Protocol)
	b.Set(&pseudo.length, bpf.Add(&header.Length, -packet.IPv4Size))
	b.If(bpf.Ne(bpf.Xor(checksum(b, pseudo), 0xffff), field), refuse)

	sum, part := b.Let(0), bpf.Var[[256]byte](b.Program)
	b.change(asm.FnSkbChangeTail, &header.Length, 0)
	b.change(asm.FnSkbChangeTail, bpf.Add(&header.Length, len(part)), 0) // which adds zeros
	b.Block(func(done func()) {
		for from := packet.IPv4Size; from < longestCut; from += len(part) {
			b.If(load(b, from, part), done)
			b.Set(sum, bpf.Add(sumOf(b, part), sum))
		}
	})
	b.Set(field, b.complement(sum))
	b.If(bpf.Eq(field, 0), func() { b.Set(field, 0xffff) }) // RFC 768: zero means none
	write(b, at, field)
}
