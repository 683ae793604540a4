package wire

import (
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has what a Linux host finds out about its own forwarding. No route depends on any of it.

// A Fault is why a host exchanges no tenants' packets with other hosts.
type Fault uint8

const (
	NoFault       Fault = iota
	InputBlocked        // Tunnelled packets reach the machine, and are dropped before they reach the tunnel.
	OutputBlocked       // The kernel refuses to send them.
	Unanswered          // No other host answers. That may be the other hosts' fault: see SelfCheck.Pinged.
	KernelRefuses       // The agent cannot program the kernel.
	KernelDrops         // What enters the tunnel's device does not reach a VM's port.

	// Faults is how many values there are.
	Faults
)

// String returns the name that the API and metrics use, which is empty for NoFault.
func (f Fault) String() string {
	return [Faults]string{"", "input_blocked", "output_blocked", "tunnel_unanswered", "kernel_refuses", "kernel_drops"}[f]
}

// OfTunnel reports whether one answer to a ping disproves the fault.
func (f Fault) OfTunnel() bool { return f == InputBlocked || f == OutputBlocked || f == Unanswered }

// MostPinged is as many hosts as a SelfCheck may name.
const MostPinged = 16

// SelfCheck is a host's findings. The zero value says that it has found nothing.
type SelfCheck struct {
	Fault  Fault
	Pinged []route.HostID // if the fault is Unanswered: the hosts that did not answer

	// These are VMs whose ports are wired, but have no carrier: no program has the tap open, or the veth's other end is down.
	// Each is named by the seq of its placement, in order.
	NoCarrier   []route.Seq
	LostCarrier []route.Seq // those of them that have had one

	Pairs PairFaults
}

// PairFaults are those of a tunnel that works in part. Each list has other hosts, in order of id.
type PairFaults struct {
	Unreached []route.HostID // they answer no ping of this host's
	OnlySmall []route.HostID // they answer no large one
}

// Equal reports whether two checks have found the same.
func (m SelfCheck) Equal(o SelfCheck) bool {
	return m.Fault == o.Fault && slices.Equal(m.Pinged, o.Pinged) && slices.Equal(m.NoCarrier, o.NoCarrier) && slices.Equal(m.LostCarrier, o.LostCarrier) &&
		slices.Equal(m.Pairs.Unreached, o.Pairs.Unreached) && slices.Equal(m.Pairs.OnlySmall, o.Pairs.OnlySmall)
}

// A Mistake is a kind of frame that a guest sends only if it is set up wrongly.
type Mistake uint8

const (
	WrongMAC     Mistake = iota // from another MAC than the VM's
	WrongSource                 // from another address than the VM's
	WrongGateway                // not by way of the gateway
	WrongMTU                    // too big for the underlay
	WrongSource6                // WrongSource, for IPv6

	// Mistakes is how many there are.
	Mistakes
)

// GuestDrops says that a VM's port has lately dropped frames for one mistake.
type GuestDrops struct {
	Mistake   Mistake
	Count     uint64 // since the port was wired
	SentSince bool   // a packet of the guest's has been forwarded since the last of them, or at about that time

	// Of the last such frame. Only the one that was wrong is set.
	MAC     route.MAC
	Source  [4]byte
	Source6 [16]byte
	Size    uint32
}

// SourceAddr returns Source.
func (d GuestDrops) SourceAddr() netip.Addr { return netip.AddrFrom4(d.Source) }

func (c *coder) selfCheck(m *SelfCheck) {
	number(c, &m.Fault, Faults-1)
	shortList(c, &m.Pinged, MostPinged, (*coder).hostID)
	c.rising(&m.NoCarrier, MostUnwired)
	c.rising(&m.LostCarrier, MostUnwired)
}

func (c *coder) guestDrops(d *GuestDrops) {
	number(c, &d.Mistake, Mistakes-1)
	c.uint64(&d.Count)
	c.bool(&d.SentSince)
	for _, bytes := range [][]byte{d.MAC[:], d.Source[:], d.Source6[:]} {
		for i := range bytes {
			number(c, &bytes[i], 0xff)
		}
	}
	c.uint32(&d.Size)
}
