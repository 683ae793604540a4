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
// losing a reflector, or all of them, removes nothing.
type Belief struct {
	up      route.HostSet
	scratch route.HostSet
	judged  bool
}

// Revise takes the latest verdicts of every live session, and reports whether
// the belief changed. While patient, it lets hosts come up but none go down.
func (b *Belief) Revise(verdicts []*wire.Verdicts, patient bool) (changed bool) {
	up, complete := b.scratch[:0], false
	for _, v := range verdicts {
		if v != nil && v.Sound {
			up.AddAll(v.Up)
			complete = complete || v.Complete
		}
	}
	if complete && !patient {
		b.judged = true
		removeOverdue(up, verdicts)
	} else {
		up.AddAll(b.up)
	}
	b.up, b.scratch = up, b.up
	return !b.up.Equal(b.scratch)
}

// removeOverdue overrules the reflectors that are cut off from the intent.
func removeOverdue(up route.HostSet, verdicts []*wire.Verdicts) {
	for _, v := range verdicts {
		if v == nil {
			continue
		}
		for h := range v.Overdue.All() {
			if !slices.ContainsFunc(verdicts, func(o *wire.Verdicts) bool { return o != nil && o.Informed && o.Up.Has(h) }) {
				up.Remove(h)
			}
		}
	}
}

// Up returns the hosts that are up. It is valid until the next Revise.
func (b *Belief) Up() route.HostSet { return b.up }

// Down reports whether h is known to be down, and not just never heard of.
func (b *Belief) Down(h route.HostID) bool { return b.judged && !b.up.Has(h) }
