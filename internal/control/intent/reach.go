package intent

import (
	"iter"
	"slices"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file works out, for a command's proposer, how far the hosts of each tenant have come. labels.go acts on that.

// HostProgress is what one server knows of the hosts. Hosts may have come further.
type HostProgress struct {
	Converged route.Seq // of all that are not absent
	// Absent has how far each of the others has come. One that is down counts too, as it may return headless.
	Absent map[route.HostID]route.Seq
}

// A survey looks for tenants' VMs on absent hosts. Writes need not wait for it.
type survey struct {
	HostProgress
	vms *btree.BTreeG[vm] // nil if those hosts have none
}

func (s *State) survey(hosts HostProgress) survey {
	for h := range hosts.Absent {
		if s.vmsOnHost[h] > 0 {
			return survey{hosts, s.vms.Clone()}
		}
	}
	return survey{HostProgress: hosts}
}

func vmsOf(vms *btree.BTreeG[vm], id route.TenantID) iter.Seq[vm] {
	return func(yield func(vm) bool) {
		vms.AscendGreaterOrEqual(vmNamed(&tenant{Tenant: route.Tenant{ID: id}}, ""), func(v vm) bool { return v.Key.Tenant() == id && yield(v) })
	}
}

func (sv survey) of(id route.TenantID) Reach {
	reach := Reach{sv.Converged, sv.Converged}
	if sv.vms == nil {
		return reach
	}
	for v := range vmsOf(sv.vms, id) {
		if seq, isAbsent := sv.Absent[v.Host]; isAbsent {
			reach.Rules = min(reach.Rules, seq)
			if v.Seq > seq {
				reach.Groups = min(reach.Groups, seq)
			}
		}
	}
	return reach
}

// NeedsReach reports whether an op does something else by its Op.Reach.
func NeedsReach(op Op) bool { return op.Verb == api.SetGroups || op.Verb == api.PutGroup }

// SetReach returns a search that gives each change of rules or of a VM's groups among some ops its Op.Reach. Writes need not wait for the search.
func (s *State) SetReach(ops []Op, hosts HostProgress) (search func()) {
	byTenant := map[route.TenantID][]*Op{}
	for i, op := range ops {
		if t := s.tenants[op.Tenant]; t != nil && NeedsReach(op) && s.level >= level.L12 {
			byTenant[t.ID] = append(byTenant[t.ID], &ops[i])
		}
	}
	hosts.Converged = min(hosts.Converged, s.Seq()) // this copy does not know where later changes have put VMs
	sv := s.survey(hosts)
	return func() {
		for id, ops := range byTenant {
			reach := sv.of(id)
			for _, op := range ops {
				op.Reach = reach
			}
		}
	}
}

// SettledLabels returns a search for up to limit entries of Command.Labels. Writes need not wait for the search.
func (s *State) SettledLabels(hosts HostProgress, limit int) (search func() []route.Placement) {
	labels := slices.AppendSeq(slices.Collect(s.objects.Each(route.KindLabel)), s.objects.Each(route.KindBaseline))
	if len(labels) == 0 {
		return func() []route.Placement { return nil }
	}
	sv := s.survey(hosts)
	return func() (settled []route.Placement) {
		tenants := map[route.TenantID]Reach{}
		for _, o := range labels {
			key := route.Key(o.ID)
			p, surveyed := tenants[key.Tenant()]
			if !surveyed {
				p = sv.of(key.Tenant())
				tenants[key.Tenant()] = p
			}
			if o.Seq <= p.Rules && len(settled) < limit {
				settled = append(settled, route.Placement{Key: key, Seq: o.Seq})
			}
		}
		return settled
	}
}
