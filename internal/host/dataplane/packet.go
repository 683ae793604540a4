package dataplane

import (
	"encoding/binary"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Between hosts a packet is the tenant's IPv4 packet behind a VXLAN-GPE header
// (draft-ietf-nvo3-vxlan-gpe, section 3), whose network identifier is the tenant.
const (
	gpeSize  = 8
	gpeFlags = 0x0c // version 0; the identifier and the next protocol are present
	gpeIPv4  = 1

	ipSize  = 20
	udpSize = 8
	ipUDP   = 17

	// firstTTL is what a packet leaves its first host with. Any less, and it has
	// been relayed.
	firstTTL = 64
	// probePort is where probes are addressed, inside the tenant's network.
	probePort = 4791
)

// probeSource is the sender of every probe, inside the tenant's network.
var probeSource = [4]byte{169, 254, 0, 1}

// A packet is the bytes of a datagram between hosts.
type packet []byte

// appendPacket adds to b the packet for a UDP datagram to a tenant's address.
func appendPacket(b []byte, tenant route.TenantID, dst netip.Addr, payload []byte) packet {
	b = append(b, gpeFlags, 0, 0, gpeIPv4)
	b = binary.BigEndian.AppendUint32(b, uint32(tenant)<<8)

	to := dst.As4()
	b = append(b, 0x45, 0)
	b = binary.BigEndian.AppendUint16(b, uint16(ipSize+udpSize+len(payload)))
	b = append(b, 0, 0, 0x40, 0, 0, ipUDP, 0, 0) // do not fragment; setTTL fills in the rest
	b = append(append(b, probeSource[:]...), to[:]...)

	b = binary.BigEndian.AppendUint16(b, probePort)
	b = binary.BigEndian.AppendUint16(b, probePort)
	b = binary.BigEndian.AppendUint16(b, uint16(udpSize+len(payload)))
	p := packet(append(append(b, 0, 0), payload...))
	p.setTTL(firstTTL)
	return p
}

// valid must hold for the other methods to be called.
func (p packet) valid() bool {
	if len(p) < gpeSize+ipSize || p[0] != gpeFlags || p[3] != gpeIPv4 {
		return false
	}
	ip := p[gpeSize:]
	size := int(ip[0]&15) * 4
	return ip[0]>>4 == 4 && size >= ipSize && size <= len(ip) &&
		int(binary.BigEndian.Uint16(ip[2:])) == len(ip) && checksum(ip[:size]) == 0 && p.ttl() > 0 && p.ttl() <= firstTTL
}

func (p packet) tenant() route.TenantID { return route.TenantID(binary.BigEndian.Uint32(p[4:]) >> 8) }
func (p packet) header() []byte         { return p[gpeSize : gpeSize+int(p[gpeSize]&15)*4] }
func (p packet) dst() netip.Addr        { return netip.AddrFrom4([4]byte(p[gpeSize+16:])) }
func (p packet) ttl() uint8             { return p[gpeSize+8] }

// hop counts the hosts that a packet had been through when it was received.
func (p packet) hop() uint8 { return firstTTL - p.ttl() + 1 }

func (p packet) setTTL(ttl uint8) {
	header := p.header()
	header[8], header[10], header[11] = ttl, 0, 0
	binary.BigEndian.PutUint16(header[10:], checksum(header))
}

// probe returns the payload, if the packet is addressed as probes are.
func (p packet) probe() []byte {
	udp := p[gpeSize+len(p.header()):]
	if p.header()[9] != ipUDP || len(udp) < udpSize || binary.BigEndian.Uint16(udp[2:]) != probePort {
		return nil
	}
	return udp[udpSize:]
}

// checksum is that of RFC 1071, for an even number of bytes.
func checksum(b []byte) uint16 {
	var sum uint32
	for ; len(b) > 0; b = b[2:] {
		sum += uint32(binary.BigEndian.Uint16(b))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}
