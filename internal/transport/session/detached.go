package session

import (
	"net"
	"os"
	"sync"
	"syscall"
)

// errNoData is what a detached socket says in place of waiting. It must be a
// temporary net.Error, or TLS would give the connection up.
var errNoData net.Error = syscall.EAGAIN

// A detached socket is one that Go's runtime no longer watches, and so is not
// woken by. It stands in for the net.Conn, and rawDetached for its syscall.RawConn.
type detached struct {
	net.Conn      // closed, and kept for its addresses
	mayRead  bool // the Poller allows one read at a time, and alone uses this

	mu       sync.RWMutex // keeps fd from being closed while in use
	fd       int
	released bool
}

// detach must come before the socket is shared.
func (s *socket) detach() (*detached, error) {
	d := &detached{Conn: s.Conn}
	var err error
	if failed := s.raw.Control(func(fd uintptr) { d.fd, err = duplicate(fd) }); failed != nil {
		return nil, failed
	} else if err != nil {
		return nil, err
	}
	s.Conn.Close()
	s.Conn, s.raw = d, rawDetached{d}
	return d, nil
}

func duplicate(fd uintptr) (int, error) {
	twin, _, errno := syscall.Syscall(syscall.SYS_FCNTL, fd, syscall.F_DUPFD_CLOEXEC, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(twin), nil
}

func (d *detached) use(f func(fd uintptr)) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.released {
		return net.ErrClosed
	}
	f(uintptr(d.fd))
	return nil
}

// Write waits until all is written, on a twin that the runtime does watch.
func (d *detached) Write(p []byte) (int, error) {
	twin, err := 0, error(net.ErrClosed)
	if d.use(func(fd uintptr) { twin, err = duplicate(fd) }); err != nil {
		return 0, err
	}
	file := os.NewFile(uintptr(twin), "session")
	defer file.Close()
	return file.Write(p)
}

// Close ends the connection, which wakes any writer, and the Poller to release it.
func (d *detached) Close() error {
	return d.use(func(fd uintptr) { syscall.Shutdown(int(fd), syscall.SHUT_RDWR) })
}

// release closes the descriptor, which only the Poller may do, lest the number be reused while it watches that.
func (d *detached) release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.released = true
	syscall.Close(d.fd)
}

type rawDetached struct{ *detached }

func (r rawDetached) Control(f func(uintptr)) error { return r.use(f) }

func (r rawDetached) Write(try func(uintptr) bool) error {
	return r.use(func(fd uintptr) { try(fd) })
}

func (r rawDetached) Read(try func(uintptr) bool) error {
	if !r.mayRead || !try(uintptr(r.fd)) {
		return errNoData
	}
	r.mayRead = false
	return nil
}
