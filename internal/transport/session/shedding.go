package session

import (
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// This file lets the kernel turn away the hosts that fall back, while a reflector has no room for them.
//
// Even to refuse a hello costs about 100 µs and four packets, and a whole region may be dialling. Its edges wait
// in the same queue at the port. Their handshakes would time out there for good, and so the hosts would never stop.

const (
	// lowerEffort is the traffic class of such a host's SYN: the codepoint of RFC 8622.
	lowerEffort = 1 << 2
	// fallbackMSS marks that SYN too, for networks that clear the class. No usual link gives this
	// segment size, and it is below that of IPv6's smallest MTU, so routers that clamp leave it alone.
	fallbackMSS = 1201
	// shedFor is how long those SYNs are dropped after a refusal. A host that is refused backs off for about as long.
	shedFor = 3 * time.Second
	// A reflector that is not far behind goes on refusing hellos, unless there are more than these. They may be filling its link.
	refusalRate, refusalBurst = 1000, 4 * assuredFallbacks
)

// markAsFallback comes before a socket connects. If both marks are lost, the host is refused at its hello.
func markAsFallback(raw syscall.RawConn) {
	setTrafficClass(raw, lowerEffort)
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, fallbackMSS) })
}

// setTrafficClass sets that of an IPv4 or IPv6 socket. One of the two options fails, and nothing depends on the other.
func setTrafficClass(raw syscall.RawConn, class int) {
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TOS, class)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, class)
	})
}

// ipHeader is SKF_NET_OFF. A TCP socket's filter has the TCP header at offset zero.
const ipHeader = 1<<32 - 0x100000

// dropFallbackSYNs is a classic BPF program. Connections inherit it from their listener, so it must pass all but SYNs.
var dropFallbackSYNs = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13},              // TCP's flags
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 0x02, Jf: 10},  // no SYN: pass
	{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: ipHeader},        // the version and the traffic class
	{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 0x2000, Jf: 1}, // version 6?
	{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 4},
	{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: 0xfc},               // without ECN
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: lowerEffort, Jt: 4}, // drop
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
	{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: 24, Jf: 3}, // no options: pass
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: 20},         // Linux puts the MSS first: kind 2, length 4
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: 2<<24 | 4<<16 | fallbackMSS, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
}

// A shedder puts that filter on a listener for a while.
type shedder struct {
	listener syscall.RawConn
	refusals *rate.Limiter

	mu    sync.Mutex
	until time.Time // zero while there is no filter
}

func newShedder(listener net.Listener) *shedder {
	raw, _ := listener.(*net.TCPListener).SyscallConn() // fails only for a nil listener
	return &shedder{listener: raw, refusals: rate.NewLimiter(refusalRate, refusalBurst)}
}

// noteRefusal is told of each host for which there was no room.
func (s *shedder) noteRefusal(farBehind bool) {
	if s.refusals.Allow() && !farBehind {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until.IsZero() {
		program := unix.SockFprog{Len: uint16(len(dropFallbackSYNs)), Filter: &dropFallbackSYNs[0]}
		_ = s.listener.Control(func(fd uintptr) { // if this fails, hellos are refused as before
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		})
		time.AfterFunc(shedFor, s.endIfDue)
	}
	s.until = time.Now().Add(shedFor)
}

func (s *shedder) endIfDue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if left := time.Until(s.until); left > 0 {
		time.AfterFunc(left, s.endIfDue)
		return
	}
	s.until = time.Time{}
	_ = s.listener.Control(func(fd uintptr) { // this fails only if there is no filter, or no listener
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	})
}
