package tally

import (
	"math"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// One reflector's word makes a host up for a control server. Other hosts hear of it later, and
// until then drop the packets for its VMs, however far their cursors are. So each reflector
// numbers its verdicts, and each host says which of them it forwards by.

// A listing says since when one reflector's verdicts have had each host as up, or as not up.
type listing struct {
	since []uint64 // by host id: the number of the first of those verdicts, with no gap since
	// whole is the number of the latest verdicts that were the first to be sound, or the first to be complete.
	whole uint64
	least uint64 // the oldest verdicts that a host goes by, of those that it hears and are not down: see sumUp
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
	if s.verdicts == nil || !s.verdicts.Sound || verdicts.Complete && !s.verdicts.Complete {
		s.whole = verdicts.Number
	}
	if s.verdicts != nil {
		for h := range s.verdicts.Up.All() {
			if !verdicts.Up.Has(h) {
				s.since[h] = verdicts.Number
			}
		}
	}
}

// NoneTakesForUp reports, of a host that is down or headless, whether every other host has confirmed that it knows.
// Until it does, a host takes the packets of any VM there, even of one that has been stopped. It is true of a host that is up.
func (t *Tally[R]) NoneTakesForUp(h route.HostID) bool {
	if !t.belief.Down(h) {
		return true
	}
	var all []*wire.Verdicts
	for _, s := range t.sources {
		all = append(all, s.verdicts)
	}
	t.sumUp()
	for _, s := range t.sources {
		needed := s.whole
		if int(h) < len(s.since) {
			needed = max(needed, s.since[h])
		}
		if liveness.Counts(s.verdicts, all) && s.least < needed {
			return false
		}
	}
	return true
}

// KnownUp reports whether a host is up, and every host that is not down has confirmed a seq
// while it knew that. One that takes the host for down confirms without waiting for its route.
// The seq must have converged.
func (t *Tally[R]) KnownUp(h route.HostID, seq route.Seq) bool {
	var all []*wire.Verdicts
	for _, s := range t.sources {
		all = append(all, s.verdicts)
	}
	t.sumUp()
	var listing []*source
	oldNews := t.allHeard // every report that there is was made in that knowledge
	for _, s := range t.sources {
		lists := liveness.Counts(s.verdicts, all) && s.verdicts.Up.Has(h)
		if lists {
			listing = append(listing, s)
		}
		oldNews = oldNews && (s.least == hearsNobody || lists && s.least >= s.since[h])
	}
	if oldNews || len(listing) == 0 {
		return len(listing) > 0
	}
	for _, other := range t.registered {
		confirmed := t.belief.Down(other)
		for _, s := range listing {
			r, heard := s.hosts.get(other)
			confirmed = confirmed || heard && r.Believed >= s.since[h] && r.Settled >= seq
		}
		if !confirmed {
			return false
		}
	}
	return true
}

const hearsNobody = math.MaxUint64

// sumUp goes over the hosts once for all the VMs of a batch.
func (t *Tally[R]) sumUp() {
	if t.summed {
		return
	}
	var heard route.HostSet
	for _, s := range t.sources {
		s.least = hearsNobody
		for _, h := range t.registered {
			if r, ok := s.hosts.get(h); ok && !t.belief.Down(h) {
				s.least = min(s.least, r.Believed, hearsNobody-1)
				heard.Add(h)
			}
		}
	}
	t.summed, t.allHeard = true, !slices.ContainsFunc(t.registered, func(h route.HostID) bool { return !heard.Has(h) && !t.belief.Down(h) })
}
