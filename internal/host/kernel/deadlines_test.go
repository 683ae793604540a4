package kernel

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// convergence is how soon a change must take effect.
const convergence = 3 * time.Second

// This shows on Linux 6.12, where TestOnAnOlderStockKernel runs it. Linux 7.3 does not wait when it attaches a program.
func TestHundredsOfNewPortsAreWiredInTime(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	steps := h.crowd(300)
	h.kernel.WiringTime = convergence
	refused, err := h.try(steps...)
	must(t, err)
	knownbug.Expect(t, knownbug.Bug{ID: "501", Failure: ErrNoTime.Error(), Sometimes: true}, func() error {
		for _, why := range refused {
			return fmt.Errorf("%d ports of %d were not wired: %w", len(refused), len(steps), why)
		}
		return nil
	})
}

// This is only the kernel's part of a handover, by as many goroutines as an agent has for it.
func TestTheFlowsOfAWholeHostAreImportedInTime(t *testing.T) {
	const vms, flowsEach, importers = 30, 25_000, 8
	table := newSite(t, 1).hosts[0].kernel.Flows()
	var imports errgroup.Group
	var imported atomic.Int64
	imports.SetLimit(importers)
	began := time.Now()
	for port := range route.Port(vms) {
		imports.Go(func() error {
			for i := 0; i < flowsEach && time.Since(began) < convergence; i++ {
				flow := firewall.Flow{Hash: rand.Uint32(), Expires: 100}
				network.PutUint16(flow.Ports.Remote[:], uint16(i))
				if err := table.Import(port+1, []firewall.Flow{flow}); err != nil {
					return err
				}
				imported.Add(1)
			}
			return nil
		})
	}
	must(t, imports.Wait())
	t.Logf("%d flows in %v", imported.Load(), time.Since(began))
	knownbug.Expect(t, knownbug.Bug{ID: "1126", Failure: "were late", Sometimes: true}, func() error {
		if late := vms*flowsEach - imported.Load(); late > 0 {
			return fmt.Errorf("%d flows were late", late)
		}
		return nil
	})
}
