// Package forward is the eBPF program that forwards tenants' packets, and the maps that it reads.
//
// The program runs at tcx ingress of every port and of the tunnel. It redirects each packet to a port or into
// the tunnel, or drops it. So a tenant's packet never meets the host's routes, rules, firewall or sockets.
// This file is ordered as a packet travels. Package kernel attaches the program and fills the maps.
package forward

import (
	"errors"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The nftables filter guards the tunnel's socket, and marks each packet that it lets in:
// with the id of the host that sent it, or with one of these, which are no host's id.
const (
	RelayedMark = 0x80000080 // the packet has been relayed once
	DryRunMark  = 0x70000000 // this host's agent sent it, to see where it would go
)

// TrustedPriority lets a packet that belongs to a socket pass the filter to a tunnel. The agent's probes have it, and so do VMs' packets,
// since one from a tap still belongs to the tap's socket. For a program to set it takes CAP_NET_ADMIN or CAP_NET_RAW.
const TrustedPriority = 112<<24 | 112

// Name is what Linux lists the program as.
const Name = "perch"

// Load has the kernel verify the program. It attaches nothing.
func Load(maps *Maps) (*ebpf.Program, error) {
	b := newBuilder(maps)
	b.firewall = firewall.New(maps.Firewall)
	b.inspect = newFunction(maps, "perch_checksum", builder.inspectChecksum)
	b.tooBig = newFunction(maps, "perch_too_big", builder.makeTooBig)
	b.fragment = newFunction(maps, "perch_fragment", builder.sendFragments)
	b.hash = newFunction(maps, "perch_slot_of", builder.findSlot)
	b.If(bpf.Eq(&b.skb.Device, &b.settings.Tunnel), b.fromTunnel)
	b.fromPort()
	program, err := b.load(Name)
	if err != nil {
		return nil, err
	}
	if err := maps.Previous.bindTo(program); err != nil {
		return nil, errors.Join(err, program.Close())
	}
	return program, nil
}

// licence grants nothing, so no helper that Linux keeps for GPL code can be used.
const licence = "Proprietary"

func (b builder) load(name string) (*ebpf.Program, error) {
	return ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.SchedCLS, Instructions: b.Instructions(), License: licence})
}

// fromPort is all that happens to a frame that a VM sends.
func (b builder) fromPort() {
	arrival := bpf.Unset[struct{ device, detoured Device }](b.Program)
	device, hasDetour := &arrival.device, bpf.Ne(&arrival.detoured, 0)
	b.Set(device, &b.skb.Device)
	b.Set(&arrival.detoured, 0)
	b.Block(func(func()) {
		detoured, found := findWhole(b, b.maps.Detours, device)
		b.If(found, func() {
			b.Set(device, detoured)
			b.Set(&arrival.detoured, 1)
		})
	})
	port, wired := findWhole(b, b.maps.Ports, device)
	b.dropIf(bpf.Not(wired), NotWired)
	b.counters = &port.Counters

	b.Block(func(isIPv6 func()) {
		b.Block(func(func()) { b.checkFrame(port, device, isIPv6) })
		ip := b.readIPv4(ethernetSize)
		b.If(bpf.In(ip.dst.vm, gateway, broadcast), func() { b.ifDHCP(ip.Transport(), func() { b.answerDHCP(port, device) }) })
		b.dropIf(bpf.Not(bpf.Below(ip.dst.vm, firstGroup)), Multicast)
		b.sendFromPort(port, device, hasDetour, ip)
	})
	ip := b.readIPv6(ethernetSize, &port.VM.Tenant, func(header *packet.IPv6, network *Network6) { b.answerOnLink(port, device, header, network) })
	b.sendFromPort(port, device, hasDetour, ip)
}

// sendFromPort forwards a VM's packet.
func (b builder) sendFromPort(port *Port, device *Device, hasDetour bpf.Cond, ip datagram) {
	b.checkSource(port, ip.src)
	b.If(bpf.All(hasDetour, bpf.Eq(device, &b.skb.Device)), func() {
		// If the detour's device has gone, the host's stack gets the frame, and ignores one of this type.
		b.change(asm.FnSkbChangeType, unix.PACKET_OTHERHOST)
		b.Return(toFilters)
	})
	ip.IfChecksumLandsBefore(ethernetSize+packet.Pick(ip.IP, packet.IPv4Size, packet.IPv6Size), func() { b.drop(Malformed) })
	if ip.Is6() {
		b.dropIf(bpf.Not(bpf.Differ(ip.dst.v6, ip.src.v6)), NoRoute)
	} else {
		b.dropIf(bpf.Eq(ip.dst.vm, ip.src.vm), NoRoute)
	}
	b.countHop(ip)
	b.checkSentChecksum(port)
	b.filterSent(port, ip.src)
	b.Set(&b.skb.Mark, 0)

	tenant := &port.VM.Tenant
	host := b.deliverOrRoute(tenant, ip, FromPort, func(to *Port, device *Device) {
		// A member that sends a prefix's packet back would get it again, until its TTL ran out.
		b.dropIf(bpf.Eq(&to.VM.Addr, &port.VM.Addr), Loop)
		b.Increment(&port.Sent)
		b.deliver(to, device, ip)
	})
	b.tunnel(tenant, host, ip, func() { b.Increment(&port.Sent) }, func(mtu *uint32) { b.answerTooBig(port, device, ip, mtu) })
}

// checkFrame answers ARP, and lets only IP from the VM's MAC to the gateway's go on, and IPv4 broadcasts and IPv6 multicasts.
func (b builder) checkFrame(port *Port, device *Device, isIPv6 func()) {
	frame := read[ethernet](b, 0)
	b.If(bpf.Differ(&frame.Src, &port.MAC), func() {
		bpf.Copy(b.Program, &port.LastMAC, &frame.Src)
		b.drop(WrongMAC)
	})
	b.dropIf(bpf.Ne(&b.skb.HasVLAN, 0), OtherProtocol)
	b.If(bpf.Eq(&frame.Type, unix.ETH_P_ARP), func() { b.answerARP(port, device) })
	b.If(bpf.Eq(&frame.Type, unix.ETH_P_IPV6), func() {
		b.If(bpf.Differ(&frame.Dst, b.gatewayMAC()), func() {
			b.dropIf(bpf.Not(isMulticast(&read[packet.IPv6](b, ethernetSize).Dst)), WrongGateway)
		})
		isIPv6()
	})
	b.dropIf(bpf.Ne(&frame.Type, unix.ETH_P_IP), OtherProtocol)
	b.If(bpf.Differ(&frame.Dst, b.gatewayMAC()), func() {
		ip := read[packet.IPv4](b, ethernetSize)
		b.dropIf(bpf.Below(&ip.Dst, firstGroup), WrongGateway)
		b.dropIf(bpf.Ne(&ip.Dst, broadcast), Multicast)
	})
}

// checkSource lets a VM send from its own address, and from one whose longest match is one of its prefixes.
func (b builder) checkSource(port *Port, source address) { b.ifWrongSource(port, source, b.drop) }

// ifWrongSource notes a source that checkSource refuses, and runs then.
func (b builder) ifWrongSource(port *Port, source address, then func(Reason)) {
	b.Block(func(allow func()) {
		b.If(bpf.Not(bpf.Differ(source.vm, &port.VM.Addr)), allow)
		b.ifMaySend(&port.VM.Tenant, source, &port.VM.Addr, nil, allow)
		if source.v6 != nil {
			bpf.Copy(b.Program, &port.LastSource6, source.v6)
			then(WrongSource6)
		} else {
			bpf.Copy(b.Program, &port.LastSource, source.vm)
			then(WrongSource)
		}
	})
}

// fromTunnel is all that happens to a packet from another host, and to the agent's dry runs.
func (b builder) fromTunnel() {
	// This is the fence: "nft flush ruleset" closes the tunnel, instead of opening it to all.
	b.dropIf(bpf.Eq(&b.skb.Mark, 0), NoFilter)
	outer := bpf.Var[tunnelKey](b.Program)
	b.dropIf(bpf.Ne(b.Call(asm.FnSkbGetTunnelKey, bpf.AddressOf(b.skb), bpf.AddressOf(outer), bpf.SizeOf(outer), 0), 0), Malformed)
	b.mendSavedMark(outer)
	b.tag = b.readTag()
	b.readSender(outer)
	tenant := &outer.Tenant
	b.If(bpf.Eq(&b.skb.Protocol, packet.InNetworkOrder(unix.ETH_P_IP)), func() { b.sendFromTunnel(outer, tenant, b.readIPv4(0)) })
	b.dropIf(bpf.Ne(&b.skb.Protocol, packet.InNetworkOrder(unix.ETH_P_IPV6)), OtherProtocol)
	b.sendFromTunnel(outer, tenant, b.readIPv6(0, tenant, nil))
}

// sendFromTunnel delivers a packet, or relays it.
func (b builder) sendFromTunnel(outer *tunnelKey, tenant *route.TenantID, ip datagram) {
	b.checkSender(tenant, ip.src)
	b.countHop(ip)

	host := b.deliverOrRoute(tenant, ip, FromTunnel, func(to *Port, device *Device) {
		b.If(ip.isProbe(), func() { // the filter shows a dry run to the agent, and drops it
			b.dropIf(bpf.Ne(&b.skb.Mark, DryRunMark), WrongSource)
			if ip.Is6() {
				b.turnIntoIPv4()
			}
			b.Set(&b.skb.Mark, device)
			b.Return(toHost)
		})
		b.change(asm.FnSkbChangeHead, ethernetSize, 0)
		b.deliver(to, device, ip)
	})

	// The VM is not here, so the packet is relayed. It keeps its mark, by which the filter knows to tell the next host so.
	b.dropIf(bpf.Eq(&b.skb.Mark, RelayedMark), Loop)
	b.dropIf(bpf.Eq(host, &outer.Remote), Loop)
	b.tunnel(tenant, host, ip, func() {}, func(*uint32) { b.Return(dropped) })
}

func (ip datagram) isProbe() bpf.Cond {
	if ip.Is6() {
		return isAddr6(ip.src.v6, ProbeSource6)
	}
	return bpf.Eq(ip.src.vm, gateway)
}

// checkSender drops what a host that is cut off sends for a VM that is no longer its own; see mirror.Source.
func (b builder) checkSender(tenant *route.TenantID, source address) {
	b.Block(func(trust func()) {
		key := bpf.Var[SourceKey](b.Program)
		b.Set(&key.Bits, 96)
		b.Set(&key.Host, &b.skb.Mark)
		listed := func(kind mirror.SourceKind, tenantOrShare bpf.Value) bpf.Cond {
			b.Set(&key.Table, bpf.Add(tenantOrShare, int(table(0, kind))))
			_, found := b.maps.Sources.Find(b.Program, key)
			return found
		}
		b.If(bpf.Not(listed(mirror.CutOff, 0)), trust)
		b.Set(b.tag, 0) // that host has the older table, and a VM that it chose may have stopped since
		bpf.Copy(b.Program, &key.Addr, source.vm)
		b.dropIf(listed(mirror.Left, tenant), CutOff)
		b.If(listed(mirror.Runs, tenant), trust)
		b.Block(func(closed func()) {
			layout, open := findWhole(b, b.maps.Tenants, tenant)
			b.If(bpf.Not(open), closed)
			b.ifInShare(layout, source.vm, func(share *route.Share) { b.If(listed(mirror.Owns, share), trust) })
		})
		b.ifMaySend(tenant, source, nil, &b.skb.Mark, trust)
		b.dropIf(listed(mirror.CutOff, 0), CutOff) // asked again, as the host may have come back since the first lookup
	})
}

// deliverOrRoute finds the VM that a packet is for: the one with its destination, or a member of a prefix.
// If that VM is here it runs deliver, which must end the program. Otherwise it returns the VM's host.
func (b builder) deliverOrRoute(tenant *route.TenantID, ip datagram, came Way, deliver func(*Port, *Device)) (host *Addr) {
	b.ifLocal(tenant, ip.dst.vm, deliver)
	layout, open := findWhole(b, b.maps.Tenants, tenant)
	b.dropIf(bpf.Not(open), NoRoute)
	vm := bpf.Unset[Addr](b.Program)
	bpf.Copy(b.Program, vm, ip.dst.vm)
	b.If(bpf.Not(layout.has(vm)), func() { // or the tenant has no shares, and then ifPrefix checks its CIDR
		b.ifMember(tenant, ip, came, vm, func() { b.ifLocal(tenant, vm, deliver) })
	})
	return b.route(tenant, layout, vm)
}

// ifLocal runs then if the address is that of a wired port. It checks the tenant twice, so that no single wrong entry leads to another.
func (b builder) ifLocal(tenant *route.TenantID, addr *Addr, then func(*Port, *Device)) {
	b.Block(func(func()) {
		key := bpf.Unset[LocalKey](b.Program)
		vm := &key.VM
		b.Set(&key.Bits, 64)
		b.Set(&vm.Tenant, tenant)
		bpf.Copy(b.Program, &vm.Addr, addr)
		device, local := b.maps.Locals.Find(b.Program, key)
		b.If(local, func() {
			port, wired := findWhole(b, b.maps.Ports, device)
			b.dropIf(bpf.Any(bpf.Not(wired), bpf.Differ(&port.VM, vm)), NoRoute)
			b.checkDevice(device)
			then(port, device)
		})
	})
}

// checkDevice drops a packet for a device that has gone, as another may have its index by now.
func (b builder) checkDevice(device *Device) {
	b.Block(func(func()) {
		_, exists := b.maps.Devices.Find(b.Program, device)
		b.dropIf(bpf.Not(exists), NoRoute)
	})
}

// route returns the host that the topmost layer has for an address, and drops the packet if there is none.
func (b builder) route(tenant *route.TenantID, layout *Layout, addr *Addr) *Addr {
	host := bpf.Var[Addr](b.Program)
	b.Block(func(done func()) {
		key := bpf.Unset[RouteKey](b.Program)
		b.Set(&key.Bits, 64)
		bpf.Copy(b.Program, &key.Addr, addr)
		try := func(layer mirror.Layer) {
			b.Block(func(func()) {
				b.Set(&key.Table, bpf.Add(tenant, int(table(0, layer))))
				via, found := b.maps.Routes.Find(b.Program, key)
				b.If(found, func() {
					bpf.Copy(b.Program, host, via)
					done()
				})
			})
		}
		try(mirror.Exception)
		try(mirror.Vacancy)
		b.If(bpf.Eq(&layout.Size, 0), func() { try(mirror.Block) }) // once a tenant has its layout, the shares take over
		b.ifInShare(layout, addr, func(share *route.Share) {
			owner, found := findWhole(b, b.maps.Shares, share)
			b.If(found, func() { bpf.Copy(b.Program, host, owner) })
		})
	})
	b.dropIf(bpf.Eq(host, 0), NoRoute)
	return host
}

// ifInShare runs then with the share that has an address, if one has; see route.Tenant.Share.
func (b builder) ifInShare(layout *Layout, addr *Addr, then func(*route.Share)) {
	b.If(layout.has(addr), func() {
		share := bpf.Unset[route.Share](b.Program)
		b.Set(share, bpf.Add(bpf.ShiftRight(bpf.Xor(addr, &layout.First), &layout.BlockBits), 1))
		then(share)
	})
}

// has holds if one of the shares has an address.
func (l *Layout) has(addr *Addr) bpf.Cond { return bpf.Below(bpf.Xor(addr, &l.First), &l.Size) }

// tunnel sends a packet to another host, whole or in fragments, and runs count. If it cannot, it runs tooBig, which must end the program.
func (b builder) tunnel(tenant *route.TenantID, host *Addr, ip datagram, count func(), tooBig func(mtu *uint32)) {
	b.Block(func(func()) { b.addressToHost(tenant, host, ip) })
	b.ifTooBig(host, ip, func(size bpf.Value, mtu *uint32) {
		b.ifFragmented(ip, mtu, nil, nil, func() {
			count()
			b.Return(dropped)
		})
		b.countTooBig(size)
		tooBig(mtu)
	})
	count()
	b.Return(b.Call(asm.FnRedirect, &b.settings.Tunnel, 0))
}

// addressToHost sets the tunnel's key. The outer header gets the packet's DSCP, so that the underlay can favour it.
func (b builder) addressToHost(tenant *route.TenantID, host *Addr, ip datagram) {
	const dscp = 0xfc // the device sees to ECN
	b.checkDevice(&b.settings.Tunnel)
	outer := bpf.Var[tunnelKey](b.Program)
	b.Set(&outer.Tenant, tenant)
	b.Set(&outer.Remote, host)
	b.Set(&outer.Local, &b.settings.Self)
	b.Set(&outer.TOS, bpf.And(ip.TrafficClass(), dscp))
	b.writeSender(outer)
	b.change(asm.FnSkbSetTunnelKey, bpf.AddressOf(outer), bpf.SizeOf(outer), unix.BPF_F_ZERO_CSUM_TX|unix.BPF_F_DONT_FRAGMENT)
}

func (b builder) deliver(port *Port, device *Device, ip datagram) {
	b.checkReceivedChecksum(port)
	b.filterReceived(port, ip.src)
	b.Increment(&port.Received)
	b.Block(func(func()) { b.addressToVM(port, ip.EtherType()) })
	b.deliverIfLarge(port, device, ip)
	b.Return(b.Call(asm.FnRedirect, device, 0))
}

// toVM sends a frame from the gateway. It passes the port's qdisc, where libvirt limits what a VM receives.
func (b builder) toVM(port *Port, device *Device, etherType int) {
	b.addressToVM(port, etherType)
	b.Return(b.Call(asm.FnRedirect, device, 0))
}

// copyToVM is toVM, but the program goes on.
func (b builder) copyToVM(port *Port, device *Device, etherType int) {
	b.addressToVM(port, etherType)
	b.Call(asm.FnCloneRedirect, bpf.AddressOf(b.skb), device, 0)
}

// addressFromVM makes a frame look as if the VM had sent it, so that it can enter the VM's port.
func (b builder) addressFromVM(port *Port, etherType int) {
	frame := bpf.Unset[ethernet](b.Program)
	bpf.Copy(b.Program, &frame.Dst, b.gatewayMAC())
	bpf.Copy(b.Program, &frame.Src, &port.MAC)
	b.Set(&frame.Type, etherType)
	write(b, 0, frame)
}

func (b builder) addressToVM(port *Port, etherType int) { b.addressTo(&port.MAC, etherType) }

func (b builder) addressTo(guest *route.MAC, etherType int) {
	frame := bpf.Unset[ethernet](b.Program)
	bpf.Copy(b.Program, &frame.Dst, guest)
	bpf.Copy(b.Program, &frame.Src, b.gatewayMAC())
	b.Set(&frame.Type, etherType)
	write(b, 0, frame)
	b.Set(&b.skb.Mark, 0) // a qdisc may classify by either
	b.Set(&b.skb.Priority, 0)
}
