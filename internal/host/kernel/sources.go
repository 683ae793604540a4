package kernel

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the part of the filter that drops what a host that is cut off sends for a VM
// that is no longer its own. It looks at the tenant's packet, whose mark is then the id of that
// host, and whose priority has been borrowed for the tenant's id.

var (
	// A key is a host, a tenant, and the first and the last of some addresses.
	hostTenantAndRange = nftables.MustConcatSetType(nftables.TypeMark, nftables.TypeClassID, nftables.TypeIPAddr, nftables.TypeIPAddr)

	cutOff = &nftables.Set{ID: 5, Table: ipTable, Name: "cut-off", KeyType: nftables.TypeMark}
	runs   = &nftables.Set{ID: 6, Table: ipTable, Name: "runs", KeyType: hostTenantAndRange}
	left   = &nftables.Set{ID: 7, Table: ipTable, Name: "has-left", KeyType: hostTenantAndRange}

	sourceSets = [...]*nftables.Set{mirror.CutOff: cutOff, mirror.Runs: runs, mirror.Left: left}

	setPriority   = &expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: 1}
	noteTenant    = phrase{header(expr.PayloadBaseTransportHeader, 8+4, 4)(1), setPriority}
	clearPriority = phrase{&expr.Immediate{Register: 1, Data: make([]byte, 4)}, setPriority}
	fromCutOff    = phrase{mark(1), &expr.Lookup{SourceRegister: 1, SetName: cutOff.Name}}
)

// sourcesChain tries each size that a block can have. A set of intervals would need one line,
// but takes time in proportion to its size for every change.
func sourcesChain() chain {
	const why = "that host is cut off, and the VM with this address has been stopped or moved"
	const largestTenant = 8
	c := plain("from-cut-off", line(why, sourceIn(left, 32), drop))
	for length := 32; length >= largestTenant; length-- {
		c.lines = append(c.lines, line("", sourceIn(runs, length), clearPriority, goTo("tenant")))
	}
	c.lines = append(c.lines, line(why, drop))
	return c
}

// sourceIn looks up the prefix of that length around a packet's source.
func sourceIn(set *nftables.Set, length int) phrase {
	hostBits := uint32(1<<(32-length) - 1)
	end := func(register, with uint32) phrase {
		if hostBits == 0 {
			return phrase{source(register)}
		}
		return phrase{source(register), &expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 4,
			Mask: binary.BigEndian.AppendUint32(nil, ^hostBits), Xor: binary.BigEndian.AppendUint32(nil, with)}}
	}
	return all(phrase{mark(1), meta(expr.MetaKeyPRIORITY)(unix.NFT_REG32_01)}, end(unix.NFT_REG32_02, 0), end(unix.NFT_REG32_03, hostBits),
		phrase{&expr.Lookup{SourceRegister: 1, SetName: set.Name}})
}

func sourceElement(s mirror.Source) nftables.SetElement {
	key := native.AppendUint32(nil, uint32(s.Host))
	if s.Kind != mirror.CutOff {
		first := binary.BigEndian.Uint32(s.Prefix.Addr().AsSlice())
		for _, n := range []uint32{uint32(s.Tenant) << 8, first, first | (1<<(32-s.Prefix.Bits()) - 1)} {
			key = binary.BigEndian.AppendUint32(key, n)
		}
	}
	return nftables.SetElement{Key: key}
}

// changeSources does steps that have one Op and one Kind.
func (f *filter) changeSources(steps []mirror.Step) error {
	set, change := sourceSets[steps[0].Source.Kind], f.add
	if steps[0].Op == mirror.RemoveSource {
		change = f.remove
	}
	for steps := range slices.Chunk(steps, peersAtOnce) {
		var elements []nftables.SetElement
		for _, s := range steps {
			elements = append(elements, sourceElement(s.Source))
		}
		if err := cmp.Or(change(set, elements...), f.commit()); err != nil {
			return about(set.Name, err)
		}
	}
	return nil
}

// sources leaves out an element that no step could have made. No packet matches such a one.
func (f *filter) sources() (map[mirror.Source]bool, error) {
	found := make(map[mirror.Source]bool)
	for kind, set := range sourceSets {
		elements, err := f.elements(set)
		if err != nil {
			return nil, err
		}
		for _, e := range elements {
			s := mirror.Source{Kind: mirror.SourceKind(kind), Host: route.HostID(native.Uint32(e.Key))}
			if s.Kind != mirror.CutOff {
				s.Tenant = route.TenantID(binary.BigEndian.Uint32(e.Key[4:]) >> 8)
				length := bits.LeadingZeros32(binary.BigEndian.Uint32(e.Key[8:]) ^ binary.BigEndian.Uint32(e.Key[12:]))
				s.Prefix = netip.PrefixFrom(netip.AddrFrom4([4]byte(e.Key[8:])), length)
			}
			if slices.Equal(sourceElement(s).Key, e.Key) {
				found[s] = true
			}
		}
	}
	return found, nil
}
