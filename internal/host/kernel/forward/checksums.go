package forward

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A guest that leaves a checksum to its host says where that is to be written, which happens after the program has run.
// So it could change a port that security groups have judged. This file drops such a packet.
//
// No helper tells a program the place. It shows only when the packet is cut short: the checksum is still to be written
// just if its place is left. So the program sends a copy out by the tunnel's device, where a second program, the inspector,
// cuts the copy and never lets it leave. Linux runs that within the call, and returns its answer.

// inspectionMark is the mark of such a copy, and of no packet that is to leave.
const inspectionMark = DryRunMark + 1

// An inspection is what the inspector is asked, in SKB.Scratch. Its offsets count from the IP header.
type inspection struct {
	end *uint32 // of the bytes that security groups read
	own *uint32 // the place of the protocol's own checksum if that is among those bytes, or zero
}

func inspectionOf(skb *packet.SKB) inspection { return inspection{&skb.Scratch[0], &skb.Scratch[1]} }

// harmless is what sending the copy returns if the inspector has dropped it.
// Without an inspector the device discards the copy, which has no tunnel's key, and that counts as sent.
const harmless = notSent

// longestCut is below the length to which Linux refuses to cut any packet, and above that of the longest headers but an ICMP error's.
const longestCut = 12_000

// LoadInspector returns the program for tcx egress of the tunnel. It also cuts fragments (fragments.go), and passes every other packet.
// Those skip the tunnel's tc filters: pings do not pass them, so nothing would show what they drop.
func LoadInspector() (*ebpf.Program, error) {
	b := newBuilder(nil)
	b.If(bpf.Eq(&b.skb.Mark, fragmentMark), b.cutFragment)
	b.If(bpf.Ne(&b.skb.Mark, inspectionMark), func() { b.Return(toHost) })
	asked := inspectionOf(b.skb)
	isHarmless := func() { b.Return(dropped) }
	isHarmful := func() { b.Return(b.Call(asm.FnRedirect, 0, 0)) } // to no device, which counts as sent

	// Each cut is shorter than the one before.
	ifLandsBefore := func(offset bpf.Value, then, otherwise func()) {
		b.Block(func(answered func()) {
			failure := b.Let(b.Call(asm.FnSkbChangeTail, bpf.AddressOf(b.skb), bpf.Add(offset, 1), 0))
			b.If(bpf.Eq(failure, 0), func() {
				b.buffer().IfChecksumIsLate(func() {
					then()
					answered()
				})
			})
			// Some kernels refuse to cut the checksum off. All refuse to cut a packet that a guest's own stack has put in a tunnel, whose checksum is the inner one's.
			const encapsulated = 524 // ENOTSUPP
			b.If(bpf.Not(bpf.In(failure, 0, -int(unix.EINVAL), -encapsulated)), isHarmful)
			otherwise()
		})
	}
	goOn := func() {}
	ifLandsBefore(asked.end, goOn, isHarmless)
	b.If(bpf.Eq(asked.own, 0), isHarmful)
	ifLandsBefore(bpf.Add(asked.own, 1), goOn, isHarmful)
	ifLandsBefore(asked.own, isHarmful, isHarmless)
	isHarmful()
	return b.load("perch_inspector")
}

// checkSentChecksum drops a frame from a port in security groups if its late checksum would change what those have judged.
func (b builder) checkSentChecksum(port *Port) {
	b.If(bpf.Ne(&port.Groups, 0), func() { b.dropIf(bpf.Eq(b.inspect.Call(b.Program, &port.Groups), 0), Malformed) })
}

// checkReceivedChecksum is checkSentChecksum for a frame on its way to a port. One from a VM in a group has been checked already.
func (b builder) checkReceivedChecksum(port *Port) {
	b.If(bpf.Eq(bpf.And(&b.skb.Priority, int(route.MaxSet)), 0), func() { b.checkSentChecksum(port) })
}

// inspectChecksum is the body of a function that returns zero if a frame must be dropped. It spoils the frame's destination MAC.
func (b builder) inspectChecksum(*route.Groups) {
	// Linux itself places the checksums of a packet that is to be cut into segments, and drops one whose guest has named another place.
	b.If(bpf.Ne(&b.skb.SegmentSize, 0), func() { b.Return(1) })
	b.buffer().IfChecksumIsLate(func() {
		b.eitherFamily(ethernetSize, b.describeHeaders)
		_, exists := b.maps.Devices.Find(b.Program, &b.settings.Tunnel) // or another device may have its index
		b.If(bpf.Not(exists), func() { b.Return(0) })
		mark := b.Let(&b.skb.Mark)
		b.Set(&b.skb.Mark, inspectionMark)
		answer := b.Let(b.Call(asm.FnCloneRedirect, bpf.AddressOf(b.skb), &b.settings.Tunnel, 0))
		b.Set(&b.skb.Mark, mark)
		b.If(bpf.Ne(answer, harmless), func() { b.Return(0) })
	})
	b.Return(1)
}

// describeHeaders fills in the inspection.
func (b builder) describeHeaders(ip packet.IP) {
	const icmpSize, sctpChecksumAt, sctpChunkEnd = 8, 8, 16
	asked := inspectionOf(b.skb)
	set := func(offset *uint32, t packet.Transport, inTransport int) {
		b.Set(offset, bpf.Add(t.At, inTransport-ethernetSize))
	}
	t := ip.Transport()
	b.If(t.Unreadable, func() { b.Return(0) })
	b.Set(asked.own, 0)
	set(asked.end, t, 0)
	b.If(bpf.Eq(t.Protocol, unix.IPPROTO_TCP), func() { set(asked.end, t, tcpChecksumAt) })
	b.If(bpf.Eq(t.Protocol, unix.IPPROTO_UDP), func() { set(asked.end, t, udpChecksumAt) })
	b.If(bpf.Eq(t.Protocol, unix.IPPROTO_SCTP), func() {
		set(asked.own, t, sctpChecksumAt)
		set(asked.end, t, sctpChunkEnd)
	})
	b.If(bpf.Eq(t.Protocol, ip.ICMP()), func() {
		set(asked.own, t, icmpChecksumAt)
		set(asked.end, t, icmpSize)
	})
	ip.IfICMPError(t, func(quoted packet.IP) { set(asked.end, quoted.Transport(), udpChecksumAt) }) // which is past ports, and a ping's identifier
	b.If(bpf.Above(asked.end, longestCut), func() { b.Return(0) })
}
