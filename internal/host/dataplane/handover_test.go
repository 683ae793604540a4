package dataplane

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/probe"
)

// Bug 1126. The new host is so slow that it takes minutes, and every seventh datagram is lost.
func TestAHandoverGoesOnWhileItMakesProgressAndHoldsUpNoPing(t *testing.T) {
	handOverSlowly(t, plainFlows, 15)
	handOverSlowly(t, packedFlows, 100)
}

func handOverSlowly(t *testing.T, format flowFormat, flowsPerDatagram int) {
	synctest.Test(t, func(t *testing.T) {
		const vms, flowsEach = 30, 2000
		var oldHost, newHost *handovers
		var datagrams, imports, lasts atomic.Int64
		linkTo := func(to **handovers) func(netip.Addr, []byte) error {
			return func(_ netip.Addr, datagram []byte) error {
				began := time.Now()
				if datagrams.Add(1)%7 != 0 && !(*to).receive(datagram, netip.AddrPort{}, probe.NewSigner(Config{}.ProbeKey)) || time.Since(began) > 0 {
					t.Error("a datagram was malformed, or its reader had to wait")
				}
				return nil
			}
		}
		var mu sync.Mutex
		arrived := map[route.Port]map[uint32]bool{}
		oldHost = newHandovers(Config{}, linkTo(&newHost), nil)
		newHost = newHandovers(Config{}, linkTo(&oldHost), func(p parcel) bool {
			time.Sleep(100 * time.Millisecond)
			imports.Add(1)
			mu.Lock()
			defer mu.Unlock()
			if arrived[p.head.Port] == nil {
				arrived[p.head.Port] = map[uint32]bool{}
			}
			for _, flow := range p.flows {
				arrived[p.head.Port][flow.Hash] = true
			}
			if p.isLast() && len(arrived[p.head.Port]) != flowsEach {
				t.Errorf("the last datagram came after %d flows", len(arrived[p.head.Port]))
			} else if p.isLast() {
				lasts.Add(1)
			}
			return true
		})
		defer oldHost.close()
		defer newHost.close()

		flows := make([]firewall.Flow, flowsEach)
		for i := range flows {
			flows[i].Hash = uint32(i)
		}
		var moves sync.WaitGroup
		for port := range route.Port(vms) {
			moves.Go(func() {
				if err := oldHost.handOver(t.Context(), netip.IPv4Unspecified(), format, firewall.Owner{VM: firewall.VM{Port: port}}, flows); err != nil {
					t.Error(err)
				}
			})
		}
		moves.Wait()
		if needed := int64(vms * flowsEach / flowsPerDatagram); lasts.Load() < vms || imports.Load() > needed*3/2 {
			t.Errorf("%d handovers ended, after %d imports for %d datagrams", lasts.Load(), imports.Load(), needed)
		}
	})
}

// Bug 1126. A round trip takes 10 ms, as between two sites, or two hosts whose processors are busy.
func TestTheFlowsOfAWholeHostCrossASlowRoundTripInTime(t *testing.T) {
	flows := make([]firewall.Flow, 25_000)
	for i := range flows {
		flows[i].Hash = uint32(i) * 0x9e3779b1
		flows[i].Ports.Remote = [2]byte{byte(i), byte(i * 3)}
	}
	for format, limit := range map[flowFormat]time.Duration{formatAt(level.L11): 2500 * time.Millisecond, formatAt(level.L12): time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const vms = 30
			var oldHost, newHost *handovers
			linkTo := func(to **handovers) func(netip.Addr, []byte) error {
				return func(_ netip.Addr, datagram []byte) error {
					time.AfterFunc(5*time.Millisecond, func() { (*to).receive(datagram, netip.AddrPort{}, probe.NewSigner(Config{}.ProbeKey)) })
					return nil
				}
			}
			var arrived atomic.Int64
			oldHost = newHandovers(Config{}, linkTo(&newHost), nil)
			newHost = newHandovers(Config{}, linkTo(&oldHost), func(p parcel) bool {
				arrived.Add(int64(len(p.flows)))
				return true
			})
			defer oldHost.close()
			defer newHost.close()
			began := time.Now()
			var moves errgroup.Group
			for range vms {
				moves.Go(func() error {
					return oldHost.handOver(t.Context(), netip.IPv4Unspecified(), format, firewall.Owner{}, flows)
				})
			}
			if err := moves.Wait(); err != nil || int(arrived.Load()) != vms*len(flows) || time.Since(began) > limit {
				t.Errorf("%v: %d flows took %v: %v", format, arrived.Load(), time.Since(began), err)
			}
		})
	}
}
