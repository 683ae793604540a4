package route

import (
	"cmp"
	"net"
)

// MAC is an Ethernet address. In a VM, a change or an assignment it is the one that the VM's
// start named, and zero if that named none: [PortMask.GuestMAC] gives the address in either case.
type MAC [6]byte

// GatewayMAC is the address of the host's end of every port, so a VM that has moved need learn nothing.
var GatewayMAC = MAC{0x06, 'p', 'e', 'r', 'c', 'h'}

func (m MAC) String() string { return net.HardwareAddr(m[:]).String() }

// GuestMAC returns the address of a VM's own interface: the one that its start named, or else its port's.
func (m PortMask) GuestMAC(p Port, named MAC) MAC { return cmp.Or(named, MAC(m.Flip(p).MAC())) }
