package traffic

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// meddle changes what a host's kernel holds, behind the back of its agent. It uses the
// agent's own code, so tests use it only to do harm, and never to see what happens.
func (w *world) meddle(host string, steps ...mirror.Step) {
	w.Helper()
	w.must(w.lab.Inside(w.Context(), host, func() error {
		k, err := kernel.Open(kernel.Config{Listen: netip.AddrPortFrom(w.ip(host), tunnelPort)})
		if err != nil {
			return err
		}
		defer k.Close()
		if _, err := k.Read(); err != nil {
			return err
		}
		k.Prepare(steps)
		_, err = k.Apply(steps)
		return err
	}))
}

// contents returns what a host's kernel holds, as material for meddle.
func (w *world) contents(host string) (state *mirror.State) {
	w.Helper()
	w.must(w.lab.Inside(w.Context(), host, func() error {
		inspection, err := kernel.Inspect()
		if err == nil {
			state = inspection.State
		}
		return err
	}))
	return state
}

// exception is the route of a VM's address to a host.
func (w *world) exception(vm api.VM, host string) mirror.Route {
	return mirror.Route{Tenant: route.TenantID(w.ids[vm.Tenant]), Layer: mirror.Exception, Prefix: netip.PrefixFrom(vm.Address, 32), Via: w.ip(host)}
}

// misroute has one host's kernel send a VM's packets to another.
func (w *world) misroute(host string, vm api.VM, to string) {
	w.Helper()
	w.meddle(host, mirror.Step{Op: mirror.SetRoute, Route: w.exception(vm, to)})
}

// foreignProgram loads an eBPF program that only returns a verdict.
func (w *world) foreignProgram(kind ebpf.ProgramType, verdict int32) *ebpf.Program {
	w.Helper()
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "foreign", Type: kind, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, verdict), asm.Return()}})
	w.must(err)
	w.Cleanup(func() { program.Close() })
	return program
}

// onDevice calls do inside a host, with the index of a device.
func (w *world) onDevice(host, device string, do func(index int) error) {
	w.Helper()
	w.must(w.lab.Inside(w.Context(), host, func() error {
		found, err := net.InterfaceByName(device)
		if err != nil {
			return err
		}
		return do(found.Index)
	}))
}

// deafen has another's program drop all that a device receives, before Perch's can see it.
func (w *world) deafen(host, device string) (undo func()) {
	w.Helper()
	const xdpDrop = 1
	program := w.foreignProgram(ebpf.XDP, xdpDrop)
	w.onDevice(host, device, func(index int) error {
		attached, err := link.AttachXDP(link.XDPOptions{Program: program, Interface: index, Flags: link.XDPGenericMode})
		undo = func() { w.must(attached.Close()) }
		return err
	})
	return undo
}

// crowd attaches harmless programs to a device until it takes no more. Only the first has a link, and the rest go with the device.
func (w *world) crowd(host, device string) (makeRoom func()) {
	w.Helper()
	const tcxNext = -1
	w.onDevice(host, device, func(index int) error {
		first, err := link.AttachTCX(link.TCXOptions{Program: w.foreignProgram(ebpf.SchedCLS, tcxNext), Interface: index, Attach: ebpf.AttachTCXIngress})
		makeRoom = func() { w.must(first.Close()) }
		for err == nil {
			time.Sleep(50 * time.Millisecond) // each holds the machine's lock on devices for some 20 ms, and other tests need that
			err = link.RawAttachProgram(link.RawAttachProgramOptions{Program: w.foreignProgram(ebpf.SchedCLS, tcxNext), Target: index, Attach: ebpf.AttachTCXIngress})
		}
		if errors.Is(err, unix.ERANGE) {
			return nil
		}
		return err
	})
	return makeRoom
}

// programs returns those at a device's tcx ingress.
func (w *world) programs(host, device string) (attached []link.AttachedProgram) {
	w.Helper()
	w.onDevice(host, device, func(index int) error {
		result, err := link.QueryPrograms(link.QueryOptions{Target: index, Attach: ebpf.AttachTCXIngress})
		if err == nil {
			attached = result.Programs
		}
		return err
	})
	return attached
}

// freezeRoutes has a host's kernel refuse every change of a route, from now on.
func (w *world) freezeRoutes(host string) {
	w.Helper()
	program, err := ebpf.NewProgramFromID(w.programs(host, "perch0")[0].ID)
	w.must(err)
	defer program.Close()
	info, err := program.Info()
	w.must(err)
	ids, _ := info.MapIDs()
	for _, id := range ids {
		m, err := ebpf.NewMapFromID(id)
		w.must(err)
		defer m.Close()
		info, err := m.Info()
		w.must(err)
		if info.Name == "perch_routes" {
			w.must(m.Freeze())
		}
	}
}

// detach takes Perch's program off a device.
func (w *world) detach(host, device string) {
	w.Helper()
	program, err := ebpf.NewProgramFromID(w.programs(host, device)[0].ID)
	w.must(err)
	defer program.Close()
	w.onDevice(host, device, func(index int) error {
		return link.RawDetachProgram(link.RawDetachProgramOptions{Target: index, Program: program, Attach: ebpf.AttachTCXIngress})
	})
}
