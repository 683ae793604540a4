package forward

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file hashes a packet's flow to one of a prefix's slots. Hosts of different releases must agree on a flow's slot, so the hash never changes.
//
// A flow is two addresses and two ports, in either order. An ICMP error belongs to the flow that it quotes.
// Only the addresses count for protocols other than TCP, UDP and SCTP, and for UDP's fragments, as later ones have no ports.
// So it is for GTP: a tunnel's packets may come from any port and are often fragments, and must reach the VM that has its session.
//
// A fragment of TCP or SCTP must reach the VM that has its connection. So the first goes by its ports, and the host remembers its slot for the later ones.

// ports begin the header of TCP, UDP and SCTP.
type ports struct{ Src, Dst bpf.Net16 }

// The ports of GTP's control plane and user plane (3GPP TS 29.274 and 29.281).
const gtpControlPort, gtpUserPort = 2123, 2152

// A FirstFragment has, from its high bits down: 32 of a hash of a datagram's tenant, addresses, protocol and identification, 24 of the time, and its slot.
// It is one word, so a packet that reads it while it is overwritten gets its own datagram's slot or none.
type FirstFragment = uint64

// firstFragments is how many a host remembers. Each is needed only until the next fragments have passed.
const firstFragments = 1 << 16

// A slotQuestion is the argument of findSlot.
type slotQuestion struct {
	tenant route.TenantID
	at     uint8 // of the IP header

	slot        uint8
	hasTwoSlots uint8 // 1 if the packet is an error that must also go to the slot of its addresses
}

// byAddresses is the flow label of the copy of such an error, or rather its last 16 bits.
const byAddresses = 0xadd5

// setSlot finds a packet's slot.
//
// An IPv6 error about a first fragment of UDP has two: the VM that sent the fragment got its request either whole,
// and so by the ports, or in fragments. That VM must learn the path's MTU, so a copy of the error enters the port again, for the other slot.
func (b builder) setSlot(slot *uint64, tenant *route.TenantID, ip datagram, came Way) {
	b.Block(func(func()) {
		q := bpf.Var[slotQuestion](b.Program)
		b.Set(&q.tenant, tenant)
		b.Set(&q.at, ip.at)
		b.hash.Call(b.Program, q)
		b.Set(slot, &q.slot)
		if came == FromPort && ip.Is6() {
			b.If(bpf.Ne(&q.hasTwoSlots, 0), func() {
				const labelAt = ethernetSize + 2
				write(b, 0, b.gatewayMAC()) // which has been spoilt
				write(b, labelAt, bpf.Constant(b.Program, bpf.Net16{byAddresses >> 8, byAddresses & 0xff}))
				b.Call(asm.FnCloneRedirect, bpf.AddressOf(b.skb), &b.skb.Device, unix.BPF_F_INGRESS)
				write(b, labelAt, &ip.V6.Label)
			})
		}
	})
}

// findSlot is the body of a function that answers the question.
func (b builder) findSlot(q *slotQuestion) {
	b.eitherFamily(&q.at, func(ip packet.IP) {
		t := ip.Transport()
		ip.IfICMPError(t, func(quoted packet.IP) {
			t := quoted.Transport()
			ends := b.portsOf(t)
			if ip.Is6() {
				b.If(bpf.All(t.IsFragment, bpf.Eq(t.Protocol, unix.IPPROTO_UDP), ends.areSet()), func() {
					b.Set(&q.hasTwoSlots, 1)
					b.If(bpf.Eq(&ip.V6.Label, byAddresses), func() {
						b.Set(&q.hasTwoSlots, 0)
						b.clear(ends)
					})
				})
			} else { // where routers cut fragments up, and send no error
				b.clearOfUDPFragment(ends, t)
			}
			b.Set(&q.slot, slotOfHash(b.hashFlow(quoted, ends)))
			b.Return(0)
		})
		ends := b.portsOf(t)
		b.clearOfUDPFragment(ends, t)
		b.Block(func(func()) { b.Set(&q.slot, slotOfHash(b.hashFlow(ip, ends))) })
		b.If(bpf.All(t.IsFragment, bpf.Not(t.Unreadable), bpf.In(t.Protocol, unix.IPPROTO_TCP, unix.IPPROTO_SCTP)), func() {
			b.clear(ends)
			b.followFirstFragment(q, t, b.hashFlow(ip, ends))
		})
	})
	b.Return(0)
}

// followFirstFragment remembers a first fragment's slot, and gives it to a later one. One that overtakes its first keeps the slot of its addresses.
func (b builder) followFirstFragment(q *slotQuestion, t packet.Transport, addresses bpf.Value) {
	const slotMask, timeShift, timeMask = 0xff, 8, 1<<24 - 1
	const reassemblySeconds = 60 // RFC 8200 §4.5. After that, the identification may be another datagram's.
	own := b.mix(bpf.Xor(b.mix(bpf.Or(bpf.ShiftLeft(bpf.Or(bpf.ShiftLeft(&q.tenant, 8), t.Protocol), 32), t.FragmentID)), addresses))
	index := bpf.Var[uint32](b.Program)
	b.Set(index, bpf.And(bpf.ShiftRight(own, 48), firstFragments-1))
	seconds := bpf.And(bpf.ShiftRight(b.Call(asm.FnKtimeGetCoarseNs), 30), timeMask)
	b.Set(own, bpf.Or(bpf.ShiftLeft(seconds, timeShift), bpf.ShiftLeft(bpf.ShiftRight(own, 16), 32)))
	entry, exists := b.maps.Fragments.Find(b.Program, index)
	b.If(exists, func() {
		b.If(bpf.Not(t.IsLaterFragment), func() { b.Set(entry, bpf.Or(own, &q.slot)) })
		first := b.Let(entry)
		age := bpf.And(bpf.Add(bpf.ShiftRight(own, timeShift), bpf.Mul(bpf.ShiftRight(first, timeShift), -1)), timeMask)
		isKnown := bpf.All(bpf.Eq(bpf.ShiftRight(bpf.Xor(first, own), 32), 0), bpf.Below(age, reassemblySeconds))
		b.If(bpf.All(t.IsLaterFragment, isKnown), func() { b.Set(&q.slot, bpf.And(first, slotMask)) })
	})
}

// portsOf returns zeros for a packet that has no ports, or is GTP.
func (b builder) portsOf(t packet.Transport) *ports {
	ends := bpf.Var[ports](b.Program)
	load(b, t.At, ends)
	hasPorts := bpf.All(bpf.Not(t.Unreadable), bpf.Not(t.IsLaterFragment), bpf.In(t.Protocol, unix.IPPROTO_TCP, unix.IPPROTO_UDP, unix.IPPROTO_SCTP))
	isGTP := bpf.All(bpf.Eq(t.Protocol, unix.IPPROTO_UDP),
		bpf.Any(bpf.In(&ends.Src, gtpControlPort, gtpUserPort), bpf.In(&ends.Dst, gtpControlPort, gtpUserPort)))
	b.If(bpf.Any(bpf.Not(hasPorts), isGTP), func() { b.clear(ends) })
	return ends
}

func (p *ports) areSet() bpf.Cond { return bpf.Any(bpf.Ne(&p.Src, 0), bpf.Ne(&p.Dst, 0)) }

func (b builder) clear(ends *ports) {
	b.Set(&ends.Src, 0)
	b.Set(&ends.Dst, 0)
}

func (b builder) clearOfUDPFragment(ends *ports, t packet.Transport) {
	b.If(bpf.All(t.IsFragment, bpf.Eq(t.Protocol, unix.IPPROTO_UDP)), func() { b.clear(ends) })
}

// hashFlow returns a hash that lasts until the end of the Block.
func (b builder) hashFlow(ip packet.IP, ends *ports) bpf.Value {
	hash := b.Let(0)
	add := func(port *bpf.Net16, addr func() bpf.Value) {
		b.Block(func(func()) { b.Set(hash, bpf.Add(b.mix(bpf.Add(bpf.ShiftLeft(addr(), 16), port)), hash)) })
	}
	if ip.Is6() {
		add(&ends.Src, func() bpf.Value { return b.shorten(&ip.V6.Src) })
		add(&ends.Dst, func() bpf.Value { return b.shorten(&ip.V6.Dst) })
	} else {
		add(&ends.Src, func() bpf.Value { return &ip.V4.Src })
		add(&ends.Dst, func() bpf.Value { return &ip.V4.Dst })
	}
	return hash
}

func slotOfHash(hash bpf.Value) bpf.Value {
	return bpf.ShiftRight(bpf.Mul(bpf.ShiftRight(hash, 48), route.Slots), 16)
}

// shorten hashes an IPv6 address to 48 bits.
func (b builder) shorten(addr *packet.Addr6) bpf.Value {
	half := func(i int) bpf.Value { return bpf.Add(bpf.ShiftLeft(packet.Word(addr, i), 32), packet.Word(addr, i+1)) }
	return bpf.ShiftRight(b.mix(bpf.Add(half(2), b.mix(half(0)))), 16)
}

func (b builder) mix(v bpf.Value) *uint64 {
	const golden = -0x61c8864680b583eb // 2⁶⁴ divided by the golden ratio, as a signed number
	n := b.Let(bpf.Mul(v, golden))
	b.Set(n, bpf.Mul(bpf.Xor(n, bpf.ShiftRight(n, 32)), golden))
	return n
}
