package tally

import (
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Below level 11 the log holds no decision on absent hosts, and each server goes by its own reflectors.
// This file has what only that needs, and goes when level 10 is no longer supported.

// Down reports whether a host is known not to be up now. An old verdict, with no
// reflector left to stand by it, is no reason to refuse a write.
func (t *Tally[R]) Down(h route.HostID) bool { return t.current.sound && t.belief.Down(h) }

// knowsWhoIsDown reports whether a wait may leave out the hosts that no verdicts list. A reflector
// with no control majority may never hear of the hosts that only another reflector serves.
func (t *Tally[R]) knowsWhoIsDown() bool { return t.current.complete && t.current.majority }

// noteWhole is to be called before the source's verdicts are replaced.
func (s *source) noteWhole(verdicts *wire.Verdicts) {
	if s.verdicts == nil || !s.verdicts.Sound || verdicts.Complete && !s.verdicts.Complete {
		s.whole = verdicts.Number
	}
}

// noneTakesForUp reports, of a host that is down or headless, whether every other host has confirmed verdicts that
// say so. It is true of a host that is up. A host may still take h to be up by verdicts that this server lacks.
func (t *Tally[R]) noneTakesForUp(h route.HostID) bool {
	if !t.belief.Down(h) {
		return true
	}
	t.sumUp()
	for _, s := range t.sources {
		needed := s.whole
		if int(h) < len(s.up.since) {
			needed = max(needed, s.up.since[h])
		}
		if s.counts && s.least < needed {
			return false
		}
	}
	return true
}
