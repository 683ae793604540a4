package host

import (
	"net/netip"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/dataplane"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// kernelRounds in a row must find the kernel refusing, or dropping. One may be a port that has just gone.
const kernelRounds = 6

// A streak counts the rounds in a row in which something was so.
type streak int

func (s *streak) lasts(holds bool) bool {
	*s++
	if !holds {
		*s = 0
	}
	return *s >= kernelRounds
}

// selfCheck is the state by which a Linux host finds out whether it forwards. The checks of the tunnel and of pairs need the agent's lock.
type selfCheck struct {
	tunnel           *speaker.TunnelCheck
	pairs            *speaker.PairCheck
	refused, dropped streak
	dryRun           func() (dropped bool) // the last round's, if it had one
	logged           wire.Fault
}

// checkForwarding does one round, and tells the reflectors and the log of any change.
func (a *agent) checkForwarding(plane dataplane.Checked) {
	plane.WatchGuests(time.Since(a.started))
	var pings []speaker.AddressedPing
	var found wire.SelfCheck
	var before wire.Fault
	var tenant route.TenantID
	var vm netip.Addr
	counts := plane.TunnelCounts()
	refusing := a.check.refused.lasts(plane.Refusing())
	dropping := a.check.dropped.lasts(a.check.dryRun != nil && a.check.dryRun())
	a.step(func(time.Duration) {
		if a.speaker.Ready() && a.speaker.HasFeed() {
			found, pings = a.check.tunnel.Round(counts)
		} else {
			a.check.tunnel.Reset()
		}
		if dropping {
			found = wire.SelfCheck{Fault: wire.KernelDrops}
		}
		if refusing {
			found = wire.SelfCheck{Fault: wire.KernelRefuses}
		}
		// A host of the previous release would count a large ping as malformed.
		if a.speaker.Ready() && a.speaker.HasFeed() && found.Fault == wire.NoFault && a.speaker.Level() >= level.L12 {
			var more []speaker.AddressedPing
			found.Pairs, more = a.check.pairs.Round()
			pings = append(pings, more...)
		} else {
			a.check.pairs.Reset()
		}
		tenant, vm = a.speaker.WiredVM()
		a.speaker.SetFault(found.Fault, found.Pinged, found.Pairs)
		a.speaker.SetNoGuard(plane.LacksGuard())
		before = a.check.logged
		a.check.logged = found.Fault
	})
	a.plane.Ping(pings)
	a.check.dryRun = nil
	if vm.IsValid() {
		a.check.dryRun = plane.DryRun(tenant, vm)
	}
	switch found.Fault {
	case before:
	case wire.NoFault:
		a.Logger.Info("the self-check no longer finds a fault", "was", before)
	default:
		a.Logger.Warn("this host exchanges no tenants' packets with other hosts; 'perch status' says whose fault that is, and what to do", "fault", found.Fault)
	}
}

// takeCheckAnswer ends a fault of the tunnel at once, so that a trace just after its repair is right.
func (a *agent) takeCheckAnswer(m wire.Message) {
	from, ok := a.check.tunnel.Answered(m)
	if !ok {
		return
	}
	a.step(func(time.Duration) {
		a.check.tunnel.Take(from)
		if a.speaker.SelfCheck().Fault.OfTunnel() {
			a.speaker.SetFault(wire.NoFault, nil, wire.PairFaults{})
		}
	})
}

// guestDrops returns what the port of a VM of this host has dropped, up to this moment.
func (a *agent) guestDrops(vm route.Key) []wire.GuestDrops {
	plane, checked := a.plane.(dataplane.Checked)
	a.mu.Lock()
	port, here := a.table.Port(vm)
	a.mu.Unlock()
	if !checked || !here {
		return nil
	}
	plane.WatchGuests(time.Since(a.started))
	return plane.GuestDrops(a.table.PortMask.Flip(port))
}
