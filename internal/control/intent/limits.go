package intent

import (
	"cmp"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file has the limit of VMs on each host, and the tenants' quotas. Hosts
// need not know them, so setting one takes no seq. A limit that is lowered stops
// no VM: it refuses new ones until enough have left.

// A host is called down if more of its VMs lack a port than it can report. Half
// of that number is the highest limit, which leaves room for VMs that have moved
// away and that the host still holds. This line compiles only while that is so.
const _ = uint(wire.MostUnwired - 2*api.MaxVMsPerHost)

func checkHostLimit(maxVMs uint32) *api.Problem {
	if maxVMs < 1 || maxVMs > api.MaxVMsPerHost {
		return invalid("a host cannot be allowed %d VMs: give from 1 to %d, since a host with too many VMs that lack a port is called down", maxVMs, api.MaxVMsPerHost)
	}
	return nil
}

// checkRoom refuses one more VM on a host that is at the limit. An atomic batch is judged only at its end.
func (s *State) checkRoom(h host, op Op) *api.Problem {
	if limit := s.hostLimitFor(op); s.savepoint == nil && s.vmsOnHost[h.ID] >= limit {
		return conflict(api.CodeHostFull, "host %s has reached the limit of %d VMs on a host: choose another host, or ask an admin to raise the limit", h.name, limit)
	}
	return nil
}

// hostLimitFor returns the most VMs that an op may leave on its host.
func (s *State) hostLimitFor(op Op) int {
	if s.ChecksTickets(s.author.Token) && op.Ticket.Port != 0 { // see reportsArrival
		return api.MaxVMsPerHost
	}
	return int(s.vmsPerHost)
}

// checkQuota refuses one more VM of a tenant that has used up its quota.
//
// Quotas are off by default. One keeps a tenant from taking all the room on the hosts; that gain was not measured.
// They are off as no one number suits 300 tenants of very different sizes. Set one for each tenant that has a token
// of its own. See journal/vm-limits.md.
func (s *State) checkQuota(t *tenant) *api.Problem {
	if s.savepoint == nil && t.quota != nil && t.vms >= int(*t.quota) {
		return conflict(api.CodeOverQuota, "tenant %s has used up its quota of VMs (it runs %d, and may run %d): stop a VM, or ask an admin to raise the quota", t.name, t.vms, *t.quota)
	}
	return nil
}

// limitSetBy returns the answer to a saved op that sets a limit.
func limitSetBy(op api.Op) *api.Limit {
	if op.Verb == api.DeleteQuota {
		return &api.Limit{Tenant: op.Tenant}
	}
	return &api.Limit{Tenant: op.Tenant, MaxVMs: new(op.MaxVMs)}
}

// Limits returns the limit on each host, and every quota.
func (s *State) Limits() api.Limits {
	limits := api.Limits{VMsPerHost: s.vmsPerHost, Quotas: []api.Quota{}}
	for _, t := range s.tenants {
		if t.quota != nil {
			limits.Quotas = append(limits.Quotas, t.quotaDocument())
		}
	}
	slices.SortFunc(limits.Quotas, func(a, b api.Quota) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return limits
}

// Quota returns a tenant's quota, and how much of it is used.
func (s *State) Quota(tenant string) (api.Quota, *api.Problem) {
	t, problem := s.tenantNamed(tenant)
	if problem != nil {
		return api.Quota{}, problem
	}
	return t.quotaDocument(), nil
}

func (t *tenant) quotaDocument() api.Quota {
	return api.Quota{Limit: api.Limit{Tenant: t.name, MaxVMs: t.quota}, VMs: t.vms}
}
