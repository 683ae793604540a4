package kernel

import (
	"maps"
	"sync"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// carriers remembers which ports have something at the other end. It is safe for concurrent use.
type carriers struct {
	mu sync.Mutex
	// seen has the ports' devices that have been up with a carrier. Linux does not count that which a tap is born with.
	seen    map[int32]bool
	lacking map[int32]route.Port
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

// noteAll takes a listing of the devices. It must come before any note.
func (c *carriers) noteAll(devices map[int32]device) {
	c.mu.Lock()
	if c.seen == nil {
		c.seen = map[int32]bool{}
		c.lacking = map[int32]route.Port{}
	}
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
