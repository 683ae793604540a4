package dataplane

import (
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// Pings and pongs between hosts travel in the tunnel as probes do, so that they meet the
// same firewalls as the VMs' packets. They have the tenant id zero, which no tenant has.
// The payload is a frame of package wire, and its signature with the probe key.
const pingTenant = 0

func pingPacket(m wire.Message, signer *probe.Signer) packet {
	frame := wire.Encode(m)
	return appendPacket(nil, pingTenant, netip.AddrFrom4(probeSource), append(frame, signer.Tag(frame)...))
}

// takePing hands a ping or a pong to the router. It returns the packet
// to send back, which may be nil, and whether the packet was well formed.
func takePing(p packet, router Router, signer *probe.Signer) (reply packet, ok bool) {
	payload := p.probe()
	if len(payload) < wire.HeaderSize+probe.TagSize || !signer.Signed(payload) {
		return nil, false
	}
	frame := payload[:len(payload)-probe.TagSize]
	if !wire.Holds[*wire.Ping](frame) && !wire.Holds[*wire.Pong](frame) {
		return nil, false
	}
	m, err := new(wire.Decoder).Decode(frame)
	if err != nil {
		return nil, false
	}
	pong := router.TakePing(m)
	if pong == nil {
		return nil, true
	}
	return pingPacket(pong, signer), true
}
