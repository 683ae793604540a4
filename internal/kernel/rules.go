package kernel

import (
	"fmt"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/mirror"
	"github.com/kestrel-mobile/perch/internal/route"
)

// Our rules, in the order in which Linux tries them. Every device of ours has a
// dead end, so what a tenant's table has no route for never sees the main table.
const (
	gatewayPriority = 100 + iota
	senderPriority
	tenantPriority
	deadEndPriority
	ownTunnelPriority
	forwardedPriority
	lastPriority
)

// afterLocalPriority is the first priority after that of Linux's rule for local addresses.
const afterLocalPriority = 1

// rule is an "ip rule" of ours.
type rule struct {
	priority uint32
	iif      string
	from, to netip.Addr
	vni      uint64
	toTunnel bool   // only for UDP to the tunnel's port
	unmarked bool   // only for packets that have no mark
	mark     uint32 // if not zero, only for packets that have this mark
	table    uint32 // zero drops, unless one of the next two is set
	goTo     uint32 // the priority at which to go on
	nop      bool   // the rule does nothing, and is there to be gone to
}

var (
	// gatewayRule lets ports answer ARP even if the operator has moved the rule for local addresses behind ours.
	gatewayRule = rule{priority: gatewayPriority, to: Gateway, table: unix.RT_TABLE_LOCAL}
	// fence drops what comes from the tunnel unless the filter has marked it as a host's.
	// "nft flush ruleset" leaves rules alone, so it closes the tunnel instead of opening it to all.
	fence = rule{priority: senderPriority, iif: Tunnel, unmarked: true}

	// Linux starts with localRule, which takes any packet for one of the host's addresses
	// as the host's own. A tenant may use the same address, so its packets skip that rule.
	localRule  = rule{table: unix.RT_TABLE_LOCAL}
	afterLocal = rule{priority: afterLocalPriority, nop: true}
	skipLocal  = []rule{{iif: Tunnel, goTo: afterLocalPriority}, {mark: beganHere, goTo: afterLocalPriority}}
	// skipOthers then takes them past the rules that others have put before ours, which could name another tenant's table.
	skipOthers = []rule{
		{priority: afterLocalPriority, iif: Tunnel, goTo: gatewayPriority},
		{priority: afterLocalPriority, mark: beganHere, goTo: gatewayPriority},
	}

	// Since our routes have a realm, Linux looks for the way back to a VM that asks for its gateway, and does
	// not answer if the VM's address is a broadcast to the host. With noWayBack it finds none, and answers.
	noWayBack = rule{iif: "lo", from: Gateway}

	// notForwarded drops what the host would forward to a tunnel, as the filter does, and
	// outlasts a flush. The first two let the host's own tunnel receive and send.
	notForwarded = []rule{
		{priority: ownTunnelPriority, toTunnel: true, table: unix.RT_TABLE_LOCAL},
		{priority: ownTunnelPriority, toTunnel: true, iif: "lo", goTo: lastPriority},
		{priority: forwardedPriority, toTunnel: true},
	}

	// fixedRules belong to no tenant.
	fixedRules = slices.Concat([]rule{gatewayRule, fence, deadEnd(Tunnel), afterLocal, noWayBack, {priority: lastPriority, nop: true}}, skipLocal, skipOthers, notForwarded)
)

// portRule takes only what the filter has marked. Without the filter, a VM's packet meets its port's dead end.
func portRule(w mirror.Wiring) rule {
	return rule{priority: senderPriority, iif: w.Port.Name(), from: w.Addr, mark: beganHere, table: tableOf(w.Tenant)}
}

// portSkip keeps a port from the host's own addresses even when no filter marks its packets.
func portSkip(device string) rule { return rule{iif: device, goTo: afterLocalPriority} }

func tenantRule(tenant route.TenantID) rule {
	return rule{priority: tenantPriority, iif: Tunnel, vni: uint64(tenant), table: tableOf(tenant)}
}

func deadEnd(device string) rule { return rule{priority: deadEndPriority, iif: device} }

func (k *Kernel) ensureRules() (changed bool, err error) {
	rules, err := k.routing.rules()
	for _, want := range fixedRules {
		if err == nil && !slices.ContainsFunc(rules, func(l listedRule) bool { return l.ours && l.plain && l.rule == want }) {
			changed, err = true, k.routing.do(want.add())
		}
	}
	if err != nil {
		return changed, err
	}
	moved, err := k.putLocalRuleLast()
	return changed || moved, err
}

// putLocalRuleLast moves localRule behind skipLocal, noWayBack and every portSkip. They all have priority 0, where
// Linux keeps rules in the order in which they were added. So it adds a copy of
// localRule and then deletes the first, and the host is never without one.
// The copy is still Linux's own rule: network managers leave it alone, and Remove has nothing to undo.
func (k *Kernel) putLocalRuleLast() (moved bool, err error) {
	isLocal := func(l listedRule) bool { return l.plain && l.rule == localRule }
	skips := func(l listedRule) bool {
		return l.ours && l.priority == 0 && (l.goTo == afterLocalPriority || l.rule == noWayBack)
	}
	for {
		rules, err := k.routing.rules()
		first := slices.IndexFunc(rules, isLocal)
		if err != nil || first < 0 || !slices.ContainsFunc(rules[first:], skips) {
			return moved, err
		}
		if !slices.ContainsFunc(rules[first+1:], isLocal) {
			if err := k.routing.do(rules[first].addCopy()); err != nil {
				return moved, err
			}
		}
		if err := k.routing.do(rules[first].remove()); err != nil {
			return true, err
		}
		moved = true
	}
}

func (r rule) String() string {
	return fmt.Sprintf("rule %d iif %q table %d", r.priority, r.iif, r.table)
}

func (r rule) add() request {
	return request{kind: unix.RTM_NEWRULE, flags: unix.NLM_F_CREATE | unix.NLM_F_EXCL, body: r.body(), moot: []unix.Errno{unix.EEXIST}, about: r}
}

func (r rule) remove() request { return listedRule{rule: r, raw: r.body()}.remove() }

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
	if r.to.IsValid() {
		header[1], attrs = 32, append(attrs, addrAttr(unix.FRA_DST, r.to))
	}
	if r.from.IsValid() {
		header[2], attrs = 32, append(attrs, addrAttr(unix.FRA_SRC, r.from))
	}
	if r.vni != 0 {
		attrs = append(attrs, tunnelIDAttr(unix.FRA_TUN_ID, r.vni))
	}
	if r.toTunnel {
		attrs = append(attrs, bytesAttr(unix.FRA_IP_PROTO, []byte{unix.IPPROTO_UDP}), bytesAttr(unix.FRA_DPORT_RANGE, tunnelPorts))
	}
	if r.unmarked {
		attrs = append(attrs, numberAttr(unix.FRA_FWMASK, math.MaxUint32)) // the mark to compare with is zero unless given
	}
	if r.mark != 0 {
		attrs = append(attrs, numberAttr(unix.FRA_FWMARK, r.mark), numberAttr(unix.FRA_FWMASK, math.MaxUint32))
	}
	return body(header, attrs...)
}

var tunnelPorts = native.AppendUint16(native.AppendUint16(nil, Port), Port)

// destinationPortMask is FRA_DPORT_MASK, which Linux lists from 6.15 on.
const destinationPortMask = 29

// listedRule is any rule, as the kernel lists it.
type listedRule struct {
	rule
	ours  bool
	plain bool // rule says all that there is to it
	// inverted says that it is for the packets that rule does not describe.
	inverted bool
	raw      []byte
}

func (r listedRule) remove() request {
	return request{kind: unix.RTM_DELRULE, body: r.raw, moot: []unix.Errno{unix.ENOENT}, about: r.rule}
}

// addCopy adds the same rule again, as the last of its priority.
func (r listedRule) addCopy() request {
	b := body(slices.Clone(r.raw), numberAttr(unix.FRA_PRIORITY, r.priority)) // Linux lists no priority if it is 0
	return request{kind: unix.RTM_NEWRULE, flags: unix.NLM_F_CREATE, body: b, about: r.rule}
}

func parseRule(b []byte) listedRule {
	attrs := parse(b[unix.SizeofRtMsg:])
	r := listedRule{raw: slices.Clone(b), ours: slices.Equal(attrs.bytes(unix.FRA_PROTOCOL), []byte{ours}), rule: rule{
		priority: attrs.number(unix.FRA_PRIORITY), iif: attrs.text(unix.FRA_IIFNAME), vni: attrs.tunnelID(unix.FRA_TUN_ID),
		from: attrs.addr(unix.FRA_SRC), to: attrs.addr(unix.FRA_DST), table: attrs.number(unix.FRA_TABLE),
		mark: attrs.number(unix.FRA_FWMARK), goTo: attrs.number(unix.FRA_GOTO), nop: b[7] == unix.FR_ACT_NOP,
	}}
	wholeMark := attrs.number(unix.FRA_FWMASK) == math.MaxUint32
	r.unmarked = wholeMark && r.mark == 0
	r.toTunnel = slices.Equal(attrs.bytes(unix.FRA_IP_PROTO), []byte{unix.IPPROTO_UDP}) && slices.Equal(attrs.bytes(unix.FRA_DPORT_RANGE), tunnelPorts)
	want := r.body()
	r.inverted = native.Uint32(b[8:])&unix.FIB_RULE_INVERT != 0
	r.plain = slices.Equal(b[:4], want[:4]) && b[7] == want[7] && !r.inverted
	for _, a := range attrs {
		switch a.Type {
		case unix.FRA_PRIORITY, unix.FRA_PROTOCOL, unix.FRA_TABLE, unix.FRA_IIFNAME, unix.FRA_DST, unix.FRA_SRC, unix.FRA_TUN_ID, unix.FRA_GOTO, unix.FRA_PAD:
		case unix.FRA_FWMARK, unix.FRA_FWMASK:
			r.plain = r.plain && wholeMark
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
