package route

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
)

// This file lists the kinds of Object, and has the formats of tenants and hosts.
// CONTRIBUTING.md says how to add a kind.

// Kind says what an Object is. The numbers are on disks and on the wire, so they never change.
type Kind uint8

// The kinds of Object.
const (
	KindTenant Kind = iota + 1
	KindHost
	KindPrefix // see prefix.go
	KindDHCP   // see dhcp.go
	KindIPv6   // see ipv6.go
	KindGroup  // this and the next are in groups.go
	KindCombination
	KindLabel // this and the next are in labels.go
	KindAlias
	KindBatch    // exists, with a tenant's id, from the first change that an atomic batch makes to its security groups until after the last
	KindBaseline // see baselines.go
)

// kinds describes each kind. One that is not listed is carried like any other, and nothing reads it.
var kinds = [1 << 8]struct {
	name  string            // as the API's stream of changes spells it, after put_ or delete_
	valid func(Object) bool // checks the id and the body, also of a deletion
}{
	KindTenant:      {"tenant", func(o Object) bool { _, ok := o.Tenant(); return ok }},
	KindHost:        {"host", func(o Object) bool { _, ok := o.Host(); return ok }},
	KindPrefix:      {"prefix", func(o Object) bool { _, ok := o.Prefix(); return ok }},
	KindDHCP:        {"dhcp", func(o Object) bool { _, ok := o.DHCP(); return ok }},
	KindIPv6:        {"cidr6", func(o Object) bool { _, ok := o.IPv6(); return ok }},
	KindGroup:       {"group", validGroupSet},
	KindCombination: {"combination", validGroupSet},
	KindLabel:       {"label", func(o Object) bool { _, ok := o.Label(); return ok }},
	KindAlias:       {"alias", func(o Object) bool { _, ok := o.Alias(); return ok }},
	KindBatch:       {name: "batch"},
	KindBaseline:    {"baseline", func(o Object) bool { _, ok := o.Baseline(); return ok }},
}

func (k Kind) String() string { return cmp.Or(kinds[k].name, fmt.Sprint("kind_", uint8(k))) }

// ObjectsOf returns tenants and hosts as objects.
func ObjectsOf(tenants []Tenant, hosts []Host) []Object {
	objects := slices.Grow([]Object(nil), len(tenants)+len(hosts))
	for _, t := range tenants {
		objects = append(objects, t.Object())
	}
	for _, h := range hosts {
		objects = append(objects, h.Object())
	}
	return objects
}

// Object returns the tenant as an object. Its body is the CIDR's four bytes, the prefix length, and ShareBits.
func (t Tenant) Object() Object {
	o := Object{Kind: KindTenant, ID: uint64(t.ID), Seq: t.Seq}
	if t.CIDR.IsValid() {
		o.Body = string(append(t.CIDR.Addr().AsSlice(), byte(t.CIDR.Bits()), t.ShareBits))
	}
	return o
}

// Tenant undoes Tenant.Object. It reports false for another kind, or a malformed object.
func (o Object) Tenant() (Tenant, bool) {
	if o.Kind != KindTenant || o.ID == 0 || o.ID > uint64(MaxTenant) {
		return Tenant{}, false
	}
	t := Tenant{ID: TenantID(o.ID), Seq: o.Seq}
	if len(o.Body) != 6 {
		return t, o.Deleted()
	}
	t.CIDR = netip.PrefixFrom(netip.AddrFrom4([4]byte([]byte(o.Body))), int(o.Body[4]))
	t.ShareBits = o.Body[5]
	return t, t.CIDR.Bits() >= 8 && t.CIDR == t.CIDR.Masked() && t.ShareBits <= MaxShareBits
}

// hostFields is the length of what comes before the IP address in a host's body.
const hostFields = 4 + 2

// Object returns the host as an object. Its body is the block, the port, and 4 or 16 bytes of IP address.
func (h Host) Object() Object {
	o := Object{Kind: KindHost, ID: uint64(h.ID), Seq: h.Seq}
	if h.Addr.IsValid() {
		body := binary.BigEndian.AppendUint32(make([]byte, 0, hostFields+16), uint32(h.Block))
		body = binary.BigEndian.AppendUint16(body, h.Addr.Port())
		o.Body = string(append(body, h.Addr.Addr().AsSlice()...))
	}
	return o
}

// Host undoes Host.Object. It reports false for another kind, or a malformed object.
func (o Object) Host() (Host, bool) {
	if o.Kind != KindHost || o.ID == 0 || o.ID > uint64(MaxHost) {
		return Host{}, false
	}
	h := Host{ID: HostID(o.ID), Seq: o.Seq}
	if len(o.Body) < hostFields {
		return h, o.Deleted()
	}
	body := []byte(o.Body)
	ip, ok := netip.AddrFromSlice(body[hostFields:])
	h.Block = Share(binary.BigEndian.Uint32(body))
	h.Addr = netip.AddrPortFrom(ip, binary.BigEndian.Uint16(body[4:]))
	return h, ok && h.Block <= 1<<MaxShareBits
}
