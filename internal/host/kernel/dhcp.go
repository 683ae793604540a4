package kernel

import (
	"math"

	"github.com/kestrel-mobile/perch/internal/host/dhcp"
	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The program answers DHCP by itself. This file gives it each tenant's options, and each port's MTU.

func dhcpEntry(s *mirror.Step) (key forward.Whole[route.TenantID], options dhcp.Options) {
	if s.Op == mirror.SetDHCP {
		options = dhcp.Encode(Gateway, s.DHCP.CIDR, s.DHCP.DNS)
	}
	return forward.WholeKey(s.Tenant), options
}

func (k *Kernel) readDHCP(s *mirror.State) error {
	return readInto(k, s, k.dhcp, func(key forward.Whole[route.TenantID], options dhcp.Options) bool {
		if key != forward.WholeKey(key.Key) {
			return false
		}
		s.DHCP[key.Key] = mirror.DHCP{}
		if cidr, dns, whole := options.Decode(Gateway); whole {
			s.DHCP[key.Key] = mirror.DHCP{CIDR: cidr, DNS: dns}
		}
		return true
	})
}

// noteMTU copies a device's MTU to its entry in the map of ports, if it has one. A packet that passes just then may not be counted.
func (k *Kernel) noteMTU(d device) error {
	p, wired := k.ports.get(d.index)
	mtu := uint16(min(d.mtu, math.MaxUint16))
	if !wired || p.MTU == mtu {
		return nil
	}
	p.MTU = mtu
	return k.ports.replace(d.index, &p)
}
