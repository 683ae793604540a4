package rib

import (
	"cmp"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// PortRules returns the last rules of every group, deleted ones too, and of the VMs that have started, moved or changed their groups after a seq.
// It begins at a cursor, and ends the page once that has about so many bytes.
func (r *RIB) PortRules(after route.Seq, from route.PortRulesCursor, bytes int) route.PortRulesPage {
	const bytesPerPort, bytesPerSet, bytesPerPeer = 9, 16, 12
	type setOfTenant struct {
		tenant route.TenantID
		groups route.Groups
	}
	page := route.PortRulesPage{Seq: r.Intent()}
	if from.Host == 0 {
		for _, o := range r.groupsAfter(from.Group) {
			group, _ := o.GroupSet()
			body := route.NewGroup(0, 0, nil).Body + group.EncodedRules()
			peers := r.peersOf(group)
			page.Rules = append(page.Rules, route.PortRules{Tenant: group.Tenant, Body: body, Groups: group.Groups(), Name: group.Name(), AsOf: r.Intent(), Peers: peers})
			bytes -= bytesPerSet + len(group.Body) + bytesPerPeer*len(peers)
			if bytes <= 0 {
				page.Next = route.PortRulesCursor{Group: o.ID}
				return page
			}
		}
	}
	index := map[setOfTenant]int{}
	// Those whose groups have changed come last, as if on one more host. Host zero would stand for the groups.
	lists := append(reach(slices.Clone(r.lists), 0), r.regrouped.list())
	for host := from.Host; int(host) < len(lists); host++ {
		if lists[host] == nil {
			continue
		}
		for _, vm := range lists[host].after(after) {
			if host == from.Host && vm.seq <= from.After {
				continue
			}
			key := setOfTenant{vm.key.Tenant(), vm.groups}
			i, listed := index[key]
			if !listed {
				i = len(page.Rules)
				index[key] = i
				page.Rules = append(page.Rules, r.rulesOf(key.tenant, key.groups))
				bytes -= bytesPerSet + len(page.Rules[i].Body) + 3*len(page.Rules[i].Groups) + bytesPerPeer*len(page.Rules[i].Peers)
			}
			page.Rules[i].Ports = append(page.Rules[i].Ports, vm.port)
			bytes -= bytesPerPort
			if vm.started > after {
				page.Rules[i].Named = append(page.Rules[i].Named, vm.port)
				bytes -= bytesPerPort
			}
			if bytes <= 0 {
				page.Next = route.PortRulesCursor{Host: host, After: vm.seq}
				return page
			}
		}
	}
	return page
}

// groupsAfter returns the groups whose objects' ids are above one, in order.
func (r *RIB) groupsAfter(id uint64) (groups []route.Object) {
	for _, o := range r.lastSets() {
		if o.Kind == route.KindGroup && o.ID > id {
			groups = append(groups, o)
		}
	}
	slices.SortFunc(groups, func(a, b route.Object) int { return cmp.Compare(a.ID, b.ID) })
	return groups
}

// rulesOf returns the rules of a set, with no ports.
func (r *RIB) rulesOf(tenant route.TenantID, groups route.Groups) route.PortRules {
	if groups == 0 {
		return route.PortRules{Tenant: tenant, AsOf: r.Intent()}
	}
	rules := route.PortRules{Tenant: tenant, Body: route.NewGroup(0, 0, nil).Body, Groups: r.groupSet(tenant, groups.Set()).Groups(), Untracked: groups.Untracked(), AsOf: r.Intent()}
	for _, id := range rules.Groups {
		rules.Body += r.groupSet(tenant, id).EncodedRules()
	}
	rules.Peers = r.peersOf(rules.Group())
	return rules
}

func (r *RIB) groupSet(tenant route.TenantID, id route.SetID) route.GroupSet {
	set, _ := r.groupSets[route.GroupSet{Tenant: tenant, ID: id}.Object().ID].GroupSet()
	return set
}

// peersOf returns route.PortRules.Peers.
func (r *RIB) peersOf(group route.GroupSet) (peers map[route.SetID]route.NameDigest) {
	for rule := range group.Rules() {
		if name := r.groupSet(group.Tenant, rule.Group).Name(); name != 0 {
			if peers == nil {
				peers = map[route.SetID]route.NameDigest{}
			}
			peers[rule.Group] = name
		}
	}
	return peers
}
