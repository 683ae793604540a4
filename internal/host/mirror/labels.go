package mirror

import (
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// RelabellingsOf returns what a kernel needs of a tenant's labels and aliases. It is the policy of the empty set, so it is a part of each version.
func RelabellingsOf(t route.Tenant, labels []route.Label, aliases []route.Alias) (all []policy.Relabelling) {
	byKey := make(map[route.Key]route.Label, len(labels))
	for _, l := range labels {
		byKey[l.Key] = l
		addr := t.Addr(l.Key)
		if len(l.Read) == 0 {
			continue
		}
		for _, label := range append(slices.Clip(l.Read), policy.NoLabel) {
			all = append(all, policy.ReadAs(label, addr, l.Set.Set()).As(trackingHere(l)))
		}
		if l.Sent != l.Set {
			all = append(all, policy.SendAs(addr, addr, l.Sent.Set()).As(tracking(l.Sent.Untracked())))
		}
	}
	for _, a := range aliases {
		addr, l := t.Addr(a.Key), byKey[a.Key]
		read, send := policy.ReadAs(a.ID, netip.Addr{}, a.Set), policy.SendAs(addr, netip.Addr{}, a.ID)
		if len(l.Read) > 0 {
			read.Tracking = trackingHere(l)
			send.Tracking = tracking(l.WasUntracked)
		}
		all = append(all, read)
		if !l.NewAlias {
			all = append(all, send)
		}
		if l.Sent == l.Set {
			all = append(all, policy.SendAs(addr, addr, policy.KeepLabel))
		}
	}
	return all
}

// trackingHere is for a host that has a label, while the sender's host may still speak for those that lack it.
func trackingHere(l route.Label) policy.Tracking {
	if l.Set.Untracked() || l.Sent.Untracked() || l.WasUntracked {
		return tracking(l.Set.Untracked())
	}
	return policy.AsSendersPort
}

func tracking(isUntracked bool) policy.Tracking {
	if isUntracked {
		return policy.Untracked
	}
	return policy.Tracked
}
