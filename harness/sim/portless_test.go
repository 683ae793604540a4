package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// startLate starts a VM of playPortCase's tenant on host-1, away from home, with or without its port.
func (w *world) startLate(name string, hasPort bool) {
	w.portDelay = func() (time.Duration, bool) { return 0, hasPort }
	n := len(w.truth.addresses)
	w.commit(api.Op{Verb: api.Start, Tenant: "late", VM: name, Host: "host-1", Address: fmt.Sprint("10.0.0.", 201+n%50)})
}

// checkPortsOfHeadless requires that the connected hosts reach each VM of a host that has
// had its port for 3 s, and have no route to one away from home that has never had it.
func (w *world) checkPortsOfHeadless(h *host) {
	for a := range w.eachArrival {
		for _, from := range w.hosts {
			if a.Host != h.id || from == h {
				continue
			}
			d := from.table.Forward(a.Key.Tenant(), a.address.ip)
			if !w.undue(a.address) && d.Next != h.id {
				w.failf("%s does not send to %v, which has its port on %s: %+v", from.name, a.address, h.name, d)
			} else if !a.wired && d.Next == h.id && d.Seq == a.Seq {
				w.failf("%s forwards %v, which has never had a port", from.name, a.address)
			}
		}
	}
}

func TestAVMWithNoPortHidesNoVMThatIsBroughtToAHeadlessHost(t *testing.T) {
	t.Parallel()
	playPortCase(t, func(w *world) {
		w.truth.steady = false
		w.behead(w.hosts[0])
		w.startLate("brought-without", false)
		w.startLate("brought", true)
		w.run(convergeWithin + time.Millisecond)
		w.checkPortsOfHeadless(w.hosts[0])
	})
}

func TestAVMThatHasLeftAHeadlessHostHidesNoneThatStays(t *testing.T) {
	t.Parallel()
	playPortCase(t, func(w *world) {
		w.truth.steady = false
		for a := range w.eachArrival {
			w.plug(a, true)
		}
		w.startLate("stays", true)
		w.run(convergeWithin)
		w.behead(w.hosts[0])
		w.commit(api.Op{Verb: api.Move, Tenant: "late", VM: "away", Host: "host-2"})
		w.run(withdrawWithin)
		for _, r := range w.reflectors {
			r.start()
		}
		w.run(withdrawWithin)
		w.hosts[2].start()
		w.run(2 * withdrawWithin)
		w.checkPortsOfHeadless(w.hosts[0])
	})
}

// Each run of VMs that have no port takes a span, and the host is as full as one can be.
func TestAHeadlessHostsVMsAreReachedHoweverManyAmongThemHaveNoPort(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 1, nil).withKernels()
	w.portDelay, w.slowestKernel = func() (time.Duration, bool) { return 0, true }, 2*time.Millisecond
	w.setUp()
	w.commit(api.Op{Verb: api.SetHostLimit, MaxVMs: api.MaxVMsPerHost})
	w.commit(api.Op{Verb: api.PutTenant, Tenant: "late", CIDR: "10.0.0.0/16"})
	w.run(convergeWithin)
	w.unwatched, w.portDelay = true, func() (time.Duration, bool) { return 0, false }
	for i := range 4000 {
		w.commit(api.Op{Verb: api.Start, Tenant: "late", VM: fmt.Sprint("vm", i), Host: "host-1", Address: fmt.Sprint("10.0.", 200+i/250, ".", i%250)})
	}
	w.run(withdrawWithin)
	w.behead(w.hosts[0])
	w.run(withdrawWithin)
	for a := range w.eachArrival {
		w.plug(a, a.since != 0 || a.Seq%2 == 0)
	}
	w.run(convergeWithin)
	w.checkPortsOfHeadless(w.hosts[0])
	if err := w.verdict(1); err != nil {
		t.Fatal(err)
	}
}

// The route is excused by then, as the host has said that the port is missing.
func TestAPortAppearsOnAHeadlessHost(t *testing.T) {
	t.Parallel()
	playPortCase(t, func(w *world) {
		w.truth.steady = false
		w.behead(w.hosts[0])
		w.run(w.upTo(2 * withdrawWithin))
		for a := range w.eachArrival {
			w.plug(a, true)
		}
		w.run(convergeWithin)
		w.checkPortsOfHeadless(w.hosts[0])
	})
}

// TestSeedsWithPortsOnAHeadlessHost has VMs leave it, and ports appear, while reflectors restart.
func TestSeedsWithPortsOnAHeadlessHost(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		w := newWorld(seed, 3, 1+int(seed%3), trace).withKernels()
		w.setUp()
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "late", CIDR: "10.0.0.0/24"})
		w.run(withdrawWithin)
		h := w.hosts[0]
		for i := range 8 {
			if i == 6 {
				w.run(w.upTo(2 * time.Second))
				w.behead(h)
			}
			w.startLate(fmt.Sprint("vm", i), w.IntN(2) == 0)
		}
		for range 2 {
			w.commit(api.Op{Verb: api.Move, Tenant: "late", VM: fmt.Sprint("vm", w.IntN(8)), Host: "host-2"})
			if w.IntN(2) == 0 {
				w.reflectors[w.IntN(len(w.reflectors))].start()
			}
			w.run(withdrawWithin)
			for a := range w.eachArrival {
				w.plug(a, a.since != 0 || w.IntN(2) == 0)
			}
			w.run(convergeWithin)
			w.checkPortsOfHeadless(h)
		}
		w.heal()
		w.checkConverged()
		return w.verdict(seed)
	})
}
