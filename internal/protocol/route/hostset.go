package route

import (
	"bytes"
	"iter"
	"math/bits"
)

// HostSet is a set of hosts, a bit each: 500 bytes for a fleet of 4,000.
type HostSet []byte

// Has reports whether h is in the set.
func (s HostSet) Has(h HostID) bool { return int(h/8) < len(s) && s[h/8]&(1<<(h%8)) != 0 }

// HasAll reports whether every host of other is in the set.
func (s HostSet) HasAll(other HostSet) bool {
	for i, b := range other {
		if b != 0 && (i >= len(s) || b&^s[i] != 0) {
			return false
		}
	}
	return true
}

// Add puts h in the set.
func (s *HostSet) Add(h HostID) {
	s.grow(int(h/8) + 1)
	(*s)[h/8] |= 1 << (h % 8)
}

// Remove takes h out of the set.
func (s HostSet) Remove(h HostID) {
	if s.Has(h) {
		s[h/8] &^= 1 << (h % 8)
	}
}

// RemoveAll takes every host of other out of the set.
func (s HostSet) RemoveAll(other HostSet) {
	for i := range min(len(s), len(other)) {
		s[i] &^= other[i]
	}
}

// AddAll puts every host of other in the set.
func (s *HostSet) AddAll(other HostSet) {
	s.grow(len(other))
	for i, b := range other {
		(*s)[i] |= b
	}
}

// Len returns the number of hosts in the set.
func (s HostSet) Len() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

// Equal reports whether both sets hold the same hosts.
func (s HostSet) Equal(other HostSet) bool {
	return bytes.Equal(bytes.TrimRight(s, "\x00"), bytes.TrimRight(other, "\x00"))
}

// All yields the hosts in order of id.
func (s HostSet) All() iter.Seq[HostID] {
	return func(yield func(HostID) bool) {
		for i, b := range s {
			for ; b != 0; b &= b - 1 {
				if !yield(HostID(i*8 + bits.TrailingZeros8(b))) {
					return
				}
			}
		}
	}
}

func (s *HostSet) grow(size int) {
	if size > len(*s) {
		*s = append(*s, make(HostSet, size-len(*s))...)
	}
}
