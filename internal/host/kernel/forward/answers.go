package forward

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has what the gateway says to a VM. The kernel says it, since forwarding needs it while no agent runs.

// Gateway is the next hop of every VM on every host, so one that has moved need learn nothing. No device has this address.
var Gateway = netip.AddrFrom4([4]byte{169, 254, 0, 1})

var gateway = numberOf(Gateway.AsSlice())

func (b builder) gatewayMAC() *route.MAC { return bpf.Constant(b.Program, route.GatewayMAC) }

// arp is a packet of RFC 826, for IPv4 over Ethernet.
type arp struct {
	Kinds     bpf.Net32 // of hardware and protocol
	Sizes, Op bpf.Net16
	SenderMAC route.MAC
	Sender    Addr
	TargetMAC route.MAC
	Target    Addr
}

const arpKinds, arpSizes, arpRequest, arpReply = unix.ARPHRD_ETHER<<16 | unix.ETH_P_IP, 6<<8 | 4, 1, 2

// answerARP gives the gateway's MAC for every address, so a guest works with any netmask and any next hop, and learns nothing
// about who exists. It is silent about the guest's own address, and to a probe or an announcement (RFC 5227), as the guest would see a conflict.
func (b builder) answerARP(port *Port, device *Device) {
	p := read[arp](b, ethernetSize)
	b.dropIf(bpf.Any(bpf.Ne(&p.Kinds, arpKinds), bpf.Ne(&p.Sizes, arpSizes)), Malformed)
	asker, target := bpf.Var[Addr](b.Program), bpf.Var[Addr](b.Program)
	bpf.Copy(b.Program, asker, &p.Sender)
	bpf.Copy(b.Program, target, &p.Target)
	b.dropIf(bpf.Any(bpf.Ne(&p.Op, arpRequest), bpf.Eq(asker, 0), bpf.Eq(target, asker), bpf.Eq(target, &port.VM.Addr)), OtherARP)
	// Linux asks as the source of the last packet that waits, so silence would hold up the guest's other packets too.
	b.ifWrongSource(port, address{vm: asker}, b.countDrop)
	b.Set(&p.Op, arpReply)
	bpf.Copy(b.Program, &p.Sender, target)
	bpf.Copy(b.Program, &p.SenderMAC, b.gatewayMAC())
	bpf.Copy(b.Program, &p.Target, asker)
	bpf.Copy(b.Program, &p.TargetMAC, &port.MAC)
	write(b, ethernetSize, p)
	b.toVM(port, device, unix.ETH_P_ARP)
}

// An Announcer tells VMs their gateway's MAC unasked. One that asked a moment before its port
// was wired would otherwise wait a second to ask again. It is a program, as a packet socket would take CAP_NET_RAW.
type Announcer struct{ program *ebpf.Program }

// NewAnnouncer loads the program, which is never attached.
func NewAnnouncer() (Announcer, error) {
	b := newBuilder(nil)
	b.Return(b.Call(asm.FnCloneRedirect, bpf.AddressOf(b.skb), &b.skb.Device, 0))
	program, err := b.load("perch_announce")
	return Announcer{program}, err
}

// Announce sends a gratuitous ARP request (RFC 5227 §2.3) on a port.
func (a Announcer) Announce(port Device) error {
	frame := ethernet{Dst: route.MAC{255, 255, 255, 255, 255, 255}, Src: route.GatewayMAC}
	p := arp{SenderMAC: route.GatewayMAC, Sender: Gateway.As4(), Target: Gateway.As4()}
	binary.BigEndian.PutUint16(frame.Type[:], unix.ETH_P_ARP)
	binary.BigEndian.PutUint32(p.Kinds[:], arpKinds)
	binary.BigEndian.PutUint16(p.Sizes[:], arpSizes)
	binary.BigEndian.PutUint16(p.Op[:], arpRequest)
	data, err := binary.Append(nil, binary.BigEndian, struct {
		Frame ethernet
		ARP   arp
	}{frame, p})
	_, failed := a.program.Run(&ebpf.RunOptions{Data: data, Context: packet.SKB{Device: port}})
	return errors.Join(err, failed)
}

// Close unloads the program.
func (a Announcer) Close() error { return a.program.Close() }
