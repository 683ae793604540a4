package traffic

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// A fate is what a host does with a packet. Those that are not constants read "port NAME",
// and "tenant ID to ADDRESS" for a packet that leaves in the tunnel.
const (
	Drop   = "drop"
	Unseen = "unseen" // the packet did not come to the host, as its sender has no port there
)

// Tunnelled is the fate of a tenant's packet that is sent to the host at an address.
func Tunnelled(tenant uint32, host string) string {
	return fmt.Sprintf("tenant %d to %s", tenant, host)
}

// A Tracer finds out what a host does with one VM's packets. It sends them from the VM, and
// captures on every device of the host. They are echo replies, which no guest answers.
type Tracer struct {
	// Wait is how long a packet may take before it counts as dropped. The kernel nearly
	// always forwards within the sender's system call, so a caller that polls can set zero.
	Wait time.Duration

	lab        *lab.Lab
	tenant     uint32
	vm         api.VM
	guest, nic int // a packet socket in the VM, and the index of its device
	capture    int // a packet socket on all devices of the host
	underlay   int // a raw socket in the router
}

// Fates sends a packet from a VM to each address, with a Tracer of its own.
func Fates(ctx context.Context, l *lab.Lab, tenant uint32, from api.VM, addrs ...netip.Addr) (map[netip.Addr]string, error) {
	t, err := NewTracer(ctx, l, tenant, from)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	return t.Fates(addrs...)
}

// NewTracer opens a Tracer's sockets, for a VM of the tenant that has an id.
func NewTracer(ctx context.Context, l *lab.Lab, tenant uint32, vm api.VM) (*Tracer, error) {
	t := &Tracer{Wait: 20 * time.Millisecond, lab: l, tenant: tenant, vm: vm}
	var err1, err2 error
	t.guest, t.nic, err1 = packetSocket(ctx, l, Name(vm), "eth0", 0)
	t.capture, _, err2 = packetSocket(ctx, l, vm.Host, "", unix.ETH_P_ALL)
	err3 := l.Inside(ctx, lab.Router, func() (err error) {
		t.underlay, err = unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		return err
	})
	err := errors.Join(err1, err2, err3)
	if err == nil {
		err = unix.SetsockoptInt(t.capture, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20)
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// Close does not wait for the kernel, which takes tens of milliseconds over a packet socket.
func (t *Tracer) Close() {
	for _, fd := range []int{t.guest, t.capture, t.underlay} {
		if fd > 0 {
			go unix.Close(fd)
		}
	}
}

// Fates sends a packet to each address. The VM's own address stands for both directions of its
// port: the gateway must answer its ARP, and then a packet from another host is followed.
func (t *Tracer) Fates(addrs ...netip.Addr) (map[netip.Addr]string, error) {
	fates := map[netip.Addr]string{}
	others := slices.DeleteFunc(slices.Clone(addrs), func(addr netip.Addr) bool { return addr == t.vm.Address })
	for batch := range slices.Chunk(others, 512) {
		found, err := t.follow(batch, t.sendFromGuest)
		if err != nil {
			return nil, err
		}
		maps.Copy(fates, found)
	}
	var err error
	if len(others) < len(addrs) {
		fates[t.vm.Address], err = t.ownFate()
	}
	return fates, err
}

func (t *Tracer) ownFate() (string, error) {
	answered, err := t.gatewayAnswers()
	if err != nil || !answered {
		return Drop, err
	}
	if len(t.lab.Hosts()) == 1 {
		return "port " + t.vm.Port, nil
	}
	found, err := t.follow([]netip.Addr{t.vm.Address}, t.sendFromOtherHost)
	return found[t.vm.Address], err
}

func (t *Tracer) gatewayAnswers() (answered bool, err error) {
	mac, err := net.ParseMAC(t.vm.MAC)
	if err != nil {
		return false, err
	}
	ask := func() error {
		return sendFrame(t.guest, t.nic, gatewayMAC, unix.ETH_P_ARP, arp(arpRequest, mac, t.vm.Address))
	}
	err = t.watch(ask, func(s sighting) bool {
		answered = s.leaving && s.device == t.vm.Port && s.protocol == unix.ETH_P_ARP && s.data[7] == arpReply
		return answered
	})
	return answered, err
}

func (t *Tracer) sendFromGuest(p packet) error {
	p.from = t.vm.Address
	return sendFrame(t.guest, t.nic, gatewayMAC, unix.ETH_P_IP, p.bytes())
}

// sendFromOtherHost sends as one that relays, since the source of such a packet need not be a VM of that host.
func (t *Tracer) sendFromOtherHost(p packet) error {
	hosts := t.lab.Hosts()
	other := hosts[slices.IndexFunc(hosts, func(host *lab.Node) bool { return host.Name != t.vm.Host })]
	to := netip.MustParseAddr(t.lab.Node(t.vm.Host).IP)
	p.from = p.to.Next()
	outer := packet{from: netip.MustParseAddr(other.IP), fromPort: relayPort, to: to, port: tunnelPort, payload: tunnelled(t.tenant, p)}
	return unix.Sendto(t.underlay, outer.bytes(), 0, &unix.SockaddrInet4{Addr: to.As4()})
}

// follow sends one packet to each address, and sees by which device it leaves the host.
func (t *Tracer) follow(addrs []netip.Addr, send func(packet) error) (map[netip.Addr]string, error) {
	nonce := []byte(rand.Text())
	length := 20 + icmpHeader + len(nonce) + 4
	fates, left := map[netip.Addr]string{}, map[netip.Addr]bool{}
	sendAll := func() (err error) {
		for _, addr := range addrs {
			fates[addr] = Unseen
			err = errors.Join(err, send(packet{to: addr, icmp: []byte{echoReply, icmpHeader - 1: 0}, payload: slices.Concat(nonce, addr.AsSlice())}))
		}
		return err
	}
	err := t.watch(sendAll, func(s sighting) bool {
		_, rest, _ := bytes.Cut(s.data, nonce)
		addr, ours := netip.AddrFromSlice(rest)
		switch {
		case !ours || s.device == "perch0":
		case s.leaving:
			fates[addr] = s.fate(length)
			left[addr] = true
		case !left[addr]:
			fates[addr] = Drop
		}
		return len(left) == len(fates)
	})
	return fates, err
}

// A sighting is a packet on one of the host's devices.
type sighting struct {
	device   string
	leaving  bool
	protocol uint16
	data     []byte
}

// fate is that of a packet that leaves, and that had a length when its VM sent it.
func (s sighting) fate(length int) string {
	switch {
	case strings.HasPrefix(s.device, "perch-") && len(s.data) == length:
		return "port " + s.device
	case len(s.data) == tunnelHeaders+length && s.data[9] == unix.IPPROTO_UDP && binary.BigEndian.Uint16(s.data[22:]) == tunnelPort:
		return Tunnelled(binary.BigEndian.Uint32(s.data[32:])>>8, netip.AddrFrom4([4]byte(s.data[16:])).String())
	}
	return fmt.Sprintf("astray, by %s as %x", s.device, s.data)
}

// watch calls send, and then passes what the host's devices carry to see, until that reports true or the Wait is over.
func (t *Tracer) watch(send func() error, see func(sighting) bool) error {
	if _, err := t.drain(func(sighting) bool { return false }); err != nil {
		return err
	}
	_ = t.missed() // reading the count resets it, and nothing of ours has been sent yet
	if err := send(); err != nil {
		return err
	}
	for deadline := time.Now().Add(t.Wait); ; time.Sleep(time.Millisecond) {
		over := !time.Now().Before(deadline)
		done, err := t.drain(see)
		if done || over || err != nil {
			return errors.Join(err, t.missed())
		}
	}
}

func (t *Tracer) drain(see func(sighting) bool) (done bool, err error) {
	buf := make([]byte, 256)
	for !done {
		n, from, err := unix.Recvfrom(t.capture, buf, unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		link := from.(*unix.SockaddrLinklayer)
		done = see(sighting{t.deviceName(link.Ifindex), link.Pkttype == unix.PACKET_OUTGOING, networkOrder(link.Protocol), buf[:n]})
	}
	return true, nil
}

// deviceName returns "" for a device that has gone.
func (t *Tracer) deviceName(index int) string {
	var request unix.Ifreq
	request.SetUint32(uint32(index))
	if unix.IoctlIfreq(t.capture, unix.SIOCGIFNAME, &request) != nil {
		return ""
	}
	return request.Name()
}

func (t *Tracer) missed() error {
	stats, err := unix.GetsockoptTpacketStats(t.capture, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err == nil && stats.Drops > 0 {
		return fmt.Errorf("the capture on %s missed %d packets, and so proves nothing", t.vm.Host, stats.Drops)
	}
	return err
}
