package speaker

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// believe runs only when a reflector whose word counts has just been heard.
// Otherwise a host that is being cut off could be left believing whichever dead
// session happened to last longest.
func (s *Speaker) believe(heard int, now time.Duration) {
	said := s.verdicts[heard]
	if said != nil && said.Complete {
		s.judgedAt = now
	}
	if !liveness.Counts(said, s.verdicts) {
		return
	}
	dropped := s.dropUninformed(said)
	if s.belief.Revise(s.vouchedVerdicts(heard, now), now < s.patientUntil) || dropped {
		s.table.SetUp(s.belief.Up())
	}
	s.noteInformed(said)
}

// beginPatience is for a session that may be the first after a cut. The cut may
// have hit other hosts too, and they need time to dial the same reflector.
func (s *Speaker) beginPatience(fresh *session, now time.Duration) {
	until := now + liveness.Patience - s.heldOff(now)
	if s.ready {
		fresh.patientUntil = until
	}
	switch {
	case !s.ready:
	case !slices.ContainsFunc(s.verdicts, func(v *wire.Verdicts) bool { return v != nil && v.Sound }):
		s.patientUntil = until
	case !slices.ContainsFunc(s.verdicts, func(v *wire.Verdicts) bool { return v != nil && v.Informed }):
		fresh.unblindAt = until
	}
}

// resumePatience is for a session that has ended. If its reflector had been silent, it may
// have been out of reach when the others began, and then those were the first after a cut.
func (s *Speaker) resumePatience(ended *session, now time.Duration) {
	if ended == nil || now-ended.heard < 2*liveness.Keepalive {
		return
	}
	var first *session
	for i, session := range s.sessions {
		if v := s.verdicts[i]; session != nil && (v == nil || v.Sound) && (first == nil || session.patientUntil < first.patientUntil) {
			first = session
		}
	}
	switch {
	case first == nil || first.patientUntil == 0:
	case first.latest.Wait: // for its crowd
		s.patientUntil = now + liveness.Patience
	case now < first.patientUntil:
		s.patientUntil = max(s.patientUntil, first.patientUntil)
	}
}

// waitForCrowd has a host that is back from a cut stay patient for just as long as
// a reflector asks. That saw the first of the crowd return, so it knows when the cut healed.
func (s *Speaker) waitForCrowd(asked, asks bool, now time.Duration) {
	if asks && now < s.patientUntil {
		s.patientUntil = now + liveness.Patience
	} else if asked && !asks {
		s.patientUntil = 0
	}
}
