package store

import (
	"context"
	"slices"

	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
)

// While a control server is down, another that restarts must hear from every
// witness before it votes. An operator can suspend a witness that is down, so that
// it is not waited for. The leader counts it again when it returns: see readyToEnter.
//
// The leader never suspends one by itself. A suspended witness cannot help a
// majority to save writes, and `available` promises that any one reflector can.

// RestartWaitsFor returns the witnesses that are down, if writes work now but would
// wait for those after a restart of one more control server. It sends nothing.
func (s *Store) RestartWaitsFor() (reflectors []string) {
	c := s.convene(s.Roster())
	serverUp := func(i int) bool { return c.servers[i].Up() }
	witnessUp := func(w int) bool { return c.witnesses[w].Up() }
	if s.Leader() == "" || c.Own == guard.Out || !c.Works(serverUp, witnessUp) || c.SurvivesRestart(serverUp, witnessUp) {
		return nil
	}
	for w, l := range c.witnesses {
		if c.Witnesses[w] != guard.Out && !l.Up() {
			reflectors = append(reflectors, l.Name)
		}
	}
	return reflectors
}

// SuspendWitness stops counting a reflector as a witness until it answers again.
// A repeat is harmless. The error is a [Refusal], or one of Propose's.
func (s *Store) SuspendWitness(ctx context.Context, name string) (roster.Roster, error) {
	return s.request(ctx, Change{Member: roster.Member{Name: name}, Suspend: true})
}

func (n *node) planSuspension(ctx context.Context, r roster.Roster, name string) (*seat, error) {
	i := r.Reflectors.Index(name)
	if i < 0 {
		return nil, refusef("no reflector is named %s, and only a reflector can be suspended: see 'perch member list'", name)
	}
	next := seat{Member: r.Reflectors[i], Role: pki.Reflector}
	if !isWitness(next.Member) {
		return nil, nil
	}
	next.State = roster.Suspending

	present := n.store.convene(r).attendance(ctx)
	answers := func(m roster.Member) bool {
		_, ok := present[m.Name]
		return ok
	}
	switch {
	case answers(next.Member):
		return nil, refusef("%s answers the leader, and would count again at once: suspend it after it has stopped", name)
	case !slices.ContainsFunc(r.Reflectors, func(m roster.Member) bool { return isWitness(m) && answers(m) }):
		return nil, refusef("without %s no witness would be running: first start another reflector", name)
	}
	return &next, nil
}

// isWitness reports whether the guard counts a reflector.
func isWitness(m roster.Member) bool { return seatOf[m.State] != guard.Out }
