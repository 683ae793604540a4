package relay

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A VM can be placed on a host that has just lost its reflectors, before anyone knows. The
// helpers that ping such a host bring it those assignments, signed, and its pongs confirm them.

// mostSignedAssigns go with one ping. The rest follow once the host has confirmed those.
const mostSignedAssigns = 4

// mostHastened pings follow each other without the usual pause: one brings the VMs, and the
// next finds that the kernel has them. A VM with no port is then asked after once a second.
const mostHastened = 3

// lacking is what one host lacked at its last pongs.
type lacking struct {
	after, changed route.Seq // its cursor, and the last change to its list
	assigns        []wire.SignedAssign
	hastened       int // how often
}

// noteLacking sees to it that the next pings of a host bring the VMs that it was given after a seq.
func (r *Relay) noteLacking(h route.HostID, after route.Seq) {
	l := r.pings.lacking[h]
	if changed := r.rib.Changed(h); l.after != after || l.changed != changed {
		l = lacking{after: after, changed: changed}
		for vms := r.rib.PlacedAfter(h, after); len(vms) > 0 && len(l.assigns) < mostSignedAssigns; {
			m := r.sign(r.assignment(h, after, vms))
			l.assigns = append(l.assigns, m)
			after, vms = m.Through, vms[len(m.VMs):]
		}
	}
	if len(l.assigns) > 0 && l.hastened < mostHastened {
		l.hastened++
		r.pings.scheduler.Hasten(h)
	}
	r.pings.lacking[h] = l
}

// assignment takes as many of the VMs as fit in a datagram.
func (r *Relay) assignment(h route.HostID, after route.Seq, vms []route.VM) wire.SignedAssign {
	m := wire.SignedAssign{To: h, After: after, AsOf: r.rib.Intent()}
	for _, vm := range vms[:min(len(vms), wire.MostSignedVMs)] {
		if tenant := r.rib.Tenant(vm.Key.Tenant()); !slices.Contains(m.Tenants, tenant) {
			m.Tenants = append(m.Tenants, tenant)
		}
		m.VMs, m.Through = append(m.VMs, vm), vm.Seq
	}
	// A signed message cannot be lowered for a host of the last release, so this waits for the cluster's level.
	if r.Level() >= level.L12 && slices.ContainsFunc(m.VMs, func(vm route.VM) bool { return vm.Groups != 0 || r.rib.RulesSeqOf(vm) != 0 }) {
		for _, vm := range m.VMs {
			m.Rules = append(m.Rules, r.rib.RulesSeqOf(vm))
		}
	}
	return m
}

func (r *Relay) sign(m wire.SignedAssign) wire.SignedAssign {
	if r.Sign != nil {
		m.Certificate, m.Signature = r.Sign(m.Statement())
	}
	return m
}
