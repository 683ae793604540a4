package tally

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file has what hosts have found out about their own forwarding.

func (s *source) takeCheck(p wire.HostPorts) {
	if p.NoGuard {
		s.noGuard.Add(p.Host)
	} else {
		s.noGuard.Remove(p.Host)
	}
	if p.Check.Equal(wire.SelfCheck{}) {
		delete(s.checks, p.Host)
		return
	}
	if s.checks == nil {
		s.checks = map[route.HostID]wire.SelfCheck{}
	}
	s.checks[p.Host] = p.Check
}

// check returns a host's findings, and whether any reflector hears it now. Reflectors differ only for moments, and then a finding wins.
func (t *Tally[R]) check(h route.HostID) (check wire.SelfCheck, heard bool) {
	for _, s := range t.sources {
		report, ok := s.hosts.get(h)
		if !ok || report.Silent {
			continue
		}
		heard = true
		if found, ok := s.checks[h]; ok {
			check = found
		}
	}
	return check, heard
}

// Check returns a host's findings, as far as they are its own fault. That its pings go unanswered
// counts only if they went to a Linux host that is still heard, and does not blame itself.
func (t *Tally[R]) Check(h route.HostID) wire.SelfCheck {
	check, _ := t.check(h)
	shouldAnswer := func(peer route.HostID) bool {
		theirs, heard := t.check(peer)
		return heard && t.wiring.Has(peer) && (theirs.Fault == wire.NoFault || theirs.Fault == wire.Unanswered)
	}
	if check.Fault == wire.Unanswered && !slices.ContainsFunc(check.Pinged, shouldAnswer) {
		check.Fault = wire.NoFault
	}
	check.Pairs = wire.PairFaults{Unreached: t.soundAmong(check.Pairs.Unreached), OnlySmall: t.soundAmong(check.Pairs.OnlySmall)}
	return check
}

// soundAmong returns the Linux hosts that are still heard, and have found no fault of their own that would explain their silence.
func (t *Tally[R]) soundAmong(peers []route.HostID) (sound []route.HostID) {
	for _, peer := range peers {
		if theirs, heard := t.check(peer); heard && t.wiring.Has(peer) && theirs.Fault == wire.NoFault {
			sound = append(sound, peer)
		}
	}
	return sound
}

// Checks returns Check for each host that has reported a finding. Its seqs are the host's word, and may name what is not its own.
func (t *Tally[R]) Checks() map[route.HostID]wire.SelfCheck {
	all := map[route.HostID]wire.SelfCheck{}
	for _, s := range t.sources {
		for h := range s.checks {
			all[h] = t.Check(h)
		}
	}
	return all
}

// WithoutGuard returns the hosts that have said so to a reflector which hears them now.
func (t *Tally[R]) WithoutGuard() (hosts route.HostSet) {
	for _, s := range t.sources {
		for h := range s.noGuard.All() {
			if report, ok := s.hosts.get(h); ok && !report.Silent {
				hosts.Add(h)
			}
		}
	}
	return hosts
}

// blackHole reports whether a VM's host has found that no packet reaches it, from all hosts or from some. A port that has never had
// a carrier does not count, since an orchestrator may wait for the network before it boots the guest.
func (t *Tally[R]) blackHole(h route.HostID, placed route.Seq) bool {
	check := t.Check(h)
	_, lost := slices.BinarySearch(check.LostCarrier, placed)
	return lost || check.Fault != wire.NoFault || len(check.Pairs.Unreached) > 0
}
