package forward

import (
	"math"
	"net/netip"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/dhcp"
	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file is the gateway's side of neighbour discovery (RFC 4861).

// The types of ICMPv6 messages, and of their options.
const (
	routerSolicitation, routerAdvertisement, neighbourSolicitation, neighbourAdvertisement, redirect = 133, 134, 135, 136, 137

	sourceMACOption, targetMACOption, prefixOption, mtuOption = 1, 2, 3, 5
)

// A macOption's Size is 1, as options count in units of 8 bytes.
type macOption struct {
	Type, Size uint8
	MAC        route.MAC
}

// neighbourMessage is a solicitation or an advertisement, less its options.
type neighbourMessage struct {
	icmp
	Target packet.Addr6
}

// answerDiscovery answers a solicitation, and drops the other messages of neighbour discovery.
func (b builder) answerDiscovery(port *Port, device *Device, ip *packet.IPv6, network *Network6) {
	kind := read[uint8](b, payload6At)
	b.If(bpf.Eq(kind, neighbourSolicitation), func() { b.answerNeighbour(port, device, ip, network) })
	b.If(bpf.Eq(kind, routerSolicitation), func() {
		b.turnIntoAdvertisement(port, network)
		b.toVM(port, device, unix.ETH_P_IPV6)
	})
	b.dropIf(bpf.In(kind, routerAdvertisement, neighbourAdvertisement, redirect), OtherDiscovery)
}

// answerNeighbour is answerARP for IPv6. It is silent about the guest's own address, and to the detection of duplicates (RFC 4862 §5.4).
func (b builder) answerNeighbour(port *Port, device *Device, ip *packet.IPv6, network *Network6) {
	const routerSolicitedOverride = 0xe0 << 24
	message := read[neighbourMessage](b, payload6At)
	target := address{bpf.Var[Addr](b.Program), &message.Target}
	b.findVM(target, network)
	b.dropIf(bpf.Any(isAddr6(&ip.Src, netip.IPv6Unspecified()), bpf.Not(bpf.Differ(target.v6, &ip.Src)), bpf.Eq(target.vm, &port.VM.Addr)), OtherDiscovery)

	b.Set(&message.Type, neighbourAdvertisement)
	b.Set(&message.Checksum, 0)
	b.Set(&message.Value, routerSolicitedOverride)
	mac := bpf.Constant(b.Program, macOption{targetMACOption, 1, route.GatewayMAC})
	macAt := payload6At + bpf.SizeOf(message)
	b.change(asm.FnSkbChangeTail, macAt+bpf.SizeOf(mac), 0)
	write(b, payload6At, message)
	write(b, macAt, mac)
	b.writeIPv6(unix.IPPROTO_ICMPV6, target.v6, &ip.Src)
	b.toVM(port, device, unix.ETH_P_IPV6)
}

// advertisement is a router's, with its options.
type advertisement struct {
	Type, Code            uint8
	Checksum              uint16
	HopLimit, Flags       uint8
	Lifetime              bpf.Net16
	Reachable, Retransmit uint32

	MAC macOption

	MTUType, MTUSize uint8
	_                [4]byte
	MTU              bpf.Net16

	PrefixType, PrefixSize, PrefixBits, PrefixFlags uint8
	Valid, Preferred                                bpf.Net32
	_                                               [4]byte
	Prefix                                          [8]byte
	_                                               [8]byte // which a receiver ignores
}

// turnIntoAdvertisement replaces a frame with a router advertisement, less its Ethernet header. That gives the guest its
// default route and MTU, and sends it to DHCPv6 for its address. The /64 is on the link, so that a guest in several tenants reaches each by its own interface.
func (b builder) turnIntoAdvertisement(port *Port, network *Network6) {
	const managedAndOther, onLink, leastMTU = 0xc0, 0x80, 1280
	b.Block(func(func()) {
		message := bpf.Constant(b.Program, advertisement{
			Type: routerAdvertisement, HopLimit: 64, Flags: managedAndOther,
			MAC:     macOption{sourceMACOption, 1, route.GatewayMAC},
			MTUType: mtuOption, MTUSize: 1,
			PrefixType: prefixOption, PrefixSize: 4, PrefixBits: 64, PrefixFlags: onLink,
		})
		b.Set(&message.Lifetime, math.MaxUint16) // 18 hours, the most that RFC 8319 allows
		b.Set(&message.MTU, leastMTU)
		b.ifMTUIsKnown(port, &message.MTU, func() {})
		b.Set(&message.Valid, dhcp.LeaseSeconds)
		b.Set(&message.Preferred, dhcp.LeaseSeconds)
		bpf.Copy(b.Program, &message.Prefix, &network.Prefix)

		// The frame may have been UDP whose checksum is left to the device. It grows at its head, so that
		// the old header is the last 8 bytes. They are zeros, so that checksum is 0xffff, which changes no sum.
		b.change(asm.FnSkbChangeTail, payload6At+udpSize, 0)
		b.change(asm.FnSkbChangeHead, bpf.SizeOf(message)-udpSize, 0)
		write(b, payload6At, message)
	})
	b.Block(func(func()) {
		b.writeIPv6(unix.IPPROTO_ICMPV6, bpf.Constant(b.Program, Gateway6.As16()), bpf.Constant(b.Program, netip.IPv6LinkLocalAllNodes().As16()))
	})
}

// An Advertiser sends router advertisements unasked. It is a program for the same reason as an Announcer.
type Advertiser struct{ program *ebpf.Program }

// NewAdvertiser loads the program, which is never attached.
func NewAdvertiser(maps *Maps) (Advertiser, error) {
	b := newBuilder(maps)
	device := bpf.Var[Device](b.Program)
	b.Set(device, &b.skb.Device)
	port, wired := findWhole(b, maps.Ports, device)
	b.If(wired, func() {
		network, has := findWhole(b, maps.IPv6, &port.VM.Tenant)
		b.If(has, func() {
			b.turnIntoAdvertisement(port, network)
			b.copyToVM(port, device, unix.ETH_P_IPV6)
		})
	})
	b.Return(dropped)
	program, err := b.load("perch_advertise")
	return Advertiser{program}, err
}

// Advertise sends one on a port, if that is wired and its tenant has IPv6.
func (a Advertiser) Advertise(port Device) error {
	_, err := a.program.Run(&ebpf.RunOptions{Data: make([]byte, payload6At), Context: packet.SKB{Device: port}})
	return err
}

// Close unloads the program.
func (a Advertiser) Close() error { return a.program.Close() }
