package session

import (
	"errors"
	"net"
	"net/netip"
	"sync"
)

// Until a handshake is done the other end is anyone at all, so what it can make a
// node hold is bounded: in time by handshakeTimeout, and in bytes and number here.
const (
	handshakeBytes = 32 << 10 // a real one takes under 2 KB
	// A fleet that returns all at once fits. Any more wait in the kernel's queue.
	mostHandshakes = 4096
	// More than these from one IP are turned away, so that it cannot keep others out.
	handshakesPerSource = 256
)

var errLongHandshake = errors.New("the handshake is too long")

// A doorway counts the handshakes that are under way.
type doorway struct {
	room chan struct{}

	mu       sync.Mutex
	bySource map[netip.Addr]int
}

func newDoorway() *doorway {
	return &doorway{room: make(chan struct{}, mostHandshakes), bySource: map[netip.Addr]int{}}
}

// enter waits for room, and returns what gives it back: nil if the source has too much.
func (d *doorway) enter(tcp net.Conn) (leave func()) {
	source := tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	if d.count(source, 1) > handshakesPerSource {
		d.count(source, -1)
		return nil
	}
	d.room <- struct{}{}
	return func() {
		<-d.room
		d.count(source, -1)
	}
}

func (d *doorway) count(source netip.Addr, more int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.bySource[source] + more
	if d.bySource[source] = n; n == 0 {
		delete(d.bySource, source)
	}
	return n
}
