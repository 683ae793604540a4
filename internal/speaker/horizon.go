package speaker

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// A stop that is older than a reflector's history may have no hole, and then its
// VM is out of reach only while its host is down. So a host comes up only if a
// reflector vouches that it has carried out all up to that horizon. And a table that
// is blind, having missed such changes itself, keeps only those hosts, once.

func (s *Speaker) takeHoles(reflector int, m *wire.Keepalive) {
	from := s.sessions[reflector]
	if m.Holes != nil {
		from.holes = *m.Holes
	}
	if v := s.verdicts[reflector]; v != nil {
		s.table.TakeHoles(from.holes, m.Checked, v.Up, m.Spilled...)
	}
}

// vouchedVerdicts returns every reflector's verdicts, less the hosts that may not come up on its word.
func (s *Speaker) vouchedVerdicts(heard int, now time.Duration) []*wire.Verdicts {
	verdicts, kept, horizon := slices.Clone(s.verdicts), s.belief.Up(), s.table.Horizon()
	if s.table.Blind() && s.canUnblind(heard, now) {
		last := *verdicts[heard]
		last.Complete, verdicts[heard], kept = true, &last, nil
		s.table.Unblind()
	}
	for i, v := range verdicts {
		if v != nil {
			verdicts[i] = s.sessions[i].vouched(v, horizon, kept)
		}
	}
	return verdicts
}

// canUnblind reports whether the hosts have had time to show a reflector that they
// are past the horizon. Only that reflector can tell: by this host's clock it may
// have been frozen, or have had its image for no time at all.
func (s *Speaker) canUnblind(reflector int, now time.Duration) bool {
	from := s.sessions[reflector]
	return now >= max(s.patientUntil, from.unblindAt) &&
		s.verdicts[reflector].Informed && from.latest.Polled && from.latest.Checked >= s.table.Horizon()
}

// vouched returns a reflector's verdicts without the hosts that may, for all it
// knows, still run a VM that stopped behind the horizon. Those in kept stay.
func (s *session) vouched(v *wire.Verdicts, horizon route.Seq, kept route.HostSet) *wire.Verdicts {
	doubted := v.Up
	if s.latest.Checked >= horizon {
		doubted = s.holes.Doubts(horizon)
	}
	if kept.HasAll(doubted) {
		return v
	}
	less := *v
	less.Up = slices.Clone(v.Up)
	for h := range doubted.All() {
		if !kept.Has(h) {
			less.Up.Remove(h)
		}
	}
	return &less
}

// dropUninformed is for a blind table that cannot yet tell whom to keep. It does
// without the hosts that were down, and came up only on an uninformed word.
func (s *Speaker) dropUninformed(said *wire.Verdicts) (changed bool) {
	return said.Informed && s.table.Blind() && s.informedUp != nil && s.belief.Retain(s.informedUp)
}

func (s *Speaker) noteInformed(said *wire.Verdicts) {
	if said.Informed && said.Complete {
		s.informedUp = append(s.informedUp[:0], s.belief.Up()...)
	} else if said.Informed && s.informedUp != nil {
		s.informedUp.AddAll(said.Up)
	}
}
