package wire

import (
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has what the health of a cluster and the trace of an address are
// made from. But for Expiry, none of it is worked out until a Query asks.

// Expiry is when a host's certificate ends, in Unix seconds. The handshake does
// not tell, since a session outlives the certificate that it began with.
type Expiry struct{ At uint64 }

// Entry is what a host or a reflector holds for one address.
type Entry struct {
	Route route.Route    // with seq zero it is a block; with no host either, nothing covers the address
	Down  bool           // the route's host is not believed to be up
	Local route.Seq      // of the placement, if the VM runs on the host that answers
	Probe netip.AddrPort // where that host takes probes

	Headless bool // the route's host is not up, but is still sent packets
	StandIn  bool // that host forwards only probes, and no VM's packets

	Guest []GuestDrops // if the VM runs on the host that answers
}

// Condition is a reflector's word on itself and its hosts.
type Condition struct {
	Sound             bool
	Hosts, Fed, Peers uint32
	Expires           uint64 // its own certificate, in Unix seconds

	Owed      uint32        // routes up to Query.Due that it has no announcement for
	Owing     route.HostSet // the hosts that they lead to
	Differing route.HostSet // their latest digests are wrong
	Repaired  route.HostSet // they were sent a snapshot for that in the last hour
	Expiring  []HostExpiry  // before Query.Soon

	StandIns    route.HostSet // hosts that forward only probes
	KernelHosts uint32        // how many hosts forward VMs' packets
}

// HostExpiry is one host's Expiry.
type HostExpiry struct {
	Host route.HostID
	At   uint64
}

func (*Expiry) kind() kind        { return kindExpiry }
func (m *Expiry) fields(c *coder) { c.uint64(&m.At) }

func (c *coder) entry(e *Entry) {
	number(c, &e.Route.Key, route.MaxKey)
	c.seq(&e.Route.Seq)
	c.hostID(&e.Route.Host)
	number(c, &e.Route.State, route.Vacant)
	c.bool(&e.Down)
	c.bool(&e.Headless)
	c.seq(&e.Local)
	address(c, &e.Probe)
	c.bool(&e.StandIn)
	c.since(level.L11, func() { shortList(c, &e.Guest, uint32(Mistakes), (*coder).guestDrops) })
}

func (c *coder) condition(m *Condition) {
	c.bool(&m.Sound)
	for _, count := range []*uint32{&m.Hosts, &m.Fed, &m.Peers, &m.Owed, &m.KernelHosts} {
		c.uint32(count)
	}
	c.uint64(&m.Expires)
	for _, set := range []*route.HostSet{&m.Owing, &m.Differing, &m.Repaired, &m.StandIns} {
		c.hostSet(set)
	}
	shortList(c, &m.Expiring, uint32(route.MaxHost), func(c *coder, e *HostExpiry) {
		c.hostID(&e.Host)
		c.uint64(&e.At)
	})
}
