package sim

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/probe"
)

// An arrival is a start or a move, as the hypervisor follows it.
type arrival struct {
	route.VM
	address *address
	gone    bool          // a later change has taken the VM away
	since   time.Duration // when the port last appeared; zero while it is away
	wired   bool          // by its host, ever

	answered map[*control]bool // a wait for it would have got its 200 there
}

// hypervise moves ports as a change says: at once, late, or not until it is told to.
func (w *world) hypervise(c route.Change) {
	if old := w.arrivals[c.Key]; old != nil && c.Key != 0 {
		old.gone = true
		w.plug(old, false)
		delete(w.arrivals, c.Key)
	}
	if c.To == 0 {
		return
	}
	a := &arrival{VM: route.VM{Placement: route.Placement{Key: c.Key, Seq: c.Seq, Host: c.To}, Port: c.Port}, address: w.truth.address(c.Key), answered: map[*control]bool{}}
	w.arrivals[c.Key] = a
	if delay, comes := w.portDelay(); comes {
		w.after(delay, func() { w.plug(a, !a.gone) })
	}
}

func (w *world) anyPortDelay() (delay time.Duration, comes bool) {
	limit := []time.Duration{0, time.Millisecond, 50 * time.Millisecond, 300 * time.Millisecond, 5 * time.Second}[w.IntN(5)]
	return w.upTo(limit + 1), limit != 0
}

// plug has a port appear or vanish.
func (w *world) plug(a *arrival, present bool) {
	if present == (a.since != 0) {
		return
	}
	w.logf("the port of %v on host-%d is there: %v", a.Key, a.Host, present)
	h := w.hosts[a.Host-1]
	a.since = 0
	if present {
		a.since, h.kernel.ports[a.Port] = max(w.now, 1), true
	} else {
		delete(h.kernel.ports, a.Port)
	}
	if h.running {
		h.later(0, h.program)
	}
}

// eachArrival yields those of the running VMs, in an order that a seed fixes.
func (w *world) eachArrival(yield func(*arrival) bool) {
	for _, address := range w.truth.addresses {
		if a := w.arrivals[address.key]; a != nil && !yield(a) {
			return
		}
	}
}

// undue reports whether an address is owed no delivery, since its port has not been there for 3 s.
func (w *world) undue(address *address) bool {
	a := w.arrivals[address.key]
	return a != nil && (a.since == 0 || w.now-a.since < convergeWithin)
}

// checkAnnounced runs as a host sends an announcement.
func (h *host) checkAnnounced(p route.Placement) {
	a := h.arrivals[p.Key]
	if a == nil || a.Placement != p {
		return
	}
	if !h.kernel.wired[a.Port] {
		h.failf("%s announces %v, which has no port", h.name, a.address)
	}
}

// checkWaits runs whenever a control server's tally changes, and judges each
// wait=converged that it would now answer with 200.
func (c *control) checkWaits() {
	c.checkRuleWaits()
	for a := range c.eachArrival {
		if a.answered[c] || !c.tally.Arrived(a.Host, a.Seq) {
			continue
		}
		a.answered[c] = true
		// A server that has never heard the VM's host cannot know that it has ports.
		if !a.wired && c.heard.Has(a.Host) {
			c.failf("%s says that %v has arrived, but it has never had a port", c.name, a.address)
		}
		for _, h := range c.hosts {
			if c.heard.Has(a.Host) && c.tally.Up().Has(h.id) && h.kernel.has[a.Key] < a.Seq {
				c.failf("%s says that %v has arrived, but %s lacks the route", c.name, a.address, h.name)
			}
		}
	}
}

// checkPorts is for a cluster that has been whole and quiet for a while.
func (w *world) checkPorts() {
	for _, c := range w.controls {
		if seq := w.truth.state.Seq(); c.tally.Converged() < seq {
			w.failf("%s has converged at %d, and not at %d", c.name, c.tally.Converged(), seq)
		}
		for _, h := range w.hosts {
			if !c.tally.Up().Has(h.id) {
				w.failf("%s does not call %s up", c.name, h.name)
			}
		}
		for a := range w.eachArrival {
			if arrived := c.tally.Arrived(a.Host, a.Seq); arrived != (a.since != 0) {
				w.failf("%s says that %v has arrived: %v", c.name, a.address, arrived)
			}
		}
	}
	for a := range w.eachArrival {
		for _, h := range w.hosts {
			if d := h.table.Forward(a.Key.Tenant(), a.address.ip); !a.wired && d.Result == probe.Forwarded && d.Seq != 0 {
				w.failf("%s forwards %v, which has never had a port", h.name, a.address)
			}
		}
	}
}
