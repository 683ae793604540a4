package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/probe"
)

// TestDeadlinesHoldWhileFaultsKeepComing never lets the cluster rest. The other
// tests look once the faults have stood still for seconds, and so cannot see a
// deadline that is missed because a second fault fell inside it.
func TestDeadlinesHoldWhileFaultsKeepComing(t *testing.T) { playSeeds(t, playRestless) }

func playRestless(seed uint64, trace io.Writer) error {
	w := newWorld(seed, 3, 1+int(seed%4), trace)
	w.wholeHistory = true
	w.setUp()
	w.commit(api.Op{Verb: api.PutTenant, Tenant: "quiet", CIDR: "10.0.0.0/24"})
	c := &stopwatch{world: w, since: map[condition]time.Duration{}}
	if w.run(time.Second); w.IntN(2) == 0 {
		w.after(w.upTo(withdrawWithin), w.hosts[hosts-1].kill)
	}
	for w.now < 25*time.Second && w.err == nil {
		if w.IntN(40) == 0 {
			w.hitHost(w.hosts[w.IntN(hosts-1)])
		}
		if w.IntN(4) == 0 {
			w.write()
		}
		if w.IntN(8) == 0 {
			w.startOrStopAtHome(w.hosts[w.IntN(hosts)])
		}
		c.check()
		w.run(w.upTo(200 * time.Millisecond))
	}
	return w.verdict(seed)
}

func (w *world) startOrStopAtHome(h *host) {
	op := api.Op{Verb: api.Stop, Tenant: "quiet", VM: h.name}
	if _, missing := w.truth.state.VM(op.Tenant, op.VM); missing != nil {
		op.Verb, op.Host = api.Start, h.name
	}
	if w.hasMajority() {
		w.commit(op)
	}
}

// hitHost starts the clocks that matter, as the fault begins and as it ends, and
// has the servers fail while those run.
func (w *world) hitHost(h *host) {
	length := w.upTo(15 * time.Second)
	w.hit([]*node{h.node}, w.nodes()[len(w.controls):][:len(w.reflectors)], length)
	w.startOrStopAtHome(h)
	for _, at := range []time.Duration{0, 0, length - time.Second} {
		if w.IntN(2) == 0 {
			w.after(at+w.upTo(convergeWithin), w.hitServers)
		}
	}
}

func (w *world) hitServers() {
	all := w.nodes()
	servers := all[w.IntN(2):len(w.controls)]
	if w.IntN(3) > 0 {
		servers = w.some(all[len(w.controls):][:len(w.reflectors)])
	}
	w.hit(servers, all, w.upTo(3*time.Second))
}

// hit kills or freezes nodes, or cuts them from some others, for a while.
func (w *world) hit(nodes, from []*node, length time.Duration) {
	kind := w.IntN(3)
	if w.IntN(2) == 0 {
		from = w.some(from)
	}
	for _, n := range nodes {
		switch kind {
		case 0:
			w.logf("%s is killed, for %v", n.name, length)
			n.kill()
			w.after(length, n.start)
		case 1:
			w.logf("%s is frozen for %v", n.name, length)
			n.frozenUntil = max(n.frozenUntil, w.now+length)
		case 2:
			for _, other := range from {
				w.cut(n, other)
				w.after(length, func() { delete(w.cuts, [2]*node{n, other}) })
			}
		}
	}
}

// some returns all of the nodes, or else each by the toss of a coin.
func (w *world) some(nodes []*node) (picked []*node) {
	all := w.IntN(3) == 0
	for _, n := range nodes {
		if all || w.IntN(2) == 0 {
			picked = append(picked, n)
		}
	}
	return picked
}

// A stopwatch knows for how long each condition of a promise has held.
type stopwatch struct {
	*world
	since   map[condition]time.Duration
	savedAt []time.Duration // by seq
}

// A condition is about one life of a node, or of each of two.
type condition struct {
	what         string
	a, b         *node
	aLife, bLife int
}

func about(what string, a, b *node) condition { return condition{what, a, b, a.life, b.life} }

// held must be asked about a condition after every fault.
func (c *stopwatch) held(key condition, holds bool) time.Duration {
	if !holds {
		delete(c.since, key)
		return 0
	}
	if _, ok := c.since[key]; !ok {
		c.since[key] = c.now
	}
	return c.now - c.since[key]
}

func (c *stopwatch) inTouch(a, b *node) bool {
	return c.linked(a, b) && c.now >= max(a.frozenUntil, b.frozenUntil)
}

// reachesMost returns for how long a reflector has been in touch with most of the nodes.
func (c *stopwatch) reachesMost(r *reflector, what string, nodes []*node) time.Duration {
	reached := 0
	for _, n := range nodes {
		if c.inTouch(r.node, n) {
			reached++
		}
	}
	return c.held(about(what, r.node, r.node), 2*reached > len(nodes))
}

// longStopped reports whether a VM must be out of reach, whoever has its address now.
func (c *stopwatch) longStopped(a *address, placed route.Seq) bool {
	return slices.ContainsFunc(a.history, func(v version) bool {
		return v.seq > placed && v.host == 0 && c.now-c.savedAt[v.seq] >= convergeWithin
	})
}

func (c *stopwatch) check() {
	for len(c.savedAt) < len(c.truth.digests) {
		c.savedAt = append(c.savedAt, c.now)
	}
	var connected, reachesSound, dead route.HostSet
	all := c.nodes()
	for _, r := range c.reflectors {
		informed := c.reachesMost(r, "controls", all[:len(c.controls)])
		sound := max(informed, c.reachesMost(r, "hosts", all[len(all)-hosts:]))
		for _, h := range c.hosts {
			touch := c.held(about("session", r.node, h.node), c.inTouch(r.node, h.node))
			if min(touch, informed) >= convergeWithin {
				connected.Add(h.id)
			}
			if touch >= convergeWithin && sound >= withdrawWithin {
				reachesSound.Add(h.id)
			}
		}
	}
	var started []*host
	for _, h := range c.hosts {
		if c.held(about("dead", h.node, h.node), !h.running) >= withdrawWithin {
			dead.Add(h.id)
		}
		if c.held(about("runs", h.node, h.node), h.running) >= withdrawWithin {
			started = append(started, h)
		}
	}
	for _, a := range c.truth.addresses {
		for _, h := range started {
			path, d := c.follow(h, a)
			if connected.Has(h.id) && d.Result == probe.Delivered && c.longStopped(a, d.Seq) {
				c.failf("%s is connected, but a packet for %v goes %v, and is delivered", h.name, a, path)
			}
			if reachesSound.Has(h.id) && dead.Has(h.table.Forward(a.key.Tenant(), a.ip).Next) {
				c.failf("%s still forwards %v to a dead host", h.name, a)
			}
		}
	}
}
