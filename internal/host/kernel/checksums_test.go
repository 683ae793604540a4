package kernel

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// upTo sends a packet that is marked as the last, and returns the secrets that arrive before it.
func (w wiretap) upTo(from virtioVM, last message) (before [][]byte) {
	w.t.Helper()
	mark := []byte("that was the last")
	must(w.t, from.send(offload{}, last.whole(slices.Concat(secret, mark))))
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		before = append(before, w.secrets()...)
		if i := slices.IndexFunc(before, func(b []byte) bool { return bytes.Contains(b, mark) }); i >= 0 {
			return slices.Delete(before, i, i+1)
		}
	}
	w.t.Fatal("an honest packet did not arrive")
	return nil
}

// try sends a frame that the kernel itself may refuse.
func (v virtioVM) try(t *testing.T, o offload, ip []byte) {
	t.Helper()
	if err := v.send(o, ip); !errors.Is(err, unix.EINVAL) {
		must(t, err)
	}
}

// Bug 890. A guest says where its host is to write a checksum, which is written after the program has run.
func TestAChecksumThatIsLeftToTheHostCannotChangeAPort(t *testing.T) {
	t.Parallel()
	const transportAt, destinationPort = 20, 2
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {allow(route.Out, policy.UDP, 53)}, 2: {allow(route.In, policy.UDP, 53)}}
	h := s.hosts[0]
	open, guarded, near := s.add(1), s.add(1, 2), s.add(0, 2)
	h.leaveNoChecksumToTheDevice(near.Port.Name())
	guarded.host.leaveNoChecksumToTheDevice(guarded.Port.Name())
	inGroup, inNone := h.startVirtioIn(1, "10.0.0.8"), h.startVirtio(blue, "10.0.0.9")

	attack := func(what string, guest virtioVM, to *member) {
		b := packet{from: guest.Addr, to: to.Addr, toPort: 53, payload: padded(20)}.bytes()
		network.PutUint16(b[len(b)-2:], checksum(slices.Concat(b[transportAt:], port(22)))) // the checksum comes out as 22
		for _, at := range []uint16{destinationPort, 6} {
			must(t, guest.send(offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: 14 + transportAt, checksumAt: at}, b))
		}
		var ports []uint16
		for _, heard := range to.wire.upTo(guest, message{from: guest.at(4, 9), to: to.at(4, 53), protocol: policy.UDP}) {
			ports = append(ports, network.Uint16(heard[transportAt+destinationPort:]))
		}
		if !slices.Equal(ports, []uint16{53}) {
			t.Errorf("%s let the ports %v through", what, ports)
		}
	}
	attack("a rule in on the same host", inNone, near)
	attack("a rule in beyond an underlay that leaves checksums unwritten", inNone, guarded)
	h.leaveNoChecksumToTheDevice("eth0")
	attack("a rule in beyond a cable", inNone, guarded)
	attack("a rule out", inGroup, open)
}

// Bugs 620 and 890. Whatever a guest names, the bytes that were checked arrive as they were, and an honest checksum passes.
func TestAChecksumThatIsLeftToTheHostChangesNothingThatWasChecked(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules[1] = []route.Rule{{Direction: route.Out}}
	to := s.add(1)
	s.hosts[0].leaveNoChecksumToTheDevice("eth0")
	inGroup, inNone := s.hosts[0].startVirtioIn(1, "10.0.0.8"), s.hosts[0].startVirtio(blue, "10.0.0.9")

	for _, family := range []int{4, 6} {
		from, at := inGroup.at(family, 9), to.at(family, 9)
		icmp, ipSize := icmpOf(at.Addr()), map[int]int{4: 20, 6: 40}[family]
		for name, c := range map[string]struct {
			message
			own, read int // from the transport's header: where its checksum is, and how much of it rules and flows go by
		}{
			"TCP":      {message{protocol: policy.TCP}, 16, 14},
			"UDP":      {message{protocol: policy.UDP}, 6, 4},
			"SCTP":     {message{protocol: policy.SCTP}, 8, 13},
			"GRE":      {message{protocol: unix.IPPROTO_GRE}, 4, 0},
			"a ping":   {message{protocol: icmp, opens: true}, 2, 6},
			"an error": {message{protocol: icmp, quotes: &message{from: at, to: from, protocol: policy.UDP}}, 2, 8 + ipSize + 4},
		} {
			c.from, c.to = from, at
			if family == 6 {
				c.extensions = []uint8{unix.IPPROTO_DSTOPTS}
			}
			transport := ipSize + 8*len(c.extensions)
			sent := c.whole(slices.Concat(make([]byte, 8), secret))
			for place := range uint16(14 + transport + c.read) {
				for _, start := range slices.Compact([]uint16{place, min(place, uint16(14+transport))}) {
					inGroup.try(t, offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: start, checksumAt: place - start}, sent)
				}
			}
			must(t, inGroup.send(offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: uint16(14 + transport), checksumAt: uint16(c.own)}, sent))
			heard := to.wire.upTo(inGroup, message{from: from, to: at, protocol: policy.UDP})
			if len(heard) == 0 {
				t.Errorf("%s in IPv%d: the honest checksum did not pass", name, family)
			}
			for _, b := range heard {
				copy(b[transport+c.own:], sent[transport+c.own:][:2])
				if !bytes.Equal(b[12:transport+c.read], sent[12:transport+c.read]) {
					t.Errorf("%s in IPv%d was sent as\n%x, and arrived as\n%x", name, family, sent, b)
				}
			}
		}
	}

	// IPv4's own checksum does not tell 0x0000 from 0xffff, so it would let 10.0.0.9 become 10.255.255.9.
	for place := range uint16(14 + 20) {
		b := packet{from: inNone.Addr, to: to.Addr, payload: padded(40)}.bytes()
		if place >= 14 {
			covered := slices.Concat(b[place-14:], make([]byte, place%2))
			network.PutUint16(b[len(b)-2-int(place%2):], checksum(covered)) // the checksum comes out as 0xffff
		}
		inNone.try(t, offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: place}, b)
	}
	if heard := to.wire.upTo(inNone, message{from: inNone.at(4, 9), to: to.at(4, 9), protocol: policy.UDP}); len(heard) > 0 {
		t.Errorf("with a checksum ahead of the transport's header, there arrived %x", heard)
	}
}

// Bug 890. The program leaves it to Linux to refuse these.
func TestAChecksumOfSegmentsCannotChangeAPort(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules[1] = []route.Rule{{Direction: route.Out}}
	to := s.add(1)
	to.host.leaveNoChecksumToTheDevice(to.Port.Name())
	guest := s.hosts[0].startVirtioIn(1, "10.0.0.8")
	for _, cable := range []bool{false, true} {
		if cable {
			s.hosts[0].leaveNoChecksumToTheDevice("eth0")
		}
		for kind, protocol := range map[uint8]uint8{unix.VIRTIO_NET_HDR_GSO_TCPV4: policy.TCP, unix.VIRTIO_NET_HDR_GSO_UDP_L4: policy.UDP} {
			m := message{from: guest.at(4, 9), to: to.at(4, 9), protocol: protocol}
			sent := m.whole(bytes.Repeat(padded(40), 3))
			own := map[uint8]uint16{policy.TCP: 16, policy.UDP: 6}[protocol]
			for start := uint16(14); start <= 14+20; start += 2 {
				for _, at := range []uint16{0, 2, own} {
					guest.try(t, offload{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, kind, 0, 40, start, at}, sent)
				}
			}
			heard := to.wire.upTo(guest, m)
			if len(heard) == 0 || slices.ContainsFunc(heard, func(b []byte) bool { return !bytes.Equal(b[12:24], sent[12:24]) }) {
				t.Errorf("of %.24x, there arrived %.24x", sent, heard)
			}
		}
	}
}

// Bug 1101. An underlay of veths passes a checksum on unwritten, and the receiving host then sees it as late.
func TestHonestLateChecksumsPassAnUnderlayThatDoesNotWriteThem(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules[1] = []route.Rule{{Direction: route.In}, {Direction: route.Out}}
	to := s.add(1, 1)
	for _, guest := range []virtioVM{s.hosts[0].startVirtioIn(1, "10.0.0.8"), s.hosts[0].startVirtio(blue, "10.0.0.9")} {
		for protocol, own := range map[uint8]uint16{policy.TCP: 16, policy.UDP: 6, policy.SCTP: 8, policy.ICMPv6: 2} {
			m := message{from: guest.at(6, 9), to: to.at(6, 9), protocol: protocol, extensions: []uint8{unix.IPPROTO_DSTOPTS}}
			must(t, guest.send(offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: 14 + 40 + 8, checksumAt: own}, m.whole(secret)))
			to.wire.expect(1, fmt.Sprintf("of protocol %d from %v, the receiver", protocol, guest.Addr))
		}
	}
}
