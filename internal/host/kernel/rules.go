package kernel

import (
	"fmt"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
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

	// Linux starts with "lookup local", which takes any packet for one of the host's addresses
	// as the host's own. A tenant may use the same address, so its packets skip that rule.
	afterLocal = rule{priority: afterLocalPriority, nop: true}
	skipLocal  = []rule{{iif: Tunnel, goTo: afterLocalPriority}, {mark: beganHere, goTo: afterLocalPriority}}
	// skipOthers then takes them past the rules that others have put before ours, which could name another tenant's table.
	skipOthers = []rule{
		{priority: afterLocalPriority, iif: Tunnel, goTo: gatewayPriority},
		{priority: afterLocalPriority, mark: beganHere, goTo: gatewayPriority},
	}

	// earlyGatewayRule answers a port's ARP request, which has no mark for skipOthers, before others' rules can route it away.
	earlyGatewayRule = rule{priority: afterLocalPriority, to: Gateway, table: unix.RT_TABLE_LOCAL}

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
	fixedRules = slices.Concat([]rule{gatewayRule, fence, deadEnd(Tunnel), afterLocal, noWayBack, {priority: lastPriority, nop: true}}, skipLocal, skipOthers, []rule{earlyGatewayRule}, notForwarded)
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

// putLocalRuleLast moves "lookup local" behind skipLocal, noWayBack and every portSkip. They all have priority 0, where
// Linux keeps rules in the order in which they were added. A rule that the host adds with no priority lands there too.
// So all others' rules of that priority move, in their order, and likewise those at afterLocalPriority.
func (k *Kernel) putLocalRuleLast() (moved bool, err error) {
	rules, err := k.routing.rules()
	for _, priority := range []uint32{0, afterLocalPriority} {
		if before, behind := othersRules(rules, priority); err == nil && len(before) > 0 {
			moved, err = true, k.moveLast(before, behind)
		}
	}
	return moved, err
}

// othersRules returns the rules of one priority that are not ours: those before the last of ours, and those behind it.
func othersRules(rules []listedRule, priority uint32) (before, behind []listedRule) {
	for _, l := range rules {
		if l.priority == priority && l.ours {
			before, behind = append(before, behind...), nil
		} else if l.priority == priority {
			behind = append(behind, l)
		}
	}
	return before, behind
}

// moveLast adds a copy of each rule and then deletes the first, so the host is never without one.
// The copy is still its owner's rule: network managers see no difference, and Remove has nothing to undo.
func (k *Kernel) moveLast(before, behind []listedRule) error {
	old := slices.Concat(before, behind)
	if i := slices.IndexFunc(old, listedRule.passesForOurs); i >= 0 {
		return fmt.Errorf("'ip rule' has a 'from all goto' with priority %d, which Linux cannot tell from Perch's rules: give it a priority above 1", old[i].priority)
	}
	order := missingFrom(nil, old)
	done := min(len(behind), len(order)) // copies that a move which was cut short has left
	for !slices.EqualFunc(old[len(old)-done:], order[:done], listedRule.same) {
		done--
	}
	old = old[:len(old)-done]
	for {
		for _, l := range order[done:] {
			if err := k.routing.do(l.addCopy()); err != nil {
				return err
			}
		}
		rules, err := k.routing.rules()
		if err != nil {
			return err
		}
		// A rule that was added meanwhile may be ahead of the copies, and belongs behind them.
		added := missingFrom(order, slices.Concat(othersRules(rules, order[0].priority)))
		if len(added) == 0 {
			break
		}
		old, order, done = slices.Concat(old, order, added), append(order, added...), 0
	}
	// The last go first, so that none is ever ahead of "lookup local". But Linux deletes the first
	// rule that has all that the request has, so those that name one table go in their order.
	place := func(l listedRule) int {
		return slices.IndexFunc(order, func(o listedRule) bool { return o.table == l.table })
	}
	slices.SortStableFunc(old, func(a, b listedRule) int { return place(b) - place(a) })
	var removals []request
	for _, l := range old {
		removals = append(removals, l.remove())
	}
	return k.routing.do(removals...)
}

// missingFrom returns, once each, the rules that known lacks.
func missingFrom(known, rules []listedRule) (missing []listedRule) {
	for _, l := range rules {
		if !slices.ContainsFunc(known, l.same) && !slices.ContainsFunc(missing, l.same) {
			missing = append(missing, l)
		}
	}
	return missing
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

func (r listedRule) same(other listedRule) bool { return slices.Equal(r.raw, other.raw) }

// passesForOurs reports whether a request to delete r would delete one of our skips.
func (r listedRule) passesForOurs() bool {
	return r.plain && r.goTo != 0 && r.rule == rule{priority: r.priority, goTo: r.goTo}
}

// addCopy adds the same rule again, as the last of its priority.
func (r listedRule) addCopy() request {
	b := slices.Clone(r.raw)
	if r.priority == 0 { // which Linux does not list
		b = body(b, numberAttr(unix.FRA_PRIORITY, 0))
	}
	return request{kind: unix.RTM_NEWRULE, flags: unix.NLM_F_CREATE, body: b, about: r.rule}
}

func parseRule(b []byte) listedRule {
	attrs := parse(b[unix.SizeofRtMsg:])
	r := listedRule{raw: slices.Clone(b), ours: slices.Equal(attrs.bytes(unix.FRA_PROTOCOL), []byte{ours}), rule: rule{
		priority: attrs.number(unix.FRA_PRIORITY), iif: attrs.text(unix.FRA_IIFNAME), vni: attrs.tunnelID(unix.FRA_TUN_ID),
		from: attrs.addr(unix.FRA_SRC), to: attrs.addr(unix.FRA_DST), table: attrs.number(unix.FRA_TABLE),
		mark: attrs.number(unix.FRA_FWMARK), goTo: attrs.number(unix.FRA_GOTO), nop: b[7] == unix.FR_ACT_NOP,
	}}
	// These flags tell of the moment, and a copy must not keep them.
	native.PutUint32(r.raw[8:], native.Uint32(b[8:])&^(unix.FIB_RULE_UNRESOLVED|unix.FIB_RULE_IIF_DETACHED|unix.FIB_RULE_OIF_DETACHED))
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
