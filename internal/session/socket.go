package session

import (
	"net"
	"sync"
	"syscall"
)

// A socket lies under TLS. Once it is eager its writes never wait: TLS cannot
// take back half a record, so the socket keeps what the kernel has no room for.
type socket struct {
	net.Conn
	raw   syscall.RawConn
	eager bool

	mu      sync.Mutex
	spill   []byte // encrypted, and not yet with the kernel
	attempt struct {
		run  func(fd uintptr) bool // s.writeOnce, bound once so that a write allocates nothing
		data []byte
		err  error
	}
}

func newSocket(tcp net.Conn) *socket {
	raw, _ := tcp.(*net.TCPConn).SyscallConn() // fails only for a nil connection
	s := &socket{Conn: tcp, raw: raw}
	s.attempt.run = s.writeOnce
	return s
}

func (s *socket) Write(p []byte) (int, error) {
	if !s.eager {
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.attempt.data, s.attempt.err = p, nil
	if len(s.spill) == 0 {
		if err := s.raw.Write(s.attempt.run); err != nil {
			return 0, err
		}
	}
	s.spill, s.attempt.data = append(s.spill, s.attempt.data...), nil
	return len(p), s.attempt.err
}

func (s *socket) writeOnce(fd uintptr) (done bool) {
	switch n, err := syscall.Write(int(fd), s.attempt.data); err {
	case nil:
		s.attempt.data = s.attempt.data[n:]
	case syscall.EAGAIN, syscall.EINTR:
	default:
		s.attempt.err = err
	}
	return true
}

// spilled returns what the kernel had no room for.
func (s *socket) spilled() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spill
}

// drain waits until the kernel has taken all that was spilled.
func (s *socket) drain() error {
	for spill := s.spilled(); len(spill) > 0; spill = s.spilled() {
		if _, err := s.Conn.Write(spill); err != nil {
			return err
		}
		s.mu.Lock()
		if s.spill = s.spill[len(spill):]; len(s.spill) == 0 {
			s.spill = nil
		}
		s.mu.Unlock()
	}
	return nil
}
