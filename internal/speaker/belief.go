package speaker

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// believe runs only when a reflector whose word counts has just been heard.
// Otherwise a host that is being cut off could be left believing whichever dead
// session happened to last longest.
//
// A stop behind the table's horizon may have no hole, and then its VM is out of
// reach only while its host is down. So a host comes up only if a reflector vouches
// for it. And a table that is blind to such stops keeps, once, only those hosts.
// Until then it does without any that were down, and came up on an uninformed word.
func (s *Speaker) believe(heard int, now time.Duration) {
	if v := s.verdicts[heard]; v != nil && v.Complete {
		s.judgedAt = now
	}
	if !liveness.Counts(s.verdicts[heard], s.verdicts) {
		return
	}
	patient, horizon := now < s.patientUntil, s.table.Horizon()
	verdicts := slices.Clone(s.verdicts)

	said := verdicts[heard]
	dropped := said.Informed && s.table.Blind() && s.informedUp != nil && s.belief.Retain(s.informedUp)

	var kept route.HostSet
	if s.table.Blind() && !patient && now >= s.sessions[heard].unblindAt && s.canUnblind(heard, horizon) {
		last := *verdicts[heard]
		last.Complete, verdicts[heard] = true, &last
		s.table.Unblind()
	} else {
		kept = s.belief.Up()
	}
	for i, v := range verdicts {
		if v != nil {
			verdicts[i] = s.sessions[i].vouched(v, horizon, kept)
		}
	}
	if s.belief.Revise(verdicts, patient) || dropped {
		s.table.SetUp(s.belief.Up())
	}
	if said.Informed && said.Complete {
		s.informedUp = append(s.informedUp[:0], s.belief.Up()...)
	} else if said.Informed && s.informedUp != nil {
		s.informedUp.AddAll(said.Up)
	}
}

// canUnblind reports whether the hosts have had time to show a reflector that they
// are past the horizon. Only that reflector can tell: by this host's clock it may
// have been frozen, or have had its image for no time at all.
func (s *Speaker) canUnblind(reflector int, horizon route.Seq) bool {
	from, v := s.sessions[reflector], s.verdicts[reflector]
	knows := v.Complete && from.holes.Unsure.Len() == 0
	return v.Informed && from.latest.Checked >= horizon && (knows || from.latest.Polled)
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
