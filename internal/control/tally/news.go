package tally

import (
	"math"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Hosts learn who is up, and who is absent, later than a control server does, however far their cursors are.
// So each reflector numbers its verdicts, and each host says which of them it forwards by.

// A listing is one set of a reflector's verdicts, with its past.
type listing struct {
	hosts route.HostSet
	since []uint64 // by host id: the number of the verdicts in which it last entered or left the set
}

func (l *listing) replace(hosts route.HostSet, number uint64) {
	if missing := 8*len(hosts) - len(l.since); missing > 0 {
		l.since = append(l.since, make([]uint64, missing)...)
	}
	changed, left := slices.Clone(hosts), slices.Clone(l.hosts)
	changed.RemoveAll(l.hosts)
	left.RemoveAll(hosts)
	changed.AddAll(left)
	for h := range changed.All() {
		l.since[h] = number
	}
	l.hosts = hosts
}

// KnownUp reports whether a host is up, and every host that is waited for has confirmed a seq
// while it knew that. One that takes the host for down confirms without waiting for its route.
// The seq must have converged.
func (t *Tally[R]) KnownUp(h route.HostID, seq route.Seq) bool {
	return t.confirmedByAll(h, seq, func(s *source) *listing { return &s.up })
}

// isOldNews reports whether every report that there is was made in the knowledge that h is in one of the verdicts' sets.
func (t *Tally[R]) isOldNews(h route.HostID, set func(*source) *listing) bool {
	t.sumUp()
	for _, s := range t.sources {
		knows := s.counts && set(s).hosts.Has(h) && s.least >= set(s).since[h]
		if s.least != hearsNobody && !knows {
			return false
		}
	}
	return t.allHeard
}

// NewlyAbsent returns the absent hosts whose packets some others may not check yet, each with the last change that it is known to have.
func (t *Tally[R]) NewlyAbsent() map[route.HostID]route.Seq {
	hosts := map[route.HostID]route.Seq{}
	for h := range t.absence.Hosts.All() {
		if t.leftOut(h) && !t.isOldNews(h, func(s *source) *listing { return &s.absent }) {
			hosts[h] = t.Furthest(h)
		}
	}
	return hosts
}

// confirmedByAll reports whether every host that is waited for has settled a seq, which must
// have converged, while it went by some reflector's verdicts that have h in one of their sets.
func (t *Tally[R]) confirmedByAll(h route.HostID, seq route.Seq, set func(*source) *listing) bool {
	t.sumUp()
	var listers []*source
	for _, s := range t.sources {
		if s.counts && set(s).hosts.Has(h) {
			listers = append(listers, s)
		}
	}
	if len(listers) == 0 || t.isOldNews(h, set) {
		return len(listers) > 0
	}
	for _, other := range t.registered {
		confirmed := t.leftOut(other)
		for _, s := range listers {
			r, heard := s.hosts.get(other)
			confirmed = confirmed || heard && r.Believed >= set(s).since[h] && r.Settled >= seq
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
			if r, ok := s.hosts.get(h); ok && !t.leftOut(h) {
				s.least = min(s.least, r.Believed, hearsNobody-1)
				heard.Add(h)
			}
		}
	}
	t.allHeard = !slices.ContainsFunc(t.registered, func(h route.HostID) bool { return !heard.Has(h) && !t.leftOut(h) })
	t.summed = true
}
