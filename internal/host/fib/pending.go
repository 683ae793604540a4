package fib

import (
	"cmp"
	"container/heap"
	"iter"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// fewPending routes are quicker to walk than to keep in order.
const fewPending = 32

// bySeq is a heap of routes, with the lowest seq on top.
type bySeq []route.Route

func (h bySeq) Len() int           { return len(h) }
func (h bySeq) Less(i, j int) bool { return h[i].Seq < h[j].Seq }
func (h bySeq) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *bySeq) Push(r any)        { *h = append(*h, r.(route.Route)) }

func (h *bySeq) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil // nobody wants it, and to return it would allocate
}

// Owed yields the routes that are pending, in no order.
func (t *Table) Owed() iter.Seq[route.Route] { return maps.Values(t.owed) }

// Awaited yields those of them whose hosts are up, and so could announce them.
func (t *Table) Awaited() iter.Seq[route.Route] {
	return func(yield func(route.Route) bool) {
		if t.awaited != nil {
			for _, r := range t.awaited {
				if t.owed[r.Key] == r && !yield(r) {
					return
				}
			}
			return
		}
		for _, r := range t.owed {
			if t.up.Has(r.Host) && !yield(r) {
				return
			}
		}
	}
}

// OwedByHeadless yields the pending routes whose hosts are headless, in no order.
func (t *Table) OwedByHeadless() iter.Seq[route.Route] {
	return func(yield func(route.Route) bool) {
		for _, r := range t.owed {
			if t.headless.Has(r.Host) && !yield(r) {
				return
			}
		}
	}
}

// mostOwedSearched bounds the work of OwedByHost.
const mostOwedSearched = 4096

// OwedByHost returns the seqs of the routes that are pending, other than by a move to a VM's own host. It returns nil if too many are.
func (t *Table) OwedByHost() map[route.HostID]wire.Spans {
	if len(t.owed) > mostOwedSearched {
		return nil
	}
	owed := map[route.HostID]wire.Spans{}
	for _, r := range slices.SortedFunc(t.Owed(), func(a, b route.Route) int { return cmp.Compare(a.Seq, b.Seq) }) {
		switch spans := owed[r.Host]; {
		case t.previous[r.Key].stays:
		case len(spans) > 0 && spans[len(spans)-1] >= r.Seq:
			spans[len(spans)-1] = r.Seq + 1
		default:
			owed[r.Host] = append(spans, r.Seq, r.Seq+1)
		}
	}
	return owed
}

// settled returns the seq up to which no route is awaited.
func (t *Table) settled() route.Seq {
	settled := t.cursor
	if len(t.owed) <= fewPending {
		t.awaited = nil
		for r := range t.Awaited() {
			settled = min(settled, r.Seq-1)
		}
		return settled
	}
	if t.awaited == nil || len(t.awaited) > 2*len(t.owed) {
		awaited := bySeq{}
		for r := range t.Awaited() {
			awaited = append(awaited, r)
		}
		t.awaited = awaited
		heap.Init(&t.awaited)
	}
	for len(t.awaited) > 0 && t.owed[t.awaited[0].Key] != t.awaited[0] {
		heap.Pop(&t.awaited)
	}
	if len(t.awaited) > 0 {
		settled = min(settled, t.awaited[0].Seq-1)
	}
	return settled
}

func (t *Table) addPending(r route.Route) {
	if t.awaited != nil && t.up.Has(r.Host) && t.owed[r.Key] != r {
		t.awaited = append(t.awaited, r)
		heap.Fix(&t.awaited, len(t.awaited)-1)
	}
	t.owed.set(r.Key, r)
}

// TakeSummary confirms the pending routes that a reflector's summary stands for, and reports whether it could.
// The cursor must have come as far: only then was each pending route of the summary's time in force at that time.
func (t *Table) TakeSummary(m *wire.Summary) bool {
	if m.Cursor > t.cursor {
		return false
	}
	for _, r := range t.owed {
		if m.Confirms(r.Placement()) {
			t.fulfil(r.Confirmed())
		}
	}
	return true
}
