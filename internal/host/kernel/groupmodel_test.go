package kernel

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the packets with which security groups are tested, and a plain model of what becomes of them.
// The model knows nothing of hosts, tunnels, tables or moves.

// A message is a packet of any protocol and either family.
type message struct {
	from, to netip.AddrPort // a ping has its identifier in both ports
	protocol uint8
	opens    bool     // it is a SYN, an INIT or a ping's request, and not an ACK, a DATA or a ping's reply
	quotes   *message // it is an ICMP error about this one

	extensions []uint8 // of IPv6, behind any fragment header
	flags      uint8   // more of TCP's
	chunk      uint8   // the type of SCTP's first, unless the message opens
}

func icmpOf(addr netip.Addr) uint8 {
	if addr.Is6() {
		return policy.ICMPv6
	}
	return policy.ICMP
}

func (m message) reversed() message { return message{from: m.to, to: m.from, protocol: m.protocol} }

// body returns what follows the IP header and any fragment header, and its protocol.
func (m message) body(payload []byte) (b []byte, next uint8) {
	pick := func(ifOpens, otherwise byte) byte {
		if m.opens {
			return ifOpens
		}
		return otherwise
	}
	is6 := m.to.Addr().Is6()
	b = slices.Concat(port(m.from.Port()), port(m.to.Port()))
	switch {
	case m.quotes != nil && is6:
		b = append([]byte{1, 4, 0, 0, 0, 0, 0, 0}, m.quotes.whole(nil)...)
	case m.quotes != nil:
		b = append([]byte{3, 3, 0, 0, 0, 0, 0, 0}, m.quotes.whole(nil)...)
	case m.protocol == policy.TCP:
		b = append(b, 0, 0, 0, 1, 0, 0, 0, 1, 5<<4, pick(0x02, 0x10)|m.flags, 1, 0, 0, 0, 0, 0)
	case m.protocol == policy.SCTP:
		b = append(b, 0, 0, 0, 1, 0, 0, 0, 0, pick(1, m.chunk), 0, 0, 4)
	case m.protocol == policy.ICMP:
		b = slices.Concat([]byte{pick(8, 0), 0, 0, 0}, b)
	case m.protocol == policy.ICMPv6:
		b = slices.Concat([]byte{pick(128, 129), 0, 0, 0}, b)
	default:
		b = slices.Concat(b, port(uint16(8+len(payload))), port(0))
	}
	b, next = append(b, payload...), m.protocol
	for _, kind := range slices.Backward(m.extensions) {
		b, next = append([]byte{next, 0, 1, 0, 0, 0, 0, 0}, b...), kind
	}
	return b, next
}

func (m message) whole(payload []byte) []byte {
	body, next := m.body(payload)
	return m.withHeader(next, 0, 0, body)
}

// fragment returns the packet with the body's bytes from one offset to another, or with zero to its end.
func (m message) fragment(payload []byte, id uint16, from, to int) []byte {
	body, next := m.body(payload)
	more := uint16(min(to, 1))
	body = body[from:cmp.Or(to, len(body))]
	if m.to.Addr().Is4() {
		return m.withHeader(next, id, more*moreFragments|uint16(from/8), body)
	}
	return m.withHeader(unix.IPPROTO_FRAGMENT, 0, 0, slices.Concat([]byte{next, 0}, port(uint16(from)|more), port(0), port(id), body))
}

func (m message) withHeader(next uint8, id, fragment uint16, body []byte) []byte {
	addresses := append(m.from.Addr().AsSlice(), m.to.Addr().AsSlice()...)
	if m.to.Addr().Is6() {
		return slices.Concat([]byte{0x60, 0, 0, 0}, port(uint16(len(body))), []byte{next, 64}, addresses, body)
	}
	header := slices.Concat([]byte{0x45, 0}, port(uint16(20+len(body))), port(id), port(fragment), []byte{64, next, 0, 0}, addresses)
	network.PutUint16(header[10:], checksum(header))
	return append(header, body...)
}

// A modelVM is one VM's side of the model.
type modelVM struct {
	groups    []route.SetID
	untracked bool
	flows     map[modelFlowKey]*modelFlow
}

type modelFlowKey struct {
	local, remote netip.AddrPort
	protocol      uint8
	localPings    bool
}

type modelFlow struct {
	opener            route.Direction
	guessed, answered bool
	ownRules          string        // when it began
	ownGroups         []route.SetID // likewise
	rulesOut          string        // likewise, unless it has had a packet under others
	peerGroups        []route.SetID // when the peer last sent a packet
}

// noteOwnGroups ends the belief in a flow's replies once it has a packet under other groups.
func (v *modelVM) noteOwnGroups(key modelFlowKey, rules modelRules) {
	if flow := v.flows[key]; flow != nil && flow.rulesOut != rules.datagramsOut(v) {
		flow.rulesOut = "several"
	}
	if flow := v.flows[key]; flow != nil && !slices.Equal(flow.ownGroups, v.groups) {
		flow.ownRules = "several"
	}
}

func (m message) flowKey(d route.Direction) modelFlowKey {
	key := modelFlowKey{local: m.from, remote: m.to, protocol: m.protocol}
	if d == route.In {
		key.local, key.remote = m.to, m.from
	}
	key.localPings = m.protocol == icmpOf(m.to.Addr()) && m.opens == (d == route.Out)
	return key
}

// modelRules are those of each group.
type modelRules map[route.SetID][]route.Rule

func anyRule(route.Rule) bool { return true }

func (rules modelRules) allow(v *modelVM, d route.Direction, key modelFlowKey, peerGroups []route.SetID) bool {
	return len(v.groups) == 0 || rules.allowBy(anyRule, v, d, key, peerGroups)
}

func (rules modelRules) allowBy(counts func(route.Rule) bool, v *modelVM, d route.Direction, key modelFlowKey, peerGroups []route.SetID) bool {
	p := policy.Packet{Direction: d, Protocol: key.protocol, HasPort: policy.HasPorts(key.protocol), Port: key.remote.Port(), Peer: key.remote.Addr(), PeerGroups: peerGroups}
	if d == route.In {
		p.Port = key.local.Port()
	}
	matches := func(r route.Rule) bool { return counts(r) && p.Matches(r) }
	return slices.ContainsFunc(v.groups, func(group route.SetID) bool { return slices.ContainsFunc(rules[group], matches) })
}

// of spells out a VM's groups and their rules.
func (rules modelRules) of(v *modelVM) (text string) {
	for _, group := range v.groups {
		text += fmt.Sprint(group, rules[group])
	}
	return text
}

// datagramsOut spells out a VM's rules out for protocols that have no connections.
func (rules modelRules) datagramsOut(v *modelVM) string {
	all := map[string]bool{"open": len(v.groups) == 0}
	for _, group := range v.groups {
		for _, r := range rules[group] {
			if r.Direction == route.Out && !(message{protocol: r.Protocol}).isConnection() {
				all[string(r.Append(nil))] = true
			}
		}
	}
	return fmt.Sprint(all)
}

func (rules modelRules) allGroups() []route.SetID { return slices.Collect(maps.Keys(rules)) }

func (m message) isConnection() bool { return m.protocol == policy.TCP || m.protocol == policy.SCTP }

// arrives sends a message through the model.
func (rules modelRules) arrives(m message, from, to *modelVM) bool {
	key := m.flowKey(route.Out)
	why := rules.leaves(m, from)
	switch flow := to.flows[m.flowKey(route.In)]; {
	case why == firewall.Denied:
		return false
	case why == firewall.Allowed:
	case why == firewall.Reply && !to.untracked && flow != nil && flow.opener == route.Out && flow.ownRules == rules.of(to):
	case rules.allow(from, route.Out, key, to.groups):
		if why == firewall.Unsettled {
			why = firewall.FromOpener
		}
	case why == firewall.Unsettled && (from.untracked || from.flows[key] == nil || from.flows[key].opener == route.Out):
		return false
	case m.opens || m.quotes != nil || !rules.allow(from, route.In, key, to.groups):
		return false
	case why == firewall.Reply, !to.untracked && flow != nil && flow.opener == route.Out && !flow.guessed:
		why = firewall.Reply
	default:
		return false
	}
	return rules.enters(m, to, from.groups, why)
}

// leaves returns the verdict of the sender's port, which does not know the receiver's groups.
func (rules modelRules) leaves(m message, v *modelVM) firewall.Verdict {
	key := m.flowKey(route.Out)
	var why firewall.Verdict = firewall.Denied
	if rules.allow(v, route.Out, key, nil) {
		why = firewall.ByRule
	} else if rules.allow(v, route.Out, key, rules.allGroups()) {
		why = firewall.Unsettled
	}
	if !v.untracked && m.quotes != nil && rules.isRelated(v, route.Out, m, nil) {
		return firewall.Allowed
	} else if v.untracked || m.quotes != nil {
		return why
	}

	v.noteOwnGroups(key, rules)
	if flow := v.flows[key]; flow != nil && flow.opener == route.In && !m.opens {
		if rules.allow(v, route.In, key, flow.peerGroups) {
			flow.answered = true
			return firewall.Reply
		}
		if why != firewall.ByRule && rules.allow(v, route.In, key, rules.allGroups()) {
			return firewall.Unsettled
		}
	}
	if why == firewall.Denied {
		return why
	}
	rules.note(v, m, route.Out, rules.allowBy(policy.NamesFewPorts, v, route.Out, key, rules.allGroups()), nil)
	if flow := v.flows[key]; why == firewall.ByRule && flow.opener == route.Out && !flow.guessed {
		return firewall.FromOpener
	} else if why == firewall.ByRule && flow.opener == route.In {
		return firewall.Reply
	}
	return why
}

func (rules modelRules) enters(m message, v *modelVM, peerGroups []route.SetID, why firewall.Verdict) bool {
	key := m.flowKey(route.In)
	byRule := rules.allow(v, route.In, key, peerGroups)
	if v.untracked || m.quotes != nil {
		return byRule || !v.untracked && rules.isRelated(v, route.In, m, peerGroups)
	}
	if flow := v.flows[key]; flow != nil {
		v.noteOwnGroups(key, rules)
		flow.peerGroups = peerGroups
		flow.guessed = flow.guessed && why != firewall.Reply
		wasDenied := flow.opener == route.Out && flow.rulesOut == rules.datagramsOut(v) && why != firewall.Reply && !rules.allow(v, route.Out, key, peerGroups)
		if byRule && (why == firewall.FromOpener || wasDenied) && !flow.answered && !m.isConnection() {
			flow.opener = route.In
			flow.ownRules = rules.of(v)
			flow.ownGroups = v.groups
		}
		if flow.opener == route.Out && !flow.guessed && !m.opens && rules.allow(v, route.Out, key, peerGroups) {
			flow.answered = true
			return true
		}
	}
	if byRule && why != firewall.Reply {
		rules.note(v, m, route.In, why == firewall.FromOpener || rules.allowBy(policy.NamesFewPorts, v, route.In, key, peerGroups), peerGroups)
	}
	return byRule
}

// note takes a packet that a rule has allowed. One from the middle of a connection begins a flow only if its sender is known to be the opener.
func (rules modelRules) note(v *modelVM, m message, d route.Direction, isFromOpener bool, peerGroups []route.SetID) {
	key := m.flowKey(d)
	flow := v.flows[key]
	if flow != nil && d == route.Out {
		peerGroups = flow.peerGroups
	}
	switch {
	case flow != nil && !flow.guessed && (flow.opener == d || !m.opens):
	case m.opens || !m.isConnection() || isFromOpener:
		v.flows[key] = &modelFlow{opener: d, ownRules: rules.of(v), ownGroups: v.groups, rulesOut: rules.datagramsOut(v), peerGroups: peerGroups}
	case flow == nil && d == route.Out:
		v.flows[key] = &modelFlow{opener: d, ownRules: rules.of(v), ownGroups: v.groups, guessed: true}
	}
}

func (rules modelRules) isRelated(v *modelVM, d route.Direction, m message, peerGroups []route.SetID) bool {
	key := m.quotes.flowKey(d.Reverse())
	flow := v.flows[key]
	if flow == nil || m.quotes.from.Addr() != m.to.Addr() || d == route.In && m.from.Addr() != key.remote.Addr() {
		return false
	}
	if d == route.Out {
		peerGroups = flow.peerGroups
	}
	return rules.allow(v, flow.opener, key, peerGroups)
}
