package relay

import (
	"slices"
	"sort"
	"time"

	"github.com/kestrel-mobile/perch/internal/rib"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

const (
	// holeAfter is how long a host has to confirm a stop at home. With a keepalive
	// to carry the news, that leaves half of the 3 s in which delivery must end.
	holeAfter = time.Second
	// imageHolesBy is when, from its start, a reflector opens the holes in an image at the
	// latest. Their stops may be old, and hosts may have counted as connected all that time.
	imageHolesBy = 2 * time.Second
	// maxListed bounds the list, which goes to every host whenever it changes, and
	// to every peer at each beat. Older holes spill, and a host is told each once.
	maxListed = 256
)

// holes ends delivery to VMs that stopped at home on hosts that have not said so.
// Such a stop sends no route, so the reflector tells every host to drop the
// address, even if it has been given again: a host that lacks the stop lacks that
// start too. So a hole asks for no verdict, and for no peer's consent.
type holes struct {
	seen    route.Seq // every vacancy up to here is waiting, open, or done with
	after   route.Seq // it never saw the vacancies up to here
	waiting []timedVacancy
	open    []rib.Vacancy // oldest first, and older than all that wait

	// What hosts are told:
	list    *wire.Holes
	version uint64    // of list
	checked route.Seq // list lacks no hole up to here
	// A host that has just started would be told every hole that an image opens at
	// once. It forwards nothing yet, so it is told none until this time, or it is fed.
	hushedUntil time.Duration
}

type timedVacancy struct {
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
		s.waiting = append(s.waiting, timedVacancy{v, r.now + holeAfter})
	}
	s.seen, s.checked = r.rib.Intent(), r.rib.Intent()

	closed := func(v rib.Vacancy) bool {
		return r.judge.Answered(v.Host) >= v.Owes || !r.rib.Registered(v.Host) || r.judge.PeerCloses(v.Placement)
	}
	s.open = slices.DeleteFunc(s.open, func(v rib.Vacancy) bool {
		closes := closed(v)
		if closes {
			r.holed.closing = append(r.holed.closing, timedVacancy{v, r.now + closingTime})
		}
		return closes
	})
	for ; len(s.waiting) > 0; s.waiting = s.waiting[1:] {
		v := s.waiting[0]
		if closed(v.Vacancy) {
			continue
		} else if r.now < v.until {
			s.checked = v.Seq - 1
			break
		}
		s.open = append(s.open, v.Vacancy)
	}

	spilled, listed := s.split()
	spill := sumUp(spilled)
	unsure := r.judge.Unsure(r.verdicts.Up, s.after)
	if s.after != s.list.After || !spill.Equal(s.list.Spill) || !unsure.Equal(s.list.Unsure) ||
		!slices.EqualFunc(listed, s.list.Addresses, func(v rib.Vacancy, p route.Placement) bool { return v.Placement == p }) {
		s.list, s.version = &wire.Holes{After: s.after, Unsure: unsure, Spill: spill}, s.version+1
		s.list.Addresses = placements(listed)
	}
}

// hurryHoles is for an image that came too late to give the hosts all of holeAfter.
func (r *Relay) hurryHoles() {
	if r.now+holeAfter <= imageHolesBy {
		return
	}
	r.holes.hushedUntil = r.now + holeAfter
	r.beatHoles() // finds the image's vacancies
	for i := range r.holes.waiting {
		r.holes.waiting[i].until = imageHolesBy
	}
	r.beatHoles() // opens them, if it is time, for the greetings to carry
}

// split parts the open holes into those that the list has no room for, and the rest.
func (s *holes) split() (spilled, listed []rib.Vacancy) {
	excess := max(0, len(s.open)-maxListed)
	return s.open[:excess], s.open[excess:]
}

func sumUp(spilled []rib.Vacancy) (spill wire.Spill) {
	if len(spilled) > 0 {
		spill.First, spill.Last = spilled[0].Seq, spilled[len(spilled)-1].Seq
	}
	for _, v := range spilled {
		spill.Hosts.Add(v.Host)
	}
	return spill
}

func placements(vacancies []rib.Vacancy) (all []route.Placement) {
	for _, v := range vacancies {
		all = append(all, v.Placement)
	}
	return all
}

// newSpilled returns the holes that are not in the list, and that the host has yet
// to be told of. Holes open in the order of their seqs, so one number tells which.
func (h *hostSession) newSpilled(r *Relay) []route.Placement {
	spilled, _ := r.holes.split()
	known := sort.Search(len(spilled), func(i int) bool { return spilled[i].Seq > h.checked })
	h.checked = max(h.checked, r.holes.checked)
	return placements(spilled[known:])
}

// newHoles returns the list, or nil if the host has been sent it.
func (h *hostSession) newHoles(r *Relay) *wire.Holes {
	if h.holes == r.holes.version {
		return nil
	}
	h.holes = r.holes.version
	return r.holes.list
}
