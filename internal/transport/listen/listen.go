// Package listen opens the daemons' ports. A daemon that is restarted at once may
// find its port still held by its predecessor, which the kernel has yet to
// clear away, so it waits a little before it gives up.
package listen

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/kestrel-mobile/perch/internal/transport/retransmit"
)

const (
	patience = 3 * time.Second
	pause    = 10 * time.Millisecond
)

// TCP listens for connections.
func TCP(addr string) (net.Listener, error) {
	config := net.ListenConfig{Control: retransmit.Sooner}
	config.SetMultipathTCP(false) // a multipath socket, Go's default, does not take that option
	return open(func() (net.Listener, error) { return config.Listen(context.Background(), "tcp", addr) })
}

// UDP listens for datagrams.
func UDP(addr netip.AddrPort) (*net.UDPConn, error) {
	return open(func() (*net.UDPConn, error) { return net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr)) })
}

func open[T any](bind func() (T, error)) (T, error) {
	for began := time.Now(); ; time.Sleep(pause) {
		socket, err := bind()
		if !errors.Is(err, syscall.EADDRINUSE) {
			return socket, err
		} else if time.Since(began) >= patience {
			return socket, fmt.Errorf("%w, and still was after %v: this node may be running already. If not, stop the process that has it ('ss -tulpn' shows which), or choose another address", err, patience)
		}
	}
}

// OpenFiles returns how many files and sockets this process may have open. Whatever
// strangers can make it open must stay well below that, or its disk would fail too.
func OpenFiles() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 1024 // the usual least
	}
	return int(min(limit.Cur, 1<<30))
}
