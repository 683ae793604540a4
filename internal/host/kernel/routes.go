package kernel

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// firstTable is round in decimal, so that an operator can see whose a table is.
const firstTable = 100_000_000

func tableOf(tenant route.TenantID) uint32 { return firstTable + uint32(tenant) }

func tenantOf(table uint32) (route.TenantID, bool) {
	return route.TenantID(table - firstTable), table > firstTable && table <= tableOf(route.MaxTenant)
}

// The first digit of a metric is the layer, and the lowest counts.
const (
	band            = 10_000_000
	portMetric      = 1 * band
	exceptionMetric = 2 * band
	vacancyMetric   = blockMetric - 1 // the last of the exceptions' band
	blockMetric     = 3 * band
)

// routeMTU is the largest that a route can have. With it locked, the kernel finds
// no packet too big but a giant (see ruleset.go), and so sends the underlay no ICMP error that quotes a
// tenant's packet. One that is too big for the underlay is lost: only its first
// fragment would have the tenant's id, so it could end in another tenant's bytes.
const routeMTU = 65520

// ourRealm is on each of our routes that leads anywhere. It is all that the filter can see of
// the route that a packet took, and a tenant's packet that took another's is dropped.
const ourRealm = ours

// The attributes of "encap ip", from linux/lwtunnel.h.
const (
	encapID = 1 + iota
	encapDst
	encapSrc
	encapFlags = 6
)

// encapDontFragment is TUNNEL_DONT_FRAGMENT, in network order. The filter cannot set that bit: Linux 7.3 does not let it.
var encapDontFragment = []byte{0x01, 0}

// place is what Linux knows a route by: a new route in the same place replaces the old.
type place struct {
	table  uint32
	prefix netip.Prefix
	metric uint32
}

// placeOf varies the metric within its layer's band, for speed alone. Linux keeps
// next hops in a hash table whose key has the metric but not the encapsulation,
// so with one metric every route would scan all the others. See journal/kernel-routes.md.
func placeOf(r mirror.Route) place {
	const golden = 0x9e3779b97f4a7c15
	name := uint64(r.Tenant)<<32 | uint64(binary.BigEndian.Uint32(r.Prefix.Addr().AsSlice()))
	p := place{tableOf(r.Tenant), r.Prefix, uint32(name*golden>>32) % band}
	switch r.Layer {
	case mirror.Block:
		p.metric += blockMetric
	case mirror.Vacancy: // which has no next hop
		p.metric = vacancyMetric
	default:
		p.metric = min(p.metric+exceptionMetric, vacancyMetric-1)
	}
	return p
}

// entry is a route as Linux has it. Two are equal if they forward alike.
type entry struct {
	place
	kind     uint8 // RTN_UNICAST or RTN_BLACKHOLE
	protocol uint8
	tos      uint8
	device   int32
	gateway  netip.Addr // none of ours has one
	mtu      uint32     // if it is locked
	vni      uint64
	from, to netip.Addr // the ends of the tunnel
	whole    bool       // the tunnel's packet has "don't fragment"
	realm    uint32
}

func (k *Kernel) entryOf(r mirror.Route) entry {
	e := entry{place: placeOf(r), kind: unix.RTN_BLACKHOLE, protocol: ours}
	if r.Via.IsValid() {
		e.kind, e.device, e.mtu, e.realm = unix.RTN_UNICAST, k.tunnel, routeMTU, ourRealm
		e.vni, e.from, e.to, e.whole = uint64(r.Tenant), k.Listen.Addr(), r.Via, true
	}
	return e
}

// portEntry leads to a VM on this host. Linux deletes it when the device goes.
func portEntry(w mirror.Wiring, device int32) entry {
	p := place{tableOf(w.Tenant), netip.PrefixFrom(w.Addr, 32), portMetric}
	return entry{place: p, kind: unix.RTN_UNICAST, protocol: ours, device: device, mtu: routeMTU, realm: ourRealm}
}

// named returns the route that steps would know e by, if there is one.
func (e entry) named() (mirror.Route, bool) {
	tenant, ok := tenantOf(e.table)
	r := mirror.Route{Tenant: tenant, Layer: mirror.Exception, Prefix: e.prefix, Via: e.to}
	if e.metric >= blockMetric {
		r.Layer = mirror.Block
	} else if e.metric == vacancyMetric {
		r.Layer = mirror.Vacancy
	}
	return r, ok && e.tos == 0 && placeOf(r) == e.place
}

func (e entry) String() string {
	return fmt.Sprintf("route %v table %d metric %d", e.prefix, e.table, e.metric)
}

func (e entry) set() request {
	b := e.body(unix.RT_SCOPE_UNIVERSE)
	if e.mtu != 0 {
		b = body(b, nestedAttr(unix.RTA_METRICS, numberAttr(unix.RTAX_LOCK, 1<<unix.RTAX_MTU), numberAttr(unix.RTAX_MTU, e.mtu)))
	}
	if e.realm != 0 {
		b = body(b, numberAttr(unix.RTA_FLOW, e.realm))
	}
	if e.to.IsValid() {
		b = body(b, ipEncap, nestedAttr(unix.RTA_ENCAP, tunnelIDAttr(encapID, e.vni), addrAttr(encapDst, e.to), addrAttr(encapSrc, e.from),
			bytesAttr(encapFlags, encapDontFragment)))
	}
	return request{kind: unix.RTM_NEWROUTE, flags: unix.NLM_F_CREATE | unix.NLM_F_REPLACE, body: b, about: e}
}

var ipEncap = bytesAttr(unix.RTA_ENCAP_TYPE, native.AppendUint16(nil, unix.LWTUNNEL_ENCAP_IP))

// remove deletes the route in e's place, if it is ours and has e's device and kind, or e has none.
func (e entry) remove() request {
	return request{kind: unix.RTM_DELROUTE, body: e.body(unix.RT_SCOPE_NOWHERE), moot: []unix.Errno{unix.ESRCH}, about: e}
}

// evict deletes another's route. It names no device, as the route may have several.
func (e entry) evict() request {
	e.device = 0
	r := e.remove()
	r.body[5] = e.protocol
	return r
}

func (e entry) body(scope uint8) []byte {
	header := [unix.SizeofRtMsg]byte{0: unix.AF_INET, 1: byte(e.prefix.Bits()), 3: e.tos, 5: ours, 6: scope, 7: e.kind}
	return body(header[:], numberAttr(unix.RTA_TABLE, e.table), addrAttr(unix.RTA_DST, e.prefix.Addr()),
		numberAttr(unix.RTA_PRIORITY, e.metric), numberAttr(unix.RTA_OIF, uint32(e.device)))
}

// parseEntry decodes a route, and reports whether it is in one of our tables.
func parseEntry(b []byte) (entry, bool) {
	if b[0] != unix.AF_INET || b[4] != unix.RT_TABLE_COMPAT { // the header has room only for a small table's number
		return entry{}, false
	}
	attrs := parse(b[unix.SizeofRtMsg:])
	dst, encap, metrics := attrs.addr(unix.RTA_DST), attrs.nested(unix.RTA_ENCAP), attrs.nested(unix.RTA_METRICS)
	if !dst.IsValid() {
		dst = netip.IPv4Unspecified()
	}
	e := entry{
		place: place{attrs.number(unix.RTA_TABLE), netip.PrefixFrom(dst, int(b[1])), attrs.number(unix.RTA_PRIORITY)},
		tos:   b[3], protocol: b[5], kind: b[7],
		device: int32(attrs.number(unix.RTA_OIF)), gateway: attrs.addr(unix.RTA_GATEWAY),
		vni: encap.tunnelID(encapID), from: encap.addr(encapSrc), to: encap.addr(encapDst),
		whole: slices.Equal(encap.bytes(encapFlags), encapDontFragment), realm: attrs.number(unix.RTA_FLOW),
	}
	if metrics.number(unix.RTAX_LOCK)&(1<<unix.RTAX_MTU) != 0 {
		e.mtu = metrics.number(unix.RTAX_MTU)
	}
	_, ok := tenantOf(e.table)
	cached := native.Uint32(b[8:])&unix.RTM_F_CLONED != 0
	return e, ok && !cached
}

// entries calls each with every route in our tables, whoever made it.
func (s *socket) entries(each func(entry)) error {
	return s.dump(unix.RTM_GETROUTE, ipv4Header(unix.SizeofRtMsg), func(b []byte) {
		if e, ok := parseEntry(b); ok {
			each(e)
		}
	})
}

// ipv4Header asks for all IPv4 objects of some kind: every header begins with the family.
func ipv4Header(size int) []byte { return append([]byte{unix.AF_INET}, make([]byte, size-1)...) }
