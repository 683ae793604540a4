package diagnosis

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// statelessRule is part of any advice on opening the tunnel's port.
const statelessRule = "The rule must not ask for a connection's state, as 'ct state new' does: the tunnel's packets are untracked."

const kernelDropsAdvice = "See the log of perch-host there, and the drops in 'perch-host --show'. Another eBPF program on perch0 may be in the way."

// faults has the words for what a host has found out about itself.
var faults = [wire.Faults]struct{ cause, advice string }{
	wire.InputBlocked: {"the firewall there drops the tunnel's packets as they come in",
		"Accept UDP 4790 from the other hosts. " + statelessRule},
	wire.OutputBlocked: {"the kernel there refuses to send the tunnel's packets",
		"Check that it has a route to the other hosts, and that its firewall lets UDP 4790 out. " + statelessRule},
	wire.Unanswered: {"pings through the tunnel get no answer",
		"Check that the underlay and its firewalls pass UDP 4790 in both directions, from any source port."},
	wire.KernelRefuses: {"perch-host cannot program the kernel",
		"The log of perch-host there says what is in the way."},
	wire.KernelDrops: {"the kernel there drops what comes out of the tunnel", kernelDropsAdvice},
}

// hostFaults makes one finding for each kind of fault.
func (r *report) hostFaults(c Cluster) {
	for fault := wire.NoFault + 1; fault < wire.Faults; fault++ {
		r.notForwarding(fault, c.hostsWith(func(h Host) bool { return h.Fault == fault })...)
	}
	if text, hosts := c.pairs(func(h Host) []string { return h.Unreached }); len(hosts) > 0 {
		r.problem(api.HostsCutApart, "pings through the tunnel get no answer between some hosts, so their VMs do not reach each other: "+text, faults[wire.Unanswered].advice, hosts...)
	}
	if text, hosts := c.pairs(func(h Host) []string { return h.OnlySmall }); len(hosts) > 0 {
		r.problem("large_packets_lost", "the tunnel carries small packets and loses large ones: "+text,
			"Check the MTU of each link between these hosts. If the underlay's is below 1500, give the hosts' own devices that MTU too.", hosts...)
	}
}

// pairs describes the first few pairs of a host and one of its peers, and returns the hosts of all.
func (c Cluster) pairs(peersOf func(Host) []string) (text string, hosts []string) {
	const most = 6
	var each []string
	for _, h := range c.Hosts {
		for _, peer := range peersOf(h) {
			each = append(each, fmt.Sprintf("from %s to %s", h.Name, peer))
			hosts = append(hosts, h.Name, peer)
		}
	}
	if len(each) > most {
		each = append(each[:most], fmt.Sprintf("and %d more", len(each)-most))
	}
	slices.Sort(hosts)
	return strings.Join(each, ", "), slices.Compact(hosts)
}

func (r *report) notForwarding(fault wire.Fault, hosts ...string) {
	if fault != wire.NoFault && len(hosts) > 0 {
		what := fmt.Sprintf("%s not forwarding, so VMs there are cut off from other hosts: %s", hostsAre(hosts), faults[fault].cause)
		r.problem("host_not_forwarding", what, faults[fault].advice, hosts...)
	}
}

// missingGuards makes only a note: nothing is open until other faults follow, and a host that systemd does not run cannot have the guard.
func (r *report) missingGuards(c Cluster) {
	if hosts := c.hostsWith(func(h Host) bool { return h.NoGuard }); len(hosts) > 0 {
		what := hostsAre(hosts) + " without the guard. While perch-host is stopped there, a port that is renamed keeps its old tenant, " +
			"and after 'nft flush ruleset' a new port reaches its host"
		r.note("host_lacks_guard", what, "Run 'systemctl enable --now perch-filter' there, and then restart perch-host. A lab's hosts have no guard.", hosts...)
	}
}
