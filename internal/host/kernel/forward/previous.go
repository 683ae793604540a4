package forward

import (
	"errors"
	"math/bits"

	"github.com/cilium/ebpf"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Previous has the wired ports as release 87a1b11d keeps them, in hash tables. No packet is forwarded by these.
// They are bound to the program, so that an agent of that release finds the ports when a host goes back.
// This file can go once no host can come from that release, or go back to it.
type Previous struct {
	Ports  bpf.Map[Device, PreviousPort]
	Locals bpf.Map[VM, Device]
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

// previousRelayedMark is that release's RelayedMark. It is also the id 128, turned round.
const previousRelayedMark = 1 << 31

// TurnsIntoAnotherMark reports whether a host's id, with its bytes the wrong way round, is a mark that a sound filter can give too.
func TurnsIntoAnotherMark(id route.HostID) bool {
	turned := bits.ReverseBytes32(uint32(id))
	return turned <= uint32(route.MaxHost) || turned == DryRunMark || turned == previousRelayedMark
}

// mendSavedMark turns a host's id back that has its bytes the wrong way round. It has if nft has saved
// and loaded a filter which that release made. Such a filter lasts until the host boots, and a file for longer.
func (b builder) mendSavedMark(outer *tunnelKey) {
	b.Block(func(done func()) {
		mark, turned := &b.skb.Mark, bpf.Var[bpf.Net32](b.Program)
		setIf := func(c bpf.Cond, to bpf.Value) {
			b.If(c, func() {
				b.Set(mark, to)
				done()
			})
		}
		bpf.CopyBytes(b.Program, turned, mark)
		b.If(bpf.Above(turned, int(route.MaxHost)), done)
		sender := bpf.Var[Addr](b.Program)
		b.Set(sender, &outer.Remote)
		id, listed := findWhole(b, b.maps.PeerIDs, sender)
		setIf(bpf.All(listed, bpf.Eq(id, turned)), turned)
		setIf(bpf.Eq(mark, previousRelayedMark), RelayedMark)
		setIf(bpf.All(bpf.Above(mark, int(route.MaxHost)), bpf.Ne(mark, DryRunMark)), turned)
	})
}

func (p *Previous) bindTo(program *ebpf.Program) error {
	return errors.Join(program.BindMap(p.Ports.Map), program.BindMap(p.Locals.Map))
}
