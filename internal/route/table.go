package route

import (
	"iter"
	"math/bits"
)

// Table holds exceptions and markers. Half of all VMs can be in it, on each of
// thousands of hosts, so it is one flat array with no pointers: 16 bytes a
// slot, found by linear probing, which costs one cache miss a change.
type Table struct {
	slots  []slot // always has an empty one, which ends every probe
	used   int
	seed   uint64 // keeps a tenant from choosing addresses that collide
	sink   uint64 // keeps the compiler from dropping Prefetch's reads
	digest uint64 // the sum of every route's Digest
}

type slot struct {
	key   Key    // zero if the slot is empty; no tenant has id 0
	value uint64 // seq (44 bits), host (18), state (2)
}

func pack(r Route) slot {
	return slot{r.Key, uint64(r.Seq)<<20 | uint64(r.Host)<<2 | uint64(r.State)}
}

func (s slot) route() Route {
	return Route{Key: s.key, Seq: Seq(s.value >> 20), Host: HostID(s.value>>2) & MaxHost, State: State(s.value & 3)}
}

// NewTable returns an empty table with room for size routes.
func NewTable(size int, seed uint64) *Table {
	return &Table{slots: make([]slot, 16+size*3/2), seed: seed}
}

// Len returns the number of routes.
func (t *Table) Len() int { return t.used }

// Digest sums up the routes, whatever the order that they came in.
func (t *Table) Digest() uint64 { return t.digest }

// Get returns the route for k.
func (t *Table) Get(k Key) (Route, bool) {
	s := t.slots[t.find(k)]
	return s.route(), s.key != 0
}

// Prefetch reads the slots that the routes will need. The reads do not depend
// on each other, so their cache misses overlap, where those of Put would not.
func (t *Table) Prefetch(routes []Route) {
	for _, r := range routes {
		t.sink ^= t.slots[t.ideal(r.Key)].value
	}
}

// Put makes r the route for its key, or removes that route if r says so.
func (t *Table) Put(r Route) {
	i := t.find(r.Key)
	if old := t.slots[i]; old.key != 0 {
		t.digest -= old.route().Digest()
		t.used--
	}
	if r.State == Removed {
		t.vacate(i)
		return
	}
	t.slots[i] = pack(r)
	t.digest += r.Digest()
	if t.used++; t.used*6 > len(t.slots)*5 {
		t.grow()
	}
}

// All yields the routes in no particular order.
func (t *Table) All() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for _, s := range t.slots {
			if s.key != 0 && !yield(s.route()) {
				return
			}
		}
	}
}

// find returns the slot that holds k, or else the empty one where it belongs.
func (t *Table) find(k Key) int {
	i := t.ideal(k)
	for t.slots[i].key != k && t.slots[i].key != 0 {
		i = t.next(i)
	}
	return i
}

// vacate empties a slot, and pulls back the routes that had to probe past it.
func (t *Table) vacate(hole int) {
	if t.slots[hole].key == 0 {
		return
	}
	for i := t.next(hole); t.slots[i].key != 0; i = t.next(i) {
		if t.distance(t.ideal(t.slots[i].key), i) >= t.distance(hole, i) {
			t.slots[hole], hole = t.slots[i], i
		}
	}
	t.slots[hole] = slot{}
}

func (t *Table) grow() {
	old := t.slots
	t.slots = make([]slot, 16+t.used*8/5)
	for _, s := range old {
		if s.key != 0 {
			t.slots[t.find(s.key)] = s
		}
	}
}

func (t *Table) ideal(k Key) int {
	i, _ := bits.Mul64(mix(uint64(k)^t.seed), uint64(len(t.slots)))
	return int(i)
}

func (t *Table) next(i int) int {
	if i++; i == len(t.slots) {
		return 0
	}
	return i
}

func (t *Table) distance(from, to int) int {
	if to < from {
		to += len(t.slots)
	}
	return to - from
}
