package kernel

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// noteDepartures comes before a tenant gets new sets. It tells each port of the VMs that those take out of a group to which it may send datagrams.
func (k *Kernel) noteDepartures(tenant route.TenantID, sets mirror.GroupSets) error {
	departures := k.policies.departuresIn(tenant, sets)
	if len(departures) == 0 {
		return nil
	}
	for _, port := range k.wired {
		if port.Tenant != tenant || port.groups.Untracked() {
			continue
		}
		for _, rule := range sets[port.groups.Set()].DatagramRulesOut() {
			for _, entered := range departures[rule.Group] {
				if err := k.flows.NoteDeparture(port.Port, entered); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// departuresIn goes through the labels that the kernel lacks. For each group that VMs have left, it returns the sets that they have entered.
func (t *policyTables) departuresIn(tenant route.TenantID, sets mirror.GroupSets) map[route.SetID][]route.SetID {
	groupsOf := func(id route.SetID) []route.SetID {
		if id != 0 && len(sets[id].Groups) == 0 {
			return []route.SetID{id}
		}
		return sets[id].Groups
	}
	lastLabels := t.sets.entries[version{tenant: tenant}.key(0)].Policy
	departures := map[route.SetID][]route.SetID{}
	for _, r := range sets[0].Relabellings {
		former, isOfVM := r.Reads()
		if !isOfVM {
			continue
		}
		if last, had := t.rules.entries[firewall.KeyOfRule(lastLabels, r.Match)]; had {
			former = route.SetID(last[0])
		}
		for _, group := range groupsOf(former) {
			if !slices.Contains(groupsOf(r.With), group) && !slices.Contains(departures[group], r.With) {
				departures[group] = append(departures[group], r.With)
			}
		}
	}
	return departures
}
