package mirror

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Only its CIDR bounds a tenant's vacant addresses. So a run of them shares one route, and the mirror keeps a bit for that.

// A span is the number of a /24. No route for vacant addresses is wider.
type span uint32

func spanOf(addr netip.Addr) (s span, place int) {
	a := addr.As4()
	return span(binary.BigEndian.Uint32(a[:]) >> 8), int(a[3])
}

// A cover is a set of the prefixes within a span. The whole span has the
// number 1, and the halves of n have 2n and 2n+1, so the addresses have 256 to 511.
type cover [2 * route.SpanSize / 64]uint64

func (c *cover) add(n int)      { c[n/64] |= 1 << (n % 64) }
func (c *cover) has(n int) bool { return c[n/64]>>(n%64)&1 != 0 }

// without returns the prefixes that other lacks.
func (c cover) without(other cover) (only []int) {
	for i := range c {
		for word := c[i] &^ other[i]; word != 0; word &= word - 1 {
			only = append(only, i*64+bits.TrailingZeros64(word))
		}
	}
	return only
}

func (s span) prefix(n int) name {
	depth := bits.Len(uint(n)) - 1
	named := name{bits: uint8(24 + depth), layer: Vacancy}
	binary.BigEndian.PutUint32(named.addr[:], uint32(s)<<8|uint32(n<<(8-depth)&0xff))
	return named
}

// vacancies are the routes of one tenant's Vacancy layer, a bit for each.
type vacancies struct {
	covers map[span]cover // none is empty
	routes int
}

// adopt takes a route that the kernel has, unless it is none that a plan would set.
func (v *vacancies) adopt(r Route) bool {
	depth := r.Prefix.Bits() - 24
	if r.Layer != Vacancy || r.Via.IsValid() || depth < 0 {
		return false
	}
	s, place := spanOf(r.Prefix.Addr())
	c := v.covers[s]
	c.add((route.SpanSize + place) >> (8 - depth))
	v.covers[s] = c
	v.routes++
	return true
}

func (v *vacancies) drops(addr netip.Addr) bool {
	s, place := spanOf(addr)
	c := v.covers[s]
	for n := route.SpanSize + place; n > 0; n /= 2 {
		if c.has(n) {
			return true
		}
	}
	return false
}

// compareVacancies sees to the spans of these keys. Those of a tenant that is compared in whole are left to fill.
func (p *plan) compareVacancies(keys []route.Key) {
	for id := range p.whole {
		t := p.tenants[id]
		t.dueSpans = slices.Collect(maps.Keys(t.vacant.covers))
		for first := range p.table.VacantSpans(id) {
			s, _ := spanOf(t.Addr(first))
			if _, listed := t.vacant.covers[s]; !listed {
				t.dueSpans = append(t.dueSpans, s)
			}
		}
	}
	for _, k := range keys {
		if t := p.tenants[k.Tenant()]; t != nil && !p.whole[t.ID] && t.vacant.drops(t.Addr(k)) != p.table.IsVacant(k) {
			s, _ := spanOf(t.Addr(k))
			p.compareSpan(t, s)
		}
	}
}

func (p *plan) compareSpan(t *tenant, s span) {
	had, want := t.vacant.covers[s], p.coverOf(t, s)
	missing, spare := want.without(had), had.without(want)
	for _, n := range missing {
		delete(t.routes, s.prefix(n)) // a garbled one, which this replaces
		p.add(setVacancies, Step{Op: SetRoute, Route: s.prefix(n).route(t.ID, netip.Addr{})})
	}
	for _, n := range spare {
		p.add(deleteVacancies, Step{Op: DeleteRoute, Route: s.prefix(n).route(t.ID, netip.Addr{})})
	}
	if t.vacant.covers[s] = want; want == (cover{}) {
		delete(t.vacant.covers, s)
	}
	t.vacant.routes += len(missing) - len(spare)
}

// coverOf returns the fewest prefixes that hold just the vacant addresses of a span.
// None is wider than a block, or Linux would prefer the block.
func (p *plan) coverOf(t *tenant, s span) (c cover) {
	first, start := spanOf(t.CIDR.Addr()) // start is zero unless the CIDR is smaller than a span
	if s < first || uint32(s-first) > (t.Size()-1)/route.SpanSize {
		return c
	}
	var full [2 * route.SpanSize]bool
	vacant := p.table.VacantSpan(route.KeyOf(t.ID, uint32(s-first)*route.SpanSize))
	copy(full[route.SpanSize+start:], vacant[:min(t.Size(), route.SpanSize)])
	widest := int(max(1, min(t.BlockSize(), route.SpanSize)))
	for n := route.SpanSize - 1; n >= route.SpanSize/widest; n-- {
		full[n] = full[2*n] && full[2*n+1]
	}
	for n := range full {
		if full[n] && !full[n/2] {
			c.add(n)
		}
	}
	return c
}
