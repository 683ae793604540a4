package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
)

// TestStaticHoldsOnAnIsland cuts two hosts and a reflector off in two steps: first
// from the other hosts and reflectors, and then from the control servers. VMs move
// all the while and none stops, so the two hosts must never drop a packet.
func TestStaticHoldsOnAnIsland(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		w := newWorld(seed, 3, 1+int(seed%3), trace)
		w.wholeHistory = true
		w.setUp()
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "moving", CIDR: "10.0.0.0/24"})
		before := len(w.truth.addresses)
		for _, h := range w.hosts {
			w.commit(api.Op{Verb: api.Start, Tenant: "moving", VM: h.name, Host: h.name})
		}
		watched := w.truth.addresses[before:]
		w.run(withdrawWithin + w.upTo(time.Second))

		island := []*node{w.reflectors[0].node, w.hosts[0].node, w.hosts[1].node}
		cutFrom := func(others []*node) {
			for _, other := range others {
				for _, n := range island {
					if !slices.Contains(island, other) {
						w.cut(n, other)
					}
				}
			}
		}
		secondStep := w.upTo(4 * time.Second)
		if len(w.reflectors) == 1 { // the other hosts are connected only until the first step
			secondStep = 0
		}
		w.after(time.Second, func() { cutFrom(w.nodes()[len(w.controls):]) })
		w.after(time.Second+secondStep, func() { cutFrom(w.nodes()) })

		for end := w.now + withdrawWithin; w.now < end && w.err == nil; w.run(w.upTo(100 * time.Millisecond)) {
			w.commit(api.Op{Verb: api.Move, Tenant: "moving", VM: w.hosts[w.IntN(hosts)].name, Host: w.hosts[w.IntN(hosts)].name})
			for _, h := range w.hosts[:2] {
				for _, a := range watched {
					if d := h.table.Forward(a.key.Tenant(), a.ip); d.Result != probe.Forwarded && d.Result != probe.Delivered {
						w.failf("%s drops the packets of %v: %+v", h.name, a, d)
					}
				}
			}
		}
		return w.verdict(seed)
	})
}
