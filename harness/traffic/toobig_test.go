package traffic

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// icmpErrors returns a function that gives the ICMP errors that have passed any device
// of a node or a VM since its last call: in either direction, in the tunnel or bare.
func (w *world) icmpErrors(where string) func() [][]byte {
	fd, _ := w.packetSocket(where, "", unix.ETH_P_ALL)
	w.must(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20))
	return func() (found [][]byte) {
		for buf := make([]byte, 2000); ; {
			n, _, err := unix.Recvfrom(fd, buf, unix.MSG_DONTWAIT)
			if err != nil {
				return found
			}
			p := buf[:n]
			if n > tunnelHeaders && p[9] == unix.IPPROTO_UDP && binary.BigEndian.Uint16(p[22:]) == tunnelPort {
				p = p[tunnelHeaders:]
			}
			if len(p) > 20 && p[0]>>4 == 4 && p[9] == unix.IPPROTO_ICMP && p[20] != echoRequest && p[20] != echoReply {
				found = append(found, slices.Clone(p))
			}
		}
	}
}

// sized pads a packet to a length.
func sized(p packet, length int) packet {
	p.payload = bytes.Repeat([]byte{'x'}, length-len(p.bytes()))
	return p
}

// This is promise D54: the one ICMP error that a VM can draw is "too big", about its own packet, and nobody else gets it.
func TestOnlyItsSenderIsToldThatAPacketIsTooBig(t *testing.T) {
	const fits = 1400 - tunnelHeaders
	w := newWorld(t, 2)
	// The tenants' addresses are also the underlay's, so an error that a host routed would have somewhere to go.
	cidr, address := netip.PrefixFrom(w.ip("host-1"), 12).Masked().String(), w.ip(stranger).String()
	w.tenant("over", cidr)
	w.tenant("twin", cidr)
	vm, near, far := w.startAt("over/vm", "host-1", address), w.start("over/near", "host-1"), w.start("over/far", "host-2")
	twin := w.startAt("twin/vm", "host-1", address)
	s, inbox := w.sender(vm), w.capture(Name(far), "eth0")
	w.inbox(Name(far)) // with no listener, it would answer with errors of its own
	w.run("host-1", "ip link set eth0 mtu 1400")

	answers := w.icmpErrors(Name(vm))
	// send returns the errors that the VM gets for a packet.
	send := func(p packet) [][]byte {
		s.frame(unix.ETH_P_IP, p.bytes())
		time.Sleep(stragglers)
		return slices.DeleteFunc(answers(), func(got []byte) bool { return bytes.Equal(got, p.bytes()) })
	}
	honest := packet{from: vm.Address, to: far.Address, fragment: dontFragment}
	w.within(convergence, "the host knew its new MTU", func() bool { return len(send(sized(honest, fits+1))) > 0 })
	others := map[string]func() [][]byte{lab.Router: w.icmpErrors(lab.Router), "host-2": w.icmpErrors("host-2")}
	for _, other := range []api.VM{near, far, twin} {
		others[Name(other)] = w.icmpErrors(Name(other))
	}

	inbox.sees("the largest packet that fits", s.send(sized(honest, fits-tagLength)))
	w.reachNone(tags{"a packet that is one byte too big": s.send(sized(honest, fits+1-tagLength))}, inbox)
	if n := len(answers()); n != 1 {
		t.Errorf("the largest packet that fits and the smallest that does not drew %d errors", n)
	}
	for what, p := range map[string]packet{
		"a packet":                       honest,
		"the first fragment of a packet": {from: vm.Address, to: far.Address, fragment: dontFragment | 0x2000},
		"a ping":                         {from: vm.Address, to: far.Address, fragment: dontFragment, icmp: []byte{echoRequest, 7: 0}},
	} {
		p = sized(p, 1464)
		if got := send(p); len(got) != 1 || !saysTooBig(got[0], p, fits) {
			t.Errorf("%s that is too big drew %x", what, got)
		}
	}
	for what, p := range map[string]packet{
		"from a neighbour's address": {from: near.Address, to: far.Address},
		"from a host's address":      {from: w.ip("host-2"), to: far.Address},
		"for an address of nobody's": {from: vm.Address, to: netip.MustParseAddr("192.0.2.1")},
		"for the gateway":            {from: vm.Address, to: gateway},
		"for the sender":             {from: vm.Address, to: vm.Address},
		"that expires":               {from: vm.Address, to: far.Address, ttl: 1},
		"with an option":             {from: vm.Address, to: far.Address, options: []byte{7, 3, 1, 0}},
	} {
		if got := slices.Concat(send(p), send(sized(p, 1464))); len(got) > 0 {
			t.Errorf("a packet %s drew %x", what, got)
		}
	}
	for what, p := range map[string]packet{
		"a later fragment that is too big":       sized(packet{from: vm.Address, to: far.Address, fragment: dontFragment | 200}, 1464),
		"an ICMP error that is too big":          sized(packet{from: vm.Address, to: far.Address, fragment: dontFragment, icmp: []byte{3, 3, 7: 0}}, 1464),
		"a packet that may be fragmented":        sized(packet{from: vm.Address, to: far.Address}, 1464),
		"a packet that expires on the next host": {from: vm.Address, to: far.Address, ttl: 2},
	} {
		if got := send(p); len(got) > 0 {
			t.Errorf("%s drew %x", what, got)
		}
	}
	for name, seen := range others {
		if got := seen(); len(got) > 0 {
			t.Errorf("%s saw %d ICMP errors, the first %x", name, len(got), got[0])
		}
	}
}

// saysTooBig reports whether an answer is "fragmentation needed" about a packet, as RFC 1191 has it, for that packet's sender.
func saysTooBig(answer []byte, about packet, mtu uint16) bool {
	if len(answer) < 20+icmpHeader+28 {
		return false
	}
	header, icmp, quoted, sent := answer[:20], answer[20:], answer[20+icmpHeader:], about.bytes()
	return checksum(header) == 0 && bytes.Equal(header[16:], about.from.AsSlice()) &&
		checksum(icmp) == 0 && icmp[0] == 3 && icmp[1] == 4 && binary.BigEndian.Uint16(icmp[6:]) == mtu &&
		bytes.Equal(quoted[:8], sent[:8]) && bytes.Equal(quoted[12:28], sent[12:28]) // all but the TTL and its checksum
}
