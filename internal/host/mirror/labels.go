package mirror

import (
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// relabellingsOf returns what a kernel needs of a tenant's labels and aliases. It is the policy of the empty set, so it is a part of each version.
func relabellingsOf(t route.Tenant, labels []route.Label, aliases []route.Alias) (all []policy.Relabelling) {
	sent, aliasIsNew := map[route.Key]bool{}, map[route.Key]bool{}
	for _, l := range labels {
		addr := t.Addr(l.Key)
		for _, label := range l.Read {
			all = append(all, policy.ReadAs(label, addr, l.Set))
		}
		if l.Sent != l.Set {
			all = append(all, policy.SendAs(addr, addr, l.Sent))
			sent[l.Key] = true
		}
		aliasIsNew[l.Key] = l.NewAlias
	}
	for _, a := range aliases {
		addr := t.Addr(a.Key)
		all = append(all, policy.ReadAs(a.ID, netip.Addr{}, a.Set))
		if !aliasIsNew[a.Key] {
			all = append(all, policy.SendAs(addr, netip.Addr{}, a.ID))
		}
		if !sent[a.Key] {
			all = append(all, policy.SendAs(addr, addr, policy.KeepLabel))
		}
	}
	return all
}
