package forward

import (
	"errors"

	"github.com/cilium/ebpf"

	"github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Previous has the wired ports as release 87a1b11d keeps them, in hash tables. No packet is forwarded by these.
// They are bound to the program, so that an agent of that release finds the ports when a host goes back.
// This file can go once no host can go back to that release.
type Previous struct {
	Ports  bpfgen.Map[Device, PreviousPort]
	Locals bpfgen.Map[VM, Device]
}

// PreviousPort is a Port in that release's layout, which must not change.
type PreviousPort struct {
	Name       route.Port
	VM         VM
	MAC        route.MAC
	MTU        uint16
	DeviceName DeviceName
	Groups     route.Groups
	_          [6]byte
	Counters   Counters
}

// Port converts an entry of that release's.
func (p *PreviousPort) Port() *Port {
	return &Port{Name: p.Name, VM: p.VM, MAC: p.MAC, MTU: p.MTU, DeviceName: p.DeviceName, Groups: p.Groups, Counters: p.Counters}
}

// Previous undoes PreviousPort.Port.
func (p *Port) Previous() *PreviousPort {
	return &PreviousPort{Name: p.Name, VM: p.VM, MAC: p.MAC, MTU: p.MTU, DeviceName: p.DeviceName, Groups: p.Groups, Counters: p.Counters}
}

func (p *Previous) slots() []slot {
	return []slot{
		slotOf(&p.Ports, "perch_ports", ebpf.Hash, mostPorts),
		slotOf(&p.Locals, "perch_locals", ebpf.Hash, mostPorts),
	}
}

// OfPreviousRelease returns the hash tables among a program's maps, if the program is of that release.
func OfPreviousRelease(maps map[string]*ebpf.Map) (p Previous, ok bool) {
	for _, s := range p.slots() {
		*s.m = maps[s.spec.Name]
		if *s.m == nil || s.spec.Compatible(*s.m) != nil {
			return Previous{}, false
		}
	}
	return p, maps[portsName] == nil
}

func (p *Previous) bindTo(program *ebpf.Program) error {
	return errors.Join(program.BindMap(p.Ports.Map), program.BindMap(p.Locals.Map))
}
