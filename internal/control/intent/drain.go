package intent

import (
	"maps"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file drains hosts. A drained host keeps its VMs and its block, and gets no more VMs.
// Reflectors and hosts need not know of it.

// setDrained changes nothing, and takes no seq, if the host is that way already.
func (s *State) setDrained(name string, drain bool) (receipt, *api.Problem) {
	h, problem := s.hostNamed(name)
	if problem != nil {
		return receipt{}, problem
	}
	switch {
	case drain == s.drained.Has(h.ID):
	case drain:
		s.markDrained(h.ID, true)
		s.emitEvent(drained, h.ID)
	default:
		s.markDrained(h.ID, false)
		s.emitEvent(undrained, h.ID)
	}
	return s.hostReceipt(h.ID), nil
}

// checkNotDrained refuses a start on a drained host, or a move to it.
func (s *State) checkNotDrained(h host, op Op) *api.Problem {
	if s.drained.Has(h.ID) && !s.reportsArrival(op) {
		return conflict(api.CodeHostDrained, "host %s is drained, and takes no VM: choose another host, or have an admin run 'perch host undrain %[1]s'", h.name)
	}
	return nil
}

// DrainedAndEmpty returns the hosts that nothing needs to be up: they are drained, and have no VMs left.
// The set is the state's own, and changes with it.
func (s *State) DrainedAndEmpty() route.HostSet { return s.drainedAndEmpty }

func (s *State) markDrained(id route.HostID, drained bool) {
	if drained {
		s.drained.Add(id)
	} else {
		s.drained.Remove(id)
	}
	s.countVMs(id, 0)
}

// countVMs adds to the number of a host's VMs, and keeps State.drainedAndEmpty in step.
func (s *State) countVMs(id route.HostID, change int) {
	s.noteHost(id)
	putOrDelete(s.vmsOnHost, id, s.vmsOnHost[id]+change)
	if s.drained.Has(id) && s.vmsOnHost[id] == 0 {
		s.drainedAndEmpty.Add(id)
	} else {
		s.drainedAndEmpty.Remove(id)
	}
}

// HostVMs is the VMs of one host as they were when it was taken. To make a
// page of it is a pass over the VMs of all hosts, for which writes need not wait.
type HostVMs struct {
	host    host
	count   int
	vms     *btree.BTreeG[vm]
	tenants map[route.TenantID]*tenant // only what never changes is read
	mask    route.PortMask
	ipv6    map[route.TenantID]route.IPv6
	groups  groupStore
}

// VMsOn returns the list of a host's VMs.
func (s *State) VMsOn(name string) (HostVMs, *api.Problem) {
	h, problem := s.hostNamed(name)
	ipv6 := map[route.TenantID]route.IPv6{}
	for _, o := range s.objects.OfKind(route.KindIPv6) {
		ipv6[route.TenantID(o.ID)], _ = o.IPv6()
	}
	return HostVMs{h, s.vmsOnHost[h.ID], s.vms.Clone(), maps.Clone(s.tenantByID), s.PortMask, ipv6, s.groups.clone()}, problem
}

// Page returns up to limit VMs whose names, written as TENANT/VM, come after a given one.
func (l HostVMs) Page(after string, limit int) api.Page[api.VM] {
	byName := make(map[string]vm, l.count)
	l.vms.Ascend(func(v vm) bool {
		if v.Host == l.host.ID {
			byName[l.tenants[v.Key.Tenant()].name+"/"+v.name] = v
		}
		return len(byName) < l.count
	})
	return page(byName, after, limit, func(v vm) api.VM {
		t := l.tenants[v.Key.Tenant()]
		return v.document(t.name, t.Addr(v.Key), l.ipv6[t.ID], l.host.name, l.mask, &l.groups)
	})
}
