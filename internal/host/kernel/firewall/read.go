package firewall

import (
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file reads from a frame all that rules and flows go by.

const ethernetSize = 14

// transport is the start of a header of TCP, UDP, SCTP or ICMP.
type transport struct {
	start struct {
		src, dst    bpf.Net16 // ICMP has its type in the first byte
		echoID      bpf.Net16 // TCP has its sequence number from here on
		sequenceEnd bpf.Net16
	}
	acknowledgement     bpf.Net32
	chunkType, tcpFlags uint8
	_                   [2]byte
}

// read fills in the question from a frame whose IP header has been checked. It spoils the frame's destination MAC.
func (b builder) read() {
	b.If(bpf.Eq(&b.SKB.Protocol, packet.InNetworkOrder(unix.ETH_P_IP)), func() {
		ip := packet.IP{Buffer: b.Buffer, At: ethernetSize, V4: bpf.Var[packet.IPv4](b.Program)}
		packet.Load(b.Buffer, ip.At, ip.V4)
		b.readPacket(ip, bpf.Add(&ip.V4.Length, ethernetSize))
	})
	ip := packet.IP{Buffer: b.Buffer, At: ethernetSize, V6: bpf.Var[packet.IPv6](b.Program)}
	packet.Load(b.Buffer, ip.At, ip.V6)
	b.readPacket(ip, bpf.Add(&ip.V6.Length, ethernetSize+packet.IPv6Size))
}

// readPacket takes the offset at which the packet ends. Bytes that follow are padding, which its receiver ignores.
func (b builder) readPacket(ip packet.IP, end bpf.Value) {
	q := b.q
	unreadable := func() { b.Return(0) }
	t := ip.Transport()
	b.If(t.Unreadable, unreadable)
	b.setAddresses(ip, route.In)
	bpf.Copy(b.Program, &q.peer, &q.flow.Remote)
	b.Set(&q.flow.Family, int(packet.Pick(ip, policy.Addresses4, policy.Addresses6)))
	b.Set(&q.flow.Protocol, t.Protocol)
	b.Set(&q.service.protocol, t.Protocol)
	b.Set(&q.fragmentID, t.FragmentID)

	b.Block(func(func()) {
		header := bpf.Var[transport](b.Program)
		size := bpf.Var[uint32](b.Program) // of the part of that which is read
		b.If(t.IsLaterFragment, func() {
			b.Set(&q.facts, laterFragment)
			b.Set(&q.fragmentOffset, t.FragmentOffset)
			if ip.Is6() {
				b.Set(&q.service.protocol, unix.IPPROTO_FRAGMENT) // its receiver ignores the one that it names: RFC 8200 §4.5
			}
		})
		b.If(bpf.Not(t.IsLaterFragment), func() {
			b.If(bpf.In(t.Protocol, policy.TCP, policy.SCTP), func() { b.Set(size, bpf.SizeOf(header)) })
			b.If(bpf.In(t.Protocol, policy.UDP, ip.ICMP()), func() { b.Set(size, bpf.SizeOf(&header.start)) })
			b.If(bpf.Above(bpf.Add(t.At, size), end), unreadable) // as in the tiny fragments of RFC 1858
			b.If(bpf.Eq(size, bpf.SizeOf(header)), func() { packet.Load(b.Buffer, t.At, header) })
			b.If(bpf.Eq(size, bpf.SizeOf(&header.start)), func() { packet.Load(b.Buffer, t.At, &header.start) })
			b.readTransport(ip, header)
			b.If(t.IsFragment, func() {
				const fragmentHeaderSize = 8
				b.add(&q.facts, firstFragment)
				b.Set(&q.fragmentOffset, bpf.Add(bpf.Add(t.At, size), -ethernetSize-packet.Pick(ip, packet.IPv4Size, packet.IPv6Size+fragmentHeaderSize)))
			})
		})
	})
	b.If(bpf.Not(b.isOpen()), func() { b.ifOffloadChangesHeaders(ip, t, unreadable) })
	ip.IfICMPError(t, func(quoted packet.IP) { b.readQuoted(ip, quoted) })
	b.Return(1)
}

// ifOffloadChangesHeaders runs drop if work that the guest has left to its host could change what the rules have seen.
func (b builder) ifOffloadChangesHeaders(ip packet.IP, t packet.Transport, drop func()) {
	// No stack offloads anything for a fragment. Linux would number a fragment's segments from zero, and so make a later one the first.
	b.If(t.IsFragment, func() {
		b.If(bpf.Ne(&b.SKB.SegmentSize, 0), drop)
		ip.IfChecksumIsLate(drop)
	})
}

// setAddresses fills in the tuple's, for a packet that is on its way to the port if the question has a certain direction.
func (b builder) setAddresses(ip packet.IP, arrivesIf route.Direction) {
	t := &b.q.flow.Tuple
	b.If(bpf.Eq(&b.q.Direction, int(arrivesIf)), func() { ip.CopyAddresses(&t.Remote, &t.Local) })
	b.If(bpf.Ne(&b.q.Direction, int(arrivesIf)), func() { ip.CopyAddresses(&t.Local, &t.Remote) })
}

// setPorts is setAddresses for the ports and the kind. The tuple must have its protocol.
func (b builder) setPorts(ip packet.IP, header *transport, arrivesIf route.Direction) {
	t := &b.q.flow.Tuple
	set := func(local, remote *bpf.Net16) {
		bpf.Copy(b.Program, &t.Ports.Local, local)
		bpf.Copy(b.Program, &t.Ports.Remote, remote)
	}
	direction := bpf.Xor(&b.q.Direction, int(arrivesIf)) // of this packet
	b.If(bpf.In(&t.Protocol, policy.TCP, policy.UDP, policy.SCTP), func() {
		b.Set(&t.Kind, byPorts)
		set(&header.start.dst, &header.start.src)
		b.If(bpf.Eq(direction, int(route.Out)), func() { set(&header.start.src, &header.start.dst) })
	})
	request, reply := ip.EchoTypes()
	b.If(bpf.All(bpf.Eq(&t.Protocol, ip.ICMP()), bpf.In(&header.start.src[0], request, reply)), func() {
		set(&header.start.echoID, &header.start.echoID)
		b.Set(&t.Kind, bpf.Add(direction, echo))
		b.If(bpf.Eq(&header.start.src[0], reply), func() { b.Set(&t.Kind, bpf.Xor(&t.Kind, 1)) })
	})
}

func (b builder) readTransport(ip packet.IP, header *transport) {
	const fin, syn, rst, ack = 0x01, 0x02, 0x04, 0x10                                         // RFC 9293 §3.1
	const init, initAck, heartbeat, heartbeatAck, abort, shutdownComplete = 1, 2, 4, 5, 6, 14 // RFC 9260 §3.2
	q := b.q
	note := func(c bpf.Cond, fact int) { b.If(c, func() { b.add(&q.facts, fact) }) }
	b.setPorts(ip, header, route.In)
	b.If(bpf.Eq(&q.flow.Kind, byPorts), func() {
		b.Set(&q.service.hasPort, 1)
		bpf.Copy(b.Program, &q.service.port, &header.start.dst)
	})
	b.If(bpf.Eq(&q.flow.Protocol, policy.TCP), func() {
		note(bpf.Eq(bpf.And(&header.tcpFlags, syn|ack), syn), opens)
		note(has(&header.tcpFlags, syn), handshake)
		note(has(&header.tcpFlags, fin), finishes)
		note(has(&header.tcpFlags, rst), resets)
		note(bpf.Eq(bpf.And(&header.tcpFlags, ack|rst), ack), acknowledges)
		b.setSequence(q.sequence(), &header.acknowledgement)
		b.If(b.is(resets), func() {
			b.setSequence(q.sequence(), bpf.Or(bpf.ShiftLeft(&header.start.echoID, 16), &header.start.sequenceEnd))
		})
	})
	b.If(bpf.Eq(&q.flow.Protocol, policy.SCTP), func() {
		note(bpf.Eq(&header.chunkType, init), opens)
		note(bpf.In(&header.chunkType, init, initAck), handshake)
		note(bpf.Eq(&header.chunkType, heartbeat), testsPath)
		note(bpf.Eq(&header.chunkType, heartbeatAck), confirmsPath)
		note(bpf.In(&header.chunkType, abort, shutdownComplete), resets)
	})
	b.If(bpf.Eq(&q.flow.Protocol, ip.ICMP()), func() {
		request, _ := ip.EchoTypes()
		note(bpf.Eq(&header.start.src[0], request), opens)
		note(bpf.Eq(&q.flow.Kind, byAddresses), noFlow)
	})
}

// readQuoted gives an ICMP error the tuple of the packet that it quotes, if it is addressed to that packet's sender.
func (b builder) readQuoted(ip, quoted packet.IP) {
	toOther := func() bpf.Cond { return bpf.Differ(&quoted.V4.Src, &ip.V4.Dst) }
	if ip.Is6() {
		toOther = func() bpf.Cond { return bpf.Differ(&quoted.V6.Src, &ip.V6.Dst) }
	}
	t := quoted.Transport()
	b.If(bpf.Not(bpf.Any(t.Unreadable, t.IsLaterFragment, toOther())), func() {
		header := bpf.Var[transport](b.Program)
		packet.Load(b.Buffer, t.At, &header.start)
		b.Set(&b.q.facts, isError)
		b.Set(&b.q.flow.Protocol, t.Protocol)
		b.setAddresses(quoted, route.Out)
		b.setPorts(quoted, header, route.Out)
	})
}
