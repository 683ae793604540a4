package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// withKernels gives every host a kernel, and every VM a port that may be late.
func (w *world) withKernels() *world {
	w.arrivals, w.portDelay, w.slowestKernel = map[route.Key]*arrival{}, w.anyPortDelay, slowestKernel
	for _, h := range w.hosts {
		h.kernel = newKernel()
	}
	return w
}

// shakePorts has some absent ports appear, and a few present ones vanish.
func (w *world) shakePorts() {
	for a := range w.eachArrival {
		if w.IntN(3) == 0 {
			w.plug(a, a.since == 0)
		}
	}
}

// TestSeedsWithPorts torments a cluster whose ports come late, never, or go again.
func TestSeedsWithPorts(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		w := newWorld(seed, 3, 1+int(seed%3), trace).withKernels()
		w.setUp()
		w.run(convergeWithin)
		w.slowest = []time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond}[w.IntN(3)]
		w.truth.steady = len(w.reflectors) == 3 // as in play
		for range 3 + w.IntN(8) {
			w.fault()
			w.load(w.upTo(time.Second))
			w.shakePorts()
			w.run(w.upTo(time.Second))
		}
		w.shakePorts()
		w.heal()
		w.checkConverged()

		w.run(6 * time.Second) // for the last port that comes by itself
		w.checkConverged()
		w.checkPorts()
		asked := w.refreshes
		if w.run(2 * time.Second); w.refreshes > asked {
			w.failf("hosts keep asking for routes that wait for their ports")
		}
		return w.verdict(seed)
	})
}

// TestPortsAppearWhileFaultsLast has ports appear just as the cuts change or a
// node restarts, and judges 3 s later, with nothing healed.
func TestPortsAppearWhileFaultsLast(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		w := newWorld(seed, []int{1, 3, 5}[seed%3], 1+int(seed%5), trace).withKernels()
		w.setUp()
		w.run(convergeWithin)
		for range 2 {
			w.load(time.Second)
			w.run(w.upTo(time.Second))
			switch w.IntN(4) {
			case 0:
				w.reflectors[w.IntN(len(w.reflectors))].start()
			case 1:
				w.hosts[w.IntN(hosts)].start()
			default:
				w.recut()
			}
			if w.IntN(4) == 0 {
				w.run(withdrawWithin + time.Second) // for anyone to be taken for a laggard
			}
			w.shakePorts()
			w.run(convergeWithin)
			w.checkConnected()
		}
		return w.verdict(seed)
	})
}

// playPortCase begins with two VMs on host-1 that have no port, one of them at home.
func playPortCase(t *testing.T, play func(w *world)) {
	t.Helper()
	for seed := range uint64(10) {
		w := newWorld(seed, 3, 3, nil).withKernels()
		w.portDelay = func() (time.Duration, bool) { return 0, true }
		w.setUp()
		w.portDelay = func() (time.Duration, bool) { return 0, false }
		w.commit(api.Op{Verb: api.PutTenant, Tenant: "late", CIDR: "10.0.0.0/24"})
		w.commit(api.Op{Verb: api.Start, Tenant: "late", VM: "at-home", Host: "host-1"})
		w.commit(api.Op{Verb: api.Start, Tenant: "late", VM: "away", Host: "host-1", Address: "10.0.0.200"})
		w.run(5*time.Second + w.upTo(time.Second))
		w.truth.steady = true
		play(w)
		if err := w.verdict(seed); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAHostStaysUpHoweverLongAPortTakes(t *testing.T) {
	t.Parallel()
	playPortCase(t, func(w *world) {
		w.run(3 * withdrawWithin)
		w.checkPorts()
		for a := range w.eachArrival {
			w.plug(a, true)
		}
		w.run(convergeWithin)
		w.checkConverged()
		w.checkPorts()
	})
}

func TestChangesConvergeThoughEveryPortIsLate(t *testing.T) {
	t.Parallel()
	playPortCase(t, func(w *world) {
		w.portDelay = func() (time.Duration, bool) { return 2 * time.Second, true }
		w.slowestKernel = 2 * time.Millisecond
		for i := range 60 {
			w.commit(api.Op{Verb: api.Start, Tenant: "late", VM: fmt.Sprint("vm", i), Host: w.hosts[i%hosts].name, Address: fmt.Sprint("10.0.0.", 100+i)})
			seq := w.truth.state.Seq()
			w.after(time.Second, func() {
				if got := w.controls[0].tally.Converged(); got < seq {
					w.failf("a second after change %d, only %d has converged", seq, got)
				}
			})
			w.run(100 * time.Millisecond)
		}
		w.run(2*time.Second + convergeWithin)
		w.checkPorts()
	})
}

// The reflector goes on excusing the route, so its hosts must get it elsewhere.
func TestAPortAppearsBehindTheBackOfAReflector(t *testing.T) {
	t.Parallel()
	playPortCase(t, func(w *world) {
		w.cut(w.reflectors[0].node, w.hosts[0].node)
		for _, r := range w.reflectors[1:] {
			w.cut(w.reflectors[0].node, r.node)
		}
		for a := range w.eachArrival {
			w.plug(a, true)
		}
		w.run(convergeWithin)
		w.checkConverged()
	})
}

// Most hosts hear only a reflector that knows nothing of host-1, and so wait for
// none of its routes. The one that hears both must not be taken for a laggard.
func TestAHostMayBelieveAnotherReflectorsExcuse(t *testing.T) {
	t.Parallel()
	playPortCase(t, func(w *world) {
		apart, both := w.reflectors[0], w.hosts[1]
		w.truth.steady = false
		w.cut(apart.node, w.hosts[0].node)
		for _, r := range w.reflectors[1:] {
			w.cut(apart.node, r.node)
			for _, h := range w.hosts[2:] {
				w.cut(r.node, h.node)
			}
		}
		apart.start()
		w.run(3 * withdrawWithin)
		if !w.hosts[2].table.Describe(false).Up.Has(both.id) {
			w.failf("%s has lost %s", w.hosts[2].name, both.name)
		}
	})
}

func TestThousandsOfAbsentPortsCauseNoStorm(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 3, nil).withKernels()
	w.portDelay, w.slowestKernel = func() (time.Duration, bool) { return 0, false }, 2*time.Millisecond
	w.setUp()
	w.commit(api.Op{Verb: api.PutTenant, Tenant: "late", CIDR: "10.0.0.0/16"})
	w.run(convergeWithin)
	w.unwatched = true
	for i := range 3000 { // with addresses from a block that nobody has
		w.commit(api.Op{Verb: api.Start, Tenant: "late", VM: fmt.Sprint("vm", i), Host: w.hosts[i%hosts].name, Address: fmt.Sprint("10.0.", 200+i/250, ".", i%250)})
		if i%100 == 0 {
			w.run(100 * time.Millisecond)
		}
	}
	for _, step := range []struct {
		what string
		do   func()
	}{
		{"they start", func() {}},
		{"nothing happens", func() {}},
		{"a reflector restarts", w.reflectors[0].start},
		{"an agent restarts", w.hosts[0].start},
		{"all reflectors restart", func() {
			for _, r := range w.reflectors {
				r.start()
			}
		}},
	} {
		step.do()
		w.run(5 * time.Second)
		w.checkPorts()
		// One question from each host to each reflector is the most that a fault may cost.
		if t.Logf("%s: %d Refresh", step.what, w.refreshes); w.refreshes > hosts*len(w.reflectors) {
			t.Errorf("when %s, hosts ask %d times", step.what, w.refreshes)
		}
		w.refreshes = 0
	}
	if err := w.verdict(1); err != nil {
		t.Fatal(err)
	}
}
