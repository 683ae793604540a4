package speaker

import (
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Carrier says whether anything is at the other end of a port.
type Carrier uint8

const (
	HasCarrier   Carrier = iota
	NoCarrierYet         // it has never had one, as a tap that waits for its QEMU
	LostCarrier          // as a tap whose QEMU has died
)

// SetCarriers says which ports lack a carrier. The reflectors are told by the next Applied, together with which are wired.
func (s *Speaker) SetCarriers(lacking map[route.Port]Carrier) { s.kernel.carriers = lacking }

// noteCarriers reports whether the findings about the ports of these VMs have changed.
func (k *kernel) noteCarriers(vms []route.VM, wired func(route.Port) bool) (changed bool) {
	before := k.check
	k.check.NoCarrier = nil
	k.check.LostCarrier = nil
	for _, vm := range vms {
		carrier := k.carriers[vm.Port]
		if carrier == HasCarrier || !wired(vm.Port) || len(k.check.NoCarrier) == wire.MostUnwired {
			continue
		}
		k.check.NoCarrier = append(k.check.NoCarrier, vm.Seq)
		if carrier == LostCarrier {
			k.check.LostCarrier = append(k.check.LostCarrier, vm.Seq)
		}
	}
	return !k.check.Equal(before)
}

// SetFault tells the reflectors what keeps this host from forwarding, if that is news.
func (s *Speaker) SetFault(fault wire.Fault, pinged []route.HostID, pairs wire.PairFaults) {
	before := s.kernel.check
	s.kernel.check.Fault = fault
	s.kernel.check.Pinged = pinged
	s.kernel.check.Pairs = pairs
	if !s.kernel.check.Equal(before) {
		s.sendPorts()
	}
}

// SetNoGuard tells the reflectors whether this host lacks the guard, if that is news.
func (s *Speaker) SetNoGuard(lacks bool) {
	if s.kernel.noGuard != lacks {
		s.kernel.noGuard = lacks
		s.sendPorts()
	}
}

func (s *Speaker) sendPorts() {
	for _, session := range s.sessions {
		if session != nil {
			send(session.link, s.kernel.ports())
		}
	}
}

// SelfCheck returns what the reflectors were last told. A stand-in checks nothing.
func (s *Speaker) SelfCheck() wire.SelfCheck {
	if s.kernel == nil {
		return wire.SelfCheck{}
	}
	return s.kernel.check
}

func oldestWired(vms []route.VM, wired func(route.Port) bool) route.Key {
	for _, vm := range vms {
		if wired(vm.Port) {
			return vm.Key
		}
	}
	return 0
}

// WiredVM returns a VM to which the kernel should deliver packets. The address is not valid if there is none.
func (s *Speaker) WiredVM() (route.TenantID, netip.Addr) {
	tenant, known := s.table.Tenant(s.kernel.wiredVM.Tenant())
	_, stillHere := s.table.Port(s.kernel.wiredVM)
	if !known || !stillHere {
		return 0, netip.Addr{}
	}
	return tenant.ID, tenant.Addr(s.kernel.wiredVM)
}
