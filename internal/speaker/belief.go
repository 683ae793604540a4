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
func (s *Speaker) believe(heard int, now time.Duration) {
	if v := s.verdicts[heard]; v != nil && v.Complete {
		s.judgedAt = now
	}
	if !liveness.Counts(s.verdicts[heard], s.verdicts) {
		return
	}
	patient, horizon := now < s.patientUntil, s.table.Horizon()
	verdicts := slices.Clone(s.verdicts)

	var kept route.HostSet
	if s.table.Blind() && !patient && s.sessions[heard].canUnblind(verdicts[heard], horizon, now) {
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
	if s.belief.Revise(verdicts, patient) {
		s.table.SetUp(s.belief.Up())
	}
}

// canUnblind reports whether the hosts have had time to show a reflector that they
// are past the horizon. To wait for complete verdicts would take more than 3 s.
func (s *session) canUnblind(v *wire.Verdicts, horizon route.Seq, now time.Duration) bool {
	knows := v.Complete && s.holes.Unsure.Len() == 0
	return v.Informed && s.latest.Checked >= horizon && (knows || now-s.imageAt >= liveness.Patience)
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
