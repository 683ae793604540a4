package kernel

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Every port of every host has the same address and MAC, so a VM that has moved need learn nothing.
var (
	Gateway    = netip.AddrFrom4([4]byte{169, 254, 0, 1})
	GatewayMAC = net.HardwareAddr{0x06, 'p', 'e', 'r', 'c', 'h'}
)

// wire joins ports to their tenants' tables. What is there already stays, so it
// costs no packet to wire a port again. The filter drops all that a port sends
// until the rules are in place. Linux's rule for local addresses is moved once
// for all of them, as that takes two listings of every port's rules.
func (k *Kernel) wire(steps []mirror.Step, refused map[route.Port]error) {
	ruled := make(map[mirror.Wiring]device, len(steps))
	for _, s := range steps {
		if d, err := k.addRules(s.Wiring); err != nil {
			refused[s.Wiring.Port] = err
		} else {
			ruled[s.Wiring] = d
		}
	}
	_, unmoved := k.putLocalRuleLast()
	for w, d := range ruled {
		if unmoved != nil {
			refused[w.Port] = unmoved
		} else if err := k.openPort(w, d); err != nil {
			refused[w.Port] = err
		}
	}
}

func (k *Kernel) addRules(w mirror.Wiring) (device, error) {
	d, err := k.routing.device(w.Port.Name())
	switch {
	case err != nil:
		return d, err
	case !d.usable():
		return d, fmt.Errorf("%v is missing, down, or in a bridge", d)
	case k.keptByHost(w.Addr):
		return d, fmt.Errorf("%v is also an address of this host, or a broadcast, so the VM would get no packets: %s", w.Addr, moveLocalRule)
	}
	return d, k.routing.do(deadEnd(d.name).add(), portSkip(d.name).add(), portRule(w).add(), d.gateway(unix.RTM_NEWADDR, unix.NLM_F_CREATE|unix.NLM_F_EXCL, unix.EEXIST))
}

// openPort lets a port that has its rules send and receive.
func (k *Kernel) openPort(w mirror.Wiring, d device) error {
	if err := k.setGate(d, gateFor(w.Addr), unix.NLM_F_REPLACE); err != nil {
		return err
	}
	if err := k.filter.admit(senderOf(w)); err != nil {
		return err
	}
	var requests []request
	if d.noARP {
		requests = append(requests, d.allowARP())
	}
	if !d.dressed() {
		// With arp_notify, setting the MAC also announces it. A VM that asked for its
		// gateway a moment too early would otherwise wait a second to ask again.
		requests = append(requests, d.configure(settings), d.change(0, attributes{bytesAttr(unix.IFLA_ADDRESS, GatewayMAC)}))
	}
	return k.routing.do(append(requests, d.neighbour(unix.RTM_NEWNEIGH, unix.NLM_F_CREATE|unix.NLM_F_REPLACE, w), portEntry(w, d.index).set())...)
}

// unwire closes a port, and takes our address from it. The device is not ours, and stays.
func (k *Kernel) unwire(w mirror.Wiring) error {
	d, err := k.routing.device(w.Port.Name())
	if err == nil && d.index != 0 {
		err = k.setGate(d, shutGate, unix.NLM_F_REPLACE)
	}
	if err != nil { // which holds up no other port
		k.Logger.Warn(Ungated, "port", w.Port.Name(), "error", err)
	}
	if err := k.filter.bar(senderOf(w)); err != nil {
		return err
	}
	return k.disconnect(w)
}

func (k *Kernel) disconnect(w mirror.Wiring) error {
	d, err := k.routing.device(w.Port.Name())
	if err != nil {
		return err
	}
	if d.index != 0 {
		err := k.routing.do(portEntry(w, d.index).remove(), d.neighbour(unix.RTM_DELNEIGH, 0, w, unix.ENOENT),
			d.gateway(unix.RTM_DELADDR, 0, unix.EADDRNOTAVAIL), d.configure(map[setting]uint32{forwarding: 0}))
		if err != nil && !errors.Is(err, unix.ENODEV) { // it may go at any moment
			return err
		}
	}
	return k.routing.do(portRule(w).remove(), portSkip(d.name).remove(), deadEnd(d.name).remove())
}

// dressed reports whether d has the MAC and the settings of a wired port.
func (d device) dressed() bool { return d.configured() && !d.noARP && slices.Equal(d.mac, GatewayMAC) }

// altered reports whether d is the tunnel or looks like a wired port, and has a setting that is not ours.
// A port that was unwired keeps the MAC, but does not forward.
func (d device) altered() bool {
	if _, isPort := d.port(); isPort {
		return d.usable() && slices.Equal(d.mac, GatewayMAC) && d.isSet(forwarding, 1) && !d.dressed()
	}
	return d.usable() && d.name == Tunnel && d.isTunnel() && (!d.configured() || d.refusesGPE())
}

// portsAltered looks for a wired port with a setting of whose change Linux tells nothing.
func (k *Kernel) portsAltered() (bool, error) {
	devices, err := k.routing.devices()
	if err != nil {
		return false, err
	}
	senders, err := k.filter.senders()
	for _, d := range devices {
		for s := range senders {
			if s.device == d.name && !d.configured() {
				return true, nil
			}
		}
	}
	return false, err
}

// gateway adds or deletes the address for which the port answers ARP.
func (d device) gateway(kind, flags uint16, moot ...unix.Errno) request {
	header := native.AppendUint32([]byte{unix.AF_INET, 32, 0, unix.RT_SCOPE_LINK}, uint32(d.index))
	return request{kind: kind, flags: flags, body: body(header, addrAttr(unix.IFA_LOCAL, Gateway)), moot: moot, about: "the address of " + d.name}
}

// parseAddress returns an address of the host, and the index of its device.
func parseAddress(b []byte) (netip.Addr, int32) {
	return parse(b[unix.SizeofIfAddrmsg:]).addr(unix.IFA_LOCAL), int32(native.Uint32(b[4:]))
}

// neighbour adds or deletes the VM's MAC. It is permanent, so the host never asks a VM, nor believes one.
func (d device) neighbour(kind, flags uint16, w mirror.Wiring, moot ...unix.Errno) request {
	header := ipv4Header(unix.SizeofNdMsg)
	native.PutUint32(header[4:], uint32(d.index))
	native.PutUint16(header[8:], unix.NUD_PERMANENT)
	b := body(header, addrAttr(unix.NDA_DST, w.Addr), bytesAttr(unix.NDA_LLADDR, w.Port.MAC()))
	return request{kind: kind, flags: flags, body: b, moot: moot, about: "the neighbour on " + d.name}
}

// neighbour is an entry of the ARP table.
type neighbour struct {
	device int32
	addr   netip.Addr
	mac    string
}

func parseNeighbour(b []byte) (n neighbour, permanent bool) {
	attrs := parse(b[unix.SizeofNdMsg:])
	n = neighbour{int32(native.Uint32(b[4:])), attrs.addr(unix.NDA_DST), string(attrs.bytes(unix.NDA_LLADDR))}
	return n, native.Uint16(b[8:]) == unix.NUD_PERMANENT
}

const moveLocalRule = "'ip rule' has a 'lookup local' with a priority from 100 to 103, among Perch's rules. Give it one below 100, or one above 103"

// keptByHost reports whether Linux would take a tenant's packet to addr as the
// host's own. Such packets skip Linux's rule for local addresses, but not one that an operator has added.
func (k *Kernel) keptByHost(addr netip.Addr) bool {
	header := [unix.SizeofRtMsg]byte{0: unix.AF_INET, 1: 32, 2: 32}
	answer, err := k.routing.get(unix.RTM_GETROUTE,
		body(header[:], addrAttr(unix.RTA_DST, addr), addrAttr(unix.RTA_SRC, Gateway), numberAttr(unix.RTA_IIF, uint32(k.tunnel))))
	return err == nil && answer[7] != unix.RTN_UNICAST // otherwise the question meets the tunnel's dead end
}

// port returns the port that d is, by its name.
func (d device) port() (route.Port, bool) { return route.PortNamed(d.name) }
