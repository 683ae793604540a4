// Package ruletext reads the rules of security groups as users write them. It is apart from policy, as hosts do not link the API.
package ruletext

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// protocolNames has the names of each protocol that has any. Answers use the first.
var protocolNames = map[uint8][]string{
	policy.ICMP: {"icmp"}, 2: {"igmp"}, 4: {"ipip"}, policy.TCP: {"tcp"}, policy.UDP: {"udp"}, 47: {"gre"}, 50: {"esp"}, 51: {"ah"},
	policy.ICMPv6: {"icmpv6", "icmp6", "ipv6-icmp"}, 89: {"ospf"}, 112: {"vrrp"}, 115: {"l2tp"}, policy.SCTP: {"sctp"},
}

// extensionHeaders are the numbers of IPv6's that a host passes over to find the protocol.
var extensionHeaders = []uint8{0, 43, 44, 60}

func meansAll(text string) bool {
	return slices.Contains([]string{"any", "all", "*", "-1"}, strings.ToLower(strings.TrimSpace(text))) || text == ""
}

// ParseProtocol reads a name or a number. It returns zero for any protocol.
func ParseProtocol(text string) (uint8, error) {
	if meansAll(text) {
		return 0, nil
	}
	name := strings.ToLower(strings.TrimSpace(text))
	for number, names := range protocolNames {
		if slices.Contains(names, name) {
			return number, nil
		}
	}
	number, err := strconv.ParseUint(name, 10, 8)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a protocol: give tcp, udp, sctp, icmp or a number up to 255, or leave it out for any", text)
	}
	if slices.Contains(extensionHeaders, uint8(number)) {
		return 0, fmt.Errorf("protocol %d is an IPv6 extension header, which rules look past: give the protocol behind it, or leave it out for any", number)
	}
	return uint8(number), nil
}

// ProtocolName undoes ParseProtocol.
func ProtocolName(protocol uint8) string {
	if names := protocolNames[protocol]; names != nil {
		return names[0]
	} else if protocol == 0 {
		return ""
	}
	return strconv.Itoa(int(protocol))
}

// parsePorts reads ports and ranges with commas between, and returns them as answers spell them too. Any port is one zero range.
func parsePorts(text string) (ranges []route.PortRange, spelled string, _ error) {
	if meansAll(text) {
		return []route.PortRange{{}}, "", nil
	}
	var items []string
	for item := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(strings.Replace(item, ":", "-", 1), "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.ParseUint(strings.TrimSpace(from), 10, 16)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(to), 10, 16)
		switch {
		case firstErr != nil || lastErr != nil || last == 0:
			return nil, "", fmt.Errorf("%.40q is not a port from 1 to %d, or a range of them: write ports like 443, \"8000-8080\" or [80, 443]", item, math.MaxUint16)
		case first > last:
			return nil, "", fmt.Errorf("the ports %d-%d run backwards: write %[2]d-%[1]d", first, last)
		case len(ranges) == api.MaxRules:
			return nil, "", fmt.Errorf("it lists over %d ports: use ranges", api.MaxRules)
		case first == last:
			items = append(items, fmt.Sprint(first))
		default:
			items = append(items, fmt.Sprintf("%d-%d", first, last))
		}
		ranges = append(ranges, route.PortRange{First: uint16(first), Last: uint16(last)})
	}
	return ranges, strings.Join(items, ","), nil
}

// parseCIDR also takes a single address.
func parseCIDR(text string) (netip.Prefix, error) {
	if text == "" {
		return netip.Prefix{}, nil
	}
	cidr, _ := netip.ParsePrefix(strings.TrimSpace(text))
	if addr, err := netip.ParseAddr(strings.TrimSpace(text)); err == nil && addr.Zone() == "" {
		cidr = netip.PrefixFrom(addr, addr.BitLen())
	}
	switch {
	case !cidr.IsValid():
		return cidr, fmt.Errorf("%.80q is not a CIDR: write one like 10.0.0.0/24 or 2001:db8::/32", text)
	case cidr.Addr().Is4In6():
		return cidr, fmt.Errorf("%s is IPv4 written as IPv6, which no packet has: write it as IPv4", cidr)
	case cidr != cidr.Masked():
		return cidr, fmt.Errorf("%s has bits set after its prefix: write %s, or %s for that one address", cidr, cidr.Masked(), cidr.Addr())
	}
	return cidr, nil
}

// Parse returns a rule for each of the port ranges of a user's rule, and that rule as answers spell it. It leaves the group to the caller.
func Parse(given api.Rule) (rules []route.Rule, spelled api.Rule, _ error) {
	protocol, protocolErr := ParseProtocol(given.Protocol)
	ranges, ports, portsErr := parsePorts(given.Ports)
	cidr, cidrErr := parseCIDR(given.CIDR)
	direction := slices.Index([]string{route.In.String(), route.Out.String()}, strings.ToLower(strings.TrimSpace(given.Direction)))
	switch err := cmp.Or(protocolErr, portsErr, cidrErr); {
	case given.Direction == "":
		return nil, given, errors.New(`it has no direction: give "in" or "out"`)
	case direction < 0:
		return nil, given, fmt.Errorf(`%.40q is not a direction: give "in" or "out"`, given.Direction)
	case err != nil:
		return nil, given, err
	case ports != "" && protocol != 0 && !policy.HasPorts(protocol):
		return nil, given, fmt.Errorf("only tcp, udp and sctp have ports, and its protocol is %s: leave the ports out", ProtocolName(protocol))
	case cidr.IsValid() && given.Group != "":
		return nil, given, errors.New("it has both a cidr and a group: give one, or make two rules")
	case protocol == policy.ICMPv6 && cidr.Addr().Is4():
		return nil, given, fmt.Errorf("no icmpv6 packet has an address in %s: give icmp, or an IPv6 CIDR", cidr)
	}
	for _, r := range ranges {
		rules = append(rules, route.Rule{Direction: route.Direction(direction), Protocol: protocol, Ports: r, CIDR: cidr})
	}
	spelled = api.Rule{Direction: route.Direction(direction).String(), Protocol: ProtocolName(protocol), Ports: ports, Group: given.Group}
	if cidr.IsValid() {
		spelled.CIDR = cidr.String()
	}
	return rules, spelled, nil
}

// Spell undoes Parse for one rule, but for the name of its group.
func Spell(r route.Rule) api.Rule {
	rule := api.Rule{Direction: r.Direction.String()}
	if r.Protocol != 0 {
		rule.Protocol = ProtocolName(r.Protocol)
	}
	if r.Ports != (route.PortRange{}) {
		rule.Ports = fmt.Sprintf("%d-%d", r.Ports.First, r.Ports.Last)
	}
	if r.CIDR.IsValid() {
		rule.CIDR = r.CIDR.String()
	}
	return rule
}
