package forward

import (
	"net/netip"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file routes addresses outside a tenant's CIDR, and says who may send from them. See mirror.Group.

// PrefixKey names a prefix. Each family has a map of its own.
type PrefixKey[A Addr | packet.Addr6] struct {
	Bits   uint32
	Tenant route.TenantID
	Addr   A
}

// The keys of the two families.
type (
	PrefixKey4 = PrefixKey[Addr]
	PrefixKey6 = PrefixKey[packet.Addr6]
)

// KeyOfPrefix returns the key of a prefix, which must be of the key's family.
func KeyOfPrefix[A Addr | packet.Addr6](name mirror.PrefixName) PrefixKey[A] {
	return PrefixKey[A]{32 + uint32(name.CIDR.Bits()), name.Tenant, A(name.CIDR.Addr().AsSlice())}
}

// Name undoes KeyOfPrefix. It reports false for a key that no prefix has.
func (k PrefixKey[A]) Name() (mirror.PrefixName, bool) {
	bytes := make([]byte, len(k.Addr))
	for i := range bytes {
		bytes[i] = k.Addr[i]
	}
	addr, _ := netip.AddrFromSlice(bytes)
	cidr := netip.PrefixFrom(addr, int(k.Bits)-32)
	return mirror.PrefixName{Tenant: k.Tenant, CIDR: cidr}, cidr.IsValid() && cidr == cidr.Masked() && k.Tenant != 0 && k.Tenant <= route.MaxTenant
}

// Target is a mirror.Target. Its group is always of the prefix's own tenant.
type Target struct {
	Digest [8]byte
	First  Addr   // of the tenant's CIDR
	Size   uint32 // likewise
}

// TargetOf converts a mirror.Target.
func TargetOf(t mirror.Target) Target {
	cidr := LayoutOf(mirror.Layout{CIDR: t.Except, ShareBits: uint8(32 - t.Except.Bits())})
	return Target{t.Group.Digest, cidr.First, cidr.Size}
}

// Target undoes TargetOf. A value that TargetOf never returns has no valid Except.
func (t Target) Target(tenant route.TenantID) mirror.Target {
	target := mirror.Target{Group: mirror.Group{Tenant: tenant, Digest: t.Digest}}
	if layout, ok := (Layout{First: t.First, Size: t.Size}).Layout(); ok {
		target.Except = layout.CIDR
	}
	return target
}

// GroupKey names a group.
type GroupKey struct {
	Bits  uint32
	Group mirror.Group
}

// SenderKey names a mirror.Sender.
type SenderKey struct {
	Bits   uint32
	Sender mirror.Sender
}

const groupBits, senderBits = 96, 160

// KeyOfGroup returns the key of a group.
func KeyOfGroup(g mirror.Group) GroupKey { return GroupKey{groupBits, g} }

// KeyOfSender returns the key of a sender.
func KeyOfSender(s mirror.Sender) SenderKey { return SenderKey{senderBits, s} }

// tries is how often a prefix is looked up before its packet is dropped. Between one lookup
// and the next, the agent may have led the prefix to a new group and deleted the old one.
const tries = 2

// ifPrefix runs then if a prefix counts for an address, once it has put the name of the prefix's group in group; see fib.Table.Match.
func (b builder) ifPrefix(tenant *route.TenantID, addr address, group *mirror.Group, then func()) {
	b.Block(func(none func()) {
		start := addr.vm
		if addr.v6 != nil {
			start = packet.Word(addr.v6, 0)
		}
		for _, block := range route.Unroutable {
			if first := block.CIDR.Addr(); first.Is6() == (addr.v6 != nil) {
				b.If(bpf.Below(bpf.Xor(start, numberOf(first.AsSlice())), 1<<(32-block.CIDR.Bits())), none)
			}
		}
		target := b.findPrefix(tenant, addr, none)
		b.Set(&group.Tenant, tenant)
		bpf.Copy(b.Program, &group.Digest, &target.Digest)
		then()
	})
}

// findPrefix runs none if an address has no match, or lies in the tenant's own CIDR.
func (b builder) findPrefix(tenant *route.TenantID, addr address, none func()) *Target {
	if addr.v6 != nil {
		b.If(bpf.Ne(addr.vm, 0), none)
		key := bpf.Constant(b.Program, PrefixKey6{Bits: 32 + 128})
		b.Set(&key.Tenant, tenant)
		bpf.Copy(b.Program, &key.Addr, addr.v6)
		target, found := b.maps.Prefixes6.Find(b.Program, key)
		b.If(bpf.Not(found), none)
		return target
	}
	key := bpf.Constant(b.Program, PrefixKey4{Bits: 32 + 32})
	b.Set(&key.Tenant, tenant)
	bpf.Copy(b.Program, &key.Addr, addr.vm)
	target, found := b.maps.Prefixes.Find(b.Program, key)
	b.If(bpf.Any(bpf.Not(found), bpf.Below(bpf.Xor(addr.vm, &target.First), &target.Size)), none)
	return target
}

// ifMaySend runs then if a VM, or else a host, may send from an address because of a prefix.
func (b builder) ifMaySend(tenant *route.TenantID, source address, vm *Addr, host *uint32, then func()) {
	b.Block(func(func()) {
		key := bpf.Constant(b.Program, KeyOfSender(mirror.Sender{}))
		if vm != nil {
			bpf.Copy(b.Program, (*Addr)(&key.Sender.VM), vm)
		} else {
			b.Set(&key.Sender.Host, host)
		}
		for range tries {
			b.ifPrefix(tenant, source, &key.Sender.Group, func() {
				_, listed := b.maps.Senders.Find(b.Program, key)
				b.If(listed, then)
			})
		}
	})
}

// A Way is how a packet has come to a host. A slot can lead to another VM for each; see fib.Choice.
type Way uint8

const (
	FromPort Way = iota
	FromTunnel
)

// DryRunID returns the IPv4 identification, or IPv6 flow label, by which a dry run names its slot, and the way that it is taken to have come.
func DryRunID(slot route.Slot, way Way) uint16 { return uint16(way)<<8 | uint16(slot) }

func (ip datagram) dryRunID() *bpf.Net16 {
	if ip.Is6() {
		return &ip.V6.Label
	}
	return &ip.V4.ID
}

// ifMember runs then if a packet is for a prefix, once it has put the chosen VM's own address in member.
// If the prefix has nobody left the packet is dropped: by a shorter prefix it could circle between a gateway and its router.
func (b builder) ifMember(tenant *route.TenantID, ip datagram, came Way, member *Addr, then func()) {
	b.Block(func(noPrefix func()) {
		b.Block(func(chosen func()) {
			if came == FromTunnel {
				b.ifTagged(tenant, member, chosen)
			}
			b.chooseMember(tenant, ip, came, member, noPrefix)
		})
		b.dropIf(bpf.Eq(member, 0), NoMember)
		then()
	})
}

func (b builder) chooseMember(tenant *route.TenantID, ip datagram, came Way, member *Addr, noPrefix func()) {
	key := bpf.Constant(b.Program, KeyOfGroup(mirror.Group{}))
	slot, way := b.Let(0), b.Let(int(came))
	b.setSlot(slot, tenant, ip, came)
	if came == FromTunnel {
		b.If(bpf.Eq(&b.skb.Mark, DryRunMark), func() {
			b.Set(slot, bpf.And(ip.dryRunID(), 0xff))
			b.Set(way, bpf.ShiftRight(ip.dryRunID(), 8))
		})
	}
	b.Block(func(chosen func()) {
		for range tries {
			b.Block(func(again func()) {
				b.ifPrefix(tenant, ip.dst, &key.Group, func() {
					slots, found := b.maps.Groups.Find(b.Program, key)
					b.If(bpf.Not(found), again)
					choice := bpf.Element(b.Program, slots[:], slot, func() { b.drop(Malformed) })
					bpf.Copy(b.Program, member, (*Addr)(&choice.Sent))
					b.If(bpf.Eq(way, int(FromTunnel)), func() { bpf.Copy(b.Program, member, (*Addr)(&choice.Received)) })
					chosen()
				})
				noPrefix()
			})
		}
		b.drop(NoMember)
	})
	if came == FromPort {
		b.tagIfCutOff(&key.Group, member)
	}
}
