package rib

import (
	"iter"

	"github.com/kestrel-mobile/perch/internal/route"
)

// A Vacancy is an address that a change left to its block, with no VM: by a stop
// at home, or by the release of a marker. Its Host is the block's, and nothing but
// that host keeps its packets from a VM that has stopped.
type Vacancy struct {
	route.Placement
	Owes route.Seq // the host drops them once it has carried out its assignments up to here
}

// Vacancies yields those that the changes after a seq have made, oldest first.
func (r *RIB) Vacancies(after route.Seq) iter.Seq[Vacancy] {
	return func(yield func(Vacancy) bool) {
		for seq := max(after, r.oldest) + 1; seq <= r.Intent(); seq++ {
			c := &r.entry(seq).Change
			if c.Key == 0 || c.To != 0 || c.Effect == route.SetMarker {
				continue
			}
			home := c.From
			if home == 0 {
				home = r.Home(c.Key)
			}
			if !r.Registered(home) {
				continue
			}
			l := r.list(home)
			if !yield(Vacancy{route.Placement{Key: c.Key, Seq: seq, Host: home}, min(seq, max(l.changed, l.marked))}) {
				return
			}
		}
	}
}

// Vacant reports whether the block's host is still there, and has not been given
// the address again.
func (r *RIB) Vacant(v Vacancy) bool {
	if !r.Registered(v.Host) {
		return false
	}
	_, inUse := r.list(v.Host).vms[v.Key]
	return !inUse
}
