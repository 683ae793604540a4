package store

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
)

// council is a roster as the guard counts it, with a link for each other seat.
type council struct {
	guard.Council
	servers, witnesses []*link.Link
	stalled            []string // see [Store.watchNotes]
}

var seatOf = map[roster.State]guard.Seat{
	roster.Joining: guard.Out, roster.Entering: guard.Half, roster.Full: guard.Full, roster.Leaving: guard.Half,
}

func (s *Store) convene(r roster.Roster) *council {
	c := &council{stalled: *s.stalled.Load()}
	for _, m := range r.Controls {
		if m.Name == s.name {
			c.Own = seatOf[m.State]
		} else {
			c.Servers, c.servers = append(c.Servers, seatOf[m.State]), append(c.servers, s.mesh.To(pki.Control, m))
		}
	}
	for _, m := range r.Reflectors {
		l := s.mesh.To(pki.Reflector, m)
		c.Witnesses, c.witnesses = append(c.Witnesses, s.waivers.seat(m, l)), append(c.witnesses, l)
	}
	return c
}

// place returns where another server is in the council, or -1.
func (c *council) place(name string) int {
	return slices.IndexFunc(c.servers, func(l *link.Link) bool { return l.Name == name })
}

// majority asks the servers over links, which are in the council's order, and
// reports whether those that agree make a majority with this one.
func (c *council) majority(ctx context.Context, links []*link.Link, agrees func(Status) bool) bool {
	agreed := make([]bool, len(links))
	enough := func() bool { return c.Majority(func(peer int) bool { return agreed[peer] }) }
	return enough() || poll(ctx, links, func(peer int, status Status) bool {
		agreed[peer] = agrees(status)
		return enough()
	})
}

// attendance has the memory of each member that is at work, by name.
type attendance map[string]guard.Memory

// attendance leaves out servers that have yet to catch up, and members that are known to be unable to write.
func (c *council) attendance(ctx context.Context) attendance {
	ctx, cancel := context.WithTimeout(ctx, patience/4)
	defer cancel()
	present := attendance{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for i, l := range slices.Concat(c.servers, c.witnesses) {
		asking.Go(func() {
			var memory guard.Memory
			if i >= len(c.servers) {
				reply, err := witness.Call(ctx, l, witness.Request{})
				if memory = reply.Memory; err != nil || slices.Contains(c.stalled, l.Name) {
					return
				}
			} else if status, err := askStatus(ctx, l); err == nil && status.Answer() == guard.Whole && !status.DiskHangs {
				memory = status.Memory
			} else {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			present[l.Name] = memory
		})
	}
	asking.Wait()
	return present
}

// asFarAs returns those that have written down an entry.
func (present attendance) asFarAs(at guard.Position) attendance {
	present = maps.Clone(present)
	maps.DeleteFunc(present, func(_ string, memory guard.Memory) bool { return memory.Last.Before(at) })
	return present
}

// works reports whether this server could commit with those that are present.
func (c *council) works(present attendance) bool {
	return c.Works(
		func(i int) bool { _, ok := present[c.servers[i].Name]; return ok },
		func(w int) bool { _, ok := present[c.witnesses[w].Name]; return ok })
}

// isWitness reports whether the guard counts a reflector.
func isWitness(m roster.Member) bool { return seatOf[m.State] != guard.Out }

func (c *council) serverUp(i int) bool { return c.servers[i].Up() }

// witnessUp reports whether a witness is in reach, and takes notes.
func (c *council) witnessUp(w int) bool {
	return c.witnesses[w].Up() && !slices.Contains(c.stalled, c.witnesses[w].Name)
}

// outOfReach names the members that count, and to which there is no connection.
func outOfReach(seats []guard.Seat, links []*link.Link) (names []string) {
	for i, l := range links {
		if seats[i] != guard.Out && !l.Up() {
			names = append(names, l.Name)
		}
	}
	return names
}

// RestartWaitsFor returns the witnesses that are down, if writes work now but would
// wait for those after a restart of one more control server. It sends nothing.
func (s *Store) RestartWaitsFor() (reflectors []string) {
	c := s.convene(s.Roster())
	if s.Leader() == "" || c.Own == guard.Out || !c.Confirms(c.serverUp, c.witnessUp) || c.SurvivesRestart(c.serverUp, c.witnessUp) {
		return nil
	}
	return outOfReach(c.Witnesses, c.witnesses)
}
