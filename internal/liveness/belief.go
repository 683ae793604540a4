package liveness

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// Belief is which hosts a host or a control server takes to be alive, from the
// verdicts of several reflectors. Its zero value believes in nobody.
//
// A host is up if any sound reflector says so, and down if none does and one
// has listened long enough to know. Otherwise the belief stays as it was:
// losing a reflector, or all of them, removes nothing. A reflector that is cut
// off from the intent cannot tell whether a host still runs a stopped VM, so its
// word counts only while no informed one knows.
type Belief struct {
	up      route.HostSet
	scratch route.HostSet
	accused route.HostSet // called down while it was patient, and up by nobody since
	judged  bool
	missed  misses
}

// Counts reports whether one reflector's verdicts, if any, carry weight among all.
func Counts(v *wire.Verdicts, all []*wire.Verdicts) bool {
	knows := func(other *wire.Verdicts) bool { return other != nil && other.Informed && other.Complete }
	return v != nil && v.Sound && (v.Informed || !slices.ContainsFunc(all, knows))
}

// Revise takes the latest verdicts of every live session, and reports whether
// the belief changed. While patient, it lets hosts come up but none go down
// on one verdict.
func (b *Belief) Revise(verdicts []*wire.Verdicts, patient bool) (changed bool) {
	up, counted, complete := b.scratch[:0], false, false
	for _, v := range verdicts {
		if Counts(v, verdicts) {
			up.AddAll(v.Up)
			counted, complete = true, complete || v.Complete
		}
	}
	b.accuse(verdicts, up)
	if complete && !patient {
		b.judged, b.missed = true, nil
	} else {
		b.missed.keepOthers(&up, b.up)
	}
	if counted && !patient {
		for h := range b.accused.All() {
			up.Remove(h)
		}
		b.accused = nil
	}
	b.up, b.scratch = up, b.up
	return !b.up.Equal(b.scratch)
}

// accuse notes the hosts that some verdict calls down and none up. One that is heard
// during patience must outlast it, though its reflector may have to listen anew by then.
func (b *Belief) accuse(verdicts []*wire.Verdicts, up route.HostSet) {
	for _, v := range verdicts {
		if !Counts(v, verdicts) || !v.Complete && v.Awaited.Len() == 0 || up.HasAll(b.up) {
			continue
		}
		for h := range b.up.All() {
			if !up.Has(h) && !v.Awaited.Has(h) {
				b.accused.Add(h)
			}
		}
	}
	for h := range b.accused.All() {
		if up.Has(h) {
			b.accused.Remove(h)
		}
	}
}

// Memory returns the belief for a reflector to Recall, or nil if none has said who is down.
func (b *Belief) Memory() *wire.Verdicts {
	if !b.judged {
		return nil
	}
	return &wire.Verdicts{Complete: true, Up: slices.Clone(b.up)}
}

// Retain takes down every host but those, and reports whether there was any.
func (b *Belief) Retain(hosts route.HostSet) (changed bool) {
	for h := range b.up.All() {
		if !hosts.Has(h) {
			b.up.Remove(h)
			changed = true
		}
	}
	return changed
}

// Up returns the hosts that are up. It is valid until the next Revise.
func (b *Belief) Up() route.HostSet { return b.up }

// Down reports whether h is known to be down, and not just never heard of.
func (b *Belief) Down(h route.HostID) bool { return b.judged && !b.up.Has(h) }

// Assume takes over what was believed before a restart, unless a reflector has
// already said who is down. It holds as any belief does: until one says so.
func (b *Belief) Assume(up route.HostSet) {
	if !b.judged {
		b.up.AddAll(up)
	}
}
