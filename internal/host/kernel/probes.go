package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
)

// A probe is a tunnelled packet like any other, whose inner source is the gateway's
// address. No VM can send from that address. The filter never lets a probe reach a
// VM: it hands it to the agent instead, through this group of nfnetlink_log.
const probeGroup = ours

// Echo is the inner destination of a ping. A filter that knows the sender returns it as it is, with or without an agent.
var Echo = netip.AddrFrom4([4]byte{169, 254, 0, 2})

// From linux/netfilter/nfnetlink_log.h.
const (
	logPacket = unix.NFNL_SUBSYS_ULOG << 8
	logConfig = unix.NFNL_SUBSYS_ULOG<<8 | 1

	logConfigCommand   = 1
	logConfigThreshold = 5
	logCommandBind     = 1

	logAttrHeader = 1
	logAttrMark   = 2
	logAttrPacket = 9
)

// A Stage is a point on a probe's way through this host.
type Stage uint8

// A probe that the host sends to its own tunnel is forwarded as a VM's packet is, and
// is dropped just before it would leave. So it shows what the kernel does with such packets.
const (
	FromHost Stage = iota + 1 // it has come from another host, and goes no further
	Entered                   // this host sent it to its own tunnel, and it has got that far
	ToHost                    // then the kernel was about to send it to another host
	ToPort                    // or to a VM
	Arrived                   // a ping or a pong has reached the machine, and has yet to pass its firewall
)

// A SeenProbe is a probe that the filter has handed to the agent.
type SeenProbe struct {
	Stage  Stage
	Host   netip.Addr // the other host, for FromHost and ToHost
	Device int32      // the index of the port, for ToPort
	Packet []byte     // from the VXLAN-GPE header on; for ToPort, from the tenant's IP header on
}

// Probes sends probes into the tunnel and receives them from it. It is safe for concurrent use.
type Probes struct {
	listen netip.AddrPort
	log    *socket

	mu   sync.Mutex // guards the use of conn
	conn *net.UDPConn
}

// OpenProbes changes nothing in the kernel. No probe arrives until the filter is set up.
func OpenProbes(cfg Config) (*Probes, error) {
	log, err := dial(unix.NETLINK_NETFILTER)
	if err != nil {
		return nil, err
	}
	if err := bindProbeGroup(log); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	conn, err := listenOnSourcePort(cfg.Listen.Addr())
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return &Probes{listen: cfg.Listen, log: log, conn: conn}, nil
}

func bindProbeGroup(s *socket) error {
	header := append([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, port(probeGroup)...)
	noBatching := bytesAttr(logConfigThreshold, []byte{0, 0, 0, 1})
	bind := request{kind: logConfig, body: body(header, bytesAttr(logConfigCommand, []byte{logCommandBind}), noBatching), about: "nfnetlink_log"}
	err := cmp.Or(s.SetReadBuffer(4<<20), s.do(bind))
	if err != nil {
		return fmt.Errorf("cannot receive probes on the nflog group %d (%w): stop the program that has that group, "+
			"or use a kernel with CONFIG_NETFILTER_NETLINK_LOG", probeGroup, err)
	}
	return nil
}

// listenOnSourcePort takes one of the tunnel's source ports, so that a firewall treats probes as it does VMs' packets.
func listenOnSourcePort(addr netip.Addr) (conn *net.UDPConn, err error) {
	for range 100 {
		port := firstSourcePort + rand.IntN(lastSourcePort-firstSourcePort+1)
		conn, err = net.ListenUDP("udp4", &net.UDPAddr{IP: addr.AsSlice(), Port: port})
		if !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	return conn, err
}

// Close ends Receive.
func (p *Probes) Close() error {
	return errors.Join(p.log.Close(), p.conn.Close())
}

// Send sends a VXLAN-GPE packet to the tunnel of a host, which may be this one.
// One that is too big for the underlay is lost, as a VM's is.
func (p *Probes) Send(host netip.Addr, packet []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	raw, err := p.conn.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		err = cmp.Or(unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY, forward.TrustedPriority))
	})
	if err := cmp.Or(closed, err); err != nil {
		return err
	}
	_, err = p.conn.WriteToUDPAddrPort(packet, netip.AddrPortFrom(host, p.listen.Port()))
	return err
}

// MTUTo returns the largest packet of a tenant's that the route to a host takes, or zero if there is none. It sends nothing.
func (p *Probes) MTUTo(host netip.Addr) int {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	if unix.Bind(fd, &unix.SockaddrInet4{Addr: p.listen.Addr().As4()}) != nil || unix.Connect(fd, &unix.SockaddrInet4{Addr: host.As4(), Port: int(p.listen.Port())}) != nil {
		return 0
	}
	mtu, _ := unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU)
	return max(0, mtu-tunnelOverhead)
}

// Receive passes on each probe that the filter sees, until Close.
func (p *Probes) Receive(each func(SeenProbe)) {
	_ = p.log.raw.Read(func(fd uintptr) (done bool) { // its error says that the socket was closed
		_ = p.log.drain(int(fd), func(m syscall.NetlinkMessage) { // probes that found no room are lost, as datagrams may be
			if seen, ok := p.parseLogged(m); ok {
				each(seen)
			}
		})
		return false
	})
}

func (p *Probes) parseLogged(m syscall.NetlinkMessage) (SeenProbe, bool) {
	const sizeofNfgenmsg, leastIP, udpHeader = 4, 20, 8
	if m.Header.Type != logPacket {
		return SeenProbe{}, false
	}
	attrs := parse(m.Data[sizeofNfgenmsg:])
	header := attrs.bytes(logAttrHeader)
	ip := slices.Clone(attrs.bytes(logAttrPacket))
	if len(header) < 3 || len(ip) < leastIP {
		return SeenProbe{}, false
	}
	hook := header[2]
	if hook == unix.NF_INET_PRE_ROUTING && netip.AddrFrom4([4]byte(ip[12:])) != Gateway {
		return SeenProbe{Stage: Arrived}, true
	}
	if hook == unix.NF_INET_PRE_ROUTING { // the program has marked it with the port
		return SeenProbe{Stage: ToPort, Device: int32(attrs.networkNumber(logAttrMark)), Packet: ip}, true
	}

	headers := int(ip[0]&15)*4 + udpHeader
	seen := SeenProbe{Stage: FromHost, Host: netip.AddrFrom4([4]byte(ip[12:])), Packet: ip[min(headers, len(ip)):]}
	if hook == unix.NF_INET_LOCAL_OUT {
		seen.Stage = ToHost
		seen.Host = netip.AddrFrom4([4]byte(ip[16:]))
	} else if seen.Host == p.listen.Addr() {
		seen.Stage = Entered
	}
	return seen, true
}

// Device returns the name and the MTU of a device, or zeros if it has gone.
func (p *Probes) Device(index int32) (name string, mtu int) {
	d := p.log.glimpse(index)
	return d.name, int(d.mtu)
}
