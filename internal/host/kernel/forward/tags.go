package forward

import (
	"github.com/cilium/ebpf/asm"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A host that is cut off has old prefixes, and a kernel with no agent cannot be told the new ones. So a prefix's packet
// for such a host says which VM its sender chose, by a tag: a hash of that VM's own address.
//
// The tag travels as the outer source port, which a receiver of the previous release ignores. The tunnel's device picks that port
// by the packet's hash, so the sender sets the hash. The nftables filter then clears the port's top bit, which no other packet's lacks.
// The receiver's filter puts the port in the packet's priority, ahead of the sender's set of groups.

// The tunnel picks the outer source port of each flow from this range, so that the underlay can spread flows over its paths.
const FirstSourcePort, LastSourcePort = 49152, 65535

// Every tag has TagBits under TagMask in its first byte.
const TagMask, TagBits = 0xc0, 0x40

// TaggedMark tells the filter that a packet which enters the tunnel has a tag for its hash.
const TaggedMark = 0x60000000

// A Tag is an even port from 16384 to 32766. The next port stands for the same tag.
type Tag uint32

// TagKey names the VM of this host that has a tag.
type TagKey struct {
	Bits   uint32
	Tenant route.TenantID
	Tag    Tag
}

const (
	// tagFactor is 2³² divided by the golden ratio, so thousands of addresses in a row all have different tags.
	tagFactor = 0x9e3779b9
	// A tag has the top 13 bits of the packet's hash.
	tagShift = 19
	// tagFiller has the other bits. Linux's udp_flow_src_port scales a hash to 16,383 ports or, in later kernels, to 16,384.
	// With these bits, that changes only the port's lowest.
	tagFiller = 0x70000
)

// KeyOfTag returns the key of a VM's tag.
func KeyOfTag(vm VM) TagKey {
	hash := uint32(numberOf(vm.Addr[:])) * tagFactor
	return TagKey{64, vm.Tenant, Tag(TagBits<<8 | hash>>tagShift<<1)}
}

// tagIfCutOff marks a packet from a port, if the member that was chosen for it is on a host that is cut off.
func (b builder) tagIfCutOff(group *mirror.Group, member *Addr) {
	b.Block(func(func()) {
		key := bpf.Constant(b.Program, KeyOfSender(mirror.Sender{Host: mirror.AnyCutOffHost}))
		bpf.Copy(b.Program, &key.Sender.Group, group)
		bpf.Copy(b.Program, (*Addr)(&key.Sender.VM), member)
		_, isCutOff := b.maps.Senders.Find(b.Program, key)
		b.If(isCutOff, func() {
			b.Call(asm.FnSetHash, bpf.AddressOf(b.skb), bpf.Or(bpf.And(bpf.Mul(member, tagFactor), 1<<32-1<<tagShift), tagFiller))
			b.Set(&b.skb.Mark, TaggedMark)
		})
	})
}

// readTag returns the tag of a packet from the tunnel, or zero. It leaves the priority as readSender expects it.
func (b builder) readTag() *Tag {
	tag := bpf.Var[Tag](b.Program)
	b.If(bpf.Ne(&b.skb.Priority, 0), func() {
		word := bpf.Var[bpf.Net32](b.Program)
		bpf.CopyBytes(b.Program, word, &b.skb.Priority)
		b.If(bpf.Eq(bpf.And(&word[0], TagMask), TagBits), func() {
			b.Set(tag, bpf.And(bpf.ShiftRight(word, 16), 0xfffe))
			b.Set(word, bpf.Or(bpf.ShiftLeft(bpf.And(word, 0xffff), 8), GPEFlags<<24))
			bpf.CopyBytes(b.Program, &b.skb.Priority, word)
		})
	})
	return tag
}

// ifTagged runs then if a packet from the tunnel has the tag of a VM of this host, once it has put that VM's address in member.
func (b builder) ifTagged(tenant *route.TenantID, member *Addr, then func()) {
	b.If(bpf.Ne(b.tag, 0), func() {
		key := bpf.Constant(b.Program, KeyOfTag(VM{}))
		b.Set(&key.Tenant, tenant)
		b.Set(&key.Tag, b.tag)
		vm, found := b.maps.Tags.Find(b.Program, key)
		b.If(found, func() {
			bpf.Copy(b.Program, member, vm)
			then()
		})
	})
}
