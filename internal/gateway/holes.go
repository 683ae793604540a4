package gateway

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"github.com/kestrel-mobile/perch/api"
)

// A prefix that leads out can lie inside one that leads in, whose route would send its packets back into the tenant.
// So it gets a hole in the forwarding table: a route that throws, and then a rule by which the tenant's packets use the routers' routes.
// What a router sends there finds no route, and so cannot circle.

// holePriority is that of the rule for the forwarding table. Linux puts a later rule behind those of its priority.
const holePriority = 113

// holesIn returns the CIDRs of the prefixes that are not inward, and lie inside one that is.
func holesIn(inwards []inward, prefixes []api.Prefix) (holes []netip.Prefix) {
	isInward := map[netip.Prefix]bool{}
	for _, p := range inwards {
		isInward[p.CIDR] = true
	}
	for _, p := range prefixes {
		for bits := p.CIDR.Bits() - 1; bits > 0 && !isInward[p.CIDR]; bits-- {
			if isInward[netip.PrefixFrom(p.CIDR.Addr(), bits).Masked()] {
				holes = append(holes, p.CIDR)
				break
			}
		}
	}
	return holes
}

// leadsToPlainVM reports whether a prefix's packets go to a VM that is no gateway. A hole would cut that one off from the routers.
func (t tenant) leadsToPlainVM(p api.Prefix) bool {
	serving := p.Via
	if len(serving) == 0 {
		serving = p.Standby
	}
	return slices.ContainsFunc(serving, func(vm string) bool { return !t.isGateway(vm) && !t.Gateways[vm].IsValid() })
}

// holes are those that Linux has, in one family.
type holes struct {
	routes   table
	hasRules bool // for just those routes
}

func (h *holes) set(device int, cidrs []netip.Prefix) error {
	changed, err := h.routes.set(device, cidrs)
	if h.hasRules && !changed {
		return err
	}
	noRules := setHoleRules(h.routes.family, device, cidrs)
	h.hasRules = noRules == nil
	if noRules != nil {
		noRules = fmt.Errorf("changing the routing rules: %w", noRules)
	}
	return errors.Join(err, noRules)
}

func setHoleRules(f family, device int, cidrs []netip.Prefix) error {
	var from string
	if len(cidrs) > 0 {
		link, err := net.InterfaceByIndex(device)
		if err != nil {
			return err
		}
		from = link.Name
	}
	missing := slices.Clone(cidrs)
	rules, err := netlink.RuleList(f.number)
	for _, r := range rules {
		if r.Protocol != ownProtocol || r.Table != routersTable {
			continue
		}
		cidr, _ := netip.ParsePrefix(r.Dst.String()) // any other rule is no hole's
		if i := slices.Index(missing, cidr); i >= 0 && r.IifName == from {
			missing = slices.Delete(missing, i, i+1)
		} else {
			err = errors.Join(err, netlink.RuleDel(&r))
		}
	}
	for _, cidr := range missing {
		r := netlink.NewRule()
		r.Priority = holePriority
		r.Protocol = ownProtocol
		r.IifName = from
		r.Dst = ipNet(cidr)
		r.Table = routersTable
		err = errors.Join(err, netlink.RuleAdd(r))
	}
	return err
}
