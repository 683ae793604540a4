package fib

import (
	"iter"
	"maps"
	"net/netip"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// mostHeard bounds what a liar can make a host keep. No cluster has more prefixes.
const mostHeard = 1 << 17

// heardPrefixes are the prefixes that a headless host has been told of. It is told of them a range of ids at a time,
// and mostly of what it has already, so a range costs only as much as it holds. Nil has none.
type heardPrefixes struct {
	byID   *btree.BTreeG[route.HostedPrefix]
	byCIDR map[route.TenantID]map[netip.Prefix]route.HostedPrefix // has just the prefixes of byID
	digest uint64                                                 // the sum of theirs
}

func newHeardPrefixes(all []route.HostedPrefix) *heardPrefixes {
	const degree = 32
	h := &heardPrefixes{
		byID:   btree.NewG(degree, func(a, b route.HostedPrefix) bool { return a.ID < b.ID }),
		byCIDR: map[route.TenantID]map[netip.Prefix]route.HostedPrefix{},
	}
	for _, p := range all {
		h.add(p)
	}
	return h
}

func (h *heardPrefixes) get(id route.TenantID, cidr netip.Prefix) (p route.HostedPrefix, found bool) {
	if h != nil {
		p, found = h.byCIDR[id][cidr]
	}
	return p, found
}

func (h *heardPrefixes) cidrsOf(id route.TenantID) iter.Seq[netip.Prefix] {
	var ofTenant map[netip.Prefix]route.HostedPrefix
	if h != nil {
		ofTenant = h.byCIDR[id]
	}
	return maps.Keys(ofTenant)
}

// replace makes some prefixes the only ones with ids from first to last. It calls changed with the tenant of each that comes or goes.
func (h *heardPrefixes) replace(first, last route.PrefixID, prefixes []route.HostedPrefix, changed func(route.TenantID)) {
	had := map[route.HostedPrefix]bool{}
	h.byID.AscendGreaterOrEqual(route.HostedPrefix{Prefix: route.Prefix{ID: first}}, func(p route.HostedPrefix) bool {
		if p.ID <= last {
			had[p] = true
		}
		return p.ID <= last
	})
	var added []route.HostedPrefix
	for _, p := range prefixes {
		if !had[p] {
			added = append(added, p)
		}
		delete(had, p)
	}
	for p := range had {
		h.remove(p)
		changed(p.ID.Tenant())
	}
	for _, p := range added {
		h.add(p)
		changed(p.ID.Tenant())
	}
}

// add replaces any prefix that has the same id, or the same CIDR in its tenant.
func (h *heardPrefixes) add(p route.HostedPrefix) {
	tenant := p.ID.Tenant()
	if old, found := h.byID.Get(p); found {
		h.remove(old)
	}
	if old, found := h.get(tenant, p.CIDR()); found {
		h.remove(old)
	}
	if h.byID.Len() >= mostHeard {
		return
	}
	if h.byCIDR[tenant] == nil {
		h.byCIDR[tenant] = map[netip.Prefix]route.HostedPrefix{}
	}
	h.byID.ReplaceOrInsert(p)
	h.byCIDR[tenant][p.CIDR()] = p
	h.digest += p.Digest()
}

func (h *heardPrefixes) remove(p route.HostedPrefix) {
	tenant := p.ID.Tenant()
	h.byID.Delete(p)
	delete(h.byCIDR[tenant], p.CIDR())
	if len(h.byCIDR[tenant]) == 0 {
		delete(h.byCIDR, tenant)
	}
	h.digest -= p.Digest()
}
