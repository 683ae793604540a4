package forward

import (
	"net/netip"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/dhcp"
	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file reads and writes IPv6 headers. A VM's IPv6 address ends in its IPv4 one (see route.IPv6),
// so once that is taken out, a packet is forwarded by the same maps and the same logic as IPv4.

var (
	// Gateway6 is Gateway for IPv6.
	Gateway6 = netip.MustParseAddr("fe80::1")
	// ProbeSource6 is the source of a probe for an IPv6 address. It is link-local, so no VM's packet that is forwarded has it.
	// It holds Gateway where an IPv4 header has its source, so one test of the filter's passes nearly all other packets of both families.
	ProbeSource6 = netip.MustParseAddr("fe80:0:a9fe:1::1")
)

// Network6 is what the program knows of a tenant that has IPv6.
type Network6 struct {
	Prefix [8]byte // its /64
	DHCP   dhcp.Options6
}

// readIPv6 drops a packet whose header is not one that can be forwarded, or whose tenant has no IPv6.
// It runs answer, unless that is nil, while the tenant's network is at hand.
func (b builder) readIPv6(at int, tenant *route.TenantID, answer func(*packet.IPv6, *Network6)) datagram {
	header := bpf.Var[packet.IPv6](b.Program)
	vms := bpf.Var[[2]Addr](b.Program)
	ip := datagram{packet.IP{Buffer: b.buffer(), At: at, V6: header}, at, address{&vms[0], &header.Src}, address{&vms[1], &header.Dst}}
	b.Block(func(func()) {
		network, has := findWhole(b, b.maps.IPv6, tenant)
		b.dropIf(bpf.Not(has), OtherProtocol)
		b.dropIf(load(b, at, header), Malformed)
		b.dropIf(bpf.Any(ip.HasOddVersion(), bpf.Above(bpf.Add(&header.Length, at+packet.IPv6Size), &b.skb.Len)), Malformed)
		if answer != nil {
			answer(header, network)
		}
		b.findVM(ip.src, network)
		b.findVM(ip.dst, network)
	})
	return ip
}

// findVM sets a.vm from a.v6.
func (b builder) findVM(a address, network *Network6) {
	b.If(bpf.Not(bpf.Differ((*[8]byte)(a.v6[:]), &network.Prefix)), func() {
		bpf.Copy(b.Program, a.vm, packet.Word(a.v6, 3))
		b.If(bpf.Any(bpf.Ne(packet.Word(a.v6, 2), 0), bpf.Eq(a.vm, 0)), func() { b.Set(a.vm, broadcast) })
	})
}

// answerOnLink ends the program for a packet that is meant for the VM's own link. None of those reaches another VM.
//
// A message of neighbour discovery that hides behind an extension header, and has routable addresses, is forwarded.
// That lowers its hop limit, and a receiver takes none whose hop limit is not 255 (RFC 4861 §6.1).
func (b builder) answerOnLink(port *Port, device *Device, ip *packet.IPv6, network *Network6) {
	b.If(bpf.Eq(&ip.Next, unix.IPPROTO_ICMPV6), func() { b.answerDiscovery(port, device, ip, network) })
	b.If(bpf.Any(isMulticast(&ip.Dst), isLinkLocal(&ip.Dst)), func() {
		b.If(bpf.Eq(&ip.Next, unix.IPPROTO_UDP), func() {
			b.If(bpf.Eq(&read[udp](b, payload6At).DstPort, dhcp6ServerPort), func() { b.answerDHCP6(port, device, ip, network) })
		})
		b.drop(Multicast)
	})
}

const multicast6 = 0xff // the first byte of an address

func isMulticast(a *packet.Addr6) bpf.Cond { return bpf.Eq(&a[0], multicast6) }

func isLinkLocal(a *packet.Addr6) bpf.Cond {
	return bpf.Eq(bpf.ShiftRight(packet.Word(a, 0), 22), 0xfe80>>6)
}

// isAddr6 is *a == addr.
func isAddr6(a *packet.Addr6, addr netip.Addr) bpf.Cond {
	var words []bpf.Cond
	for i := range 4 {
		words = append(words, bpf.Eq(packet.Word(a, i), numberOf(addr.AsSlice()[4*i:])))
	}
	return bpf.All(words...)
}

// turnIntoIPv4 is for the end of a dry run. A host that has IPv6 switched off would drop the packet before its filter saw it.
func (b builder) turnIntoIPv4() {
	b.change(asm.FnSkbChangeProto, packet.InNetworkOrder(unix.ETH_P_IP), 0)
	b.writeIPv4(0, unix.IPPROTO_UDP, gateway, gateway)
}

const (
	// payload6At is where a frame's IPv6 header ends.
	payload6At = ethernetSize + packet.IPv6Size
	// linkHopLimit is that of a packet which no router has forwarded.
	linkHopLimit = 255
	// mostPayload6 bounds the payload of a packet that the program makes.
	mostPayload6 = 384
)

// writeIPv6 gives a frame that the program has made its IP header, and its checksum of UDP or ICMP, which must be zero until now.
func (b builder) writeIPv6(protocol int, from, to *packet.Addr6) {
	b.Block(func(func()) {
		pseudo := b.Let(0)
		b.Block(func(func()) {
			header := bpf.Var[packet.IPv6](b.Program)
			bpf.Copy(b.Program, &header.Src, from)
			bpf.Copy(b.Program, &header.Dst, to)
			b.Set(&header.Length, bpf.Add(&b.skb.Len, -payload6At))
			b.Set(&header.HopLimit, protocol) // for the moment, so that it sums as the pseudo-header of RFC 8200 §8.1 does
			b.Set(pseudo, sumOf(b, header))
			b.Set(&header.VersionAndClass, 6<<12)
			b.Set(&header.Next, protocol)
			b.Set(&header.HopLimit, linkHopLimit)
			write(b, ethernetSize, header)
		})

		field := bpf.Var[uint16](b.Program)
		b.Set(field, b.complement(bpf.Add(b.sumFrom(payload6At), pseudo)))
		if protocol == unix.IPPROTO_ICMPV6 {
			write(b, payload6At+icmpChecksumAt, field)
			return
		}
		b.If(bpf.Eq(field, 0), func() { b.Set(field, 0xffff) })
		// If the request's checksum was left to the device then so is the reply's, which is at the same place. The device adds the payload.
		b.buffer().IfChecksumIsLate(func() { b.Set(field, bpf.Xor(b.complement(pseudo), 0xffff)) })
		write(b, payload6At+udpChecksumAt, field)
	})
}

// sumFrom is sumOf for the packet's bytes from an offset on, which must be no more than mostPayload6.
func (b builder) sumFrom(at bpf.Value) *uint64 {
	sum := b.Let(0)
	b.Block(func(func()) {
		length := b.Let(&b.skb.Len)
		b.change(asm.FnSkbChangeTail, bpf.Add(at, mostPayload6), 0) // which adds zeros
		part := bpf.Var[[64]byte](b.Program)
		for done := 0; done < mostPayload6; done += len(part) {
			load(b, bpf.Add(at, done), part)
			b.Set(sum, bpf.Add(sumOf(b, part), sum))
		}
		b.change(asm.FnSkbChangeTail, length, 0)
	})
	return sum
}
