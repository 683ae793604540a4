// Package policy says what the rules of security groups mean. This file is the plain definition.
// compile.go turns rules into the tables that a kernel looks packets up in.
package policy

import (
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The IP protocols that rules treat specially.
const (
	ICMP   = 1 // in a rule, it stands for ICMPv6 too
	TCP    = 6
	UDP    = 17
	ICMPv6 = 58
	SCTP   = 132
)

// withPorts are the protocols whose ports a rule can name.
var withPorts = []uint8{TCP, UDP, SCTP}

// HasPorts reports whether a rule can name a protocol's ports.
func HasPorts(protocol uint8) bool { return slices.Contains(withPorts, protocol) }

// A Packet is what rules see of one that passes a VM's port.
type Packet struct {
	Direction  route.Direction
	Protocol   uint8
	HasPort    bool   // false for a protocol that has none, and for a fragment other than the first
	Port       uint16 // of the destination
	Peer       netip.Addr
	PeerGroups []route.SetID // of the VM at the other end, which may be using an address of one of its prefixes
}

// Matches reports whether a rule allows the packet.
func (p Packet) Matches(r route.Rule) bool {
	return r.Direction == p.Direction && p.MatchesProtocol(r) && p.MatchesPorts(r) && p.MatchesPeer(r)
}

// MatchesProtocol is one part of Matches.
func (p Packet) MatchesProtocol(r route.Rule) bool {
	return r.Protocol == 0 || r.Protocol == p.Protocol || r.Protocol == ICMP && p.Protocol == ICMPv6
}

// MatchesPorts is one part of Matches.
func (p Packet) MatchesPorts(r route.Rule) bool {
	return r.Ports == route.PortRange{} || p.HasPort && r.Ports.First <= p.Port && p.Port <= r.Ports.Last
}

// MatchesPeer is one part of Matches.
func (p Packet) MatchesPeer(r route.Rule) bool {
	if r.Group != 0 {
		return slices.Contains(p.PeerGroups, r.Group)
	}
	return !r.CIDR.IsValid() || r.CIDR.Contains(p.Peer)
}

// LetsMoreOut reports whether some rules may let a packet out that older ones do not.
func LetsMoreOut(rules, older []route.Rule) bool {
	kept := make(map[route.Rule]bool, len(older)) // most rules are, and need no search
	for _, r := range older {
		kept[r] = true
	}
	return slices.ContainsFunc(rules, func(r route.Rule) bool {
		return r.Direction == route.Out && !kept[r] && !AnyCovers(older, r)
	})
}
