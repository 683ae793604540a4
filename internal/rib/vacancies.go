package rib

import (
	"iter"

	"github.com/kestrel-mobile/perch/internal/route"
)

// A Vacancy is an address that a stop or a release has left with no VM. Its Host is
// the block's: once no marker hides the block, nothing but that host keeps its
// packets from a VM that has stopped.
type Vacancy struct {
	route.Placement
	Owes route.Seq // the host drops them once it has carried out its assignments up to here
}

// Vacancies yields those that the changes after a seq have made, oldest first.
func (r *RIB) Vacancies(after route.Seq) iter.Seq[Vacancy] {
	return func(yield func(Vacancy) bool) {
		for seq := max(after, r.oldest) + 1; seq <= r.Intent(); seq++ {
			c := &r.entry(seq).Change
			if c.Key == 0 || c.To != 0 {
				continue
			}
			home := c.From
			if c.Effect != route.NoEffect {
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

// Filled returns the seq that has put another VM at a vacancy's address, on the same host.
func (r *RIB) Filled(v Vacancy) (seq route.Seq, filled bool) {
	seq = r.list(v.Host).vms[v.Key].seq
	return seq, seq > v.Seq
}
