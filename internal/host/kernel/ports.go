package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The gateway has the same address and MAC behind every port of every host. The program answers for them, and no device has either.
var (
	Gateway    = forward.Gateway
	GatewayMAC = net.HardwareAddr(route.GatewayMAC[:])
)

// Unguarded is what the log says of a port to which the program cannot be attached.
const Unguarded = "a port has no eBPF program, so only the nftables filter keeps it from the host"

// guardingPerPoll bounds the time between two Polls that guardSoon takes, as changes wait meanwhile.
// Linux 6.12 takes 10 ms or more to attach a program, so a crowd of ports takes seconds. Until then
// the filter closes them, or they have an earlier agent's program.
const guardingPerPoll = 250 * time.Millisecond

// pollPatience bounds how long Poll looks at ports, as changes wait meanwhile. A look takes microseconds,
// but waits for Linux's lock on all devices, which the deletion of each port holds for some 20 ms.
const pollPatience = 10 * time.Millisecond

// leastPortsPolled are looked at however long that takes.
const leastPortsPolled = 4

// A guardedPort has the program, which drops all that the port sends until it is wired.
type guardedPort struct {
	device int32
	detour int32 // zero if it has none; see detour.go
	usable bool
}

// A wiredPort is an entry of the map of ports.
type wiredPort struct {
	mirror.Wiring
	device  int32
	groups  route.Groups
	version firewall.Version
}

func (p wiredPort) vm() forward.VM { return forward.VM{Tenant: p.Tenant, Addr: p.Addr.As4()} }

func (p wiredPort) local() forward.LocalKey { return forward.KeyOfLocal(p.vm()) }

func wiredPortOf(device int32, p forward.Port) wiredPort {
	return wiredPort{mirror.Wiring{Port: p.Name, Tenant: p.VM.Tenant, Addr: netip.AddrFrom4(p.VM.Addr), MAC: p.MAC}, device, p.Groups, p.Version}
}

// port returns the port that d is, by its name.
func (d device) port() (route.Port, bool) { return route.PortNamed(d.name) }

// FollowPort guards a port that an Event says is present.
func (k *Kernel) FollowPort(p route.Port) error {
	d, err := k.routing.device(p.Name())
	if err == nil {
		_, err = k.guardSoon(p, d)
	}
	return err
}

// guardSoon is guard, but leaves a port to a later Poll, or until it is wired, if guardingPerPoll is used up.
func (k *Kernel) guardSoon(p route.Port, d device) (changed bool, err error) {
	if k.guarding > guardingPerPoll {
		k.postponed[p] = true
		return false, nil
	}
	delete(k.postponed, p)
	began := time.Now()
	defer func() { k.guarding += time.Since(began) }()
	return k.guard(p, d)
}

// guardPostponed begins a new guardingPerPoll.
func (k *Kernel) guardPostponed() {
	k.guarding = 0
	for p := range k.postponed {
		if k.guarding > guardingPerPoll {
			return
		}
		if err := k.FollowPort(p); err != nil {
			k.Logger.Warn(Unguarded, "port", p.Name(), "error", err)
		}
	}
}

// ForgetPort unwires a port that an Event says has gone. It asks Linux nothing about devices: while many are deleted, each question waits.
func (k *Kernel) ForgetPort(p route.Port) (err error) {
	if was, ok := k.wired[p]; ok {
		err = k.unwire(was)
	}
	return errors.Join(err, k.unguard(p))
}

// unguard forgets that a port has the program. If its device is still there, it keeps it.
func (k *Kernel) unguard(p route.Port) error {
	was := k.guarded[p]
	delete(k.guarded, p)
	return k.detours.remove(forward.WholeKey(was.device), forward.WholeKey(was.detour))
}

// guard attaches the program to the device that has a port's name, if one has.
// A wiring is for one device, so it ends if that has gone, or can no longer be used.
func (k *Kernel) guard(p route.Port, d device) (changed bool, err error) {
	if was, ok := k.wired[p]; ok && (was.device != d.index || !d.usable()) {
		if err := k.unwire(was); err != nil {
			return true, err
		}
		changed = true
	}
	if was, ok := k.guarded[p]; ok && was.device != d.index {
		if err := k.unguard(p); err != nil {
			return changed, err
		}
	}
	if d.index == 0 {
		return changed, nil
	}
	added, err := k.attach(d)
	if errors.Is(err, unix.ENODEV) { // a port may go at any moment, and an Event will say so
		return changed, nil
	} else if err != nil {
		return changed, err
	}
	detour, err := k.ensureDetour(p, d)
	if err != nil && !errors.Is(err, unix.ENODEV) {
		k.Logger.Warn("a port's tc ingress filters, such as a limit on its rate, are skipped: use a kernel with CONFIG_MACVLAN", "port", d.name, "error", err)
	}
	k.guarded[p] = guardedPort{d.index, detour, d.usable()}
	return changed || added, k.noteMTU(d)
}

// prepare guards a port that is about to be wired, unless it is guarded.
func (k *Kernel) prepare(p route.Port) error {
	if _, ok := k.guardedDevice(p); ok {
		return nil
	}
	d, err := k.routing.device(p.Name())
	if err != nil {
		return err
	} else if !d.usable() {
		return fmt.Errorf("%v is missing, down, or in a bridge", d)
	}
	_, err = k.guard(p, d)
	return err
}

// guardedDevice returns a port's device, if that has the program, was usable when it got it, and is still up under that name.
func (k *Kernel) guardedDevice(p route.Port) (d device, ok bool) {
	guarded := k.guarded[p]
	d = k.lookups.glimpse(guarded.device)
	return d, guarded.usable && d.up && d.name == p.Name()
}

// wire lets a port send and receive. It costs no packet to wire a port again.
func (k *Kernel) wire(w mirror.Wiring, groups route.Groups) error {
	d, ok := k.guardedDevice(w.Port)
	if !ok {
		return cmp.Or(k.unfit[w.Port], ErrNoTime)
	}
	if k.BeforeWiring != nil && k.wired[w.Port].Wiring != w {
		if err := k.BeforeWiring(w); err != nil {
			return err
		}
	}
	if err := k.enter(wiredPort{w, d.index, groups, k.policies.newest[w.Tenant]}); err != nil {
		return err
	}
	return errors.Join(k.noteMTU(d), k.announcer.Announce(d.index), k.advertise(k.wired[w.Port]))
}

// enter puts a port in the maps. One that is there already keeps its counters.
func (k *Kernel) enter(p wiredPort) error {
	was := k.entryAt(p.device)
	if was != p && was.device != 0 {
		if err := k.unwire(was); err != nil {
			return err
		}
	}
	if was != p {
		if err := k.ports.put(p.device, &forward.Port{Name: p.Port, VM: p.vm(), MAC: p.MAC, DeviceName: forward.NameOf(p.Port), Groups: p.groups, Version: p.version}); err != nil {
			return err
		}
	}
	k.wired[p.Port] = p
	return errors.Join(k.admit(p.device), k.locals.put(p.local(), p.device))
}

// entryAt returns what the map of ports has for a device, or zero.
func (k *Kernel) entryAt(device int32) wiredPort {
	p, wired := k.ports.get(device)
	if !wired {
		return wiredPort{}
	}
	return wiredPortOf(device, p)
}

// unwire closes a port. The device is not ours, and stays.
func (k *Kernel) unwire(p wiredPort) error {
	var err error
	if k.locals.entries[p.local()] == p.device { // first, so that the route beneath takes over with no gap
		err = k.locals.remove(p.local())
	}
	if err := errors.Join(err, k.ports.remove(p.device, p.vm()), remove(k.maps.Devices, p.device)); err != nil {
		return err
	}
	if k.wired[p.Port] == p {
		delete(k.wired, p.Port)
	}
	return nil
}

// listPorts returns the devices that have a port's name. While other devices come and go, a listing may miss one or have one
// that has gone. So it asks again for each port that is wired and was missed, or is there twice. Poll finds any other.
func (k *Kernel) listPorts() (map[route.Port]device, error) {
	devices, whole, err := k.routing.listDevices()
	if err != nil {
		return nil, err
	}
	k.portsUnsure = !whole
	ports := map[route.Port]device{}
	var doubtful []route.Port
	for _, d := range devices {
		if p, ok := d.port(); ok {
			if _, twice := ports[p]; twice {
				doubtful = append(doubtful, p)
			}
			ports[p] = d
		}
	}
	for p, wired := range k.wired {
		if ports[p].index != wired.device {
			doubtful = append(doubtful, p)
		}
	}
	for p, guarded := range k.guarded { // Apply may wire one during the questions below
		if _, wired := k.wired[p]; wired || ports[p].index == guarded.device {
			continue
		}
		if _, there := k.guardedDevice(p); there {
			doubtful = append(doubtful, p)
		}
	}
	for _, p := range doubtful {
		if ports[p], err = k.routing.device(p.Name()); err != nil {
			return nil, err
		} else if ports[p].index == 0 {
			delete(ports, p)
		}
	}
	return ports, nil
}

// readWired returns the map of ports, and takes k.wired from it.
func (k *Kernel) readWired() (all []wiredPort, err error) {
	clear(k.wired)
	ports, err := k.ports.all()
	for device, p := range ports {
		k.wired[p.Name] = wiredPortOf(device, p)
		all = append(all, k.wired[p.Name])
	}
	return all, errors.Join(err, k.locals.load())
}

// rereadWired is readWired, and reports whether another program had changed an entry, which no Poll would now see.
func (k *Kernel) rereadWired() (all []wiredPort, changed bool, err error) {
	believed := maps.Clone(k.wired)
	all, err = k.readWired()
	for name, p := range believed {
		changed = changed || k.wired[name] != p
	}
	return all, changed, err
}

// ensurePorts guards every port, and takes out of the maps what belongs to none.
func (k *Kernel) ensurePorts() (changed bool, err error) {
	_, changed, err = k.rereadWired() // for listPorts
	if err != nil {
		return false, err
	}
	ports, err := k.listPorts()
	if err != nil {
		return false, err
	}
	wired, changedSince, err := k.rereadWired() // listPorts has yielded
	if err != nil {
		return false, err
	}
	changed = changed || changedSince
	for _, p := range wired {
		if ports[p.Port].index != p.device {
			changed = true
			err = errors.Join(err, k.unwire(p))
		} else {
			k.wired[p.Port] = p // and not another entry with its name
		}
	}
	clear(k.guarded)
	for p, d := range ports {
		made, err := k.guardSoon(p, d)
		changed = changed || made
		if err != nil { // which holds up no other port
			k.Logger.Warn(Unguarded, "port", d.name, "error", err)
		}
	}

	locals := map[forward.LocalKey]int32{}
	for _, p := range k.wired {
		locals[p.local()] = p.device
		err = errors.Join(err, k.admit(p.device))
	}
	strays, failed := k.locals.sweep(func(vm forward.LocalKey, device int32) bool { return locals[vm] != device })
	return changed || strays, errors.Join(err, failed, k.sweepDetours())
}

// replacePrograms puts this agent's program on wired ports and their detours, if an earlier agent's may read other maps, which nothing
// keeps right. That is never postponed. It must come before the tunnel gets the program: see program.portsShareMaps.
func (k *Kernel) replacePrograms() (changed bool, err error) {
	if k.portsShareMaps {
		return false, nil
	}
	wired, err := k.ports.all()
	if err != nil {
		return false, err
	}
	devices := slices.Collect(maps.Keys(wired))
	for d, port := range k.detours.entries {
		if d.Key != port {
			devices = append(devices, d.Key)
		}
	}
	for _, index := range devices {
		if !k.hasAnAgentsProgram(index) {
			continue
		}
		added, _ := k.attach(device{index: index}) // guard tries again, and reports a failure
		changed = changed || added
	}
	k.portsShareMaps = true
	return changed, nil
}

// pollPorts reports whether a port has lost its program, its detour or its entry, or has never had the program.
func (k *Kernel) pollPorts() (drift bool) {
	if k.missedAPort() {
		return true
	}
	began, looked := time.Now(), 0
	for name, p := range k.guarded { // from a random start
		entry, wired := k.wired[name]
		if k.entryAt(p.device) != entry || wired && k.shutOut(p.device) || k.lacksProgram(p.device) || k.lacksDetour(p) { // the entry before any yield
			return true
		}
		looked++
		if looked >= leastPortsPolled && time.Since(began) > pollPatience {
			break
		}
	}
	return false
}

// missedAPort lists the ports again for as long as no listing has been whole. A port that has just appeared
// is guarded as soon as its Event is heard, so only one that is unguarded in two listings in a row was missed.
func (k *Kernel) missedAPort() bool {
	if !k.portsUnsure && len(k.unguarded) == 0 {
		return false
	}
	ports, _ := k.listPorts() // it is tried again in a second
	before := k.unguarded
	k.unguarded = nil
	for p, d := range ports {
		if d.usable() && k.guarded[p].device != d.index && !k.postponed[p] {
			k.unguarded = append(k.unguarded, d.index)
		}
	}
	return slices.ContainsFunc(k.unguarded, func(index int32) bool { return slices.Contains(before, index) })
}
