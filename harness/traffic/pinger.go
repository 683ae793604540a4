// Package traffic judges the Linux data plane as its tenants and its operators
// would: by real packets, and by what commands print. It knows only the lab and the
// API. Most of it is tests; the rest is what they share with bench/linux.
package traffic

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

const (
	echoRequest, echoReply = 8, 0
	icmpHeader             = 8
	tagPrefix              = "tag-"
	// lastReply is how long Stop waits for the replies that are on their way.
	lastReply = 500 * time.Millisecond
	// readBuffer holds seconds of packets, if net.core.rmem_max allows it. The socket gets
	// all of its VM's ICMP, and the default overflows if the reader is late by 0.1 s.
	readBuffer = 4 << 20
)

// Name returns what a lab calls a VM.
func Name(vm api.VM) string { return vm.Tenant + "/" + vm.Name }

// newTag returns a payload by which a packet is known, however it is wrapped or quoted.
func newTag() string { return tagPrefix + rand.Text() }

// An Echo is one request of a Pinger.
type Echo struct {
	Sent     time.Time
	Answered time.Time // zero if it never was
}

// A Pinger sends ICMP echoes from a VM at a steady pace. ping(8) cannot stand
// in for it, since that sets its own pace when replies are missing.
type Pinger struct {
	conn     *net.IPConn
	tag      string
	stop     context.CancelFunc
	sending  sync.WaitGroup
	watching sync.WaitGroup

	mu     sync.Mutex
	echoes []Echo // a request carries its index
}

// Ping starts a Pinger inside a VM.
func Ping(ctx context.Context, l *lab.Lab, from api.VM, to netip.Addr, interval time.Duration) (*Pinger, error) {
	p := &Pinger{tag: newTag()}
	err := l.Inside(ctx, Name(from), func() (err error) {
		p.conn, err = net.ListenIP("ip4:icmp", nil)
		if err != nil {
			return err
		}
		return p.conn.SetReadBuffer(readBuffer)
	})
	if err != nil {
		return nil, err
	}
	ctx, p.stop = context.WithCancel(ctx)
	p.sending.Go(func() { p.send(ctx, &net.IPAddr{IP: to.AsSlice()}, interval) })
	p.watching.Go(p.receive)
	return p, nil
}

func (p *Pinger) send(ctx context.Context, to net.Addr, interval time.Duration) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for i := uint32(0); ctx.Err() == nil; i++ {
		request := binary.BigEndian.AppendUint32(append([]byte{echoRequest, icmpHeader - 1: 0}, p.tag...), i)
		binary.BigEndian.PutUint16(request[2:], checksum(request))
		p.mu.Lock()
		p.echoes = append(p.echoes, Echo{Sent: time.Now()})
		p.mu.Unlock()
		_, _ = p.conn.WriteTo(request, to) // one that cannot be sent is lost like any other
		<-ticker.C
	}
}

func (p *Pinger) receive() {
	for buf := make([]byte, 1500); ; {
		n, _, err := p.conn.ReadFrom(buf)
		if err != nil {
			return
		}
		index, ours := bytes.CutPrefix(buf[min(icmpHeader, n):n], []byte(p.tag))
		if ours && buf[0] == echoReply {
			p.mu.Lock()
			p.echoes[binary.BigEndian.Uint32(index)].Answered = time.Now()
			p.mu.Unlock()
		}
	}
}

// Echoes returns the requests so far, oldest first.
func (p *Pinger) Echoes() []Echo {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.echoes)
}

// AnsweredSince returns when the first reply came to a request sent after a moment.
func (p *Pinger) AnsweredSince(moment time.Time) (first time.Time, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, echo := range slices.Backward(p.echoes) {
		if echo.Sent.Before(moment) {
			break
		}
		if !echo.Answered.IsZero() {
			first, ok = echo.Answered, true
		}
	}
	return first, ok
}

// Overflowed returns how many packets reached the VM and found the socket full. It is 0 after Stop.
func (p *Pinger) Overflowed() uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	if raw, err := p.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it only explains a failure, and excuses none
			_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		})
	}
	return info[unix.SK_MEMINFO_DROPS]
}

// Stop ends the Pinger, and returns all its requests.
func (p *Pinger) Stop() []Echo {
	p.stop()
	p.sending.Wait()
	_ = p.conn.SetReadDeadline(time.Now().Add(lastReply)) // it fails only on a second Stop
	p.watching.Wait()
	p.conn.Close()
	return p.Echoes()
}

// Lost returns the echoes that were never answered.
func Lost(echoes []Echo) []Echo {
	return slices.DeleteFunc(slices.Clone(echoes), func(e Echo) bool { return !e.Answered.IsZero() })
}

// checksum is that of RFC 1071.
func checksum(data []byte) uint16 {
	var sum uint32
	for i, b := range data {
		sum += uint32(b) << (8 * (1 - i%2))
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	return ^uint16(sum)
}
