package packet

import (
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
)

// IPv4 is the header of RFC 791, with no options.
type IPv4 struct {
	VersionAndSize, TOS  uint8
	Length, ID, Fragment bpf.Net16
	TTL, Protocol        uint8
	Checksum             bpf.Net16
	Src, Dst             bpf.Net32
}

// IPv6 is the fixed header of RFC 8200.
type IPv6 struct {
	VersionAndClass bpf.Net16 // and the first four bits of the flow label
	Label           bpf.Net16 // the rest of that
	Length          bpf.Net16 // of what follows this header
	Next, HopLimit  uint8
	Src, Dst        Addr6
}

// Addr6 is an IPv6 address.
type Addr6 = [16]byte

// Word returns one of the four numbers of 32 bits in an address.
func Word(a *Addr6, i int) *bpf.Net32 { return (*bpf.Net32)(a[4*i:]) }

// The sizes of the headers.
const IPv4Size, IPv6Size = 20, 40

// PlainIPv4 is IPv4.VersionAndSize of a header with no options.
const PlainIPv4 = 0x45

// The parts of IPv4.Fragment.
const DontFragment, MoreFragments, fragmentOffset = 0x4000, 0x2000, 0x1fff

// An IP is a packet, or one that an ICMP error quotes, with a copy of its header. Exactly one of V4 and V6 is set.
type IP struct {
	Buffer
	At bpf.Value // where the header begins in the buffer
	V4 *IPv4
	V6 *IPv6
}

// Is6 reports whether the packet is IPv6.
func (ip IP) Is6() bool { return ip.V6 != nil }

// Pick returns the value for the packet's family.
func Pick[T any](ip IP, for4, for6 T) T {
	if ip.Is6() {
		return for6
	}
	return for4
}

// EtherType returns the type of a frame that holds the packet.
func (ip IP) EtherType() int { return Pick(ip, unix.ETH_P_IP, unix.ETH_P_IPV6) }

// ICMP returns the protocol number of the family's ICMP.
func (ip IP) ICMP() int { return Pick(ip, unix.IPPROTO_ICMP, unix.IPPROTO_ICMPV6) }

// EchoTypes returns the ICMP types of the family's ping.
func (ip IP) EchoTypes() (request, reply int) { return Pick(ip, 8, 128), Pick(ip, 0, 129) }

// TrafficClass returns the DSCP and the ECN bits.
func (ip IP) TrafficClass() bpf.Value {
	if ip.Is6() {
		return bpf.And(bpf.ShiftRight(&ip.V6.VersionAndClass, 4), 0xff)
	}
	return &ip.V4.TOS
}

// HasOddVersion holds if the header is not of the packet's family, or has IPv4 options.
func (ip IP) HasOddVersion() bpf.Cond {
	if ip.Is6() {
		return bpf.Ne(bpf.ShiftRight(&ip.V6.VersionAndClass, 12), 6)
	}
	return bpf.Ne(&ip.V4.VersionAndSize, PlainIPv4)
}

// CopyAddresses sets every byte of src and dst. An IPv4 address becomes ::ffff:a.b.c.d, which no IPv6 packet that is forwarded has.
func (ip IP) CopyAddresses(src, dst *Addr6) {
	if ip.Is6() {
		bpf.Copy(ip.Program, src, &ip.V6.Src)
		bpf.Copy(ip.Program, dst, &ip.V6.Dst)
		return
	}
	mapped := func(to *Addr6, from *bpf.Net32) {
		ip.Set((*[8]byte)(to[:]), 0)
		ip.Set(Word(to, 2), 0xffff)
		bpf.Copy(ip.Program, Word(to, 3), from)
	}
	mapped(src, &ip.V4.Src)
	mapped(dst, &ip.V4.Dst)
}
