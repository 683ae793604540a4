package intent

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A headless host's copy of a prefix stays as it was. Other hosts tell it which of its VMs are to get the
// packets, but only the VMs in its own copy may send from the prefix. This file says which hosts a write depends on.

// newMembers returns the running VMs that a put_prefix names, and that their hosts' copies of its prefix lack.
func (s *State) newMembers(op api.Op) (added []vm) {
	t := s.tenants[op.Tenant]
	if t == nil {
		return nil
	}
	old, exists := s.prefixes.byName.Get(prefixNamed(t, op.Name))
	for _, name := range slices.Concat(op.Via.Items(), op.Standby.Items()) {
		if v, found := s.findVM(t, name); found && !v.isParked() && !(exists && old.Has(v.Key)) && !s.mayReturn(op, v, old) {
			added = append(added, v)
		}
	}
	return added
}

// checkNewMembers refuses a prefix a VM whose host would not hear of that, as a move to it is refused.
func (s *State) checkNewMembers(op Op) *api.Problem {
	for _, v := range s.newMembers(op.Op) {
		if h := s.hostWithID(v.Host); s.isAbsent(h, op) {
			return conflict(api.CodeHostDown, "VM %s is on host %s, which is down or headless, and so could not take the prefix's packets: leave the VM out, move it, or wait for the host", v.name, h.name)
		}
	}
	return nil
}

// MisledHosts returns the hosts that would still get a prefix's packets after a put or a delete,
// and would not give them to the right VM, or let that answer, unless they heard of it.
func (s *State) MisledHosts(op api.Op) []route.HostID {
	t := s.tenants[op.Tenant]
	if t == nil || op.Verb != api.PutPrefix && op.Verb != api.DeletePrefix {
		return nil
	}
	before, after := &memberNames{}, &memberNames{op.Via.Items(), op.Standby.Items()}
	if old, exists := s.prefixes.byName.Get(prefixNamed(t, op.Name)); exists {
		before = old.memberNames
		if op.Verb == api.DeletePrefix {
			if shorter := s.prefixCovering(t, old.CIDR().Addr(), old.CIDR().Bits()-1); shorter != nil {
				after = shorter.memberNames
			}
		}
	}
	had, has := s.choices(t, before), s.choices(t, after)
	added := s.newMembers(op)
	isNew := func(name string) bool {
		return slices.ContainsFunc(added, func(v vm) bool { return v.name == name })
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(has)), func(h route.HostID) bool {
		if op.DespiteHeadless { // which needs level 12, at which every sender tells a headless host which VM it chose
			return !slices.ContainsFunc(has[h], isNew)
		}
		return slices.Equal(had[h], has[h])
	})
}

// choices returns the VMs among which each host shares the packets that it gets: its own members, or else its own standbys.
func (s *State) choices(t *tenant, m *memberNames) map[route.HostID][]string {
	chosen := map[route.HostID][]string{}
	for _, names := range [][]string{m.standby, m.via} {
		own := map[route.HostID][]string{}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if v, found := s.findVM(t, name); found && !v.isParked() {
				own[v.Host] = append(own[v.Host], name)
			}
		}
		maps.Copy(chosen, own)
	}
	return chosen
}

// checkMisledHosts goes by the proposer's word, since the log does not tell a headless host from a dead one, which gets no packets.
func (s *State) checkMisledHosts(op Op) *api.Problem {
	if !op.HostDown && len(s.headless) == 0 && len(s.absence.Hosts) == 0 {
		return nil
	}
	misled := s.MisledHosts(op.Op)
	i := slices.IndexFunc(misled, func(h route.HostID) bool { return op.HostDown && h == op.DownID || s.mayBeHeadless(h) })
	if i < 0 {
		return nil
	}
	const why = "host %s is headless, or not known to be down, and would go on giving packets to the VMs that prefix %s has now: "
	if op.Verb == api.DeletePrefix {
		return conflict(api.CodeHostDown, why+"first take that host's VMs out of the next shorter prefix, or wait for the host", s.HostName(misled[i]), op.Name)
	}
	return conflict(api.CodeHostDown, why+"take out all of that host's VMs or none, or wait for the host", s.HostName(misled[i]), op.Name)
}

// mayBeHeadless also holds for a host of which the proposer knows nothing, as after its restart.
func (s *State) mayBeHeadless(h route.HostID) bool {
	return s.headless.Has(h) || s.level >= level.L12 && s.absence.Hosts.Has(h) && !s.down.Has(h)
}

// HostsNeeded returns the hosts that must be up for an op to be saved.
func (s *State) HostsNeeded(op api.Op) (hosts []route.HostID) {
	switch op.Verb {
	case api.Start, api.Move:
		hosts = append(hosts, s.HostID(op.Host))
	case api.SetGroups:
		if h := s.hostOfVM(op.Tenant, op.VM); h != 0 {
			hosts = append(hosts, h)
		}
	case api.PutPrefix:
		for _, v := range s.newMembers(op) {
			hosts = append(hosts, v.Host)
		}
	}
	return hosts
}

// PrefixHosts returns the absent hosts that may give a prefix's packets to the wrong VM, or to none, until they have a saved write. Each has the write's seq.
func (s *State) PrefixHosts(r api.Result) (needed []route.Placement) {
	if s.absence.Hosts.Len() == 0 {
		return nil
	}
	var changed []*prefix
	var seq route.Seq
	switch {
	case r.Prefix != nil:
		epochStart, _ := s.Epoch().Start()
		seq = max(route.Seq(r.Prefix.Seq), epochStart)
		if p := s.prefixCovering(s.tenants[r.Prefix.Tenant], r.Prefix.CIDR.Addr(), r.Prefix.CIDR.Bits()); p != nil {
			changed = append(changed, p)
		}
	case r.VM != nil && s.history.first <= r.VM.Seq && r.VM.Seq < s.history.next:
		// A host that a member has left still gives it the flows that are now for another member there.
		// That can be any of them, as the VM may have left in several steps.
		if e := s.history.at(r.VM.Seq); !e.regrouped {
			seq = e.Seq
			changed = s.prefixesLeft(e)
		}
	}
	for _, h := range s.hostsOf(changed) {
		if placed := (route.Placement{Host: h, Seq: seq}); s.absence.Hosts.Has(h) && !slices.Contains(needed, placed) {
			needed = append(needed, placed)
		}
	}
	return needed
}

// prefixCovering returns the longest of a tenant's prefixes that holds an address and is no longer than a length, or nil. The tenant may be nil.
func (s *State) prefixCovering(t *tenant, addr netip.Addr, length int) *prefix {
	for ; t != nil && length >= 0; length-- {
		if p := s.prefixes.withCIDR(t, netip.PrefixFrom(addr, length).Masked()); p != nil {
			return p
		}
	}
	return nil
}

// prefixesLeft returns the prefixes of a change's VM. Those of a stop were changed just before it, and others may be among them.
func (s *State) prefixesLeft(e *entry) []*prefix {
	if e.addressVerb() != api.Stop {
		return s.prefixes.ofVM(e.Key)
	}
	var left []*prefix
	for seq := uint64(e.Seq) - 1; seq >= s.history.first && s.history.at(seq).members != nil && s.history.at(seq).of == e.of; seq-- {
		if p, ok := s.prefixes.withID(route.PrefixID(s.history.at(seq).Object.ID)); ok {
			left = append(left, p)
		}
	}
	return left
}

// hostsOf returns where the VMs of some of a tenant's prefixes run.
func (s *State) hostsOf(prefixes []*prefix) (hosts []route.HostID) {
	for _, name := range membersOf(prefixes) {
		if v, _ := s.findVM(s.tenantByID[prefixes[0].ID.Tenant()], name); !v.isParked() {
			hosts = append(hosts, v.Host)
		}
	}
	return hosts
}
