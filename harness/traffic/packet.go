package traffic

import (
	"cmp"
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/harness/lab"
)

const (
	testPort   = 9999
	tunnelPort = 4790
	relayPort  = 49151 // the source of a tunnelled packet that has been relayed
	// tunnelHeaders is the length of IPv4, UDP and VXLAN-GPE.
	tunnelHeaders = 36
	dontFragment  = 0x4000
)

// Every guest has this gateway; see docs/linux.md.
var (
	gateway    = netip.MustParseAddr("169.254.0.1")
	gatewayMAC = net.HardwareAddr{0x06, 'p', 'e', 'r', 'c', 'h'}
)

// A packet is UDP or ICMP in IPv4, with whatever lies a VM cares to tell.
type packet struct {
	from, to netip.Addr
	port     uint16 // testPort if zero
	fromPort uint16 // likewise
	ttl      byte   // 64 if zero
	tos      byte
	fragment uint16 // the flags and the offset
	options  []byte
	icmp     []byte // if set, these 8 bytes take the place of the UDP header, and get their checksum
	payload  []byte
}

func (p packet) bytes() []byte {
	protocol, body := p.transport()
	ip := slices.Concat([]byte{1: p.tos, 8: cmp.Or(p.ttl, 64), 9: protocol, 11: 0}, p.from.AsSlice(), p.to.AsSlice(), p.options)
	ip[0] = 4<<4 | byte(len(ip)/4)
	binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)+len(body)))
	binary.BigEndian.PutUint16(ip[6:], p.fragment)
	binary.BigEndian.PutUint16(ip[10:], checksum(ip))
	return append(ip, body...)
}

func (p packet) transport() (protocol byte, body []byte) {
	if p.icmp != nil {
		icmp := slices.Concat(p.icmp, p.payload)
		binary.BigEndian.PutUint16(icmp[2:], checksum(icmp))
		return unix.IPPROTO_ICMP, icmp
	}
	udp := binary.BigEndian.AppendUint16(nil, cmp.Or(p.fromPort, testPort))
	udp = binary.BigEndian.AppendUint16(udp, cmp.Or(p.port, testPort))
	udp = binary.BigEndian.AppendUint16(udp, uint16(8+len(p.payload)))
	return unix.IPPROTO_UDP, slices.Concat(udp, []byte{0, 0}, p.payload) // no checksum
}

// tunnelled wraps a packet as hosts do: VXLAN-GPE, with a network id and an IPv4 payload.
func tunnelled(tenant uint32, inner packet) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0x0c, 0, 0, 1}, tenant<<8), inner.bytes()...)
}

const arpRequest, arpReply = 1, 2

// arp returns a message about the gateway, from whoever has a MAC and an address.
func arp(operation byte, mac net.HardwareAddr, from netip.Addr) []byte {
	return slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, operation}, mac, from.AsSlice(), gatewayMAC, gateway.AsSlice())
}

func networkOrder(protocol uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, protocol))
}

// packetSocket opens one below IP in a node or a VM, on a device or, if none is named, on all.
func packetSocket(ctx context.Context, l *lab.Lab, where, device string, protocol uint16) (fd, index int, err error) {
	err = l.Inside(ctx, where, func() (err error) {
		if device != "" {
			link, err := net.InterfaceByName(device)
			if err != nil {
				return err
			}
			index = link.Index
		}
		fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		err = unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: networkOrder(protocol), Ifindex: index})
		if err != nil {
			unix.Close(fd)
		}
		return err
	})
	return fd, index, err
}

// sendFrame puts data on a packet socket's device.
func sendFrame(fd, index int, mac net.HardwareAddr, protocol uint16, data []byte) error {
	to := &unix.SockaddrLinklayer{Protocol: networkOrder(protocol), Ifindex: index, Halen: 6}
	copy(to.Addr[:], mac)
	return unix.Sendto(fd, data, 0, to)
}
