package kernel

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// rule is an "ip rule" of ours. No tenant's packet meets one.
type rule struct {
	priority uint32
	iif      string
	toTunnel bool   // only for UDP to the tunnel's port
	table    uint32 // zero drops, unless one of the next two is set
	goTo     uint32 // the priority at which to go on
	nop      bool   // the rule does nothing, and is there to be gone to
}

// ourRules drop what the host would forward to a tunnel, as the filter does, and they
// outlast "nft flush ruleset". The first two let the host's own tunnel receive and send.
var ourRules = []rule{
	{priority: 104, toTunnel: true, table: unix.RT_TABLE_LOCAL},
	{priority: 104, toTunnel: true, iif: "lo", goTo: 106},
	{priority: 106, nop: true},
	{priority: 105, toTunnel: true},
}

func (k *Kernel) ensureRules() (changed bool, err error) {
	rules, err := k.routing.rules()
	for _, want := range ourRules {
		if err == nil && !slices.ContainsFunc(rules, func(l listedRule) bool { return l.wanted() && l.rule == want }) {
			changed, err = true, k.routing.do(want.add())
		}
	}
	return changed, err
}

// sweepRules deletes the rules that have our protocol and are not ourRules. Linux deletes the first rule that has all that
// a request has, which may be one of ourRules. That one is then added again behind the other, so a second pass succeeds.
func (k *Kernel) sweepRules() (changed bool, err error) {
	for range len(ourRules) {
		deleted, err := k.deleteRules(func(l listedRule) bool { return l.ours && !l.wanted() })
		if err != nil || !deleted {
			return changed, err
		}
		changed = true
		if _, err := k.ensureRules(); err != nil {
			return changed, err
		}
	}
	return changed, nil
}

func (k *Kernel) removeRules() error {
	_, err := k.deleteRules(func(l listedRule) bool { return l.ours })
	return err
}

func (k *Kernel) deleteRules(doomed func(listedRule) bool) (deleted bool, err error) {
	rules, err := k.routing.rules()
	if err != nil {
		return false, err
	}
	var requests []request
	for _, l := range rules {
		if doomed(l) {
			requests = append(requests, request{kind: unix.RTM_DELRULE, body: l.raw, moot: []unix.Errno{unix.ENOENT}, about: l.rule})
		}
	}
	return len(requests) > 0, k.routing.do(requests...)
}

func (r rule) String() string {
	return fmt.Sprintf("rule %d iif %q table %d", r.priority, r.iif, r.table)
}

func (r rule) add() request {
	return request{kind: unix.RTM_NEWRULE, flags: unix.NLM_F_CREATE | unix.NLM_F_EXCL, body: r.body(), moot: []unix.Errno{unix.EEXIST}, about: r}
}

func (r rule) body() []byte {
	header := ipv4Header(unix.SizeofRtMsg)
	attrs := attributes{numberAttr(unix.FRA_PRIORITY, r.priority), bytesAttr(unix.FRA_PROTOCOL, []byte{ours})}
	header[7] = unix.FR_ACT_BLACKHOLE // which sends no ICMP error, as "unreachable" would
	switch {
	case r.table != 0:
		header[7] = unix.FR_ACT_TO_TBL
		attrs = append(attrs, numberAttr(unix.FRA_TABLE, r.table))
	case r.goTo != 0:
		header[7] = unix.FR_ACT_GOTO
		attrs = append(attrs, numberAttr(unix.FRA_GOTO, r.goTo))
	case r.nop:
		header[7] = unix.FR_ACT_NOP
	}
	if r.iif != "" {
		attrs = append(attrs, textAttr(unix.FRA_IIFNAME, r.iif))
	}
	if r.toTunnel {
		attrs = append(attrs, bytesAttr(unix.FRA_IP_PROTO, []byte{unix.IPPROTO_UDP}), bytesAttr(unix.FRA_DPORT_RANGE, tunnelPorts))
	}
	return body(header, attrs...)
}

var tunnelPorts = native.AppendUint16(native.AppendUint16(nil, Port), Port)

// destinationPortMask is FRA_DPORT_MASK, which Linux lists from 6.15 on.
const destinationPortMask = 29

// listedRule is any rule, as the kernel lists it.
type listedRule struct {
	rule
	ours  bool // it has our protocol
	plain bool // rule says all that there is to it
	raw   []byte
}

func (r listedRule) wanted() bool { return r.ours && r.plain && slices.Contains(ourRules, r.rule) }

func (r listedRule) attributes() attributes { return parse(r.raw[unix.SizeofRtMsg:]) }

func parseRule(b []byte) listedRule {
	r := listedRule{raw: slices.Clone(b)}
	attrs := r.attributes()
	r.ours = slices.Equal(attrs.bytes(unix.FRA_PROTOCOL), []byte{ours})
	r.rule = rule{
		priority: attrs.number(unix.FRA_PRIORITY), iif: attrs.text(unix.FRA_IIFNAME), table: attrs.number(unix.FRA_TABLE),
		goTo: attrs.number(unix.FRA_GOTO), nop: b[7] == unix.FR_ACT_NOP,
		toTunnel: slices.Equal(attrs.bytes(unix.FRA_IP_PROTO), []byte{unix.IPPROTO_UDP}) && slices.Equal(attrs.bytes(unix.FRA_DPORT_RANGE), tunnelPorts),
	}
	want := r.body()
	r.plain = slices.Equal(b[:4], want[:4]) && b[7] == want[7] && native.Uint32(b[8:])&unix.FIB_RULE_INVERT == 0
	for _, a := range attrs {
		switch a.Type {
		case unix.FRA_PRIORITY, unix.FRA_PROTOCOL, unix.FRA_TABLE, unix.FRA_IIFNAME, unix.FRA_GOTO, unix.FRA_PAD:
		case unix.FRA_IP_PROTO, unix.FRA_DPORT_RANGE:
			r.plain = r.plain && r.toTunnel
		case destinationPortMask:
			r.plain = r.plain && slices.Equal(a.Data, []byte{0xff, 0xff})
		case unix.FRA_SUPPRESS_PREFIXLEN:
			r.plain = r.plain && int32(attrs.number(a.Type)) == -1
		default:
			r.plain = false
		}
	}
	return r
}

// rules returns every IPv4 rule, in order.
func (s *socket) rules() (rules []listedRule, err error) {
	err = s.dump(unix.RTM_GETRULE, ipv4Header(unix.SizeofRtMsg), func(b []byte) { rules = append(rules, parseRule(b)) })
	return rules, err
}

// ipv4Header asks for all IPv4 objects of some kind: every header begins with the family.
func ipv4Header(size int) []byte { return append([]byte{unix.AF_INET}, make([]byte, size-1)...) }
