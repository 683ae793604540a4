package wire

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestUnionsAndPagesOfSpansLeaveNothingOut(t *testing.T) {
	const seqs = 10 * MostSpans
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (s Spans) {
		for seq := range route.Seq(seqs) {
			if random.IntN(2) == 0 {
				s = append(s, seq)
			}
		}
		return s[:len(s)/2*2]
	}
	for range 50 {
		a, b, from := draw(), draw(), route.Seq(random.IntN(seqs))
		page := a.Page(from)
		both, common := page.Union(b), page.Intersection(b)
		if _, err := new(Decoder).Decode(Encode(&Pong{Reached: Reached{Host: 1, Unwired: page}})); err != nil {
			t.Fatal(err)
		}
		for seq := range route.Seq(seqs + 1) {
			if common.Has(seq) != (page.Has(seq) && b.Has(seq)) {
				t.Fatalf("seq %d is in an intersection: %v", seq, common.Has(seq))
			}
			exact := seq >= from && (page.Rest() == 0 || seq < page.Rest())
			if a.Has(seq) && !page.Has(seq) || exact && page.Has(seq) != a.Has(seq) || both.Has(seq) != (page.Has(seq) || b.Has(seq)) {
				t.Fatalf("seq %d is in the set: %v; in its page from %d: %v; in a union with that: %v", seq, a.Has(seq), from, page.Has(seq), both.Has(seq))
			}
		}
	}
}

func TestTheLargestPongFitsInADatagram(t *testing.T) {
	const most = route.MaxSeq
	pong := &Pong{Token: math.MaxUint64, Up: math.MaxUint32}
	pong.Reached = Reached{Host: route.MaxHost, Cursor: most, Given: most, AsOf: most, Census: math.MaxUint64, Holds: route.Checkpoint{Seq: most, Branch: math.MaxUint64}}
	for i := range route.Seq(2*MostSpans + 3) {
		pong.Unwired = append(pong.Unwired, (i+1)*(most/(2*MostSpans+3)))
	}
	if size := len(Encode(pong)); size > 1350 {
		t.Errorf("it has %d bytes", size)
	}
}
