package route

import (
	"iter"
	"math/bits"
)

// parts is how many arrays a table is made of. Thousands of hosts hold the same
// routes, so were it one, all would stop to grow it at the same change.
const (
	partBits = 7
	parts    = 1 << partBits
)

// Table holds exceptions and markers. Half of all VMs can be in it, on each of
// thousands of hosts, so it is flat arrays with no pointers: 16 bytes a slot,
// found by linear probing, which costs about one cache miss a change.
type Table struct {
	used   int
	seed   uint64 // keeps a tenant from choosing addresses that collide
	digest uint64 // the sum of every route's Digest
	sink   uint64 // keeps the compiler from dropping Prefetch's reads
	parts  [parts]part
}

type part struct {
	slots []slot // always has an empty one, which ends every probe
	used  int
	plan  int // how many slots it takes when it first grows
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

// NewTable returns an empty table that expects about size routes. Its parts
// differ in size, and differently in each table, so that they fill up at
// different times. Each gets its memory only when it is about to be filled.
func NewTable(size int, seed uint64) *Table {
	t := &Table{seed: seed}
	for i := range t.parts {
		stagger := func(least int) int { return least + least*int((seed+uint64(i))%parts)/parts/3 }
		t.parts[i] = part{slots: make([]slot, stagger(8)), plan: stagger(16 + size/parts*4/3)}
	}
	return t
}

// Len returns the number of routes.
func (t *Table) Len() int { return t.used }

// Digest sums up the routes, whatever the order that they came in.
func (t *Table) Digest() uint64 { return t.digest }

// Get returns the route for k.
func (t *Table) Get(k Key) (Route, bool) {
	p, i := t.find(k)
	return p.slots[i].route(), p.slots[i].key != 0
}

// Prefetch reads the slots that the routes will need. The reads do not depend
// on each other, so their cache misses overlap, where those of Put would not.
func (t *Table) Prefetch(routes []Route) {
	for _, r := range routes {
		p, i := t.ideal(r.Key)
		t.sink ^= p.slots[i].value ^ p.slots[min(i+3, len(p.slots)-1)].value
	}
}

// Put makes r the route for its key, or removes that route if r says so.
func (t *Table) Put(r Route) {
	p, i := t.find(r.Key)
	if old := p.slots[i]; old.key != 0 {
		t.digest -= old.route().Digest()
		t.used, p.used = t.used-1, p.used-1
		if r.State == Removed {
			t.vacate(p, i)
		}
	}
	if r.State == Removed {
		return
	}
	p.slots[i] = pack(r)
	t.digest += r.Digest()
	if t.used, p.used = t.used+1, p.used+1; p.used*6 > len(p.slots)*5 {
		t.grow(p)
	}
}

// All yields the routes part by part. A key has the same part in every table,
// so one that is filled in this order works in a few pages at a time.
func (t *Table) All() iter.Seq[Route] {
	return func(yield func(Route) bool) {
		for i := range t.parts {
			for _, s := range t.parts[i].slots {
				if s.key != 0 && !yield(s.route()) {
					return
				}
			}
		}
	}
}

// ideal returns the slot at which the search for k begins. The part needs no
// seed: a tenant that crowds one only makes it grow.
func (t *Table) ideal(k Key) (*part, int) {
	const golden = 0x9e3779b97f4a7c15
	p := &t.parts[uint64(k)*golden>>(64-partBits)]
	i, _ := bits.Mul64(mix(uint64(k)^t.seed), uint64(len(p.slots)))
	return p, int(i)
}

// find returns the slot that holds k, or else the empty one where it belongs.
func (t *Table) find(k Key) (*part, int) {
	p, i := t.ideal(k)
	for p.slots[i].key != k && p.slots[i].key != 0 {
		i = p.next(i)
	}
	return p, i
}

// vacate empties a slot, and pulls back the routes that had to probe past it.
func (t *Table) vacate(p *part, hole int) {
	for i := p.next(hole); p.slots[i].key != 0; i = p.next(i) {
		if _, ideal := t.ideal(p.slots[i].key); p.distance(ideal, i) >= p.distance(hole, i) {
			p.slots[hole], hole = p.slots[i], i
		}
	}
	p.slots[hole] = slot{}
}

func (t *Table) grow(p *part) {
	old := p.slots
	p.slots = make([]slot, max(len(old)*3/2, p.plan))
	clear(p.slots) // a new page faults twice if it is read before it is written
	for _, s := range old {
		if s.key != 0 {
			_, i := t.find(s.key)
			p.slots[i] = s
		}
	}
}

func (p *part) next(i int) int {
	if i++; i == len(p.slots) {
		return 0
	}
	return i
}

func (p *part) distance(from, to int) int {
	if to < from {
		to += len(p.slots)
	}
	return to - from
}
