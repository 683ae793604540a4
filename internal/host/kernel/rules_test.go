package kernel

import (
	"fmt"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// ownRules lists a host's rules, less ours.
func (h *host) ownRules() string { return h.sh("ip -d rule | grep -v 'proto 112'") }

func TestAHostsOwnRulesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	h.sh(`ip route add default via %v table 7
		ip rule add from %v table 7 protocol static; ip rule add to %[2]v table 7 protocol static; ip rule add table 7
		ip rule add not fwmark 5/7 table 8 protocol static; ip rule add table main suppress_prefixlength 0
		ip rule add iif absent uidrange 5-9 ipproto tcp dport 80-90 prohibit; ip rule add to 198.51.100.1 goto 500`, router, h.addr)
	before := h.ownRules()
	for _, addr := range []string{"10.0.0.1", "10.0.0.2"} {
		h.start(blue, addr)
		if after := h.ownRules(); after != before {
			t.Errorf("before:\n%s\nafter:\n%s", before, after)
		}
	}
	conn := h.ordinarySocket(9)
	_, err := h.underlay.ordinarySocket(0).WriteToUDPAddrPort(secret, netip.AddrPortFrom(h.addr, 9))
	if err != nil || !receives(conn, 5*time.Second) {
		t.Errorf("the host is not reached at its own address: %v", err)
	}
	if h.setup() {
		t.Error("there was more to put right")
	}
	must(t, h.Do(Remove))
	if after := h.sh("ip -d rule"); after != before {
		t.Errorf("before:\n%s\nafter Remove:\n%s", before, after)
	}
}

func TestNoEarlyRuleOfTheHostsKeepsAVMFromItsGateway(t *testing.T) {
	t.Parallel()
	for _, priority := range []string{"", "priority 1", "priority 50", "priority 99"} {
		for _, first := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, before the agent: %v", priority, first), func(t *testing.T) {
				t.Parallel()
				h := newSite(t, 0).newHost(1)
				if h.open(); !first {
					h.setup()
				}
				h.sh("ip route add default via %v table 7; ip rule add %s from 10.0.0.0/8 table 7", router, priority)
				if priority == "" && first { // Linux has given it 32765
					h.sh("ip rule add priority 0 from 10.0.0.0/8 table 7")
				}
				h.setup()
				if a, b := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2"); !a.reaches(b) {
					t.Errorf("the guest has %swith these rules:\n%s", a.sh("ip neigh"), h.sh("ip rule"))
				}
			})
		}
	}
}

// Bug 337. Without our rules Linux gives these the priorities 32765 and 32764.
func TestTheLaterOfTwoRulesWithNoPriorityComesFirst(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	h.sh("ip rule add table 7; ip rule add table 8")
	if rules := h.ownRules(); strings.Index(rules, "lookup 7") < strings.Index(rules, "lookup 8") {
		t.Errorf("they are tried in the order of adding:\n%s", rules)
	}
}

// Bug 422.
func TestWiringAPortLeavesAHostsOwnRulesAlone(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	h.sh("ip rule add from 198.51.100.1 table 7")
	var ear *socket
	must(t, h.Do(func() (err error) { ear, err = subscribe(unix.NETLINK_ROUTE, 0, unix.RTNLGRP_IPV4_RULE); return err }))
	defer ear.Close()
	h.start(blue, "10.0.0.1")
	must(t, ear.call(func(fd int) error {
		return ear.drain(fd, func(m syscall.NetlinkMessage) { t.Errorf("the agent added or deleted %v", parseRule(m.Data)) })
	}))
}
