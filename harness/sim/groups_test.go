package sim

import (
	"io"
	"testing"
)

// TestGroupSeeds plays the usual faults with security groups in the load, and the real mirror on every host.
func TestGroupSeeds(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		if seed%4 != 0 && trace == nil { // a quarter as many as the other tests play
			return nil
		}
		w := newWorld(seed, 3, 3, trace).withGroups()
		w.torment()
		for _, h := range w.hosts {
			h.checkEnforced(w.truth.state.Seq(), "the deadline")
			if wired, vms := len(h.kernel.firewall.ports), len(h.table.VMs()); wired != vms {
				w.failf("%s has wired %d ports for %d VMs", h.name, wired, vms)
			}
		}
		for _, c := range w.controls {
			if seq := w.truth.state.Seq(); c.tally.Converged() < seq {
				w.failf("%s has converged at %d, and not at %d", c.name, c.tally.Converged(), seq)
			}
		}
		return w.verdict(seed)
	})
}
