package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// SelfChecks is what hosts have found out about their own forwarding. It has only those that have found anything.
type SelfChecks map[route.HostID]wire.SelfCheck

// SelfChecks returns the hosts' latest findings about their own forwarding.
func (f *Fleet) SelfChecks() SelfChecks {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.Checks()
}

// WithoutGuard returns the Linux hosts on which perch-filter.service is not active.
func (f *Fleet) WithoutGuard() route.HostSet {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.WithoutGuard()
}

// LastingFault returns a host's fault. If that is in its tunnel, it first waits for the host's next ping, which may find it mended.
func (f *Fleet) LastingFault(ctx context.Context, h route.HostID) wire.Fault {
	if f.SelfChecks()[h].Fault.OfTunnel() {
		select {
		case <-time.After(liveness.Keepalive * 3 / 2):
		case <-ctx.Done():
		}
	}
	return f.SelfChecks()[h].Fault
}

// NoCarrier returns the placements whose ports have lost their carrier, and those whose
// ports have never had one. Each map has, in order, those of every host that has any.
func (checks SelfChecks) NoCarrier() (lost, never map[route.HostID][]route.Seq) {
	lost = map[route.HostID][]route.Seq{}
	never = map[route.HostID][]route.Seq{}
	for h, check := range checks {
		for _, placed := range check.NoCarrier {
			if _, hadOne := slices.BinarySearch(check.LostCarrier, placed); hadOne {
				lost[h] = append(lost[h], placed)
			} else {
				never[h] = append(never[h], placed)
			}
		}
	}
	return lost, never
}

// CountNoCarrier counts the ports that have no carrier, among the VMs placed up to a seq.
func (checks SelfChecks) CountNoCarrier(due route.Seq) int {
	lost, never := checks.NoCarrier()
	return countDue(lost, due) + countDue(never, due)
}

// WriteMetrics adds the hosts' faults to a page, and the ports without a carrier of the VMs placed up to a seq.
func (checks SelfChecks) WriteMetrics(p *monitor.Page, due route.Seq) {
	var hosts [wire.Faults]int
	var unreached, onlySmall int
	for _, check := range checks {
		hosts[check.Fault]++
		unreached += len(check.Pairs.Unreached)
		onlySmall += len(check.Pairs.OnlySmall)
	}
	p.Family("perch_hosts_not_forwarding", "gauge", "Hosts that have found that they exchange no tenants' packets with other hosts.")
	for fault := wire.NoFault + 1; fault < wire.Faults; fault++ {
		p.Sample(fmt.Sprintf("perch_hosts_not_forwarding{fault=%q}", fault), float64(hosts[fault]))
	}
	p.Family("perch_tunnel_paths_failing", "gauge", "Paths from one host to another on which the first has found that the tunnel fails.")
	p.Sample(`perch_tunnel_paths_failing{fault="hosts_cut_apart"}`, float64(unreached))
	p.Sample(`perch_tunnel_paths_failing{fault="large_packets_lost"}`, float64(onlySmall))
	p.Gauge("perch_ports_without_carrier", "VMs placed over 3 s ago whose ports have nothing at the other end.", float64(checks.CountNoCarrier(due)))
}
