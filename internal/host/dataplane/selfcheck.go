package dataplane

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A Checked plane shows the agent what it needs in order to find out whether the host forwards.
type Checked interface {
	TunnelCounts() speaker.TunnelCounts
	// Refusing reports whether the last attempt to program the kernel failed.
	Refusing() bool
	// LacksGuard is kernel.Kernel.LacksGuard.
	LacksGuard() bool
	// DryRun sends a packet for a VM of this host through the host's own tunnel. The returned
	// function must be called once, and reports whether the packet has entered and not reached a port.
	DryRun(route.TenantID, netip.Addr) (dropped func() bool)
	// WatchGuests reads the ports' counters. GuestDrops returns what the readings have shown of one device.
	WatchGuests(now time.Duration)
	GuestDrops(route.Port) []wire.GuestDrops
	// Attachments returns when guests attached to ports, by the ports' names.
	Attachments() map[string]node.Attachment
}

// tunnelCounts is speaker.TunnelCounts, for several goroutines.
type tunnelCounts struct{ sent, refused, arrived, passed atomic.Uint64 }

func (c *tunnelCounts) noteSend(err error) {
	if err == nil {
		c.sent.Add(1)
	} else {
		c.refused.Add(1)
	}
}

func (l *linux) TunnelCounts() speaker.TunnelCounts {
	c := &l.probes.counts
	return speaker.TunnelCounts{Sent: c.sent.Load(), Refused: c.refused.Load(), Arrived: c.arrived.Load(), Passed: c.passed.Load()}
}

func (l *linux) Attachments() map[string]node.Attachment { return l.attachments() }

func (l *linux) LacksGuard() bool { return l.lacksGuard() }

func (l *linux) Refusing() bool { return l.caughtUp.Load() && l.Unready() != "" }

func (l *linux) DryRun(tenant route.TenantID, vm netip.Addr) (dropped func() bool) {
	run := l.probes.dryRuns.begin(tenant, vm, 0, forward.FromTunnel)
	run.send()
	return func() bool {
		run.end()
		var last kernel.Stage
		for len(run.seen) > 0 {
			last = (<-run.seen).Stage
		}
		return last == kernel.Entered
	}
}

// carriersOf turns what kernel.Kernel.PortsWithoutCarrier returns into what the speaker takes.
func carriersOf(lacking map[route.Port]bool, mask route.PortMask) map[route.Port]speaker.Carrier {
	carriers := make(map[route.Port]speaker.Carrier, len(lacking))
	for port, lost := range lacking {
		carriers[mask.Flip(port)] = speaker.NoCarrierYet
		if lost {
			carriers[mask.Flip(port)] = speaker.LostCarrier
		}
	}
	return carriers
}
