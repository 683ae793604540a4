package kernel

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
)

// program is the eBPF program, and its maps. Each agent loads its own, over the maps of the agent before.
//
// It is attached without a link. So it lasts just as long as the device, whatever becomes of
// the agent or of its pins, and no tc command removes it. Most other tools use links.
// A program that is on one of our devices without one is replaced: only root could tell whether it is an earlier agent's.
type program struct {
	code *ebpf.Program
	id   ebpf.ProgramID
	maps *forward.Maps
	tables
	ports      *portTable
	flows      *firewall.FlowTable
	announcer  forward.Announcer
	advertiser forward.Advertiser
	renames    renames
	inspector  ebpf.ProgramID // see inspector.go

	filled bool // the maps are an earlier agent's
	pinned bool
	// upgrading says that the program which forwarded when the maps were opened was of release 87a1b11d; see previous.go.
	upgrading bool
	// portsShareMaps says that every wired port's program reads these maps, so there is no hurry to replace it. That holds
	// if the tunnel's program does, as an agent gives the tunnel its program last.
	portsShareMaps bool
}

// openMaps finds the maps by which the kernel forwards, or makes new ones.
func (k *Kernel) openMaps() error {
	earlier, err := k.earlierMaps()
	for _, m := range earlier {
		defer m.Close()
	}
	if err != nil {
		return fmt.Errorf("opening the eBPF maps of the agent before: %w", err)
	}
	k.filled = len(earlier) > 0
	if k.maps, err = forward.OpenMaps(earlier); err != nil {
		return err
	}
	k.tables = tablesOf(k.maps)
	k.flows = firewall.NewFlowTable(k.maps.Firewall)
	k.ports = &portTable{maps: k.maps}
	if previous, ok := forward.OfPreviousRelease(earlier); ok {
		k.upgrading = true
		k.portsShareMaps = false
		if err := k.ports.copyFromPrevious(previous); err != nil {
			return fmt.Errorf("copying the ports of the last release: %w", err)
		}
	}
	return errors.Join(k.ports.fillPrevious(), k.settings.load())
}

func (p *program) load() (err error) {
	if p.code, err = forward.Load(p.maps); err != nil {
		return err
	}
	if p.id, err = idOf(p.code); err != nil {
		return err
	}
	if p.renames, err = watchRenames(p.maps); err != nil {
		return err
	}
	if p.advertiser, err = forward.NewAdvertiser(p.maps); err != nil {
		return err
	}
	p.announcer, err = forward.NewAnnouncer()
	return err
}

func idOf(p *ebpf.Program) (ebpf.ProgramID, error) {
	info, err := p.Info()
	if err != nil {
		return 0, err
	}
	id, _ := info.ID()
	return id, nil
}

func (p *program) close() error {
	if p.maps == nil {
		return nil
	}
	return errors.Join(p.code.Close(), p.announcer.Close(), p.advertiser.Close(), p.renames.close(), p.maps.Close())
}

// earlierMaps returns, by name, the maps of the program on the tunnel or, if that has none, on a port.
func (k *Kernel) earlierMaps() (map[string]*ebpf.Map, error) {
	tunnel, err := k.routing.device(Tunnel)
	if err != nil {
		return nil, err
	}
	if tunnel.isTunnel() {
		if found, err := k.mapsOn(tunnel); err != nil || len(found) > 0 {
			k.portsShareMaps = true
			return found, err
		}
	}
	ports, err := k.listPorts()
	for d := range maps.Values(ports) {
		if found, err := k.mapsOn(d); err != nil || len(found) > 0 {
			return found, err
		}
	}
	return nil, err
}

// mapsOn finds none if the pins have been deleted. Then the agent fills new maps.
func (k *Kernel) mapsOn(d device) (map[string]*ebpf.Map, error) {
	attached, err := programsOn(d.index)
	found := map[string]*ebpf.Map{}
	for _, p := range attached {
		if err == nil && hasNoLink(p) {
			err = k.addMapsOf(p.ID, found)
		}
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ENODEV) {
		err = nil
	}
	return found, err
}

func (k *Kernel) addMapsOf(id ebpf.ProgramID, found map[string]*ebpf.Map) error {
	earlier, err := k.pins.openProgram(id)
	if err != nil {
		return err
	}
	defer earlier.Close()
	info, err := earlier.Info()
	if err != nil || info.Name != forward.Name {
		return err
	}
	ids, _ := info.MapIDs()
	for _, id := range ids {
		m, err := k.pins.openMap(id)
		if err != nil {
			return err
		}
		info, err := m.Info()
		if err != nil {
			return errors.Join(err, m.Close())
		}
		found[info.Name] = m
	}
	return nil
}

// admit lets the program send to the device that has an index now, and to none that has it later.
// An entry that is there is left, as a packet can miss one that is being replaced.
func (p *program) admit(device int32) error {
	err := p.maps.Devices.Update(device, device, ebpf.UpdateNoExist)
	if err == nil || errors.Is(err, ebpf.ErrKeyExist) || errors.Is(err, unix.EINVAL) { // the last if it has gone, as an Event will say
		return nil
	}
	return fmt.Errorf("%v: %w", p.maps.Devices, err)
}

// shutOut reports whether a device exists, and the program may not send to it.
func (k *Kernel) shutOut(device int32) bool {
	if k.maps.Devices.Lookup(device, new(int32)) == nil {
		return false
	}
	defer k.yield()()
	_, err := programsOn(device)
	return err == nil
}

// programsOn returns the programs at a device's tcx ingress, in the order in which they run.
func programsOn(device int32) ([]link.AttachedProgram, error) {
	return programsAt(ebpf.AttachTCXIngress, device)
}

func programsAt(hook ebpf.AttachType, device int32) ([]link.AttachedProgram, error) {
	result, err := link.QueryPrograms(link.QueryOptions{Target: int(device), Attach: hook})
	if err != nil {
		return nil, err
	}
	return result.Programs, nil
}

func hasNoLink(p link.AttachedProgram) bool {
	_, linked := p.LinkID()
	return !linked
}

// lacksProgram reports whether a device exists, and this agent's program is not its first.
func (k *Kernel) lacksProgram(device int32) bool {
	defer k.yield()()
	attached, err := programsOn(device)
	return err == nil && (len(attached) == 0 || attached[0].ID != k.id)
}

// hasAnAgentsProgram also holds for an earlier agent's.
func (k *Kernel) hasAnAgentsProgram(device int32) bool {
	defer k.yield()()
	attached, _ := programsOn(device) // none if the device has gone
	return len(attached) > 0 && hasNoLink(attached[0])
}

// attach makes our program a device's first, with no moment in which neither it nor an earlier agent's is there.
// It reports whether it did more than to replace that.
func (k *Kernel) attach(d device) (added bool, err error) {
	defer k.yield()()
	attached, err := programsOn(d.index)
	if err != nil || len(attached) > 0 && attached[0].ID == k.id {
		return false, err
	}
	if err := k.pin(); err != nil {
		return false, err
	}
	if slices.ContainsFunc(attached, func(p link.AttachedProgram) bool { return p.ID == k.id }) {
		return true, k.moveToFront(d)
	}
	if len(attached) > 0 && hasNoLink(attached[0]) {
		if earlier, err := k.pins.openProgram(attached[0].ID); err == nil {
			defer earlier.Close()
			return false, attachAt(d, k.code, link.ReplaceProgram(earlier))
		}
	}
	if err := attachAt(d, k.code, link.Head()); err != nil || len(attached) == 0 {
		return true, err
	}
	return true, k.thinOut(d)
}

// detachedAtOnce bounds how long wiring and other changes wait while others' programs are detached, as Linux takes 10 ms or more for each.
const detachedAtOnce = 4

// thinOut detaches some of the programs behind ours that have no link. It leaves the rest to later Polls.
func (k *Kernel) thinOut(d device) error {
	attached, _ := programsOn(d.index) // none if the device has gone
	delete(k.crowded, d.index)
	if len(attached) == 0 || attached[0].ID != k.id {
		return nil
	}
	// The last ones go first.
	left := detachedAtOnce
	for position := len(attached) - 1; position > 1; position-- {
		if hasNoLink(attached[position]) {
			left--
		}
		if left == 0 {
			k.crowded[d.index] = d
			return detachFrom(d, position)
		}
	}
	return detachFrom(d, 1)
}

// pollCrowded goes on with one of the devices that thinOut has not finished.
func (k *Kernel) pollCrowded() error {
	for _, d := range k.crowded {
		resume := k.yield()
		err := k.thinOut(d)
		resume()
		return err
	}
	return nil
}

// moveToFront gets ahead of another's program. Linux takes a program only once on a device, so a copy stands in meanwhile.
func (k *Kernel) moveToFront(d device) error {
	standIn, err := forward.Load(k.maps)
	if err != nil {
		return err
	}
	defer standIn.Close()
	if err := attachAt(d, standIn, link.Head()); err != nil {
		return err
	}
	return errors.Join(detachFrom(d, 1), attachAt(d, k.code, link.ReplaceProgram(standIn)))
}

func attachAt(d device, p *ebpf.Program, where link.Anchor) error {
	return attachTo(ebpf.AttachTCXIngress, d, p, where)
}

func attachTo(hook ebpf.AttachType, d device, p *ebpf.Program, where link.Anchor) error {
	err := link.RawAttachProgram(link.RawAttachProgramOptions{Target: int(d.index), Program: p, Attach: hook, Anchor: where})
	if err != nil {
		return fmt.Errorf("%v: %w", d, err)
	}
	return nil
}

// detachFrom takes away the programs at a device's ingress that have no link, from a position on.
func detachFrom(d device, position int) error { return detachAt(ebpf.AttachTCXIngress, d, position) }

// detachAt is detachFrom for either of a device's hooks.
//
// It names each by the one before it, which needs no right to open either. The library has no call for that.
func detachAt(hook ebpf.AttachType, d device, position int) error {
	attached, err := programsAt(hook, d.index)
	for i := len(attached) - 1; i >= position && err == nil; i-- {
		if !hasNoLink(attached[i]) {
			continue
		}
		attr := struct{ device, _, attachType, flags, _, relativeID uint32 }{device: uint32(d.index), attachType: uint32(hook), flags: unix.BPF_F_BEFORE}
		if i > 0 {
			attr.flags, attr.relativeID = unix.BPF_F_AFTER|unix.BPF_F_ID, uint32(attached[i-1].ID)
		}
		if _, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_DETACH, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr)); errno != 0 {
			err = errno
		}
	}
	if err != nil && !errors.Is(err, unix.ENODEV) {
		return fmt.Errorf("detaching a program from %v: %w", d, err)
	}
	return nil
}
