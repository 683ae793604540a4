package kernel

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// flood has a VM send to an address, each packet in a flow of its own, until stop is called. Such packets spend longest in the program.
func (v *vm) flood(to *vm) (stop func()) {
	var stopped atomic.Bool
	var senders sync.WaitGroup
	for i := range uint16(2) {
		w := v.tap("eth0")
		link := &unix.SockaddrLinklayer{Ifindex: w.index, Protocol: native.Uint16(port(unix.ETH_P_IP)), Halen: 6}
		copy(link.Addr[:], GatewayMAC)
		senders.Go(func() {
			for n := uint32(0); !stopped.Load(); n++ {
				p := packet{from: v.Addr, to: to.Addr, fromPort: uint16(n), toPort: uint16(n>>16)<<1 | i}
				_ = unix.Sendto(w.fd, p.bytes(), 0, link) // fails if the packet is dropped
			}
		})
	}
	return func() {
		stopped.Store(true)
		senders.Wait()
	}
}

// Bug 1100. Each change rewrites the entry of a port that is sending, and at once that of another tenant's port.
func TestAPacketKeepsItsTenantWhilePortsChange(t *testing.T) {
	for name, change := range map[string]func(k *Kernel, p wiredPort, round int) error{
		"groups": func(k *Kernel, p wiredPort, round int) error {
			return k.regroup(p.Wiring, route.GroupsOf(route.SetID(1+round%2), false))
		},
		"MTU": func(k *Kernel, p wiredPort, round int) error {
			return k.noteMTU(device{index: p.device, mtu: uint32(1400 + round%2)})
		},
		"stops and starts": func(k *Kernel, p wiredPort, round int) error {
			if (round+int(p.Tenant))%2 == 0 {
				return k.unwire(p)
			}
			return k.enter(p)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 2)
			a, b := s.hosts[0], s.hosts[1]
			sender, idle := a.start(blue, "10.0.0.1"), a.start(red, "10.0.0.1")
			blueServer, redServer := b.start(blue, "10.0.0.9"), b.start(red, "10.0.0.9")
			out := mirror.GroupSet{Policy: policy.Policy{Rules: []route.Rule{{Direction: route.Out}}, Networks: securedNetworks}}
			var ports []wiredPort
			for _, v := range []*vm{sender, idle} {
				a.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: v.Tenant, GroupSets: &mirror.GroupSets{0: {}, 1: out, 2: out}},
					mirror.Step{Op: mirror.Regroup, Wiring: v.Wiring, Groups: route.GroupsOf(1, false)})
				ports = append(ports, a.kernel.wired[v.Port])
			}
			received := func(v *vm) uint64 { return b.counters().Ports[v.Port].Received }

			defer sender.flood(blueServer)()
			for began := time.Now(); time.Since(began) < 2*time.Second || received(blueServer) < 10_000; {
				must(t, a.Do(func() error {
					for round := range 1000 {
						for _, p := range ports {
							if err := change(a.kernel, p, round); err != nil {
								return err
							}
						}
					}
					return nil
				}))
				if n := received(redServer); n > 0 {
					t.Fatalf("red's server got %d of blue's packets in %v", n, time.Since(began))
				}
				if time.Since(began) > time.Minute {
					t.Fatalf("blue's own server got only %d packets", received(blueServer))
				}
			}
		})
	}
}
