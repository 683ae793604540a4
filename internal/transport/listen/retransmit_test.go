package listen

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/transport/retransmit"
)

func TestBothEndsOfAConnectionRetransmitSooner(t *testing.T) {
	listener, err := TCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialer := net.Dialer{Control: retransmit.Sooner}
	dialled, err := dialer.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()

	for name, conn := range map[string]net.Conn{"dialled": dialled, "accepted": accepted} {
		var micros int
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		raw.Control(func(fd uintptr) { micros, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US) })
		if err == unix.ENOPROTOOPT {
			t.Log("this kernel is older than 6.15, and the connection was made without the option")
			return
		}
		if got := time.Duration(micros) * time.Microsecond; err != nil || got > 20*time.Millisecond {
			t.Errorf("the %s socket waits at least %v (%v)", name, got, err)
		}
	}
}
