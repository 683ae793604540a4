package traffic

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
)

// stragglers is how long a packet that must not come is waited for. The kernel
// forwards within the sender's system call, but for a first ARP.
const stragglers = 200 * time.Millisecond

// packetSocket opens one below IP, on a device or, if none is named, on all.
func (w *world) packetSocket(where, device string, protocol uint16) (fd, index int) {
	w.Helper()
	fd, index, err := packetSocket(w.Context(), w.lab, where, device, protocol)
	w.must(err)
	w.Cleanup(func() { unix.Close(fd) })
	return fd, index
}

// A sender puts packets on a VM's wire, past its own IP stack.
type sender struct {
	w         *world
	vm        api.VM
	fd, index int
	mac       net.HardwareAddr // where they go: at first, the gateway's
}

func (w *world) sender(vm api.VM) *sender {
	w.Helper()
	s := &sender{w: w, vm: vm}
	s.fd, s.index = w.packetSocket(Name(vm), "eth0", 0)
	w.within(convergence, Name(vm)+" knew its gateway's MAC", func() bool {
		_, _ = w.try(Name(vm), "ping -n -c 1 -W 0.01 %s", gateway) // only to make it ask
		if m := regexp.MustCompile(`lladdr (\S+)`).FindStringSubmatch(w.run(Name(vm), "ip neighbour show %s", gateway)); m != nil {
			s.mac, _ = net.ParseMAC(m[1])
		}
		return s.mac != nil
	})
	return s
}

func (s *sender) frame(protocol uint16, data []byte) {
	s.w.Helper()
	s.w.must(sendFrame(s.fd, s.index, s.mac, protocol, data))
}

// send adds a new tag to the payload, and returns it. The source is honest unless it is set.
func (s *sender) send(p packet) string {
	s.w.Helper()
	tag := newTag()
	p.from, p.payload = cmp.Or(p.from, s.vm.Address), append(p.payload, tag...)
	s.frame(unix.ETH_P_IP, p.bytes())
	return tag
}

// A capture notes the tagged packets that come in on a device.
type capture struct {
	w    *world
	name string
	fd   int

	mu   sync.Mutex
	seen map[string][]netip.Addr // by tag, the outermost destination of each; zero if not IPv4
	open []string                // the tags of those that were not for the tunnel's UDP port
}

func (w *world) capture(where, device string) *capture {
	w.Helper()
	c := &capture{w: w, name: where + " " + device, seen: map[string][]netip.Addr{}}
	c.fd, _ = w.packetSocket(where, device, unix.ETH_P_ALL)
	w.must(unix.SetsockoptInt(c.fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
	w.must(unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<20)) // or as much as is allowed
	var reading sync.WaitGroup
	reading.Go(func() {
		for ; w.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			c.drain()
		}
	})
	w.Cleanup(reading.Wait)
	return c
}

var tagLength = len(newTag())

func (c *capture) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for buf := make([]byte, 2000); ; {
		n, _, err := unix.Recvfrom(c.fd, buf, unix.MSG_DONTWAIT)
		if err != nil {
			return
		}
		if i := bytes.Index(buf[:n], []byte(tagPrefix)); i >= 0 && i+tagLength <= n {
			var to netip.Addr
			if buf[0]>>4 == 4 {
				to = netip.AddrFrom4([4]byte(buf[16:]))
			}
			tag := string(buf[i : i+tagLength])
			c.seen[tag] = append(c.seen[tag], to)
			if buf[9] != unix.IPPROTO_UDP || binary.BigEndian.Uint16(buf[22:]) != tunnelPort {
				c.open = append(c.open, tag)
			}
		}
	}
}

// destinations returns where each packet with a tag was going, as it came by.
func (c *capture) destinations(tag string) []netip.Addr {
	c.w.Helper()
	c.drain()
	stats, err := unix.GetsockoptTpacketStats(c.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if c.w.must(err); stats.Drops > 0 {
		c.w.Fatalf("the capture on %s missed %d packets, and so proves nothing", c.name, stats.Drops)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.seen[tag])
}

func (c *capture) count(tag string) int { c.w.Helper(); return len(c.destinations(tag)) }

// bare returns the tags of the packets that were not in the tunnel.
func (c *capture) bare() []string {
	c.drain()
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.open)
}

// sees requires a packet. It is also how a test shows that the capture works.
func (c *capture) sees(what, tag string) {
	c.w.Helper()
	c.w.within(convergence, c.name+" saw "+what, func() bool { return c.count(tag) > 0 })
}

// tags are packets that were sent, by what each one is.
type tags map[string]string

// reachNone requires that no capture has any of the packets.
func (w *world) reachNone(sent tags, captures ...*capture) {
	w.Helper()
	time.Sleep(stragglers)
	for _, c := range captures {
		for what, tag := range sent {
			if to := c.destinations(tag); len(to) > 0 {
				w.Errorf("%s saw %s: %d packets, the first for %v", c.name, what, len(to), to[0])
			}
		}
	}
}
