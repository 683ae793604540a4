package control

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// selfChecks is what hosts have found out about their own forwarding. It has only those that have found anything.
type selfChecks map[route.HostID]wire.SelfCheck

func (f *fleet) selfChecks() selfChecks {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.Checks()
}

// lastingFault returns a host's fault. One of its tunnel must outlast its next ping, as it may just have been mended.
func (f *fleet) lastingFault(ctx context.Context, h route.HostID) wire.Fault {
	if f.selfChecks()[h].Fault.OfTunnel() {
		select {
		case <-time.After(liveness.Keepalive * 3 / 2):
		case <-ctx.Done():
		}
	}
	return f.selfChecks()[h].Fault
}

// noCarrier returns the placements whose ports have lost their carrier, and those whose
// ports have never had one. Each map has, in order, those of every host that has any.
func (checks selfChecks) noCarrier() (lost, never map[route.HostID][]route.Seq) {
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

// countNoCarrier counts both kinds, among the VMs placed up to a seq.
func (checks selfChecks) countNoCarrier(due route.Seq) int {
	lost, never := checks.noCarrier()
	return countDue(lost, due) + countDue(never, due)
}

// explain adds its host's findings to each start or move that has not converged.
func (checks selfChecks) explain(results []api.Result, state *intent.State) {
	for _, r := range results {
		if r.VM != nil && r.Status != http.StatusOK {
			placed := placementOf(r.VM.VM, state)
			check := checks[placed.Host]
			r.VM.HostFault = check.Fault.String()
			_, r.VM.NoCarrier = slices.BinarySearch(check.LostCarrier, placed.Seq)
		}
	}
}

func (checks selfChecks) writeMetrics(p *monitor.Page, due route.Seq) {
	var hosts [wire.Faults]int
	for _, check := range checks {
		hosts[check.Fault]++
	}
	p.Family("perch_hosts_not_forwarding", "gauge", "Hosts that have found that they exchange no tenants' packets with other hosts.")
	for fault := wire.NoFault + 1; fault < wire.Faults; fault++ {
		p.Sample(fmt.Sprintf("perch_hosts_not_forwarding{fault=%q}", fault), float64(hosts[fault]))
	}
	p.Gauge("perch_ports_without_carrier", "VMs placed over 3 s ago whose ports have nothing at the other end.", float64(checks.countNoCarrier(due)))
}
