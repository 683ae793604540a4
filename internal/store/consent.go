package store

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// Servers that reach none of their reflectors cannot tell whether those are dead, or serve a cluster that was
// restored from a backup beyond a cut. In the second case, all that they confirmed with a new reflector would
// be lost. So a new one then counts only with the operator's consent, which is given by [Override].
type consent bool

const (
	withoutConsent consent = false
	withConsent    consent = true
)

// lacksEveryWitness reports whether the council has witnesses, and none of them is present.
func (c *council) lacksEveryWitness(present attendance) bool {
	return !c.Attested(func(w int) bool { _, ok := present[c.witnesses[w].Name]; return ok })
}

// AwaitsConsent names the reflectors that have joined and are in reach, but count only after an override.
func (s *Store) AwaitsConsent() (reflectors []string) {
	r := s.Roster()
	c := s.convene(r)
	if c.Attested(c.witnessUp) {
		return nil
	}
	for i, m := range r.Reflectors {
		if m.State == roster.Joining && c.witnesses[i].Up() {
			reflectors = append(reflectors, m.Name)
		}
	}
	return reflectors
}

// passOnConsent takes an override to the leader if a reflector awaits one, and removes the request once that counts.
// No entry is given up, so no epoch begins.
func (s *Store) passOnConsent(ctx context.Context) {
	joined := s.AwaitsConsent()
	if len(joined) == 0 || !overrideHoldsFor(s.dir, patience) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var counts bool
	if s.IsLeader() {
		counts = s.admit(ctx, joined)
	} else {
		counts, _ = link.Call[bool](ctx, s.mesh.Named(s.Leader()), "Admit", joined)
	}
	if counts && os.Remove(filepath.Join(s.dir, overrideFile)) == nil {
		s.logger.Error("the operator has let a new reflector count while no other is in reach: if the cluster was restored elsewhere, what this one confirms will be lost")
	}
}

// Admit answers passOnConsent.
func (v service) Admit(reflectors []string, counts *bool) error {
	ctx, cancel := context.WithTimeout(v.store.ctx, patience)
	defer cancel()
	*counts = v.store.admit(ctx, reflectors)
	return nil
}

// admit lets members count until one of these reflectors does, and reports whether that is so.
func (s *Store) admit(ctx context.Context, reflectors []string) bool {
	n := s.running()
	if n == nil {
		return false
	}
	oneCounts := func(r roster.Roster) bool {
		return slices.ContainsFunc(r.Reflectors.Counted(), func(m roster.Member) bool { return slices.Contains(reflectors, m.Name) })
	}
	at := s.machine.position()
	for {
		r, err := n.reseat(ctx, func(r roster.Roster) (*seat, error) {
			if oneCounts(r) {
				return nil, nil
			}
			return n.readyToEnter(r, at, withConsent), nil
		})
		if oneCounts(r) || err != nil || !sleep(ctx, watchEvery) {
			return oneCounts(r)
		}
	}
}
