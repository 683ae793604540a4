package rib

import (
	"strings"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// PortRules returns the rules of the VMs that have started, moved or changed their groups after a seq.
// It begins at a cursor, and ends the page once that has about so many bytes.
func (r *RIB) PortRules(after route.Seq, from route.PortRulesCursor, bytes int) route.PortRulesPage {
	const bytesPerPort, bytesPerSet = 9, 16
	type setOfTenant struct {
		tenant route.TenantID
		set    route.SetID
	}
	page := route.PortRulesPage{Seq: r.Intent()}
	index := map[setOfTenant]int{}
	for host := from.Host; int(host) < len(r.lists); host++ {
		if r.lists[host] == nil {
			continue
		}
		for _, vm := range r.lists[host].after(after) {
			if host == from.Host && vm.seq <= from.After {
				continue
			}
			key := setOfTenant{vm.key.Tenant(), vm.groups.Set()}
			i, listed := index[key]
			if !listed {
				i = len(page.Rules)
				index[key] = i
				page.Rules = append(page.Rules, route.PortRules{Tenant: key.tenant, Body: r.rulesOf(key.tenant, key.set)})
				bytes -= bytesPerSet + len(page.Rules[i].Body)
			}
			page.Rules[i].Ports = append(page.Rules[i].Ports, vm.port)
			bytes -= bytesPerPort
			if bytes <= 0 {
				page.Next = route.PortRulesCursor{Host: host, After: vm.seq}
				return page
			}
		}
	}
	return page
}

// rulesOf returns a [route.PortRules.Body]. A set that the cursor has yet to reach allows nothing.
func (r *RIB) rulesOf(tenant route.TenantID, id route.SetID) string {
	if id == 0 {
		return ""
	}
	find := func(kind route.Kind, id route.SetID) (route.GroupSet, bool) {
		o, _ := r.objects.Get(kind, route.GroupSet{Tenant: tenant, ID: id}.Object().ID)
		return o.GroupSet()
	}
	groups := []route.SetID{id}
	if combination, found := find(route.KindCombination, id); found {
		groups = combination.Groups()
	}
	empty := route.NewGroup(tenant, id, nil).Body
	body := empty
	for _, id := range groups {
		group, _ := find(route.KindGroup, id)
		body += strings.TrimPrefix(group.Body, empty)
	}
	return body
}
