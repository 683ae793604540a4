package gateway

import (
	"fmt"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
)

// A gateway with no API does not learn that its VM has been parked or stopped. But a host answers ARP and neighbour discovery
// only on the port of a VM that it has, and needs no agent for that. So a gateway that misses the others has Linux ask.

// ownPort is what a gateway knows of its VM's port.
type ownPort struct {
	unwired  bool
	probedAt time.Time
}

// checkPort judges the last probe, and starts the next.
func (g *gateway) checkPort() error {
	if g.device == 0 || g.hearsAllPeers() {
		g.port = ownPort{}
		return nil
	}
	if time.Since(g.port.probedAt) < speakEvery {
		return nil
	}
	unanswered, err := probeNextHop(g.device, g.family)
	if unanswered && !g.port.unwired { // Linux may never have asked before
		time.Sleep(tick)
		unanswered, err = probeNextHop(g.device, g.family)
	}
	if err != nil {
		return fmt.Errorf("asking the host for the MAC of %v: %w", g.family.nextHop, err)
	}
	g.port.unwired = unanswered
	g.port.probedAt = time.Now()
	return nil
}

// probeNextHop has Linux confirm the next hop's MAC, and reports whether it lacked that. Linux forgets one after three probes, a second apart.
func probeNextHop(device int, f family) (unanswered bool, err error) {
	neighbours, err := netlink.NeighList(device, f.number)
	if err != nil {
		return false, err
	}
	probe := netlink.Neigh{LinkIndex: device, Family: f.number, IP: f.nextHop.AsSlice()}
	var known netlink.Neigh
	if i := slices.IndexFunc(neighbours, func(n netlink.Neigh) bool { return n.IP.Equal(probe.IP) }); i >= 0 {
		known = neighbours[i]
	}
	switch known.State {
	case netlink.NUD_PERMANENT, netlink.NUD_NOARP, netlink.NUD_PROBE: // the operator has set it, or Linux is already asking
		return false, nil
	case netlink.NUD_REACHABLE, netlink.NUD_STALE, netlink.NUD_DELAY:
		probe.State = netlink.NUD_PROBE
		probe.HardwareAddr = known.HardwareAddr
		probe.Flags = known.Flags
	default:
		probe.Flags = netlink.NTF_USE
	}
	return probe.State != netlink.NUD_PROBE, netlink.NeighSet(&probe)
}
