package forward

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
)

// This file answers a packet that is too big for the underlay or for a port, so that its sender finds the path's MTU.

// ifTooBig runs then if the packet or each of its segments would not fit the underlay.
// No tunnelled packet may be a fragment: only the first would have the tenant's id, so it could end in another tenant's bytes.
func (b builder) ifTooBig(host *Addr, ip datagram, then func(size bpf.Value, mtu *uint32)) {
	const tcpDataOffset = 12
	size := b.Let(bpf.Add(&b.skb.Len, -ip.at))
	b.If(bpf.Ne(&b.skb.SegmentSize, 0), func() {
		t := ip.Transport()
		header := b.Let(udpSize) // or, of the same size, IPv6's fragment header
		b.If(bpf.Eq(t.Protocol, unix.IPPROTO_TCP), func() {
			b.Set(header, bpf.ShiftLeft(bpf.ShiftRight(read[uint8](b, bpf.Add(t.At, tcpDataOffset)), 4), 2))
		})
		b.Set(size, bpf.Add(bpf.Add(bpf.Add(t.At, -ip.at), header), &b.skb.SegmentSize))
		// SCTP from a veth comes as a list of packets of various sizes (GSO_BY_FRAGS), which the program cannot see.
		b.If(bpf.Eq(&b.skb.SegmentSize, 0xffff), func() { b.Set(size, 0) })
	})
	b.If(bpf.Above(size, &b.settings.LeastMTU), func() {
		mtu, known := findWhole(b, b.maps.MTUs, host)
		b.If(bpf.All(known, bpf.Above(size, mtu)), func() {
			if !ip.Is6() {
				b.ifCutIntoFragments(func() { b.Set(size, bpf.Add(size, -udpSize)) }) // they share one header
			}
			b.If(bpf.Above(size, mtu), func() { then(size, mtu) })
		})
	})
}

// ifCutIntoFragments runs then if a guest has left it to the host to cut UDP into fragments, and not into datagrams.
// A program cannot read which. But Linux refuses to make room in the first kind alone, even for no bytes.
func (b builder) ifCutIntoFragments(then func()) {
	b.If(bpf.Ne(&b.skb.SegmentSize, 0), func() {
		b.If(bpf.Ne(b.Call(asm.FnSkbAdjustRoom, bpf.AddressOf(b.skb), 0, behindEthernet, unix.BPF_F_ADJ_ROOM_FIXED_GSO), 0), then)
	})
}

const behindEthernet = 1 // BPF_ADJ_ROOM_MAC

func (b builder) countTooBig(size bpf.Value) {
	b.Set(&b.counters.LastSize, size)
	b.Increment(&b.counters.Drops[TooBig])
}

// answerTooBig turns a packet into an error for the VM that sent it, and for nobody else.
func (b builder) answerTooBig(port *Port, device *Device, ip datagram, mtu *uint32) {
	b.turnIntoTooBig(b.Let(mtu))
	b.toVM(port, device, ip.EtherType())
}

// deliverIfLarge ends the program for a frame that is addressed to a VM, and is larger than the MTU which that was told.
//
// A tap takes such a frame. A veth takes it only if its other end has room, which a program cannot see. So it sends a copy, for which
// Linux reports the outcome. If that was dropped and cannot be fragmented, the error enters the port as if the VM had sent it, and finds the sender from there.
func (b builder) deliverIfLarge(port *Port, device *Device, ip datagram) {
	b.Block(func(fits func()) {
		mtu := bpf.Var[bpf.Net16](b.Program)
		b.ifMTUIsKnown(port, mtu, func() {
			size := bpf.Add(&b.skb.Len, -ethernetSize)
			b.If(bpf.Any(bpf.Not(bpf.Above(size, mtu)), bpf.Ne(&b.skb.SegmentSize, 0)), fits) // both kinds take any frame that is to be cut into segments
			b.If(bpf.Ne(b.Call(asm.FnCloneRedirect, bpf.AddressOf(b.skb), device, 0), notSent), func() { b.Return(dropped) })
			b.ifFragmented(ip, mtu, port, device, func() { b.Return(dropped) })
			b.countTooBig(size)
			b.turnIntoTooBig(b.Let(mtu))
			b.addressFromVM(port, ip.EtherType())
			b.Return(b.Call(asm.FnRedirect, device, unix.BPF_F_INGRESS))
		})
	})
}

// turnIntoTooBig replaces a frame with the error, less its Ethernet header, or ends the program if none is due.
func (b builder) turnIntoTooBig(mtu *uint64) {
	b.If(bpf.Eq(b.tooBig.Call(b.Program, mtu), dropped), func() { b.Return(dropped) })
}

// makeTooBig is the body of the function that turnIntoTooBig calls. The error comes from the address that the packet was for:
// the guest surely has a route to that by this interface, so its reverse path filter lets the error in.
// A packet without "don't fragment" is answered too, if sendFragments has refused it.
func (b builder) makeTooBig(mtu *uint64) {
	b.eitherFamily(ethernetSize, func(ip packet.IP) {
		// RFC 1122 §3.2.2 allows no error about a later fragment, or about another error.
		t := ip.Transport()
		b.If(bpf.Any(t.Unreadable, t.IsLaterFragment), func() { b.Return(dropped) })
		b.If(bpf.Eq(t.Protocol, ip.ICMP()), func() {
			echo, echoReply := ip.EchoTypes()
			kind := bpf.Var[uint8](b.Program)
			b.If(bpf.Any(load(b, t.At, kind), bpf.Not(bpf.In(kind, echo, echoReply))), func() { b.Return(dropped) })
		})
		if ip.Is6() {
			b.makeTooBig6(ip.V6, t, mtu)
		} else {
			b.makeTooBig4(ip.V4, mtu)
		}
	})
	b.Return(0)
}

// quoted is how many bytes of a packet an error has room for.
const quoted = 256

// tooBig4 is the start of the ICMP error "fragmentation needed" of RFC 1191. Zeros follow.
type tooBig4 struct {
	icmp
	Quoted    packet.IPv4
	Transport quotedTransport
}

// quotedTransport has enough for a guest to know its socket, or a tunnel of its own, such as VXLAN.
//
// The guest may have left a checksum to the device, and a program cannot rely on cancelling that. It covers these bytes and the zeros
// behind them or, in a tunnel, only zeros. So these bytes are made to sum to zero: filling the checksum in then changes no sum.
type quotedTransport struct {
	First struct {
		_           [udpChecksumAt]byte
		UDPChecksum uint16
		Tunnel      [8]byte // a header of VXLAN or Geneve, whose last byte is reserved; otherwise zeros
	}
	_       [2]byte // TCP's checksum
	Balance uint16
}

func (b builder) makeTooBig4(ip *packet.IPv4, mtu *uint64) {
	const unreachable, fragmentationNeeded = 3, 4
	message := bpf.Var[tooBig4](b.Program)
	first := &message.Transport.First
	b.change(asm.FnSkbLoadBytes, ethernetSize+packet.IPv4Size, bpf.AddressOf(first), bpf.SizeOf(first))
	b.If(bpf.Eq(&ip.Protocol, unix.IPPROTO_UDP), func() { b.Set(&first.UDPChecksum, 0) })
	b.If(bpf.Any(bpf.Ne(&ip.Protocol, unix.IPPROTO_UDP), bpf.Ne(&first.Tunnel[7], 0)), func() {
		bpf.Copy(b.Program, &first.Tunnel, bpf.Var[[8]byte](b.Program))
	})
	b.Set(&message.Transport.Balance, checksum(b, &message.Transport))
	b.Set(&message.Type, unreachable)
	b.Set(&message.Code, fragmentationNeeded)
	b.Set(&message.Value, mtu)
	bpf.Copy(b.Program, &message.Quoted, ip)
	b.Set(&message.Checksum, checksum(b, message))

	b.cutTo(ethernetSize + quoted)
	b.Block(func(func()) {
		zeros := bpf.Var[[32]byte](b.Program)
		for at := 0; at < quoted; at += len(zeros) {
			write(b, ethernetSize+at, zeros)
		}
	})
	// The packet grows at its head, so that the place of that checksum stays within the quoted bytes.
	b.change(asm.FnSkbChangeHead, packet.IPv4Size+bpf.SizeOf(&message.icmp), 0)
	b.writeIPv4(ethernetSize, unix.IPPROTO_ICMP, &ip.Dst, &ip.Src)
	write(b, ethernetSize+packet.IPv4Size, message)
}

// cutTo shortens a frame whose bytes are no longer needed. Linux does not cut the tail off one
// that a guest on a veth has put in a tunnel of its own, so that loses its middle instead.
func (b builder) cutTo(length int) {
	b.If(bpf.Ne(b.Call(asm.FnSkbChangeTail, bpf.AddressOf(b.skb), length, 0), 0), func() {
		b.change(asm.FnSkbAdjustRoom, bpf.Add(bpf.Mul(&b.skb.Len, -1), length), behindEthernet, 0)
	})
}

// makeTooBig6 makes the error "packet too big" of RFC 4443 §3.2. It quotes enough for a long routing header and the ports behind it.
// As in quotedTransport, a checksum that was left to the device lands in the quoted bytes, and changes no sum.
func (b builder) makeTooBig6(ip *packet.IPv6, t packet.Transport, mtu *uint64) {
	const packetTooBig = 2
	b.Block(func(func()) {
		field := bpf.Var[uint16](b.Program)
		balanceAt := ethernetSize + quoted - bpf.SizeOf(field)
		b.change(asm.FnSkbChangeTail, balanceAt, 0)
		b.If(bpf.Eq(t.Protocol, unix.IPPROTO_UDP), func() { write(b, bpf.Add(t.At, udpChecksumAt), field) })
		b.If(bpf.Eq(t.Protocol, unix.IPPROTO_TCP), func() { write(b, bpf.Add(t.At, tcpChecksumAt), field) })
		b.Set(field, b.complement(b.sumFrom(t.At)))
		b.change(asm.FnSkbChangeTail, ethernetSize+quoted, 0)
		write(b, balanceAt, field)
	})
	b.Block(func(func()) {
		message := bpf.Var[icmp](b.Program)
		b.Set(&message.Type, packetTooBig)
		b.Set(&message.Value, mtu)
		b.change(asm.FnSkbChangeHead, packet.IPv6Size+bpf.SizeOf(message), 0)
		write(b, payload6At, message)
	})
	b.writeIPv6(unix.IPPROTO_ICMPV6, &ip.Dst, &ip.Src)
}
