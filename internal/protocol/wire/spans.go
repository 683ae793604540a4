package wire

import (
	"slices"
	"sort"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// MostSpans are in one Pong, besides a first and a last for the rest. They fit in a datagram, whatever their seqs.
const MostSpans = 100

// MostPages is how many pongs of one host a helper joins into one Reached.
const MostPages = 6

// The most bounds in a Pong, and for one host in a PingResult.
const (
	pongBounds   = 2*MostSpans + 3
	resultBounds = MostPages * pongBounds
)

// Spans is a set of seqs, as rising bounds: the first seq that is in it, the next that
// is not, and so on. If their number is odd, the last span has no end.
type Spans []route.Seq

// Has reports whether a seq is in the set.
func (s Spans) Has(seq route.Seq) bool { return s.passed(seq)%2 == 1 }

// passed returns how many bounds are at or below a seq.
func (s Spans) passed(seq route.Seq) int {
	return sort.Search(len(s), func(i int) bool { return s[i] > seq })
}

// Union returns the seqs that are in either set.
func (s Spans) Union(o Spans) Spans {
	return s.combine(o, func(seq route.Seq) bool { return s.Has(seq) || o.Has(seq) })
}

// Intersection returns the seqs that are in both sets.
func (s Spans) Intersection(o Spans) Spans {
	return s.combine(o, func(seq route.Seq) bool { return s.Has(seq) && o.Has(seq) })
}

func (s Spans) combine(o Spans, has func(route.Seq) bool) (both Spans) {
	for _, bound := range slices.Sorted(slices.Values(slices.Concat(s, o))) {
		if inside := len(both)%2 == 1; inside != has(bound) {
			both = append(both, bound)
		}
	}
	return both
}

// Page returns a set that fits in a Pong, and has all of this one. It is exact
// from a seq on, for MostSpans. Before and after those it may have every seq.
func (s Spans) Page(from route.Seq) (page Spans) {
	if over := s.passed(from) / 2 * 2; over > 0 {
		page, s = Spans{0, s[over-1]}, s[over:]
	}
	return append(page, s[:min(len(s), 2*MostSpans+1)]...)
}

// Rest returns where the span that has no end begins, or zero.
func (s Spans) Rest() route.Seq {
	if len(s)%2 == 0 {
		return 0
	}
	return s[len(s)-1]
}
