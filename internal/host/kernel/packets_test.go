package kernel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

var network = binary.BigEndian

// secret is in every packet that a test makes, and so in every ICMP error that quotes one.
var secret = []byte("a tenant's secret")

// packet is a UDP datagram with no checksum, and whatever is odd about it.
type packet struct {
	from, to         netip.Addr
	fromPort, toPort uint16 // 9 unless set
	ttl              byte   // 64 unless set
	tos              byte
	id               uint16 // 1 unless set
	fragment         uint16 // flags and offset
	options          []byte
	payload          []byte // the secret unless set
}

const dontFragment, moreFragments = 0x4000, 0x2000

func (p packet) bytes() []byte {
	if p.payload == nil {
		p.payload = secret
	}
	b := []byte{0x45 + byte(len(p.options)/4), p.tos}
	b = network.AppendUint16(b, uint16(28+len(p.options)+len(p.payload)))
	b = network.AppendUint16(network.AppendUint16(b, cmp.Or(p.id, 1)), p.fragment)
	b = slices.Concat(b, []byte{cmp.Or(p.ttl, 64), unix.IPPROTO_UDP, 0, 0}, p.from.AsSlice(), p.to.AsSlice(), p.options)
	network.PutUint16(b[10:], checksum(b))
	return slices.Concat(b, port(cmp.Or(p.fromPort, 9)), port(cmp.Or(p.toPort, 9)), port(uint16(8+len(p.payload))), port(0), p.payload)
}

func checksum(b []byte) uint16 {
	sum := 0
	for word := range slices.Chunk(b, 2) {
		sum += int(network.Uint16(word))
	}
	return ^uint16(sum % 0xffff)
}

// tunnelled wraps p as a host would.
func (p packet) tunnelled(tenant route.TenantID) []byte {
	return append(network.AppendUint32([]byte{0x0c, 0, 0, 1}, uint32(tenant)<<8), p.bytes()...)
}

func padded(size int) []byte { return append(slices.Clone(secret), make([]byte, size-len(secret))...) }

// wiretap sends frames on a device, and hears those that arrive there.
type wiretap struct {
	machine
	fd, index int
}

func (m machine) tap(device string) wiretap {
	w := wiretap{machine: m}
	must(m.t, m.Do(func() error {
		d, err := net.InterfaceByName(device)
		if err != nil {
			return err
		}
		if w.fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		w.index = d.Index
		return unix.Bind(w.fd, &unix.SockaddrLinklayer{Ifindex: d.Index, Protocol: native.Uint16(port(unix.ETH_P_ALL))})
	}))
	m.t.Cleanup(func() { unix.Close(w.fd) })
	return w
}

func (w wiretap) send(mac net.HardwareAddr, protocol uint16, b []byte) {
	to := &unix.SockaddrLinklayer{Ifindex: w.index, Protocol: native.Uint16(port(protocol)), Halen: 6}
	copy(to.Addr[:], mac)
	must(w.t, unix.Sendto(w.fd, b, 0, to))
}

func (v *vm) send(p packet) { v.tap("eth0").send(GatewayMAC, unix.ETH_P_IP, p.bytes()) }

// heard returns what has arrived of one protocol, or of all. A packet crosses all namespaces
// within the call that sends it, unless the machine is busy: hence the pause.
func (w wiretap) heard(protocol uint16) (packets [][]byte) {
	time.Sleep(30 * time.Millisecond)
	for b := make([]byte, 1<<16); ; {
		n, from, err := unix.Recvfrom(w.fd, b, 0)
		if err != nil {
			return packets
		}
		link := from.(*unix.SockaddrLinklayer)
		if link.Pkttype != unix.PACKET_OUTGOING && (protocol == unix.ETH_P_ALL || link.Protocol == native.Uint16(port(protocol))) {
			packets = append(packets, slices.Clone(b[:n]))
		}
	}
}

func (w wiretap) secrets() [][]byte {
	return slices.DeleteFunc(w.heard(unix.ETH_P_ALL), func(b []byte) bool { return !bytes.Contains(b, secret) })
}

// expect fails unless just so many packets with the secret have arrived since it was last called.
func (w wiretap) expect(want int, where string) [][]byte {
	w.t.Helper()
	got := w.secrets()
	for deadline := time.Now().Add(5 * time.Second); len(got) < want && time.Now().Before(deadline); {
		got = append(got, w.secrets()...)
	}
	if len(got) != want {
		w.t.Fatalf("%s got %d packets, not %d: %.64x", where, len(got), want, got)
	}
	return got
}

// listen opens a UDP port on all of a machine's addresses, of both families.
// What it sends passes for the agent's and the tunnel's, so that the filter's other lines have to stop it.
func (m machine) listen(port int) *net.UDPConn {
	conn := m.ordinarySocket(port)
	must(m.t, cmp.Or(setOption(conn, unix.SOL_SOCKET, unix.SO_PRIORITY, forward.TrustedPriority), setOption(conn, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1)))
	return conn
}

func (m machine) ordinarySocket(port int) (conn *net.UDPConn) {
	must(m.t, m.Do(func() (err error) { conn, err = net.ListenUDP("udp", &net.UDPAddr{Port: port}); return err }))
	m.t.Cleanup(func() { conn.Close() })
	return conn
}

func setOption(conn *net.UDPConn, level, option, value int) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, option, value) })
	return cmp.Or(closed, err)
}

func receives(conn *net.UDPConn, within time.Duration) bool {
	conn.SetReadDeadline(time.Now().Add(within))
	_, err := conn.Read(make([]byte, 1))
	return err == nil
}

// reaches sends one datagram through the VM's own stack, which must first find its gateway.
func (v *vm) reaches(other *vm) bool {
	from, to := v.listen(0), other.listen(0)
	_, err := from.WriteToUDPAddrPort(secret, netip.AddrPortFrom(other.Addr, to.LocalAddr().(*net.UDPAddr).AddrPort().Port()))
	return err == nil && receives(to, 5*time.Second)
}

func arpRequest(mac net.HardwareAddr, from, target netip.Addr) []byte {
	return slices.Concat([]byte{0, 1, 8, 0, 6, 4, 0, 1}, mac, from.AsSlice(), make([]byte, 6), target.AsSlice())
}
