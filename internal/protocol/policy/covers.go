package policy

import "github.com/kestrel-mobile/perch/internal/protocol/route"

// Covers reports whether one rule allows every packet that another does.
func Covers(wide, narrow route.Rule) bool {
	protocol := wide.Protocol == 0 || wide.Protocol == narrow.Protocol || wide.Protocol == ICMP && narrow.Protocol == ICMPv6
	var anyPort route.PortRange
	ports := wide.Ports == anyPort || narrow.Ports != anyPort && wide.Ports.First <= narrow.Ports.First && narrow.Ports.Last <= wide.Ports.Last
	group := wide.Group == 0 || wide.Group == narrow.Group
	cidr := !wide.CIDR.IsValid() || wide.CIDR.Overlaps(narrow.CIDR) && wide.CIDR.Bits() <= narrow.CIDR.Bits()
	return wide.Direction == narrow.Direction && protocol && ports && group && cidr
}
