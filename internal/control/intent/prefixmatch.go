package intent

import (
	"net/http"
	"net/netip"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A Match is the prefix that counts for an address, and where its VMs are.
type Match struct {
	route.Prefix
	Document api.Prefix
	VMs      []Location // members, and then standbys
}

// Match returns the longest of a tenant's prefixes that holds an address, or nil. None counts inside the tenant's CIDRs.
func (s *State) Match(tenant string, addr netip.Addr) *Match {
	t := s.tenants[tenant]
	if t == nil || !route.MayMatchPrefix(t.Tenant, s.objects.IPv6(t.ID), addr) {
		return nil
	}
	p := s.prefixCovering(t, addr, addr.BitLen())
	if p == nil {
		return nil
	}
	m := &Match{Prefix: p.Prefix, Document: p.document(tenant)}
	for _, name := range p.all() {
		v, _ := s.findVM(t, name)
		m.VMs = append(m.VMs, s.locate(t, v))
	}
	return m
}

// AddressOf returns the first address that follows the tenant's prefix with a CIDR, and no longer one.
func (s *State) AddressOf(tenant string, cidr netip.Prefix) (netip.Addr, *api.Problem) {
	const mostPassedOver = 256 // the search holds up writes
	t, problem := s.tenantNamed(tenant)
	if problem != nil {
		return netip.Addr{}, problem
	}
	if s.prefixes.withCIDR(t, cidr.Masked()) == nil {
		return netip.Addr{}, Refusal(http.StatusNotFound, api.CodeNoPrefix, "tenant %s has no prefix %s: give an address, or a CIDR from 'perch prefix list'", tenant, cidr)
	}
	addr := cidr.Masked().Addr()
	for passed := 0; passed < mostPassedOver && cidr.Contains(addr); passed++ {
		block := s.blockDeciding(t, addr)
		if block == cidr.Masked() {
			return addr, nil
		}
		addr = lastAddr(block).Next()
	}
	return netip.Addr{}, Refusal(http.StatusUnprocessableEntity, api.CodeAddressUnfit,
		"no address was found in %s that is routed, and in no longer prefix: if it has one, give that", cidr)
}

// blockDeciding returns the block that says where an address of some prefix leads: one that is not routed, the tenant's own, or the longest prefix.
func (s *State) blockDeciding(t *tenant, addr netip.Addr) netip.Prefix {
	for _, unroutable := range route.Unroutable {
		if unroutable.CIDR.Contains(addr) {
			return unroutable.CIDR
		}
	}
	if t.CIDR.Contains(addr) {
		return t.CIDR
	}
	if own := s.objects.IPv6(t.ID).CIDR(); own.Contains(addr) {
		return own
	}
	return s.prefixCovering(t, addr, addr.BitLen()).CIDR()
}

func lastAddr(block netip.Prefix) netip.Addr {
	bytes := block.Addr().AsSlice()
	for bit := block.Bits(); bit < 8*len(bytes); bit++ {
		bytes[bit/8] |= 0x80 >> (bit % 8)
	}
	last, _ := netip.AddrFromSlice(bytes)
	return last
}
