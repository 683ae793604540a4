package packet

import (
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
)

// Transport says what follows a packet's IP header and its extension headers. It lasts until the end of its Block.
type Transport struct {
	At       bpf.Value // where it begins in the buffer, which may end before the transport's header does
	Protocol bpf.Value // of a later IPv6 fragment, only what its fragment header says comes next

	IsFragment      bpf.Cond  // the first or a later one
	IsLaterFragment bpf.Cond  // there is no header at At
	FragmentID      bpf.Value // only of a fragment
	FragmentOffset  bpf.Value // in bytes

	// Unreadable says that the other fields mean nothing: the headers are odd, cut short, or too many.
	Unreadable bpf.Cond
}

// mostExtensions is how many extension headers are passed over. RFC 8200 §4.1 has no use for more than five of these kinds.
const mostExtensions = 5

// extension is the start of an extension header.
type extension struct {
	Next, Size uint8     // in units of 8 bytes, less one; a fragment header has none
	Fragment   bpf.Net16 // this and ID are only a fragment header's
	ID         bpf.Net32
}

// Transport finds the transport's header. For IPv4 that takes no instruction. AH and ESP count as transports in both families.
func (ip IP) Transport() Transport {
	if ip.Is6() {
		return ip.passExtensions()
	}
	return Transport{
		At: bpf.Add(ip.At, IPv4Size), Protocol: &ip.V4.Protocol, FragmentID: &ip.V4.ID, Unreadable: ip.HasOddVersion(),
		IsFragment:      bpf.Ne(bpf.And(&ip.V4.Fragment, MoreFragments|fragmentOffset), 0),
		IsLaterFragment: bpf.Ne(bpf.And(&ip.V4.Fragment, fragmentOffset), 0),
		FragmentOffset:  bpf.Mul(bpf.And(&ip.V4.Fragment, fragmentOffset), 8),
	}
}

func (ip IP) passExtensions() Transport {
	const more, offset = 0x0001, 0xfff8 // the parts of extension.Fragment
	found := bpf.Var[struct {
		at, id             uint32
		fragment           uint16
		protocol, readable uint8
	}](ip.Program)
	t := Transport{
		At: &found.at, Protocol: &found.protocol, FragmentID: &found.id, Unreadable: bpf.Eq(&found.readable, 0),
		IsFragment:      bpf.Ne(&found.fragment, 0),
		IsLaterFragment: bpf.Ne(bpf.And(&found.fragment, offset), 0),
		FragmentOffset:  bpf.And(&found.fragment, offset),
	}
	isExtension := bpf.In(t.Protocol, unix.IPPROTO_HOPOPTS, unix.IPPROTO_ROUTING, unix.IPPROTO_FRAGMENT, unix.IPPROTO_DSTOPTS)
	ip.Set(&found.at, bpf.Add(ip.At, IPv6Size))
	ip.Set(&found.protocol, &ip.V6.Next)
	ip.Block(func(giveUp func()) {
		ip.If(ip.HasOddVersion(), giveUp)
		ip.Block(func(done func()) {
			ip.If(bpf.Not(isExtension), done)
			header := bpf.Var[extension](ip.Program)
			for range mostExtensions {
				ip.If(Load(ip.Buffer, t.At, header), giveUp)
				ip.If(bpf.Eq(t.Protocol, unix.IPPROTO_FRAGMENT), func() {
					ip.If(t.IsFragment, giveUp) // a fragment within a fragment
					ip.Set(&found.fragment, bpf.And(&header.Fragment, more|offset))
					ip.Set(&found.id, &header.ID)
					ip.Set(&header.Size, 0)
				})
				ip.Set(&found.at, bpf.Add(bpf.Mul(bpf.Add(&header.Size, 1), 8), t.At))
				ip.Set(&found.protocol, &header.Next)
				ip.If(bpf.Any(t.IsLaterFragment, bpf.Not(isExtension)), done)
			}
			giveUp()
		})
		ip.Set(&found.readable, 1)
	})
	return t
}

// IfICMPError runs then with the packet that an ICMP error quotes, unless the error is a fragment.
// If the quoted header is cut short it is all zeros, and so its Transport is Unreadable.
func (ip IP) IfICMPError(t Transport, then func(quoted IP)) {
	const icmpSize = 8
	errors := Pick(ip, []int{3, 11, 12}, []int{1, 2, 3, 4}) // unreachable, too big, time exceeded, parameter problem
	ip.If(bpf.All(bpf.Eq(t.Protocol, ip.ICMP()), bpf.Not(t.IsFragment), bpf.Not(t.Unreadable)), func() {
		kind := bpf.Var[uint8](ip.Program)
		Load(ip.Buffer, t.At, kind)
		ip.If(bpf.In(kind, errors...), func() {
			quoted := IP{Buffer: ip.Buffer, At: bpf.Add(t.At, icmpSize)}
			if ip.Is6() {
				quoted.V6 = bpf.Var[IPv6](ip.Program)
				Load(ip.Buffer, quoted.At, quoted.V6)
			} else {
				quoted.V4 = bpf.Var[IPv4](ip.Program)
				Load(ip.Buffer, quoted.At, quoted.V4)
			}
			then(quoted)
		})
	})
}
