package store

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
)

// relianceGrace is how long the others get to show that they do not rely on a
// member. A link that has just failed one ping is back well within it.
const relianceGrace = patience / 2

// reliesOn refuses a removal if the members that stay, though at work, need this one to reach each other or the hosts.
func (s *Store) reliesOn(ctx context.Context, gone seat, leaving roster.Roster, present attendance) error {
	ctx, cancel := context.WithTimeout(ctx, patience/4)
	defer cancel()
	after := with(leaving, gone)
	var services map[string]witness.Service
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() {
		services = askEach(leaving.Reflectors.Counted(), present, func(name string) witness.Service {
			service, _ := witness.Serves(ctx, s.mesh.Named(name)) // without an answer, it serves nobody
			return service
		})
	})
	if gone.Role == pki.Control && !s.directLinks(ctx, after, present).canSave(after, s.convene(after).Witnesses, present) {
		return refusef("the other members reach each other only by way of %s, so without it no write could be saved: first mend the links that 'perch status' names", gone.Name)
	}
	asking.Wait()
	someReflector := func(holds func(witness.Service) bool) bool {
		return slices.ContainsFunc(after.Reflectors.Counted(), func(m roster.Member) bool { return holds(services[m.Name]) })
	}
	if gone.Role == pki.Control {
		hearsIt := func(r witness.Service) bool { return slices.Contains(r.Controls, gone.ID) }
		hearsAnother := func(r witness.Service) bool { return slices.ContainsFunc(r.Controls, after.Controls.Counted().HasID) }
		if someReflector(hearsIt) && !someReflector(hearsAnother) {
			return refusef("the reflectors have sessions with %s alone, so without it no change would reach the hosts: first let them dial the other control servers", gone.Name)
		}
		return nil
	}
	switch own := services[gone.Name]; {
	case own.Protocol == "":
	case !someReflector(func(r witness.Service) bool { return r.Protocol == own.Protocol }):
		return refusef("no other reflector could take the place of %s: each has no session with a control server, or is of another version. Their logs say which", gone.Name)
	case own.Hosts > 0 && !someReflector(func(r witness.Service) bool { return r.Protocol == own.Protocol && r.Hosts > 0 }):
		return refusef("the hosts have sessions with %s alone, so without it no change would reach them: first let them dial the other reflectors", gone.Name)
	}
	return nil
}

// askEach asks those of the members that are present, all at once.
func askEach[T any](members roster.Members, present attendance, ask func(name string) T) map[string]T {
	answers := map[string]T{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, m := range members {
		if _, ok := present[m.Name]; ok {
			asking.Go(func() {
				answer := ask(m.Name)
				mu.Lock()
				defer mu.Unlock()
				answers[m.Name] = answer
			})
		}
	}
	asking.Wait()
	return answers
}

// linkMap has the members that each control server reaches with no detour.
type linkMap map[string][]string

func (s *Store) directLinks(ctx context.Context, r roster.Roster, present attendance) linkMap {
	return askEach(r.Controls, present, func(name string) []string {
		if name == s.name {
			return s.reachedDirectly()
		}
		reached, _ := link.Call[[]string](ctx, s.mesh.Named(name), "Reaches", false) // without an answer, it reaches nobody
		return reached
	})
}

func (v service) Reaches(_ bool, names *[]string) error {
	*names = v.store.reachedDirectly()
	return nil
}

func (s *Store) reachedDirectly() (names []string) {
	r := s.Roster()
	for _, m := range slices.Concat(r.Controls, r.Reflectors) {
		if l := s.mesh.Named(m.Name); l != nil && l.Direct().Up() {
			names = append(names, m.Name)
		}
	}
	return names
}

// reaches allows for one detour, through a server of the map.
func (links linkMap) reaches(from, to string) bool {
	return slices.ContainsFunc(links[from], func(via string) bool { return via == to || slices.Contains(links[via], to) })
}

// canSave reports whether some server could lead over these links. It must reach a
// reflector too, unless none is present: dead ones must not hold up a repair.
func (links linkMap) canSave(r roster.Roster, witnesses []guard.Seat, present attendance) bool {
	return slices.ContainsFunc(r.Controls.Counted(), func(leader roster.Member) bool {
		others := slices.DeleteFunc(slices.Clone(r.Controls), func(m roster.Member) bool { return m.Name == leader.Name })
		c := guard.Council{Own: seatOf[leader.State], Servers: seatsIn(others), Witnesses: witnesses}
		here := func(name string) bool { _, ok := present[name]; return ok }
		reached := func(members roster.Members) func(int) bool {
			return func(i int) bool { return here(members[i].Name) && links.reaches(leader.Name, members[i].Name) }
		}
		anyNote := c.Attested(func(w int) bool { return here(r.Reflectors[w].Name) })
		return here(leader.Name) && c.Works(reached(others), reached(r.Reflectors)) && (!anyNote || c.Attested(reached(r.Reflectors)))
	})
}

func seatsIn(members roster.Members) (seats []guard.Seat) {
	for _, m := range members {
		seats = append(seats, seatOf[m.State])
	}
	return seats
}
