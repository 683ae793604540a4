package session

import (
	"cmp"
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/transport/listen"
)

// mostSpilled is well above a chunk. Only TLS itself would spill more, in answering
// the key updates of a peer that does not read.
const mostSpilled = 8 * chunkSize

// A socket lies under TLS. Once it is eager its writes never wait: TLS cannot
// take back half a record, so the socket keeps what the kernel has no room for.
type socket struct {
	net.Conn
	raw     syscall.RawConn // a rawDetached, once a Poller reads the socket
	eager   bool            // set by NewConn; until then, and for other protocols, it is an ordinary socket
	shaking bool            // the handshake is under way
	shaken  int             // the bytes read for it
	turn    func()          // gives back the doorway's, while the handshake has one
	delayed bool            // it had to wait long for that, although it was urgent
	read    call
	more    bool // the last read filled its buffer
	taken   int  // the bytes read since the handshake

	// TLS hands over only whole records, which can take seconds on a slow link. So arriving, if not nil, is
	// called whenever a read has brought too little, just before the next.
	arriving func()
	midFrame bool // there has been a read since the Conn began to wait

	toldInLine func() // if not nil, the first byte may be inLineNotice, and this is then called
	closed     func() // if not nil, follows each Close

	mu        sync.Mutex
	write     call
	spill     []byte // encrypted, and not yet with the kernel
	gathering bool
}

// A call is a read or a write, made behind the scheduler's back. An ordinary
// system call wakes Go's monitor thread, in case it blocks, and on an otherwise
// idle host that costs more than the message does. These never block.
type call struct {
	try  func(fd uintptr) (done bool) // bound once, so that a call allocates nothing
	data []byte
	n    int
	err  error
}

func (c *call) make(trap, fd uintptr) (done bool) {
	for {
		n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(c.data))), uintptr(len(c.data)), syscall.MSG_NOSIGNAL, 0, 0)
		c.n, c.err = 0, nil
		switch errno {
		case syscall.EINTR:
			continue
		case syscall.EAGAIN:
			return false
		case 0:
			c.n = int(n)
		default:
			c.err = errno
		}
		return true
	}
}

func newSocket(tcp net.Conn) *socket {
	raw, _ := tcp.(*net.TCPConn).SyscallConn() // fails only for a nil connection
	s := &socket{Conn: tcp, raw: raw}
	s.read.try = func(fd uintptr) bool { return s.read.make(syscall.SYS_RECVFROM, fd) }
	s.write.try = func(fd uintptr) bool { s.write.make(syscall.SYS_SENDTO, fd); return true }
	return s
}

func (s *socket) Read(p []byte) (int, error) {
	if s.shaking {
		s.endTurn()
		if s.shaken >= handshakeBytes {
			return 0, errLongHandshake
		}
		n, err := s.Conn.Read(p[:min(len(p), handshakeBytes-s.shaken)])
		s.shaken += n
		if s.toldInLine != nil && n > 0 && s.shaken == n && p[0] == inLineNotice {
			s.toldInLine()
			return copy(p, p[1:n]), err
		}
		return n, err
	}
	if !s.eager || len(p) == 0 {
		return s.Conn.Read(p)
	}
	if s.midFrame && s.arriving != nil {
		s.arriving()
	}
	s.midFrame = true
	s.read.data = p
	err := s.raw.Read(s.read.try)
	s.read.data = nil
	switch {
	case err != nil:
		return 0, err
	case s.read.n == 0 && s.read.err == nil:
		return 0, io.EOF
	}
	s.more = s.read.n == len(p)
	s.taken += s.read.n
	return s.read.n, s.read.err
}

func (s *socket) Write(p []byte) (int, error) {
	if !s.eager {
		s.endTurn()
		if s.shaking && listen.AsksForAnotherHello(p) {
			return 0, errNoKeyShare
		}
		return s.Conn.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.spill) > mostSpilled {
		return 0, ErrBacklog
	}
	written := 0
	if len(s.spill) == 0 && !s.gathering {
		s.write.data = p
		err := s.raw.Write(s.write.try)
		s.write.data = nil
		if err != nil || s.write.err != nil {
			return 0, cmp.Or(err, s.write.err)
		}
		written = s.write.n
	}
	s.spill = append(s.spill, p[written:]...)
	return len(p), nil
}

func (s *socket) Close() error {
	if s.closed != nil {
		s.closed()
	}
	return s.Conn.Close()
}

// unread returns how many bytes the kernel holds from the peer, or zero if it does not say.
func (s *socket) unread() (n int) {
	_ = s.raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return n
}

// gather has writes spill, so that drain can send many records in one call.
func (s *socket) gather(on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathering = on
}

// spilled returns what is not yet with the kernel.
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

// endTurn gives back what doorway.takeTurn took, if anything.
func (s *socket) endTurn() {
	if s.turn != nil {
		s.turn()
		s.turn = nil
	}
}

// abandoned reports whether the other end has closed the connection, with nothing left to read.
func (s *socket) abandoned() bool {
	n, err := s.peek()
	return n == 0 && err == nil || err == syscall.ECONNRESET
}

// peek returns what a read of one byte would, but leaves the byte there, and never waits.
func (s *socket) peek() (n int, err error) {
	closed := s.raw.Control(func(fd uintptr) {
		var next [1]byte
		n, _, err = syscall.Recvfrom(int(fd), next[:], syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	return n, cmp.Or(closed, err)
}
