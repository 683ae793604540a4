package relay

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/rib"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// closingTime is how long it takes for a keepalive to tell every host that a hole has closed.
const closingTime = 2 * liveness.Keepalive

// holed is the VMs that were put where hosts may still have a hole. No route
// comes with such a change, so a host settles it and yet drops its packets. The
// control servers are told, lest they answer that it has converged.
type holed struct {
	closing    []timedVacancy // oldest first
	seqs       []route.Seq    // sorted
	unreported bool
}

// eachHole yields the holes that some host may have on this reflector's word.
func (r *Relay) eachHole(yield func(rib.Vacancy) bool) {
	for _, v := range r.holes.open {
		if !yield(v) {
			return
		}
	}
	for _, v := range r.holed.closing {
		if !yield(v.Vacancy) {
			return
		}
	}
}

// noteHoled does not wait for the beat, as hosts may settle the change before that.
func (r *Relay) noteHoled(c route.Change) {
	for v := range r.eachHole {
		if v.Key == c.Key && v.Host == c.To {
			r.holed.seqs, r.holed.unreported = append(r.holed.seqs, c.Seq), true
			return
		}
	}
}

// beatHoled leaves out hosts that are down, since nobody sends to them, hole or no hole.
func (r *Relay) beatHoled() {
	s := &r.holed
	for len(s.closing) > 0 && r.now >= s.closing[0].until {
		s.closing = s.closing[1:]
	}
	var seqs []route.Seq
	for v := range r.eachHole {
		if !r.verdicts.Up.Has(v.Host) {
			continue
		} else if seq, filled := r.rib.Filled(v); filled {
			seqs = append(seqs, seq)
		}
	}
	slices.Sort(seqs)
	if seqs = slices.Compact(seqs); !slices.Equal(seqs, s.seqs) {
		s.seqs, s.unreported = seqs, true
		r.reportWithin(watchedReportDelay)
	}
}

// report returns the list if it has changed since the last one, or nil.
func (s *holed) report() *wire.SeqChanges {
	if !s.unreported {
		return nil
	}
	s.unreported = false
	return s.whole()
}

func (s *holed) whole() *wire.SeqChanges { return &wire.SeqChanges{Whole: true, Add: s.seqs} }
