package forward

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"net/netip"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/dhcp"
	"github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Addr is an IPv4 address.
type Addr = bpfgen.Net32

// Device is the index of a network device.
type Device = int32

// Maps is all that the program knows. The agent writes them, and the program only counts, and tracks flows and fragments.
//
// What belongs to a port or a tenant is in tries, as a packet must keep the entry that it has found; see bpfgen.Map.Find.
// A trie also has no fixed size: it takes memory as entries come, so it never has to be copied to grow, and no tenant can fill it for another.
type Maps struct {
	Settings bpfgen.Map[uint32, Settings] // has one entry
	Host     bpfgen.Map[uint32, Counters] // has one entry, for drops that are no wired port's

	Ports  bpfgen.Map[Whole[Device], Port]
	Locals bpfgen.Map[LocalKey, Device] // the same ports, by their VMs' addresses
	// Detours has each port whose frames must pass its tc filters, and the device at which they then arrive. Both lead to the port.
	Detours bpfgen.Map[Whole[Device], Device]
	// Devices has the tunnel and the wired ports, each under its own index. Linux itself takes out one
	// that is deleted or leaves the namespace, so that needs no agent.
	Devices bpfgen.Map[Device, Device]

	MTUs bpfgen.Map[Whole[Addr], uint32] // for each other host, the largest packet of a tenant's that fits the underlay
	// PeerIDs has the id of each other host for which TurnsIntoAnotherMark holds.
	PeerIDs bpfgen.Map[Whole[Addr], route.HostID]

	Tenants bpfgen.Map[Whole[route.TenantID], Layout] // the open ones
	Shares  bpfgen.Map[Whole[route.Share], Addr]      // the host whose block each is
	Routes  bpfgen.Map[RouteKey, Addr]                // the host to tunnel to; zero drops
	Sources bpfgen.Map[SourceKey, Present]
	DHCP    bpfgen.Map[Whole[route.TenantID], dhcp.Options]
	IPv6    bpfgen.Map[Whole[route.TenantID], Network6]

	Prefixes  bpfgen.Map[PrefixKey4, Target]
	Prefixes6 bpfgen.Map[PrefixKey6, Target]
	Groups    bpfgen.Map[GroupKey, mirror.Slots]
	Senders   bpfgen.Map[SenderKey, Present]
	Tags      bpfgen.Map[TagKey, Addr]          // the own addresses of this host's VMs
	Fragments bpfgen.Map[uint32, FirstFragment] // which only the program reads and writes

	Firewall firewall.Maps
	Previous Previous
}

// Present is the value of a map that is a set.
type Present = uint8

// mostPorts bounds the wired ports of one host, at four times the VMs that it can be given.
// Linux goes through a table of this size whenever any device is deleted.
const mostPorts = 1 << 14

// Settings are those of the host.
type Settings struct {
	Self     Addr   // its address in the underlay
	Tunnel   Device // perch0
	LeastMTU uint32 // of those in Maps.MTUs, which a packet of up to this size need not look up
}

// A VM is an address of a tenant.
type VM struct {
	Tenant route.TenantID
	Addr   Addr
}

// LocalKey names a VM of this host.
type LocalKey struct {
	Bits uint32
	VM   VM
}

// KeyOfLocal returns the key of vm.
func KeyOfLocal(vm VM) LocalKey { return LocalKey{64, vm} }

// Port is a wired port.
type Port struct {
	Name route.Port
	VM   VM
	MAC  route.MAC // the guest's
	MTU  uint16    // the device's; zero if the agent has yet to look
	// DeviceName is Name as text; see LoadRenameFilter.
	DeviceName DeviceName
	Groups     route.Groups
	Version    firewall.Version // of its tenant's sets
	_          [4]byte
	Counters
}

// Whole is a key of four bytes in a trie, all of which must match.
type Whole[T ~int32 | ~uint32 | Addr] struct {
	Bits uint32
	Key  T
}

// WholeKey returns the trie's key for a number.
func WholeKey[T ~int32 | ~uint32 | Addr](key T) Whole[T] { return Whole[T]{32, key} }

// Layout is a mirror.Layout, as the program computes with it.
type Layout struct {
	First     Addr
	Size      uint32 // of the CIDR; zero if the tenant has no shares
	BlockBits uint32 // a share has 1<<BlockBits addresses
}

// LayoutOf converts a mirror.Layout.
func LayoutOf(l mirror.Layout) Layout {
	if !l.CIDR.IsValid() {
		return Layout{}
	}
	hostBits := uint32(32 - l.CIDR.Bits())
	return Layout{l.CIDR.Addr().As4(), 1 << hostBits, hostBits - uint32(l.ShareBits)}
}

// Layout undoes LayoutOf. It reports false for a value that LayoutOf never returns.
func (l Layout) Layout() (named mirror.Layout, ok bool) {
	if l.Size != 0 {
		hostBits := bits.Len32(l.Size) - 1
		named = mirror.Layout{CIDR: netip.PrefixFrom(netip.AddrFrom4(l.First), 32-hostBits), ShareBits: uint8(hostBits - int(l.BlockBits))}
	}
	return named, LayoutOf(named) == l
}

// RouteKey names a mirror.Route. Each layer is looked up by itself, as two may have the same prefix.
type RouteKey struct {
	Bits  uint32
	Table uint32 // see table
	Addr  Addr
}

// table packs a tenant's id, which has 24 bits, with a layer or a kind of source.
func table[Part ~uint8](tenant route.TenantID, part Part) uint32 {
	return uint32(part)<<24 | uint32(tenant)
}

// KeyOfRoute leaves out r.Via, which is the value.
func KeyOfRoute(r mirror.Route) RouteKey {
	return RouteKey{32 + uint32(r.Prefix.Bits()), table(r.Tenant, r.Layer), r.Prefix.Addr().As4()}
}

// Route undoes KeyOfRoute. It reports false for a key that no route has.
func (k RouteKey) Route(via Addr) (mirror.Route, bool) {
	r := mirror.Route{Tenant: route.TenantID(k.Table) & route.MaxTenant, Layer: mirror.Layer(k.Table >> 24)}
	r.Prefix = netip.PrefixFrom(netip.AddrFrom4(k.Addr), int(k.Bits)-32).Masked()
	if via != (Addr{}) {
		r.Via = netip.AddrFrom4(via)
	}
	return r, r.Prefix.IsValid() && r.Layer <= mirror.Exception
}

// SourceKey names a mirror.Source.
type SourceKey struct {
	Bits  uint32
	Host  route.HostID
	Table uint32 // see table; for mirror.Owns it has the share in place of a tenant
	Addr  Addr
}

// KeyOfSource returns the key of s.
func KeyOfSource(s mirror.Source) SourceKey {
	k := SourceKey{Bits: 64, Host: s.Host, Table: table(s.Tenant, s.Kind) | uint32(s.Share)}
	if s.Prefix.IsValid() {
		k.Bits += uint32(s.Prefix.Bits())
		k.Addr = s.Prefix.Addr().As4()
	}
	return k
}

// Source undoes KeyOfSource. It reports false for a key that no source has.
func (k SourceKey) Source() (mirror.Source, bool) {
	s := mirror.Source{Kind: mirror.SourceKind(k.Table >> 24), Host: k.Host}
	switch id := route.TenantID(k.Table) & route.MaxTenant; s.Kind {
	case mirror.Owns:
		s.Share = route.Share(id)
	case mirror.Runs, mirror.Left:
		s.Tenant = id
		s.Prefix = netip.PrefixFrom(netip.AddrFrom4(k.Addr), int(k.Bits)-64)
	}
	return s, s.Kind <= mirror.Owns && KeyOfSource(s) == k
}

// A slot is one of the Maps, and how to make it. A map whose layout changes must get a new name.
type slot struct {
	m    **ebpf.Map
	spec ebpf.MapSpec
}

const portsName = "perch_wired"

func (m *Maps) slots() []slot {
	return []slot{
		slotOf(&m.Settings, "perch_settings", ebpf.Array, 1),
		slotOf(&m.Host, "perch_host", ebpf.Array, 1),
		slotOf(&m.Ports, portsName, ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Locals, "perch_vms", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Detours, "perch_detours", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Devices, "perch_devices", ebpf.DevMapHash, mostPorts),
		slotOf(&m.MTUs, "perch_mtus", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.PeerIDs, "perch_peer_ids", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Tenants, "perch_tenants", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Shares, "perch_shares", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Routes, "perch_routes", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Sources, "perch_sources", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.DHCP, "perch_dhcp", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.IPv6, "perch_ipv6", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Prefixes, "perch_prefixes", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Prefixes6, "perch_prefixes6", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Groups, "perch_groups", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Fragments, "perch_fragments", ebpf.Array, firstFragments),
		slotOf(&m.Senders, "perch_senders", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Tags, "perch_tags", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Firewall.Sets, "perch_sets", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Firewall.Rules, "perch_rules", ebpf.LPMTrie, math.MaxUint32),
		slotOf(&m.Firewall.Flows, "perch_flows", ebpf.LPMTrie, math.MaxUint32),
	}
}

func slotOf[K, V any](m *bpfgen.Map[K, V], name string, kind ebpf.MapType, most uint32) slot {
	spec := ebpf.MapSpec{Name: name, Type: kind, MaxEntries: most, KeySize: uint32(bpfgen.SizeOf[K](nil)), ValueSize: uint32(bpfgen.SizeOf[V](nil))}
	if kind == ebpf.Hash || kind == ebpf.LPMTrie {
		spec.Flags = unix.BPF_F_NO_PREALLOC
	}
	return slot{&m.Map, spec}
}

// OpenMaps shares those of an earlier program's maps, by name, that have today's layout. It makes the others, and always Previous.
func OpenMaps(earlier map[string]*ebpf.Map) (*Maps, error) {
	m := new(Maps)
	if err := errors.Join(open(m.slots(), earlier), open(m.Previous.slots(), nil)); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

func open(slots []slot, earlier map[string]*ebpf.Map) error {
	for _, s := range slots {
		var err error
		if old := earlier[s.spec.Name]; old != nil && s.spec.Compatible(old) == nil {
			*s.m, err = old.Clone()
		} else {
			*s.m, err = ebpf.NewMap(&s.spec)
		}
		if err != nil {
			return fmt.Errorf("the map %s: %w", s.spec.Name, err)
		}
	}
	return nil
}

// All returns every map.
func (m *Maps) All() (all []*ebpf.Map) {
	for _, s := range append(m.slots(), m.Previous.slots()...) {
		all = append(all, *s.m)
	}
	return all
}

// Close leaves the maps to the programs that use them.
func (m *Maps) Close() (err error) {
	for _, each := range m.All() {
		err = errors.Join(err, each.Close())
	}
	return err
}
