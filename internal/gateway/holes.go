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
// So while there is such a prefix, a rule has all packets from the tenant try the routers' routes first.
// Unless a plain VM serves it, it also gets a hole in the forwarding table: a route that throws. What a router sends there finds no route, and so cannot circle.

// outwardPriority is ahead of that of the rule for the forwarding table.
const outwardPriority = 112

// nestedIn returns the prefixes that are not inward, and lie inside one that is.
func nestedIn(inwards []inward, prefixes []api.Prefix) (nested []api.Prefix) {
	isInward := map[netip.Prefix]bool{}
	for _, p := range inwards {
		isInward[p.CIDR] = true
	}
	for _, p := range prefixes {
		for bits := p.CIDR.Bits() - 1; bits > 0 && !isInward[p.CIDR]; bits-- {
			if isInward[netip.PrefixFrom(p.CIDR.Addr(), bits).Masked()] {
				nested = append(nested, p)
				break
			}
		}
	}
	return nested
}

// leadsToPlainVM reports whether a prefix's packets go to a VM that is no gateway. A hole would cut that one off from the routers.
func (t tenant) leadsToPlainVM(p api.Prefix) bool {
	running := func(vms []string) []string {
		return slices.DeleteFunc(slices.Clone(vms), func(vm string) bool { return slices.Contains(p.Parked, vm) })
	}
	serving := running(p.Via) // even on a host that is down, as no change would tell of its return
	if len(serving) == 0 {
		serving = running(p.Standby)
	}
	return slices.ContainsFunc(serving, func(vm string) bool { return !t.isGateway(vm) && !t.Gateways[vm].IsValid() })
}

// holes are those that Linux has, in one family.
type holes struct {
	routes table

	ruleKnown bool // Linux has the rule for just ruleFor.
	ruleFor   int  // a device, or 0 for no rule
}

// set gives Linux just these holes. With outward, the packets from the device try the routers' routes first.
func (h *holes) set(device int, cidrs []netip.Prefix, outward bool) error {
	_, err := h.routes.set(device, cidrs)
	if !outward {
		device = 0
	}
	if h.ruleKnown && h.ruleFor == device {
		return err
	}
	noRule := setOutwardRule(h.routes.family, device)
	h.ruleKnown = noRule == nil
	h.ruleFor = device
	if noRule != nil {
		noRule = fmt.Errorf("changing the routing rules: %w", noRule)
	}
	return errors.Join(err, noRule)
}

func setOutwardRule(f family, device int) error {
	var from string
	if device != 0 {
		link, err := net.InterfaceByIndex(device)
		if err != nil {
			return err
		}
		from = link.Name
	}
	missing := device != 0
	rules, err := netlink.RuleList(f.number)
	for _, r := range rules {
		switch {
		case r.Protocol != ownProtocol || r.Table != routersTable:
		case missing && r.IifName == from:
			missing = false
		default:
			r.Family = f.number
			err = errors.Join(err, netlink.RuleDel(&r))
		}
	}
	if missing {
		r := netlink.NewRule()
		r.Family = f.number
		r.Priority = outwardPriority
		r.Protocol = ownProtocol
		r.IifName = from
		r.Table = routersTable
		err = errors.Join(err, netlink.RuleAdd(r))
	}
	return err
}
