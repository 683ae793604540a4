package dataplane

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
)

// addCounters adds what the kernel has counted. A reason gets a series only once a packet
// has been dropped for it, so a port that behaves costs Prometheus two.
func addCounters(p *monitor.Page, counters kernel.Counters) {
	ports := slices.Sorted(maps.Keys(counters.Ports))
	p.Family("perch_host_port_packets_total", "counter", "Packets that were forwarded from or to a VM, since its port was wired.")
	for _, port := range ports {
		const series = "perch_host_port_packets_total{port=%q,direction=%q}"
		p.Sample(fmt.Sprintf(series, port.Name(), "sent"), float64(counters.Ports[port].Sent))
		p.Sample(fmt.Sprintf(series, port.Name(), "received"), float64(counters.Ports[port].Received))
	}
	p.Family("perch_host_port_drops_total", "counter", "Frames from a VM that were dropped, since its port was wired.")
	for _, port := range ports {
		addDrops(p, fmt.Sprintf("perch_host_port_drops_total{port=%q,", port.Name()), counters.Ports[port])
	}
	p.Family("perch_host_kernel_drops_total", "counter", "Packets from the tunnel, or from a port that is not wired, that were dropped.")
	addDrops(p, "perch_host_kernel_drops_total{", counters.Host)
}

// addDrops completes the name of a series with each reason.
func addDrops(p *monitor.Page, series string, c forward.Counters) {
	for reason := range forward.Reasons {
		if n := c.Drops[reason]; n > 0 {
			p.Sample(fmt.Sprintf("%sreason=%q}", series, reason), float64(n))
		}
	}
}
