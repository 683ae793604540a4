package tally

import (
	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// One reflector's word makes a host up for a control server. Other hosts hear of it later, and
// until then drop the packets for its VMs, however far their cursors are. So each reflector
// numbers its verdicts, and each host says which of them it forwards by.

// A listing says since when one reflector's verdicts have had each host as up.
type listing struct {
	since []uint64 // by host id: the number of the first of those verdicts, with no gap since

	// least is the oldest of its verdicts that a host that is not down goes by. It is zero if there is one that it does not hear.
	least      uint64
	leastKnown bool
}

// list is to be called before the source's verdicts are replaced.
func (s *source) list(verdicts *wire.Verdicts) {
	if missing := 8*len(verdicts.Up) - len(s.since); missing > 0 {
		s.since = append(s.since, make([]uint64, missing)...)
	}
	for h := range verdicts.Up.All() {
		if s.verdicts == nil || !s.verdicts.Sound || !s.verdicts.Up.Has(h) {
			s.since[h] = verdicts.Number
		}
	}
}

func (s *source) believedBy(h route.HostID) uint64 {
	r, _ := s.hosts.get(h) // all zero if it is gone
	return r.Believed
}

// KnownUp reports whether a host is up, and every other that is not down has confirmed that it knows.
func (t *Tally[R]) KnownUp(h route.HostID) bool {
	var all []*wire.Verdicts
	for _, s := range t.sources {
		all = append(all, s.verdicts)
	}
	var listing []*source
	for _, s := range t.sources {
		if !liveness.Counts(s.verdicts, all) || !s.verdicts.Up.Has(h) {
			continue
		}
		if t.leastBelieved(s) >= s.since[h] {
			return true
		}
		listing = append(listing, s)
	}
	// No one reflector has told them all, but together they may have.
	for _, other := range t.registered {
		told := t.belief.Down(other)
		for _, s := range listing {
			told = told || s.believedBy(other) >= s.since[h]
		}
		if !told {
			return false
		}
	}
	return len(listing) > 0
}

func (t *Tally[R]) leastBelieved(s *source) uint64 {
	if !s.leastKnown {
		s.least, s.leastKnown = s.verdicts.Number, true
		for _, h := range t.registered {
			if !t.belief.Down(h) {
				s.least = min(s.least, s.believedBy(h))
			}
		}
	}
	return s.least
}
