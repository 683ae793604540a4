package kernel

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
)

// Tunnel is the name of the one device through which all tenants reach other hosts.
const Tunnel = "perch0"

// Port is the UDP port of every host's tunnel.
const Port = 4790

const firstSourcePort, lastSourcePort = forward.FirstSourcePort, forward.LastSourcePort

// relayPort is the outer source port of a packet that has been relayed, and of no other.
const relayPort = firstSourcePort - 1

var errForeignTunnel = fmt.Errorf("a device named %s exists, and Perch did not make it: rename or delete it", Tunnel)

// isTunnel knows our device by its group or, as that can be changed, by its name together with all the details that we give it.
func (d device) isTunnel() bool {
	return d.kind == "vxlan" && (d.group == ours || d.name == Tunnel && d.has(tunnelDetails(Port)))
}

// tunnelDetails is "vxlan external gpe": IP packets with no Ethernet header, for each
// of which the program says where it goes and with which tenant's id.
func tunnelDetails(udpPort uint16) attributes {
	return attributes{
		bytesAttr(unix.IFLA_VXLAN_COLLECT_METADATA, []byte{1}),
		bytesAttr(unix.IFLA_VXLAN_GPE, []byte{}),
		bytesAttr(unix.IFLA_VXLAN_LEARNING, []byte{0}),
		bytesAttr(unix.IFLA_VXLAN_PORT, port(udpPort)),
		bytesAttr(unix.IFLA_VXLAN_PORT_RANGE, append(port(firstSourcePort), port(lastSourcePort)...)),
	}
}

func (k *Kernel) ensureTunnel() (changed bool, err error) {
	d, err := k.routing.device(Tunnel)
	if err == nil && d.isTunnel() && d.group != ours {
		changed, d.group = true, ours
		err = k.routing.do(d.change(0, attributes{numberAttr(unix.IFLA_GROUP, ours)}))
	}
	switch {
	case err != nil:
		return false, err
	case d.index != 0 && !d.isTunnel():
		return false, errForeignTunnel
	case !d.has(tunnelDetails(k.Listen.Port())) || d.refusesGPE() || d.protoDown:
		if d, err = k.remakeTunnel(); err != nil {
			return true, err
		}
	}
	err = k.changeSettings(func(s *forward.Settings) {
		s.Self = k.Listen.Addr().As4()
		s.Tunnel = d.index
	})
	if err := errors.Join(err, k.admit(d.index), k.ensureInspector(d), k.removeQdisc(d)); err != nil {
		return changed, err
	}
	replaced, err := k.replacePrograms()
	changed = changed || replaced
	if err != nil {
		return changed, err
	}
	added, err := k.attach(d)
	if err != nil || d.usable() {
		return changed || added, err
	}
	return true, k.routing.do(d.change(unix.IFF_UP, attributes{numberAttr(unix.IFLA_MASTER, 0)}))
}

// removeQdisc takes away one that was put at the tunnel's root. Pings do not pass it, so nothing would show what it drops.
func (k *Kernel) removeQdisc(d device) error {
	if d.qdisc == "noqueue" {
		return nil
	}
	return k.routing.do(request{kind: unix.RTM_DELQDISC, body: d.tcHeader(0, rootQdisc, 0), moot: []unix.Errno{unix.ENOENT, unix.EOPNOTSUPP}, about: d})
}

func (d device) has(details attributes) bool {
	for _, want := range details {
		if !slices.ContainsFunc(d.details, func(a attribute) bool { return a.Type == want.Type && slices.Equal(a.Data, want.Data) }) {
			return false
		}
	}
	return true
}

// reservedBits is IFLA_VXLAN_RESERVED_BITS, which only recent kernels list: a header with any of those bits is dropped.
const reservedBits = 33

// refusesGPE reports whether d drops packets that name their protocol, as all of ours do.
// Linux 7.3 makes it so on any "ip link set type vxlan", though the device is still listed as GPE.
func (d device) refusesGPE() bool {
	const namesProtocol = 0x04
	bits := d.details.bytes(reservedBits)
	return len(bits) == 8 && (bits[0]&namesProtocol != 0 || bits[3]&(gpeIPv4|gpeIPv6) != 0)
}

// remakeTunnel is the only way to change the details of a tunnel.
func (k *Kernel) remakeTunnel() (device, error) {
	if err := k.removeTunnel(); err != nil {
		return device{}, err
	}
	if err := k.routing.do(newTunnel(nestedAttr(unix.IFLA_INFO_DATA, tunnelDetails(k.Listen.Port())...))); err != nil {
		return device{}, err
	}
	return k.routing.device(Tunnel)
}

func newTunnel(info ...attribute) request {
	b := body(deviceHeader(0, 0), textAttr(unix.IFLA_IFNAME, Tunnel), numberAttr(unix.IFLA_GROUP, ours),
		nestedAttr(unix.IFLA_LINKINFO, append(info, textAttr(unix.IFLA_INFO_KIND, "vxlan"))...))
	return request{kind: unix.RTM_NEWLINK, flags: unix.NLM_F_CREATE | unix.NLM_F_EXCL, body: b, about: device{name: Tunnel}}
}

// removeTunnel also finds one that was renamed, which would keep the UDP port.
func (k *Kernel) removeTunnel() error {
	devices, err := k.routing.devices()
	for _, d := range devices {
		if err == nil && d.isTunnel() {
			err = k.routing.do(d.remove())
		}
	}
	return err
}
