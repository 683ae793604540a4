package route

import (
	"iter"
	"maps"
	"math/bits"
	"slices"
)

// Vacancies is the set of addresses that their blocks must not cover, because the last VM
// of each stopped elsewhere and the block's host is an older location. An address stays
// in it until a VM takes it again, so it costs a bit and not a route. The zero value is empty.
type Vacancies struct {
	pages map[uint64]*[pageWords]uint64 // by VacancyPage.Number; none is all zeros
}

// A VacancyPage has the bits of 4,096 addresses of one tenant, which lie 16 apart. A block is
// used from its first address on, so a /16 with 4,096 blocks needs only the first few of its 16 pages.
type VacancyPage struct {
	Number uint64 // the tenant above 12 bits
	Bits   [pageWords]uint64
}

const pageWords = 64

// MaxVacancyPage bounds VacancyPage.Number.
const MaxVacancyPage = uint64(MaxKey >> 12)

// Tenant returns the tenant whose addresses the page has.
func (p *VacancyPage) Tenant() TenantID { return tenantOfPage(p.Number) }

func tenantOfPage(number uint64) TenantID { return TenantID(number >> 12) }

func placeOf(k Key) (page, word, bit uint64) {
	index := uint64(k >> 4 & 0xfff)
	return uint64(k>>16<<4 | k&0xf), index / 64, 1 << (index % 64)
}

func keyAt(page uint64, index int) Key { return Key(page>>4<<16|page&0xf) | Key(index)<<4 }

// Has reports whether an address is vacant.
func (v *Vacancies) Has(k Key) bool {
	page, word, bit := placeOf(k)
	p := v.pages[page]
	return p != nil && p[word]&bit != 0
}

// Add makes an address vacant. It returns what that adds to Digest.
func (v *Vacancies) Add(k Key) (digest uint64) {
	page, word, bit := placeOf(k)
	p := v.page(page)
	before := p[word]
	p[word] |= bit
	return wordDigest(page, word, p[word]) - wordDigest(page, word, before)
}

// Remove undoes Add, and also returns what that adds to Digest.
func (v *Vacancies) Remove(k Key) (digest uint64) {
	if !v.Has(k) {
		return 0
	}
	page, word, bit := placeOf(k)
	p := v.pages[page]
	p[word] &^= bit
	if *p == [pageWords]uint64{} {
		delete(v.pages, page)
	}
	return wordDigest(page, word, p[word]) - wordDigest(page, word, p[word]|bit)
}

// RemoveTenant removes all the addresses of a tenant, and returns what that adds to Digest.
func (v *Vacancies) RemoveTenant(id TenantID) (digest uint64) {
	for number, p := range v.pages {
		if tenantOfPage(number) == id {
			digest -= pageDigest(number, p)
			delete(v.pages, number)
		}
	}
	return digest
}

func (v *Vacancies) page(number uint64) *[pageWords]uint64 {
	if v.pages == nil {
		v.pages = map[uint64]*[pageWords]uint64{}
	}
	if v.pages[number] == nil {
		v.pages[number] = new([pageWords]uint64)
	}
	return v.pages[number]
}

// Of yields the vacant addresses of a tenant, in no order.
func (v *Vacancies) Of(id TenantID) iter.Seq[Key] {
	return func(yield func(Key) bool) {
		for number, p := range v.pages {
			if tenantOfPage(number) != id {
				continue
			}
			if !eachKey(number, p, yield) {
				return
			}
		}
	}
}

// Keys yields the vacant addresses of a page.
func (p *VacancyPage) Keys() iter.Seq[Key] {
	return func(yield func(Key) bool) { eachKey(p.Number, &p.Bits, yield) }
}

// Len returns how many addresses of a page are vacant.
func (p *VacancyPage) Len() (n int) {
	for _, word := range p.Bits {
		n += bits.OnesCount64(word)
	}
	return n
}

// eachKey reports whether yield took them all.
func eachKey(number uint64, p *[pageWords]uint64, yield func(Key) bool) bool {
	for i, word := range p {
		for ; word != 0; word &= word - 1 {
			if !yield(keyAt(number, i*64+bits.TrailingZeros64(word))) {
				return false
			}
		}
	}
	return true
}

// SpanSize is how many addresses make a span. The first of them is a multiple of it.
const SpanSize = 256

// Spans returns the first address of each of a tenant's spans that has a vacant one.
func (v *Vacancies) Spans(id TenantID) map[Key]bool {
	spans := map[Key]bool{}
	for number, p := range v.pages {
		if tenantOfPage(number) != id {
			continue
		}
		for index := 0; index < pageWords*64; index += SpanSize / 16 {
			if uint16(p[index/64]>>(index%64)) != 0 {
				spans[keyAt(number, index)&^(SpanSize-1)] = true
			}
		}
	}
	return spans
}

// Span says which addresses of a span are vacant. Each of 16 pages has 16 of them, side by side.
func (v *Vacancies) Span(first Key) (vacant [SpanSize]bool) {
	for column := range 16 {
		page, word, bit := placeOf(first + Key(column))
		if p := v.pages[page]; p != nil {
			for row := range 16 {
				vacant[row*16+column] = p[word]&(bit<<row) != 0
			}
		}
	}
	return vacant
}

// PageCount returns how many pages the set has.
func (v *Vacancies) PageCount() int { return len(v.pages) }

// Pages returns a copy of the set, in order.
func (v *Vacancies) Pages() []VacancyPage {
	pages := slices.Grow([]VacancyPage(nil), len(v.pages))
	for _, number := range slices.Sorted(maps.Keys(v.pages)) {
		pages = append(pages, VacancyPage{number, *v.pages[number]})
	}
	return pages
}

// NewVacancies returns the set that Pages returned.
func NewVacancies(pages []VacancyPage) (v Vacancies) {
	for i := range pages {
		if p := &pages[i]; p.Bits != [pageWords]uint64{} {
			*v.page(p.Number) = p.Bits
		}
	}
	return v
}

// Digest sums up the set afresh.
func (v *Vacancies) Digest() (digest uint64) {
	for number, p := range v.pages {
		digest += pageDigest(number, p)
	}
	return digest
}

func pageDigest(number uint64, p *[pageWords]uint64) (digest uint64) {
	for i, word := range p {
		digest += wordDigest(number, uint64(i), word)
	}
	return digest
}

func wordDigest(page, word, bits uint64) uint64 {
	if bits == 0 {
		return 0
	}
	return mix(mix(page*pageWords+word) ^ bits)
}
