package sim

import (
	"io"
	"net"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// TestSeedsWithNamedPorts has starts name MACs, the ports of stopped VMs of any tenant, and ports that are
// about to be chosen. Hosts are drained and undrained meanwhile, and fail or lose their reflectors.
func TestSeedsWithNamedPorts(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		w := newWorld(seed, 3, 3, trace)
		w.agree(intent.Command{Raise: level.Highest})
		n := &namer{world: w, owners: map[route.Port]route.TenantID{}}
		w.amend = n.amend
		if seed%4 == 0 {
			w.playHeadless()
		} else {
			w.play()
		}
		n.checkMACs()
		return w.verdict(seed)
	})
}

type namer struct {
	*world
	stopped []string                      // the ports of the VMs that have stopped, oldest first
	owners  map[route.Port]route.TenantID // into which any host has wired each port
}

func (n *namer) amend(op *api.Op) {
	n.checkPorts()
	switch vm, _ := n.truth.state.VM(op.Tenant, op.VM); {
	case op.Verb == api.Stop:
		n.stopped = append(n.stopped, vm.Port)
	case op.Verb == api.Move && n.IntN(8) == 0:
		n.commit(api.Op{Verb: api.Drain, Host: op.Host})
		n.commit(api.Op{Verb: api.Undrain, Host: op.Host})
	case op.Verb == api.Start:
		op.MAC = net.HardwareAddr{0x52, 0x54, 0, 0, 0, byte(n.IntN(256))}.String()
		if back := 1 + n.IntN(4); back <= min(2, len(n.stopped)) {
			op.Port = n.stopped[len(n.stopped)-back]
		} else if back == 3 {
			op.Port = route.Port(n.truth.state.Seq() + route.Seq(1+n.IntN(6))).Name()
		}
	}
}

func (n *namer) checkPorts() {
	for _, h := range n.hosts {
		if !h.running {
			continue
		}
		seen := map[route.Port]bool{}
		for key, port := range h.table.Ports() {
			if owner, used := n.owners[port]; seen[port] || used && owner != key.Tenant() {
				n.failf("%s wires %v to %v, and that port has another VM there, or was tenant %d's", h.name, port, key, owner)
			}
			seen[port] = true
			n.owners[port] = key.Tenant()
		}
	}
}

func (n *namer) checkMACs() {
	for name, vm := range n.truth.state.Placements() {
		h, want := n.hosts[vm.Host-1], n.truth.state.PortMask.GuestMAC(vm.Port, vm.MAC)
		if h.running && h.table.Runs(vm.Key, vm.Seq) && h.table.GuestMAC(vm.Key) != want {
			n.failf("%s has the MAC %v for %s, and the intent %v", h.name, h.table.GuestMAC(vm.Key), name, want)
		}
	}
}
