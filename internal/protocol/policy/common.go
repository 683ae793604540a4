package policy

import (
	"cmp"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// AnyCovers reports whether one of some rules allows every packet that another rule does.
func AnyCovers(rules []route.Rule, narrow route.Rule) bool {
	return slices.ContainsFunc(rules, func(wide route.Rule) bool { return Covers(wide, narrow) })
}

// CoverAll reports whether AnyCovers holds for each of some other rules.
func CoverAll(rules, narrow []route.Rule) bool {
	return !slices.ContainsFunc(narrow, func(r route.Rule) bool { return !AnyCovers(rules, r) })
}

// Common returns up to limit rules in each direction that allow only what two lists both do.
// They leave out what one list allows to a group and the other only to a CIDR or to another group, as no rule can say that.
func Common(rules, others []route.Rule, limit int) (common []route.Rule) {
	var counts [2]int
	add := func(r route.Rule) {
		if counts[r.Direction] < limit && !AnyCovers(common, r) {
			counts[r.Direction]++
			common = append(common, r)
		}
	}
	for _, r := range rules {
		if AnyCovers(others, r) {
			add(r)
			continue
		}
		for _, other := range others {
			if both, overlap := overlapOf(r, other); overlap {
				add(both)
			}
		}
	}
	return common
}

func overlapOf(a, b route.Rule) (both route.Rule, overlap bool) {
	both = route.Rule{Direction: a.Direction, Protocol: max(a.Protocol, b.Protocol), Group: max(a.Group, b.Group), CIDR: a.CIDR}
	if b.CIDR.Bits() > a.CIDR.Bits() {
		both.CIDR = b.CIDR
	}
	ports, others := cmp.Or(a.Ports, b.Ports), cmp.Or(b.Ports, a.Ports)
	both.Ports = route.PortRange{First: max(ports.First, others.First), Last: min(ports.Last, others.Last)}
	portsFit := both.Ports == route.PortRange{} || both.Ports.First <= both.Ports.Last && (both.Protocol == 0 || HasPorts(both.Protocol))
	hasOnePeer := both.Group == 0 || !both.CIDR.IsValid()
	return both, portsFit && hasOnePeer && Covers(a, both) && Covers(b, both)
}
