package rib

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// An owed route is excused once its own host has said that the VM has no port.
// Nobody then waits or asks for it. It stays so until it is announced or
// replaced: a host that could take the word back could wake the fleet at will.

// SetUnwired takes a host's list of VMs that have no port. It may name changes
// that are yet to come, and means nothing for those of other hosts.
func (r *RIB) SetUnwired(h route.HostID, unwired []route.Seq) {
	l := r.list(h)
	if l.unwired = unwired; len(unwired) == 0 {
		return
	}
	for k := range l.vms {
		if rt, owed := r.owed[k]; owed && rt.Host == h && has(unwired, rt.Seq) {
			r.excuse(rt.Seq)
		}
	}
}

// TakeExcuses believes a peer, which may hear hosts that this reflector does not.
func (r *RIB) TakeExcuses(s *wire.Summary) {
	if len(s.Excused) == 0 {
		return
	}
	for _, rt := range r.owed {
		if has(s.Excused, rt.Seq) {
			r.excuse(rt.Seq)
		}
	}
}

// ExcuseDown believes any host that some routes are excused elsewhere, but only
// those to hosts that are down here, for which nobody else waits. That host hears
// more reflectors than this one does, and would look like a laggard for it.
func (r *RIB) ExcuseDown(pending []route.Placement, down func(route.HostID) bool) {
	for _, p := range pending {
		if rt, owed := r.owed[p.Key]; owed && down(rt.Host) {
			r.excuse(rt.Seq)
		}
	}
}

// Excused reports whether the route of a change is owed, and excused.
func (r *RIB) Excused(seq route.Seq) bool { return r.excused[seq] }

// AllExcused returns the seqs of the excused routes, in order.
func (r *RIB) AllExcused() []route.Seq { return slices.Sorted(maps.Keys(r.excused)) }

// ExcusesChanged returns the seqs for which Excused has changed since the last call.
func (r *RIB) ExcusesChanged() (changed []route.Seq) {
	changed, r.excusesChanged = r.excusesChanged, nil
	slices.Sort(changed)
	return changed
}

func (r *RIB) excuse(seq route.Seq) {
	if !r.excused[seq] {
		r.excused[seq], r.excusesChanged = true, append(r.excusesChanged, seq)
	}
}

// endExcuse is for when the route of an address is about to change.
func (r *RIB) endExcuse(k route.Key) {
	if len(r.excused) == 0 {
		return
	}
	if seq := r.owed[k].Seq; r.excused[seq] {
		delete(r.excused, seq)
		r.excusesChanged = append(r.excusesChanged, seq)
	}
}

// unwired reports whether a change has put a VM on a host that says it has no port.
func (r *RIB) unwired(e *entry) bool {
	l := r.lists[e.To]
	return l != nil && has(l.unwired, e.Seq)
}

func has(sorted []route.Seq, seq route.Seq) bool {
	_, found := slices.BinarySearch(sorted, seq)
	return found
}
