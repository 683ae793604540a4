package sim

import (
	"maps"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A kernel takes its host's table some time later, and wires the ports that are
// there by then. It outlives the agent.
type kernel struct {
	ports map[route.Port]bool // that the hypervisor has put on the host
	wired map[route.Port]bool
	has   map[route.Key]route.Seq // the latest change that it has ever forwarded an address by

	firewall *firewall // nil unless the world has groups

	busy, again bool
}

func newKernel() *kernel {
	return &kernel{ports: map[route.Port]bool{}, wired: map[route.Port]bool{}, has: map[route.Key]route.Seq{}}
}

// program brings the kernel up to the table, one checkpoint at a time.
func (h *host) program() {
	k := h.kernel
	if k == nil || !h.running || !h.speaker.Ready() {
		return
	} else if k.busy {
		k.again = true
		return
	}
	k.busy, k.again = true, false
	checkpoint, ports, has := h.speaker.Checkpoint(), maps.Clone(k.ports), h.usable()
	wire := func() map[route.Port]bool { return ports }
	if k.firewall != nil {
		wire = h.planFirewall(&checkpoint)
	}
	h.later(h.kernelDelay(), func() {
		ports := wire()
		k.busy, k.wired = false, ports
		for a := range h.eachArrival {
			a.wired = a.wired || a.Host == h.id && ports[a.Port]
		}
		for key, seq := range has {
			k.has[key] = max(k.has[key], seq)
		}
		h.speaker.Applied(checkpoint, func(p route.Port) bool { return ports[p] })
		if k.again {
			h.program()
		}
	})
}

// usable returns how far the table has come with each address. A route that is
// owed does not count, unless its host is believed down, and so would get nothing anyway.
func (h *host) usable() map[route.Key]route.Seq {
	has := make(map[route.Key]route.Seq, len(h.truth.addresses))
	for _, a := range h.truth.addresses {
		e := h.table.Entry(a.key)
		has[a.key] = max(h.table.Cursor(), e.Route.Seq)
		if e.Route.State == route.Owed && !e.Down {
			has[a.key] = e.Route.Seq - 1
		}
	}
	return has
}

// slowestKernel bounds a kernel's delay in most worlds.
const slowestKernel = 300 * time.Millisecond

// kernelDelay is mostly short, but a tenant's first VM has thousands of routes to wait for.
func (w *world) kernelDelay() time.Duration {
	if w.IntN(100) == 0 {
		return w.upTo(w.slowestKernel)
	}
	return w.upTo(2 * time.Millisecond)
}
