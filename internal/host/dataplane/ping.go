package dataplane

import (
	"encoding/binary"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// Pings and pongs between hosts travel in the tunnel as probes do, so that they meet the
// same firewalls as the VMs' packets. They have the tenant id zero, which no tenant has.
// The payload is a frame of package wire, and its signature with the probe key.
const pingTenant = 0

// largePing is the size of a guest's packet that fills an underlay of 1,500 bytes. A host may take larger ones that no guest sends.
const largePing = 1464

// paddedTo returns a ping whose IP packet has a size, unless it is larger. The padding lies beyond its UDP datagram.
func (p packet) paddedTo(size int) packet {
	p = append(p, make([]byte, max(0, gpeSize+size-len(p)))...)
	binary.BigEndian.PutUint16(p.header()[2:], uint16(len(p)-gpeSize))
	p.mendChecksum()
	return p
}

// unpadded is probe, for a packet that may have been padded so.
func (p packet) unpadded() []byte {
	payload := p.probe()
	if payload == nil {
		return nil
	}
	length := int(binary.BigEndian.Uint16(p[gpeSize+len(p.header())+4:])) - udpSize
	return payload[:max(0, min(length, len(payload)))]
}

// pingPackets encodes messages at the cluster's level. No handshake tells what the other host can read.
func pingPackets(cluster level.Level, signer *probe.Signer, messages ...wire.Message) (packets []packet) {
	for _, m := range messages {
		if frame := wire.EncodeAt(m, cluster); frame != nil {
			packets = append(packets, appendPacket(nil, pingTenant, innerDestination(m), append(frame, signer.Tag(frame)...)))
		}
	}
	return packets
}

// innerDestination tells the other host's kernel whether to echo a message.
func innerDestination(m wire.Message) netip.Addr {
	if _, isPing := m.(*wire.Ping); isPing {
		return kernel.Echo
	}
	return netip.AddrFrom4(probeSource)
}

// takePing hands a ping, a pong or an answer to a pong to the router. It returns
// the packets to send back, and whether the packet was well formed.
func takePing(p packet, from netip.AddrPort, router Router, signer *probe.Signer) (replies []packet, ok bool) {
	payload := p.unpadded()
	if len(payload) < wire.HeaderSize+probe.TagSize || !signer.Signed(payload) {
		return nil, false
	}
	frame := payload[:len(payload)-probe.TagSize]
	if !betweenHosts(frame) {
		return nil, false
	}
	m, err := new(wire.Decoder).Decode(frame)
	if err != nil {
		return nil, false
	}
	return pingPackets(router.Level(), signer, router.TakePing(m, from)...), true
}

func betweenHosts(frame []byte) bool {
	return wire.Holds[*wire.Ping](frame) || wire.Holds[*wire.Pong](frame) || wire.Holds[*wire.SignedAssign](frame) || wire.Holds[*wire.SignedHost](frame) ||
		wire.Holds[*wire.Introduction](frame) || wire.Holds[*wire.Credential](frame) || wire.Holds[*wire.HostsUp](frame) ||
		wire.Holds[*wire.HostedPrefixes](frame) || wire.Holds[*wire.PodPart](frame) || wire.Holds[*wire.SignedGroups](frame)
}
