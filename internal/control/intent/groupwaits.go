package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file says which absent hosts a wait for a change of security groups must include.

// needs has the seq that a host must have before a write is in force, by the set that a VM of that host is in.
type needs map[route.SetID]route.Seq

// These keys of needs stand for the VMs in any group, for all of the tenant's, and for those that are untracked.
// An untracked port has no flow to vouch for a reply, so its host checks that by the sender's rules in.
const (
	anyGroup route.SetID = route.MaxSet + 1 + iota
	anyVM
	anyUntracked
)

func (n needs) add(set route.SetID, seq route.Seq) {
	if seq > n[set] {
		n[set] = seq
	}
}

func (n needs) of(v vm) route.Seq {
	if v.Groups == 0 {
		return n[anyVM]
	}
	seq := max(n[anyVM], n[anyGroup], n[v.Groups.Set()])
	if v.Groups.Untracked() {
		return max(seq, n[anyUntracked])
	}
	return seq
}

// GroupHosts returns a search for the absent hosts that go on enforcing old rules until they have some saved writes. Each has the seq that it lacks.
// The search goes through the tenants' VMs, and writes need not wait for it.
func (s *State) GroupHosts(ops []api.Op, results []api.Result) (search func() []route.Placement) {
	epochStart, _ := s.Epoch().Start()
	lacking := map[route.HostID]route.Seq{}
	changed := map[route.TenantID]needs{}
	for i, r := range results {
		if r.Problem != nil || s.absence.Hosts.Len() == 0 {
			continue
		}
		if ops[i].Verb == api.SetGroups {
			h := s.HostID(r.VM.Host)
			lacking[h] = max(lacking[h], route.Seq(r.VM.Seq))
		}
		t := s.tenants[ops[i].Tenant]
		for id, seq := range s.needsOf(t, ops[i], r) {
			noteFirst(changed, t.ID, needs{})
			changed[t.ID].add(id, seq)
		}
	}
	if len(lacking)+len(changed) == 0 {
		return func() []route.Placement { return nil }
	}
	vms, absent := s.vms.Clone(), slices.Clone(s.absence.Hosts)
	return func() (needed []route.Placement) {
		for id, seqs := range changed {
			for v := range vmsOf(vms, id) {
				if absent.Has(v.Host) {
					lacking[v.Host] = max(lacking[v.Host], seqs.of(v))
				}
			}
		}
		for h, seq := range lacking {
			if seq != 0 && absent.Has(h) {
				needed = append(needed, route.Placement{Host: h, Seq: max(seq, epochStart)})
			}
		}
		return needed
	}
}

// needsOf returns what hosts need for a saved write. The tenant may be nil.
func (s *State) needsOf(t *tenant, op api.Op, r api.Result) needs {
	if t == nil {
		return nil
	} else if op.Verb == api.PutGroup {
		return s.needsOfRules(t, op.Name, route.Seq(r.Group.Seq))
	}
	joined, _ := s.findSet(t, op, nil)
	if joined == nil && op.Verb != api.SetGroups {
		return nil
	}
	n := needs{}
	if v, exists := s.findVM(t, op.VM); exists && s.isMisjudgedBehind(v) {
		n.add(anyVM, route.Seq(r.VM.Seq))
	}
	if joined == nil {
		return n
	}
	if s.mattersToReceivers(joined) { // to a host that lacks a sender's set, the sender is in no group
		n.add(anyGroup, joined.since)
	}
	n.add(anyVM, s.lastWidened(joined))
	for _, id := range joined.Groups() {
		if g := s.groups.withID(t.ID, id); g.seq != g.since {
			n.add(anyUntracked, g.seq)
		}
	}
	return n
}

// lastWidened returns the seq that a host needs to pass all that a set's VMs may send it, as it checks their rules again.
// One that has never heard of the set takes the sender's host's word.
func (s *State) lastWidened(set *groupSet) (seq route.Seq) {
	for _, id := range set.Groups() {
		g := s.groups.withID(set.Tenant, id)
		if s.level < level.L12 && g.seq != g.since {
			seq = max(seq, g.seq)
		}
		if g.since.Epoch() < s.Epoch() && letsAnyOut(g) { // the history that was given up may have narrowed it
			start, _ := s.Epoch().Start()
			seq = max(seq, start)
		}
		seq = max(seq, g.widened)
	}
	return seq
}

func letsAnyOut(g *groupSet) bool { return g.size.each[route.Out] > 0 }

// assumeWidened is for a cluster that has just been raised to level 12. Any edit until now may have let more out.
func (s *State) assumeWidened() {
	for _, g := range slices.Collect(all(s.groups.byName)) {
		if g.Kind == route.KindGroup && g.seq != g.since {
			edited := *g
			edited.widened = g.seq
			s.groups.update(&edited)
		}
	}
}

// mattersToReceivers reports whether a rule names one of a set's groups, or one of those lets packets out to a group.
func (s *State) mattersToReceivers(set *groupSet) bool {
	for _, id := range set.Groups() {
		g := s.groups.withID(set.Tenant, id)
		for range s.groups.dependents(g, route.KindGroup) {
			return true
		}
		for r := range g.Rules() {
			if r.Group == id || r.Direction == route.Out && r.Group != 0 {
				return true
			}
		}
	}
	return false
}

// needsOfRules returns what hosts need for the rules that a group was given at a seq.
func (s *State) needsOfRules(t *tenant, name string, seq route.Seq) needs {
	g, problem := s.groupAt(t, name, 0)
	if problem != nil {
		return nil
	}
	n, vms := needs{g.ID: seq}, g.vms
	for c := range s.groups.dependents(g, route.KindCombination) {
		n.add(c.ID, seq)
		vms += c.vms
	}
	for r := range g.Rules() {
		if r.Direction == route.Out && r.Group != 0 { // which only the receiver's host can enforce
			n.add(anyGroup, seq)
		}
	}
	if vms > 0 {
		n.add(anyVM, s.lastWidened(g))
		n.add(anyUntracked, seq)
	}
	return n
}
