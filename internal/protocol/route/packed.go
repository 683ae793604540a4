package route

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// To spread a snapshot over a table's slots costs three times what it does to
// receive it, and a fleet that returns all at once has no such time to spare.
// So a part may stay packed for a while: its routes are searched for in the
// snapshot itself, and its slots hold only what has changed since.

// Rows is a list of routes that never changes, and can be read from any place.
type Rows interface {
	Len() int
	At(i int) Route
	// Read decodes routes into buf, and returns the part of it that it filled.
	Read(from int, buf []Route) []Route
}

// packedSlots is room for the changes of some seconds. A part that needs more is unpacked.
const packedSlots = 24

// Sorted yields the routes in the order that Load can leave packed.
func (t *Table) Sorted() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		var keys []Key
		for i := range t.parts {
			p := &t.parts[i]
			t.unpack(p)
			keys = keys[:0]
			for _, s := range p.slots {
				if s.key != 0 {
					keys = append(keys, s.key)
				}
			}
			slices.Sort(keys)
			for _, k := range keys {
				if r, _ := t.Get(k); !yield(r) {
					return
				}
			}
		}
	}
}

// Load returns a table of these routes, and those of them that are pending. It keeps
// the rows until all is unpacked. Any order is right, but only Sorted's is quick.
func Load(rows Rows, seed uint64) (t *Table, owed []Route) {
	t = newTable(rows.Len(), seed, packedSlots)
	var last uint64
	few := make([]Route, 64)
	for from := 0; from < rows.Len(); from += len(few) {
		for i, r := range rows.Read(from, few) {
			if r.Pending() {
				owed = append(owed, r)
			}
			n := partOf(r.Key)
			rank := n<<(64-partBits) | uint64(r.Key)
			if rank <= last || r.State == Removed || r.State == Vacant {
				return loadUnsorted(rows, seed)
			}
			p := &t.parts[n]
			if p.end == 0 {
				p.begin = from + i
				t.packed++
			}
			last, p.end = rank, from+i+1
			t.digest += r.Digest()
		}
	}
	if t.used = rows.Len(); t.Packed() {
		t.rows = rows
	}
	return t, owed
}

func loadUnsorted(rows Rows, seed uint64) (t *Table, owed []Route) {
	t = NewTable(rows.Len(), seed)
	for i := range rows.Len() {
		r := rows.At(i)
		t.Put(r)
		if r.Pending() {
			owed = append(owed, r)
		}
	}
	return t, owed
}

// Packed reports whether the table still holds on to the rows that it was loaded from.
func (t *Table) Packed() bool { return t.packed > 0 }

// Unpack does a thirty-second of what Load has left for later.
func (t *Table) Unpack() {
	for i, goal := 0, max(0, t.packed-parts/32); t.packed > goal; i++ {
		t.unpack(&t.parts[i])
	}
}

func (p *part) packed() bool { return p.end != 0 }

// search looks for k among a part's rows.
func (t *Table) search(p *part, k Key) (Route, bool) {
	i, ok := sort.Find(p.end-p.begin, func(i int) int { return cmp.Compare(k, t.rows.At(p.begin+i).Key) })
	if !ok {
		return Route{}, false
	}
	return t.rows.At(p.begin + i), true
}

func (t *Table) unpack(p *part) {
	if !p.packed() {
		return
	}
	changes, from, end := p.slots, p.begin, p.end
	p.renew(max(p.plan, (p.used+end-from)*4/3+1))
	p.used, p.begin, p.end = 0, 0, 0
	for few := make([]Route, 64); from < end; from += len(few) {
		for _, r := range t.rows.Read(from, few[:min(len(few), end-from)]) {
			_, i := t.find(r.Key)
			t.set(p, i, r)
		}
	}
	for _, s := range changes {
		if s.key != 0 {
			_, i := t.find(s.key)
			t.set(p, i, s.route())
		}
	}
	if t.packed--; t.packed == 0 {
		t.rows = nil
	}
}
