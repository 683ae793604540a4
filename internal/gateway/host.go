package gateway

import (
	"context"
	"net/netip"
	"slices"
	"time"
)

// A gateway whose host has lost the underlay may still have its router, and would draw packets that it cannot pass on.
// It then misses the other gateways, but so does the survivor of another's death. So it asks the API which of the two it is.

// askEvery is how long another gateway must have been silent for that, and how often it then asks.
const askEvery = 2 * speakEvery

// ownHost is what a gateway knows of the host that its VM is on.
type ownHost struct {
	down       bool
	sound      []netip.Addr // the gateways whose hosts were not down, by the same answer
	askedAt    time.Time
	unanswered bool // the API did not answer the last question
}

// notePeer is for a message from another gateway. Hosts send nothing to one that is down, so it needs no API to show that this one is back.
func (h *ownHost) notePeer(from netip.Addr) {
	if slices.Contains(h.sound, from) {
		h.down = false
	}
}

// hearsAllPeers reports whether the first exit has other VMs, and each has lately been heard. One would not do, as it may be on this host.
func (g *gateway) hearsAllPeers() bool {
	vms := vmsOf(g.tenant.Exits[0])
	isSilent := func(vm string) bool { return vm != g.VM && time.Since(g.heardAt[g.tenant.Gateways[vm]]) >= askEvery }
	return len(vms) > 1 && !slices.ContainsFunc(vms, isSilent)
}

// mayBeCutOff reports whether the gateway misses another, and has no API to tell it whose fault that is. It then announces its
// routes as a last resort. A router so uses another gateway if there is one, and this one if the others have died.
func (g *gateway) mayBeCutOff() bool {
	return g.tenant.lists(g.VM) && len(vmsOf(g.tenant.Exits[0])) > 1 && !g.hearsAllPeers() && (g.stale || g.host.unanswered)
}

// checkHost keeps the last answer if the API gives none.
func (g *gateway) checkHost(ctx context.Context) error {
	if !g.tenant.lists(g.VM) || !g.host.down && g.hearsAllPeers() {
		g.host.unanswered = false
		return nil
	}
	if time.Since(g.host.askedAt) < askEvery {
		return nil
	}
	exit, err := g.client.Prefix(ctx, g.Tenant, g.Prefix)
	g.host.askedAt = time.Now()
	g.host.unanswered = err != nil
	if err != nil {
		return err
	}
	g.host.down = slices.Contains(exit.HostDown, g.VM)
	g.host.sound = nil
	for _, vm := range vmsOf(exit) {
		if !slices.Contains(exit.HostDown, vm) {
			g.host.sound = append(g.host.sound, g.tenant.Gateways[vm])
		}
	}
	return nil
}
