package kernel

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// libvirt limits what a VM sends with a tc filter at the port's ingress. The program runs before such filters, and a frame
// that it redirects never reaches them. So a port that has any gets a detour: a macvlan on top of it, to which Linux
// hands each frame that the filters have let pass. The program then checks a frame at the port, and forwards it from there.

// detourPrefix begins the name of such a device. The rest is the index of its port.
const detourPrefix = "perch+"

func detourName(port int32) string { return fmt.Sprintf("%s%x", detourPrefix, port) }

// From linux/pkt_sched.h, linux/rtnetlink.h and linux/if_link.h.
const (
	ingressFilters = 0xfffffff2 // right for the qdisc clsact too
	rootQdisc      = 0xffffffff

	sizeofTcHeader = 20
	ingressBlock   = 13 // TCA_INGRESS_BLOCK
	indexOfBlocks  = -1 // TCM_IFINDEX_MAGIC_BLOCK: the header has a block's number in place of a parent

	macvlanPassThrough    = 8
	macvlanNotPromiscuous = 1
)

// tcHeader is a struct tcmsg. The upper half of info is a filter's preference.
func (d device) tcHeader(handle, parent, info uint32) []byte {
	header := make([]byte, 4)
	for _, n := range []uint32{uint32(d.index), handle, parent, info} {
		header = native.AppendUint32(header, n)
	}
	return header
}

// hasFilters reports whether a port has tc filters at its ingress.
func (k *Kernel) hasFilters(d device) (has bool, err error) {
	err = k.routing.dump(unix.RTM_GETTFILTER, d.tcHeader(0, ingressFilters, 0), func([]byte) { has = true })
	if errors.Is(err, unix.EOPNOTSUPP) { // the kernel has no tc filters at all
		err = nil
	}
	return has, err
}

// ensureDetour returns the index of a port's detour, or zero if it has none.
// The device stays when the filters go, as libvirt deletes them each time that it changes a limit.
func (k *Kernel) ensureDetour(name route.Port, port device) (int32, error) {
	filtered, err := k.hasFilters(port)
	if err == nil && filtered && !port.enslaved {
		var detour int32
		if detour, err = k.makeDetour(port); err == nil {
			return detour, nil
		}
	}
	return k.guarded[name].detour, errors.Join(err, k.bypassDetour(port.index))
}

func (k *Kernel) makeDetour(port device) (int32, error) {
	name := detourName(port.index)
	details := nestedAttr(unix.IFLA_INFO_DATA, numberAttr(unix.IFLA_MACVLAN_MODE, macvlanPassThrough),
		bytesAttr(unix.IFLA_MACVLAN_FLAGS, native.AppendUint16(nil, macvlanNotPromiscuous)))
	b := body(deviceHeader(0, 0), textAttr(unix.IFLA_IFNAME, name), numberAttr(unix.IFLA_LINK, uint32(port.index)),
		nestedAttr(unix.IFLA_LINKINFO, textAttr(unix.IFLA_INFO_KIND, "macvlan"), details))
	create := request{kind: unix.RTM_NEWLINK, flags: unix.NLM_F_CREATE | unix.NLM_F_EXCL, body: b, moot: []unix.Errno{unix.EEXIST}, about: device{name: name}}
	if err := k.routing.do(create); err != nil {
		return 0, err
	}
	d, err := k.routing.device(name)
	if err != nil {
		return 0, err
	}
	if _, err := k.attach(d); err != nil {
		return 0, err
	}
	if err := errors.Join(k.detours.put(forward.WholeKey(d.index), port.index), k.routing.do(d.change(unix.IFF_UP, nil))); err != nil {
		return 0, err
	}
	return d.index, k.detours.put(forward.WholeKey(port.index), port.index) // last, as this sends frames that way
}

// bypassDetour has a port's frames forwarded directly again. One that is on its way to the detour is still forwarded from there.
func (k *Kernel) bypassDetour(port int32) error { return k.detours.remove(forward.WholeKey(port)) }

// sweepDetours takes out of the map the devices that have gone. It leaves those of a port that has yet to be looked at.
func (k *Kernel) sweepDetours() error {
	ports := map[int32]int32{}
	for _, p := range k.guarded {
		if p.detour != 0 {
			ports[p.device], ports[p.detour] = p.device, p.device
		}
	}
	waiting := map[int32]bool{}
	for p, wired := range k.wired {
		waiting[wired.device] = k.postponed[p]
	}
	_, err := k.detours.sweep(func(d forward.Whole[int32], port int32) bool {
		return d != forward.WholeKey(d.Key) || ports[d.Key] != port && !waiting[port]
	})
	return err
}

// lacksDetour reports whether a port is still there, and its detour does not work.
func (k *Kernel) lacksDetour(p guardedPort) bool {
	if p.detour == 0 {
		return false
	}
	d, err := k.routing.device(detourName(p.device))
	if err != nil || d.index == p.detour && d.up && !k.lacksProgram(d.index) {
		return false
	}
	port, _ := k.routing.deviceAt(p.device) // Linux deletes the detour with its port
	return port.index != 0
}
