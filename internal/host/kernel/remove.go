package kernel

import (
	"errors"
	"net/netip"
)

// Remove takes all that is ours out of the kernel, and so cuts off every VM on
// this host. A running agent would put it back. The ports are left, and without
// the filter nothing keeps their VMs from the host: stop those first.
func Remove() error {
	k, err := connect(Config{Listen: netip.AddrPortFrom(netip.IPv4Unspecified(), 0)})
	if err != nil {
		return err
	}
	return errors.Join(k.remove(), k.Close())
}

// remove goes from the outside in, so that no packet gets further than it did before.
func (k *Kernel) remove() error {
	if err := k.filter.permitted(); err != nil {
		return err
	}
	if err := k.removeTunnel(); err != nil { // which takes most routes with it
		return err
	}
	r, err := k.read()
	if err != nil {
		return err
	}
	for w := range r.Wirings {
		if err := k.disconnect(w); err != nil {
			return err
		}
	}
	for _, d := range r.devices {
		if _, isPort := d.port(); isPort {
			if err := k.removeGate(d); err != nil {
				return err
			}
		}
	}
	rest := r.leftovers()
	for _, fixed := range fixedRules {
		rest = append(rest, fixed.remove())
	}
	for tenant := range r.Tenants {
		rest = append(rest, tenantRule(tenant).remove())
	}
	for named := range r.Routes {
		rest = append(rest, entry{place: placeOf(named)}.remove())
	}
	if err := k.routing.do(rest...); err != nil {
		return err
	}
	for _, t := range k.ruleset() {
		k.filter.erase(t.Table)
	}
	return k.filter.commit()
}
