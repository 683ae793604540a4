package forward

import (
	"encoding/binary"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// tunnelKey is struct bpf_tunnel_key, whose addresses are in the host's order.
type tunnelKey struct {
	Tenant   route.TenantID
	Remote   uint32
	_        [12]byte
	TOS, TTL uint8
	_        [6]byte
	Local    uint32
	_        [12]byte
}

type ethernet struct {
	Dst, Src route.MAC
	Type     bpf.Net16
}

// icmp is the header of an ICMP message of either family.
type icmp struct {
	Type, Code uint8
	Checksum   uint16
	Value      bpf.Net32 // an MTU, or flags
}

const ethernetSize, udpSize = 14, 8

// Where each header has its checksum.
const icmpChecksumAt, udpChecksumAt, tcpChecksumAt = 2, 6, 16

// A datagram is the packet that is being forwarded, of either family.
type datagram struct {
	packet.IP
	at       int // IP.At
	src, dst address
}

// An address is one of a tenant's, of either family. The maps know a VM by its IPv4 address.
type address struct {
	// vm is an IPv4 address itself. For an IPv6 one it is the IPv4 address of the VM that would have it: zero if
	// it lies outside the tenant's /64, and the broadcast address, which no route has, if it is inside and can be no VM's.
	vm *Addr
	v6 *packet.Addr6 // nil for IPv4
}

// numberOf returns the first 32 bits of an address.
func numberOf(addr []byte) int { return int(binary.BigEndian.Uint32(addr)) }

// Addresses from firstGroup on are multicast, reserved, or the broadcast address.
const firstGroup, broadcast = 224 << 24, 1<<32 - 1

// What a program at tcx returns, if it does not redirect.
const (
	toFilters = -1 // TCX_NEXT: on to the device's tc filters, and then to the host
	toHost    = 0  // TCX_PASS
	dropped   = 2  // TCX_DROP
)

// notSent is what sending a copy of a packet returns if that was dropped: NET_XMIT_DROP.
const notSent = 1

// A builder writes the program.
type builder struct {
	*bpf.Program
	maps     *Maps
	skb      *packet.SKB
	settings *Settings
	firewall firewall.Functions
	inspect  bpf.Function[route.Groups]    // see inspectChecksum
	tooBig   bpf.Function[uint64]          // see makeTooBig
	fragment bpf.Function[fragmentRequest] // see sendFragments
	hash     bpf.Function[slotQuestion]    // see findSlot
	tag      *Tag                          // of a packet from the tunnel; see readTag
	counters *Counters                     // where a drop is counted: the port's, once that is known, and otherwise the host's
}

// newBuilder takes nil for a program that reads no map and counts nothing.
func newBuilder(maps *Maps) builder {
	p := bpf.New()
	b := builder{Program: p, maps: maps, skb: bpf.Context[packet.SKB](p)}
	if maps != nil {
		b.settings = maps.Settings.Only(p)
		b.counters = maps.Host.Only(p)
	}
	return b
}

// newFunction builds a function of the program. If that drops a packet it counts it for the host, and returns dropped.
func newFunction[T any](maps *Maps, name string, body func(b builder, arg *T)) bpf.Function[T] {
	return bpf.NewFunction(name, func(p *bpf.Program, arg *T) {
		body(builder{Program: p, maps: maps, skb: bpf.Context[packet.SKB](p), settings: maps.Settings.Only(p), counters: maps.Host.Only(p)}, arg)
	})
}

// eitherFamily runs do with the packet at an offset, whose IP header has been checked.
func (b builder) eitherFamily(at bpf.Value, do func(packet.IP)) {
	is4 := bpf.Eq(&b.skb.Protocol, packet.InNetworkOrder(unix.ETH_P_IP))
	b.Block(func(done func()) {
		b.If(is4, func() {
			ip := packet.IP{Buffer: b.buffer(), At: at, V4: bpf.Var[packet.IPv4](b.Program)}
			load(b, ip.At, ip.V4)
			do(ip)
			done()
		})
		ip := packet.IP{Buffer: b.buffer(), At: at, V6: bpf.Var[packet.IPv6](b.Program)}
		load(b, ip.At, ip.V6)
		do(ip)
	})
}

func (b builder) buffer() packet.Buffer { return packet.Buffer{Program: b.Program, SKB: b.skb} }

func (b builder) countDrop(why Reason) {
	if b.counters != nil {
		b.Increment(&b.counters.Drops[why])
	}
}

func (b builder) drop(why Reason) {
	b.countDrop(why)
	b.Return(dropped)
}

func (b builder) dropIf(c bpf.Cond, why Reason) { b.If(c, func() { b.drop(why) }) }

// findWhole looks a number up in a trie.
func findWhole[K ~int32 | ~uint32 | Addr, V any](b builder, trie bpf.Map[Whole[K], V], n *K) (*V, bpf.Cond) {
	key := bpf.Unset[Whole[K]](b.Program)
	b.Set(&key.Bits, 32)
	b.Set(&key.Key, n)
	return trie.Find(b.Program, key)
}

// read copies bytes of the packet. To point into it instead would take CAP_PERFMON.
func read[T any](b builder, at bpf.Value) *T {
	v := bpf.Var[T](b.Program)
	b.dropIf(load(b, at, v), Malformed)
	return v
}

// load is packet.Load.
func load[T any](b builder, at bpf.Value, v *T) (tooShort bpf.Cond) {
	return packet.Load(b.buffer(), at, v)
}

func write[T any](b builder, at bpf.Value, v *T) {
	b.change(asm.FnSkbStoreBytes, at, bpf.AddressOf(v), bpf.SizeOf(v), 0)
}

// change calls a helper that changes the packet.
func (b builder) change(helper asm.BuiltinFunc, args ...bpf.Value) {
	b.dropIf(bpf.Ne(b.Call(helper, append([]bpf.Value{bpf.AddressOf(b.skb)}, args...)...), 0), NoMemory)
}

// readIPv4 drops a packet whose header is not one that can be forwarded (RFC 1812 §5.2.2).
func (b builder) readIPv4(at int) datagram {
	header := read[packet.IPv4](b, at)
	ip := datagram{packet.IP{Buffer: b.buffer(), At: at, V4: header}, at, address{vm: &header.Src}, address{vm: &header.Dst}}
	b.dropIf(bpf.Any(ip.HasOddVersion(), bpf.Below(&header.Length, packet.IPv4Size), bpf.Above(bpf.Add(&header.Length, at), &b.skb.Len)), Malformed)
	b.dropIf(bpf.Ne(checksum(b, header), 0), Malformed)
	return ip
}

// writeIPv4 gives a packet that the program has made its IP header.
func (b builder) writeIPv4(at, protocol int, from, to bpf.Value) {
	header := bpf.Var[packet.IPv4](b.Program)
	b.Set(&header.VersionAndSize, packet.PlainIPv4)
	b.Set(&header.Length, bpf.Add(&b.skb.Len, -at))
	b.Set(&header.TTL, 64)
	b.Set(&header.Protocol, protocol)
	b.Set(&header.Src, from)
	b.Set(&header.Dst, to)
	b.Set((*[2]byte)(&header.Checksum), checksum(b, header))
	write(b, at, header)
}

// checksum is that of RFC 1071, in network order already.
func checksum[T any](b builder, of *T) bpf.Value { return b.complement(sumOf(b, of)) }

// sumOf adds up bytes for a checksum. Such sums may be added to each other. The result is valid until the next call.
func sumOf[T any](b builder, of *T) bpf.Value {
	return b.Call(asm.FnCsumDiff, 0, 0, bpf.AddressOf(of), bpf.SizeOf(of), 0)
}

// complement turns a sum into a checksum.
func (b builder) complement(sum bpf.Value) bpf.Value {
	fold := func(n bpf.Value) bpf.Value { return bpf.Add(bpf.And(n, 0xffff), bpf.ShiftRight(n, 16)) }
	n := b.Let(fold(fold(sum)))
	return bpf.Xor(fold(n), 0xffff)
}

// countHop lowers the hop limit or the TTL. It mends IPv4's checksum as RFC 1624 does.
func (b builder) countHop(ip datagram) {
	lower := func(hops *uint8) {
		b.dropIf(bpf.Below(hops, 2), Expired)
		b.Set(hops, bpf.Add(hops, -1))
	}
	if ip.Is6() {
		lower(&ip.V6.HopLimit)
		write(b, ip.at, ip.V6)
		return
	}
	lower(&ip.V4.TTL)
	sum := &ip.V4.Checksum
	b.Set(sum, bpf.Add(bpf.Add(sum, 0x100), bpf.ShiftRight(bpf.Add(sum, 0x101), 16)))
	write(b, ip.at, ip.V4)
}
