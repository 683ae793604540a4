// Package retransmit has TCP repeat a lost packet sooner.
//
// Linux waits at least 200 ms before it repeats a packet that nothing follows, and
// Perch's messages are single packets. A change needs one packet for each host, so
// in a large fleet even a small loss rate hits nearly every change.
package retransmit

import (
	"syscall"
	"time"
)

// MinTimeout replaces the 200 ms. TCP adds the round trip that it measures, and
// waits longer on a path whose delay varies by more than this.
const MinTimeout = 8 * time.Millisecond

// Sooner sets a socket's minimum retransmission timeout. It is a Control function
// for a net.Dialer or a net.ListenConfig; accepted sockets inherit the setting.
// Where the system has no such option the socket stays as it is, which is no error.
func Sooner(_, _ string, socket syscall.RawConn) error {
	return socket.Control(setMinTimeout)
}
