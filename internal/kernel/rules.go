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
)

// rule is an "ip rule" of ours.
type rule struct {
	priority uint32
	iif      string
	from, to netip.Addr
	vni      uint64
	unmarked bool   // only for packets that have no mark
	table    uint32 // zero drops
}

var (
	// gatewayRule lets ports answer ARP even if the operator has moved the rule for local addresses behind ours.
	gatewayRule = rule{priority: gatewayPriority, to: Gateway, table: unix.RT_TABLE_LOCAL}
	// fence drops what comes from the tunnel unless the filter has marked it as a host's.
	// "nft flush ruleset" leaves rules alone, so it closes the tunnel instead of opening it to all.
	fence = rule{priority: senderPriority, iif: Tunnel, unmarked: true}

	// fixedRules belong to no tenant.
	fixedRules = []rule{gatewayRule, fence, deadEnd(Tunnel)}
)

func portRule(w mirror.Wiring) rule {
	return rule{priority: senderPriority, iif: w.Port.Name(), from: w.Addr, table: tableOf(w.Tenant)}
}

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
	return changed, err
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
	if r.table != 0 {
		header[7], attrs = unix.FR_ACT_TO_TBL, append(attrs, numberAttr(unix.FRA_TABLE, r.table))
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
	if r.unmarked {
		attrs = append(attrs, numberAttr(unix.FRA_FWMASK, math.MaxUint32)) // the mark to compare with is zero unless given
	}
	return body(header, attrs...)
}

// listedRule is any rule, as the kernel lists it.
type listedRule struct {
	rule
	ours  bool
	plain bool // rule says all that there is to it
	raw   []byte
}

func (r listedRule) remove() request {
	return request{kind: unix.RTM_DELRULE, body: r.raw, moot: []unix.Errno{unix.ENOENT}, about: r.rule}
}

func parseRule(b []byte) listedRule {
	attrs := parse(b[unix.SizeofRtMsg:])
	r := listedRule{raw: slices.Clone(b), ours: slices.Equal(attrs.bytes(unix.FRA_PROTOCOL), []byte{ours}), rule: rule{
		priority: attrs.number(unix.FRA_PRIORITY), iif: attrs.text(unix.FRA_IIFNAME), vni: attrs.tunnelID(unix.FRA_TUN_ID),
		from: attrs.addr(unix.FRA_SRC), to: attrs.addr(unix.FRA_DST), table: attrs.number(unix.FRA_TABLE),
		unmarked: attrs.number(unix.FRA_FWMASK) == math.MaxUint32,
	}}
	want := r.body()
	r.plain = slices.Equal(b[:4], want[:4]) && b[7] == want[7] && native.Uint32(b[8:])&unix.FIB_RULE_INVERT == 0
	for _, a := range attrs {
		switch a.Type {
		case unix.FRA_PRIORITY, unix.FRA_PROTOCOL, unix.FRA_TABLE, unix.FRA_IIFNAME, unix.FRA_DST, unix.FRA_SRC, unix.FRA_TUN_ID, unix.FRA_PAD:
		case unix.FRA_FWMASK:
			r.plain = r.plain && r.unmarked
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
