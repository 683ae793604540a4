package relay

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/rib"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

const (
	// holeAfter is how long a host has to confirm a stop at home. With a keepalive
	// to carry the news, that leaves half of the 3 s in which delivery must end.
	holeAfter = time.Second
	// maxHoles bounds what every host is sent. Older holes are left to the rule
	// that a host which does not let go of a VM is down.
	maxHoles = 256
)

// holes ends delivery to VMs that stopped at home on hosts that have not said so.
// Such a stop sends no route, so the reflector tells every host to drop the
// address, even if it has been given again: a host that lacks the stop lacks that
// start too. So a hole asks for no verdict, and for no peer's consent.
type holes struct {
	seen    route.Seq // every vacancy up to here is waiting, open, or done with
	after   route.Seq // it never saw the vacancies up to here
	dropped route.Seq // the newest hole that it had no room for
	waiting []waitingVacancy
	open    []rib.Vacancy // oldest first, and older than all that wait

	// What hosts are told:
	list    *wire.Holes
	version uint64    // of list
	checked route.Seq // list lacks no hole up to here
}

type waitingVacancy struct {
	rib.Vacancy
	until time.Duration
}

func (r *Relay) beatHoles() {
	if r.rib == nil {
		return
	}
	s := &r.holes
	if oldest := r.rib.Oldest(); oldest > s.seen {
		s.after = oldest
	}
	for v := range r.rib.Vacancies(s.seen) {
		s.waiting = append(s.waiting, waitingVacancy{v, r.now + holeAfter})
	}
	s.seen, s.checked = r.rib.Intent(), r.rib.Intent()

	closed := func(v rib.Vacancy) bool {
		return r.judge.Answered(v.Host) >= v.Owes || !r.rib.Registered(v.Host) || r.judge.PeerCloses(v.Placement)
	}
	for ; len(s.waiting) > 0; s.waiting = s.waiting[1:] {
		v := s.waiting[0]
		if r.now < v.until && !closed(v.Vacancy) {
			s.checked = v.Seq - 1
			break
		}
		s.open = append(s.open, v.Vacancy)
	}
	s.open = slices.DeleteFunc(s.open, closed)
	if excess := len(s.open) - maxHoles; excess > 0 {
		s.dropped = s.open[excess-1].Seq
		s.open = slices.Delete(s.open, 0, excess)
	}

	unsure := r.judge.Unsure(r.verdicts.Up, s.after)
	if s.after != s.list.After || s.dropped != s.list.Dropped || !unsure.Equal(s.list.Unsure) ||
		!slices.EqualFunc(s.open, s.list.Addresses, func(v rib.Vacancy, p route.Placement) bool { return v.Placement == p }) {
		s.list, s.version = &wire.Holes{After: s.after, Unsure: unsure, Dropped: s.dropped}, s.version+1
		for _, v := range s.open {
			s.list.Addresses = append(s.list.Addresses, v.Placement)
		}
	}
}

// newHoles returns the list, or nil if the host has been sent it.
func (h *hostSession) newHoles(r *Relay) *wire.Holes {
	if h.holes == r.holes.version {
		return nil
	}
	h.holes = r.holes.version
	return r.holes.list
}
