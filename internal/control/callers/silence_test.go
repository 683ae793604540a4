package callers

import (
	"crypto/tls"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// Bug 222. checks/api/vanished-readers-are-dropped waits for the kernel to do it.
func TestTheKernelEndsAConnectionWhosePeerHasVanished(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	socket, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	(&listener{config: new(tls.Config)}).wrap(socket)

	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	raw.Control(func(fd uintptr) {
		if ms, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); ms != 30_000 {
			t.Errorf("the limit on unacknowledged data is %d ms (%v), want 30 s", ms, err)
		}
	})
}
