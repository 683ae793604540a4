package traffic

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

func TestDSCPIsCopiedToTheTunnel(t *testing.T) {
	w := newWorld(t, 3)
	client, web := w.twoVMs()
	w.start("blue/on-the-relay", "host-3")
	w.inbox(Name(web))
	s := w.sender(client)
	underlay, _ := w.packetSocket(lab.Router, "", unix.ETH_P_IP)
	guest, _ := w.packetSocket(Name(web), "eth0", unix.ETH_P_IP)
	// seen returns the outermost TOS byte of each packet with a tag that has come to a socket.
	seen := func(fd int, tag string) (tos []byte) {
		for buf := make([]byte, 256); ; {
			n, _, err := unix.Recvfrom(fd, buf, unix.MSG_DONTWAIT)
			if err != nil {
				return tos
			} else if bytes.Contains(buf[:n], []byte(tag)) {
				tos = append(tos, buf[1])
			}
		}
	}
	w.must(unix.SetsockoptInt(underlay, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20))
	check := func(hops int) {
		const expedited, assured41, ecnCapable = 46 << 2, 34 << 2, 2
		for _, tos := range []byte{0, expedited, assured41 | ecnCapable} {
			tag := s.send(packet{to: web.Address, tos: tos})
			time.Sleep(stragglers)
			outer, inner := seen(underlay, tag), seen(guest, tag)
			if !bytes.Equal(outer, slices.Repeat([]byte{tos}, hops)) || !bytes.Equal(inner, []byte{tos}) {
				t.Errorf("a packet with the TOS byte %#x had %x on its %d hops, and %x in the guest", tos, outer, hops, inner)
			}
		}
	}
	check(1)
	w.fault(lab.Kill, "hosts")
	w.misroute("host-1", web, "host-3")
	check(2)
}

// A rateLimit is lines for tc, in which PORT stands for a port. Each lets through 10 kB at once, and then 10 kB a second.
type rateLimit []string

var (
	limitReceiving = rateLimit{
		"qdisc add dev PORT root handle 1: htb default 1",
		"class add dev PORT parent 1: classid 1:1 htb rate 10kbps burst 10kb quantum 1500",
		"qdisc add dev PORT parent 1:1 pfifo limit 1",
	}
	// policeSending is how libvirt does it.
	policeSending = rateLimit{
		"qdisc add dev PORT ingress",
		"filter add dev PORT parent ffff: protocol all u32 match u32 0 0 police rate 10kbps burst 10kb mtu 64kb drop flowid :1",
	}
	// shapeSending needs a device named shaper, and works on a kernel that cannot police.
	shapeSending = rateLimit{
		"qdisc add dev shaper root tbf rate 10kbps burst 10kb limit 2kb",
		"qdisc add dev PORT ingress",
		"filter add dev PORT parent ffff: protocol all u32 match u32 0 0 action mirred egress redirect dev shaper",
	}
)

func (w *world) limit(vm api.VM, limit rateLimit) {
	w.Helper()
	for _, line := range limit {
		w.run(vm.Host, "tc %s", strings.ReplaceAll(line, "PORT", vm.Port))
	}
}

// burstLength is how many packets of 1 kB a burst has.
const burstLength = 200

// burster returns a function that sends a burst from one VM to another, and says how many of its packets arrived.
func (w *world) burster(from, to api.VM) func() int {
	s := &sender{w: w, vm: from, mac: gatewayMAC}
	s.fd, s.index = w.packetSocket(Name(from), "eth0", 0)
	inbox := w.capture(Name(to), "eth0")
	return func() int {
		tag := newTag()
		p := packet{from: from.Address, to: to.Address, icmp: []byte{echoReply, 7: 0}, payload: append([]byte(tag), make([]byte, 1000)...)}
		for range burstLength {
			s.frame(unix.ETH_P_IP, p.bytes())
		}
		time.Sleep(stragglers)
		return inbox.count(tag)
	}
}

// limited says that a burst met a rateLimit, and whole that it met none.
func limited(burst func() int) func() bool {
	return func() bool { n := burst(); return n > 0 && n < burstLength/4 }
}

func whole(burst func() int) func() bool {
	return func() bool { return burst() == burstLength }
}

func TestRateLimitsHoldInBothDirections(t *testing.T) {
	w := newWorld(t, 2)
	vm, near, far := w.startOnTap("blue/vm", "host-1", 1464).VM, w.start("blue/near", "host-1"), w.start("blue/far", "host-2")
	sent, received := []func() int{w.burster(vm, near), w.burster(vm, far)}, []func() int{w.burster(near, vm), w.burster(far, vm)}
	expect := func(when string, ofSent, ofReceived func(func() int) func() bool) {
		t.Helper()
		for i := range sent {
			w.within(convergence, when+", the right share of what the VM sent arrived", ofSent(sent[i]))
			w.within(convergence, when+", the right share of what was sent to the VM arrived", ofReceived(received[i]))
		}
	}
	expect("with no limit", whole, whole)
	w.run(vm.Host, "ip link add shaper up type ifb")
	w.limit(vm, shapeSending)
	expect("with a limit on sending", limited, whole)
	w.limit(vm, limitReceiving)
	w.restart(vm.Host)
	expect("with both limits, and a new agent", limited, limited)

	host, inbox, s := w.inbox(vm.Host), w.capture(Name(far), "eth0"), w.sender(vm)
	toHost := s.send(packet{to: w.ip(vm.Host)})
	w.reachNone(tags{"a spoofed packet from a port with a limit": s.send(packet{from: near.Address, to: far.Address})}, inbox)
	if host(toHost) {
		t.Error("a port with a limit reaches its host")
	}

	w.run(vm.Host, "tc qdisc del dev %s ingress", vm.Port)
	expect("with a limit on receiving", whole, limited)
	w.run(vm.Host, "tc qdisc del dev %s root", vm.Port)
	expect("with the limits gone", whole, whole)
}

func TestAFilterOnAPortComesAndGoesWithNoLoss(t *testing.T) {
	w := newWorld(t, 2)
	vm, far := w.startOnTap("blue/vm", "host-1", 1464).VM, w.start("blue/far", "host-2")
	w.run(vm.Host, "tc qdisc add dev %s ingress", vm.Port) // Linux itself stops a device for a moment to add or delete one
	steady := w.pinger(vm, far)
	for _, pause := range slices.Repeat([]time.Duration{0, 20 * time.Millisecond}, 20) {
		w.limit(vm, rateLimit{"filter add dev PORT parent ffff: protocol all u32 match u32 0 0 flowid :1"})
		time.Sleep(pause)
		w.run(vm.Host, "tc filter del dev %s ingress", vm.Port)
		time.Sleep(pause)
	}
	w.lostNothing(steady)
}
