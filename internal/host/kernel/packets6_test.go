package kernel

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// cidr6 is that of every tenant here. It has the bytes by which the filter knows a probe.
var cidr6 = route.IPv6Of(ip("fd00:1:a9fe:1::"))

var linkLocal, allRouters = ip("fe80::7"), ip("ff02::2")

func (v *vm) addr6() netip.Addr { return cidr6.Addr(v.Addr) }

func (s *site) giveIPv6(tenant route.TenantID, dns ...netip.Addr) {
	for _, h := range s.hosts {
		h.apply(mirror.Step{Op: mirror.SetIPv6, Tenant: tenant, IPv6: &mirror.IPv6{Network: cidr6, DNS: dns}})
	}
}

// newAmbush6 has guests whose own stacks say nothing in IPv6.
func newAmbush6(t *testing.T) *ambush {
	m := newAmbush(t)
	for _, v := range []*vm{m.hostile, m.victim} {
		v.sh("echo 1 >/proc/sys/net/ipv6/conf/eth0/disable_ipv6")
	}
	m.victim.listen(9) // or it would answer IPv4 with an error
	m.giveIPv6(blue)
	m.giveIPv6(red)
	return m
}

// useIPv6 has a guest's own stack take its address. The guest ignores advertisements, which would change its MTU at some later time.
func (v *vm) useIPv6() {
	v.sh("cd /proc/sys/net/ipv6/conf/eth0; echo 0 >accept_ra; echo 0 >disable_ipv6")
	v.sh("ip addr add %v dev eth0 nodad; ip -6 route add default via %v dev eth0 metric 1", v.addr6(), forward.Gateway6)
	v.sh("until ip -6 route show table local %v | grep -q .; do sleep 0.01; done", v.addr6()) // Linux adds it in the background
}

// packet6 is a UDP datagram with no checksum, unless it has an ICMP message.
type packet6 struct {
	from, to         netip.Addr
	fromPort, toPort uint16 // 9 unless set
	hops             byte   // 64 unless set
	class            byte
	extensions       []extension
	icmp             []byte // whose checksum is filled in
	payload          []byte // the secret unless set
}

// An extension is a header's type, and its bytes after the first.
type extension struct {
	kind byte
	rest []byte
}

func options(kind byte, size int) extension {
	return extension{kind, append([]byte{byte(size/8 - 1)}, make([]byte, size-2)...)}
}

func fragmentAt(offsetAndMore uint16) extension {
	return extension{unix.IPPROTO_FRAGMENT, slices.Concat([]byte{0}, port(offsetAndMore), []byte{0, 0, 0, 1})}
}

func (p packet6) bytes() []byte {
	if p.payload == nil {
		p.payload = secret
	}
	next := byte(unix.IPPROTO_UDP)
	b := slices.Concat(port(cmp.Or(p.fromPort, 9)), port(cmp.Or(p.toPort, 9)), port(uint16(8+len(p.payload))), port(0), p.payload)
	if p.icmp != nil {
		next, b = unix.IPPROTO_ICMPV6, slices.Clone(p.icmp)
		network.PutUint16(b[2:], checksum6(slices.Concat(p.from.AsSlice(), p.to.AsSlice()), next, b))
	}
	for _, e := range slices.Backward(p.extensions) {
		b = slices.Concat([]byte{next}, e.rest, b)
		next = e.kind
	}
	return slices.Concat([]byte{0x60 | p.class>>4, p.class << 4, 0, 0}, port(uint16(len(b))), []byte{next, cmp.Or(p.hops, 64)}, p.from.AsSlice(), p.to.AsSlice(), b)
}

func checksum6(addresses []byte, protocol byte, payload []byte) uint16 {
	return checksum(slices.Concat(addresses, port(uint16(len(payload))), port(uint16(protocol)), payload, make([]byte, len(payload)%2)))
}

func hasRightChecksum(packet []byte) bool {
	return checksum6(packet[8:40], packet[6], packet[40:]) == 0xffff
}

// nextHop returns the MAC that a guest sends a packet to.
func (p packet6) nextHop() net.HardwareAddr {
	if p.to.IsMulticast() {
		return append(net.HardwareAddr{0x33, 0x33}, p.to.AsSlice()[12:]...)
	}
	return GatewayMAC
}

func (w wiretap) send6(p packet6) { w.send(p.nextHop(), unix.ETH_P_IPV6, p.bytes()) }

// answers6 sends a packet, and returns just so many that come back, each with a right checksum.
func (w wiretap) answers6(p packet6, want int) [][]byte {
	w.t.Helper()
	w.send6(p)
	got := w.heard(unix.ETH_P_IPV6)
	for deadline := time.Now().Add(5 * time.Second); len(got) < want && time.Now().Before(deadline); {
		got = append(got, w.heard(unix.ETH_P_IPV6)...)
	}
	if len(got) != want || slices.ContainsFunc(got, func(b []byte) bool { return !hasRightChecksum(b) }) {
		w.t.Fatalf("want %d answers with right checksums to %x, and got %x", want, p.bytes(), got)
	}
	return got
}

// lateUDPChecksum leaves the checksum of a packet6 to the host.
var lateUDPChecksum = offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: 14 + 40, checksumAt: 6}

// receive6 returns the next IPv6 packet from the gateway. The tap takes no offload, so the host has written any checksum that was left to it.
func (v virtioVM) receive6(t *testing.T) []byte { return v.receive(t, unix.ETH_P_IPV6) }

func (v virtioVM) receive(t *testing.T, etherType uint16) []byte {
	t.Helper()
	const virtio, ethernet = 10, 14
	for b := make([]byte, 2000); ; {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(v.tap.Fd()), Events: unix.POLLIN}}, 5000); err == unix.EINTR {
			continue
		} else if n != 1 {
			t.Fatalf("the guest got nothing: %v", err)
		}
		n, err := v.tap.Read(b)
		must(t, err)
		if frame := b[virtio:n]; slices.Equal(frame[6:ethernet], slices.Concat(GatewayMAC, port(etherType))) {
			return frame[ethernet:]
		}
	}
}
