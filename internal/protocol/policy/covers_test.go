package policy

import (
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestARuleCoversOnlyWhatItAllows(t *testing.T) {
	const tcp, udp = 6, 17
	ports := func(first, last uint16) route.PortRange { return route.PortRange{First: first, Last: last} }
	cidr := netip.MustParsePrefix
	for _, c := range []struct {
		wide, narrow route.Rule
		covers       bool
	}{
		{route.Rule{}, route.Rule{Protocol: tcp, Ports: ports(1, 2), Group: 3}, true},
		{route.Rule{}, route.Rule{Direction: route.Out}, false},
		{route.Rule{Protocol: tcp}, route.Rule{Protocol: udp}, false},
		{route.Rule{Protocol: ICMP}, route.Rule{Protocol: ICMPv6}, true},
		{route.Rule{Ports: ports(1, 9)}, route.Rule{Protocol: udp, Ports: ports(2, 9)}, true},
		{route.Rule{Ports: ports(1, 9)}, route.Rule{Ports: ports(2, 10)}, false},
		{route.Rule{CIDR: cidr("10.0.0.0/8")}, route.Rule{CIDR: cidr("10.1.0.0/16")}, true},
		{route.Rule{CIDR: cidr("0.0.0.0/0")}, route.Rule{CIDR: cidr("fd00::/8")}, false},
		{route.Rule{CIDR: cidr("0.0.0.0/0")}, route.Rule{Group: 3}, false},
		{route.Rule{Group: 2}, route.Rule{Group: 3}, false},
	} {
		if Covers(c.wide, c.narrow) != c.covers || Covers(c.narrow, c.wide) || !Covers(c.narrow, c.narrow) {
			t.Errorf("%+v", c)
		}
	}
}
