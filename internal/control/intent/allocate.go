package intent

import "github.com/kestrel-mobile/perch/internal/protocol/route"

// allocate chooses the offset for a new VM on a host, in a set or with nil in none. It fails only if every
// usable address of the tenant has a running VM.
func (s *State) allocate(t *tenant, h host, set *groupSet) (uint32, bool) {
	block := t.BlockSize()
	if block == 0 { // a CIDR too small to share out
		return s.firstFree(t, t.running, 0, t.Size(), set)
	}
	if h.Block != route.NoShare {
		// At home, the start tells no other host anything, unless it has to remove a marker.
		start := uint32(h.Block-1) * block
		for _, taken := range []bitmap{t.occupied, t.running} {
			if offset, ok := s.firstFree(t, taken, start, start+block, set); ok {
				return offset, true
			}
		}
	}
	return s.allocateAway(t, set)
}

// allocateAway chooses an address that will be an exception wherever it is
// from, so it looks for the one that other hosts will miss least.
func (s *State) allocateAway(t *tenant, set *groupSet) (offset uint32, ok bool) {
	// Shares that no host has had come first, from the top, as hosts join from the bottom.
	shares := uint32(1) << t.ShareBits
	unowned := shares - uint32(s.lastShare)
	for searched := uint32(0); searched < unowned; {
		searched = min(2*searched+1, unowned)
		if offset, ok = s.firstFree(t, t.running, t.Size()-searched*t.BlockSize(), t.Size(), set); ok {
			return offset, true
		}
	}

	// A marker has a place in every table already, and its block's host avoids it.
	s.markers.DescendLessOrEqual(marker{key: route.KeyOf(t.ID, route.MaxOffset)}, func(m marker) bool {
		offset, ok = m.key.Offset(), m.key.Tenant() == t.ID
		return false
	})
	if ok {
		return offset, true
	}

	// Take a little from every block, not all of one. Steps of the golden ratio
	// spread the searches evenly over the CIDR.
	const golden = 0x9e3779b9
	start := uint32(s.Seq()) * golden >> t.CIDR.Bits()
	if offset, ok = s.firstFree(t, t.running, start, t.Size(), set); ok {
		return offset, true
	}
	return s.firstFree(t, t.running, 0, start, set)
}

// firstFree returns an offset in a range that is not taken. If it can, it passes over those
// at which a host that is behind may take a VM in a set for the last one there, and so would drop it: see labelNewVM.
func (s *State) firstFree(t *tenant, taken bitmap, start, end uint32, set *groupSet) (uint32, bool) {
	const mostPassedOver = 256
	var label route.SetID
	if set != nil {
		label = set.ID
	}
	offset, ok := taken.firstAbsent(start, end)
	for tries := 0; ok && tries < mostPassedOver; tries++ {
		if last := s.labelOf(route.KeyOf(t.ID, offset)); !last.MayBeMisread(label) && !last.OnlyUntracked {
			return offset, true
		}
		offset, ok = taken.firstAbsent(offset+1, end)
	}
	return taken.firstAbsent(start, end)
}
