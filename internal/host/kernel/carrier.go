package kernel

import (
	"maps"
	"sync"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// carriers remembers which ports have something at the other end. It is safe for concurrent use.
type carriers struct {
	mu sync.Mutex
	// seen has the ports' devices that have been up with a carrier. Linux does not count that which a tap is born with.
	seen    map[int32]bool
	lacking map[int32]route.Port
	// attached has the ports' devices that have appeared or gained a carrier since the agent started.
	attached map[route.Port]node.Attachment
}

// note takes the latest state of a device.
func (c *carriers) note(d device, gone bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.lacking, d.index)
	p, isPort := d.port()
	if gone || !isPort {
		delete(c.seen, d.index)
		return
	}
	if d.up && d.carrier || d.carrierUps > 0 {
		c.seen[d.index] = true
	}
	if d.up && !d.carrier {
		c.lacking[d.index] = p
	}
}

// noteAttachment takes a notice of a device, with the state that it was known in before.
func (c *carriers) noteAttachment(before, now device, gone bool) {
	p, isPort := now.port()
	if !isPort {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if gone {
		delete(c.attached, p)
	} else if before.index == 0 || before.carrierUps != now.carrierUps {
		c.attached[p] = node.Attachment{Index: now.index, CarrierUps: now.carrierUps, At: node.SinceBoot()}
	}
}

// Attachments returns when guests attached to ports, by the ports' names.
func (k *Kernel) Attachments() map[string]node.Attachment {
	c := &k.watch.carriers
	c.mu.Lock()
	defer c.mu.Unlock()
	byName := make(map[string]node.Attachment, len(c.attached))
	for p, a := range c.attached {
		byName[p.Name()] = a
	}
	return byName
}

// noteAll takes a listing of the devices. It must come before any note.
func (c *carriers) noteAll(devices map[int32]device) {
	c.mu.Lock()
	if c.seen == nil {
		c.seen = map[int32]bool{}
		c.lacking = map[int32]route.Port{}
		c.attached = map[route.Port]node.Attachment{}
	}
	maps.DeleteFunc(c.attached, func(_ route.Port, a node.Attachment) bool { return devices[a.Index].index == 0 })
	maps.DeleteFunc(c.seen, func(index int32, _ bool) bool { return devices[index].index == 0 })
	maps.DeleteFunc(c.lacking, func(index int32, _ route.Port) bool { return devices[index].index == 0 })
	c.mu.Unlock()
	for _, d := range devices {
		c.note(d, false)
	}
}

// PortsWithoutCarrier returns the ports that are up and have no carrier, and for each whether it has had one.
func (k *Kernel) PortsWithoutCarrier() map[route.Port]bool {
	c := &k.watch.carriers
	c.mu.Lock()
	defer c.mu.Unlock()
	lost := make(map[route.Port]bool, len(c.lacking))
	for index, p := range c.lacking {
		lost[p] = c.seen[index]
	}
	return lost
}
