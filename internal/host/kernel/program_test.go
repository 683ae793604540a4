package kernel

import (
	"errors"
	"net/netip"
	"reflect"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func (h *host) device(name string) device {
	d, err := h.kernel.routing.device(name)
	must(h.t, err)
	return d
}

func (h *host) programsOn(name string) (attached []link.AttachedProgram) {
	must(h.t, h.Do(func() (err error) { attached, err = programsOn(h.device(name).index); return err }))
	return attached
}

// The verifier is stricter with such an agent, too.
func TestAnAgentWithTheUnitsCapabilitiesFindsItsMapsByPins(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0)
	h := s.newHost(1)
	h.limitRights()
	h.open()
	h.setup()
	client, server := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2")
	state, pinned := h.read(), len(h.pins.all())
	client.losesNothing(server, func() {
		for i := range 4 {
			if i == 2 { // a running agent puts them back
				must(t, removeAll(h.pins.all()))
				h.setup()
			}
			h.open()
			if !reflect.DeepEqual(h.read(), state) || h.setup() || len(h.pins.all()) != pinned {
				t.Errorf("restart %d found %+v, changed something, or left the pins %v", i, h.read(), h.pins.all())
			}
		}
	})

	must(t, removeAll(h.pins.all()))
	h.open()
	if len(h.read().Wirings) > 0 || !client.reaches(server) {
		t.Error("without the pins, the next agent found the maps, or the kernel stopped forwarding")
	}
	h.restore(state)
	if !client.reaches(server) || len(h.programsOn(client.Port.Name())) != 1 || len(h.programsOn(Tunnel)) != 1 {
		t.Error("the new maps do not work, or the old program was left")
	}
}

func TestChangesOfWhichLinuxSaysNothingAreSeenAndRepaired(t *testing.T) {
	t.Parallel()
	const client route.Port = 1
	toServer := forward.KeyOfRoute(mirror.Route{Tenant: blue, Layer: mirror.Exception, Prefix: netip.MustParsePrefix("10.0.0.2/32")})
	for name, damage := range map[string]func(k *Kernel) error{
		"the tunnel's program": func(k *Kernel) error { return detachFrom(device{index: k.settings.entries[0].Tunnel}, 0) },
		"the inspector": func(k *Kernel) error {
			return detachAt(ebpf.AttachTCXEgress, device{index: k.settings.entries[0].Tunnel}, 0)
		},
		"a port's program":       func(k *Kernel) error { return detachFrom(device{index: k.wired[client].device}, 0) },
		"a route is gone":        func(k *Kernel) error { return k.maps.Routes.Delete(toServer) },
		"a route is changed":     func(k *Kernel) error { return k.maps.Routes.Put(toServer, router.As4()) },
		"a route for everything": func(k *Kernel) error { return k.maps.Routes.Put(forward.RouteKey{}, router.As4()) },
		"a tenant":               func(k *Kernel) error { return k.maps.Tenants.Delete(forward.WholeKey(blue)) },
		"the settings":           func(k *Kernel) error { return k.maps.Settings.Put(uint32(0), forward.Settings{}) },
		"a local address":        func(k *Kernel) error { return k.maps.Locals.Delete(k.wired[client].local()) },
		"a port is gone":         func(k *Kernel) error { return k.maps.Ports.Delete(forward.WholeKey(k.wired[client].device)) },
		"a port's device":        func(k *Kernel) error { return k.maps.Devices.Delete(k.wired[client].device) },
		"the tunnel's device":    func(k *Kernel) error { return k.maps.Devices.Delete(k.settings.entries[0].Tunnel) },
		"a detour to nowhere":    func(k *Kernel) error { return k.maps.Detours.Put(forward.WholeKey(k.wired[client].device), int32(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newAmbush(t)
			state := m.a.read()
			if m.a.poll() {
				t.Error("there is drift before the damage")
			}
			must(t, m.a.Do(func() error { return damage(m.a.kernel) }))
			if !m.a.poll() {
				t.Error("it was not seen")
			}
			m.a.restore(state)
			if m.a.poll() || !reflect.DeepEqual(m.a.read(), state) || !m.hostile.reaches(m.victim) || !m.victim.reaches(m.hostile) {
				t.Errorf("it was not repaired: %+v", m.a.read())
			}
		})
	}
}

// Bug 1109. Setup also runs by the clock, and may come between the damage and the next Poll.
func TestSetupReportsAPortThatAnotherProgramHasUnwired(t *testing.T) {
	m := newAmbush(t)
	k, p := m.a.kernel, m.a.kernel.wired[m.hostile.Port]
	must(t, errors.Join(k.maps.Ports.Delete(forward.WholeKey(p.device)), k.maps.Locals.Delete(p.local())))
	if !m.a.setup() && !m.a.poll() {
		t.Error("nothing asks for the kernel to be read again")
	}
}

func TestOneWrongEntryLeadsToNoOtherTenant(t *testing.T) {
	m := newAmbush(t)
	k := m.a.kernel
	must(t, k.maps.Locals.Put(forward.KeyOfLocal(forward.VM{Tenant: blue, Addr: ip("10.0.0.9").As4()}), k.wired[3].device))
	m.hostile.send(packet{from: m.hostile.Addr, to: ip("10.0.0.9")})
	m.nothingArrives()
}

func TestAnotherToolsProgramIsKeptBehindOurs(t *testing.T) {
	m := newAmbush(t)
	passAll, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, 0), asm.Return()}})
	must(t, err)
	var theirs link.Link
	must(t, m.a.Do(func() (err error) {
		theirs, err = link.AttachTCX(link.TCXOptions{Interface: int(m.a.device(m.hostile.Port.Name()).index), Program: passAll, Attach: ebpf.AttachTCXIngress, Anchor: link.Head()})
		return errors.Join(err, passAll.Close())
	}))
	defer theirs.Close()
	if !m.a.poll() || !m.a.setup() || m.a.poll() || len(m.a.programsOn(m.hostile.Port.Name())) != 2 {
		t.Errorf("the port has the programs %v, and ours is %d", m.a.programsOn(m.hostile.Port.Name()), m.a.kernel.id)
	}
	m.nothingArrives()
}

// Bug 1110. Linux waits for each program that it detaches.
func TestWiringDoesNotWaitUntilACrowdOfProgramsIsDetached(t *testing.T) {
	t.Parallel()
	const crowd = 3*detachedAtOnce - 1
	h := newSite(t, 1).hosts[0]
	client, server := h.plug(blue, "10.0.0.1"), h.start(blue, "10.0.0.2")
	var first link.Link
	for i := range 1 + crowd {
		theirs, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, -1), asm.Return()}})
		must(t, err)
		must(t, h.Do(func() (err error) {
			d := h.device(client.Port.Name())
			if i > 0 {
				return errors.Join(attachAt(d, theirs, link.Tail()), theirs.Close())
			}
			first, err = link.AttachTCX(link.TCXOptions{Interface: int(d.index), Program: theirs, Attach: ebpf.AttachTCXIngress})
			return errors.Join(err, theirs.Close())
		}))
	}
	defer first.Close()
	h.apply(mirror.Step{Op: mirror.Wire, Wiring: client.Wiring})
	if n := len(h.programsOn(client.Port.Name())); n != 2+crowd-detachedAtOnce || !client.reaches(server) {
		t.Errorf("once it is wired, the port has %d programs, or its VM is cut off", n)
	}
	drift := h.poll()
	if h.poll() || drift || len(h.programsOn(client.Port.Name())) != 2 {
		t.Errorf("after two polls there is drift, or the port has the programs %v", h.programsOn(client.Port.Name()))
	}
}

// Bug 625. "bpftool net attach" makes no link, just as an agent makes none.
func TestAnotherToolsMapsAreNotTakenForAnEarlierAgents(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	client := h.plug(blue, "10.0.0.1")
	counts, err := ebpf.NewMap(&ebpf.MapSpec{Name: "counts", Type: ebpf.Array, KeySize: 4, ValueSize: 8, MaxEntries: 1})
	must(t, err)
	defer counts.Close()
	theirs, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS,
		Instructions: asm.Instructions{asm.LoadMapPtr(asm.R1, counts.FD()), asm.Mov.Imm(asm.R0, -1), asm.Return()}})
	must(t, err)
	defer theirs.Close()
	h.open()
	must(t, h.Do(func() error { return attachAt(h.device(h.lastPort.Name()), theirs, link.Head()) }))
	h.open()
	if h.kernel.filled {
		t.Error("the agent takes the maps for an earlier agent's")
	}
	h.setup()
	h.apply(mirror.Step{Op: mirror.Wire, Wiring: client.Wiring})
	if !client.reaches(h.start(blue, "10.0.0.2")) {
		t.Error("the port does not forward")
	}
}

// Its VMs go on by its routes and its filter. An upgrade of the package may start the boot's unit again.
func TestAKernelThatRelease9c4be32HasProgrammedIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	h.sh("ip rule add priority 103 iif perch0 protocol 112 blackhole; nft 'add table perch; add chain perch from-port; add rule perch from-port drop'")
	before := h.sh("nft list ruleset; ip rule")
	must(t, h.Do(func() error { return CloseAllPorts(h.config()) }))
	if err := h.Do(func() error { return Check(h.config()) }); !errors.Is(err, errSkippedARelease) {
		t.Errorf("the check says %v", err)
	}
	if after := h.sh("nft list ruleset; ip rule"); after != before {
		t.Errorf("before:\n%s\nafter:\n%s", before, after)
	}
}
