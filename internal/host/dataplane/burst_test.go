package dataplane

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

// Bug 319. How many packets that is depends on the system's limit.
func TestAStandInsSocketsHoldABurst(t *testing.T) {
	anywhere := netip.MustParseAddrPort("127.0.0.1:0")
	u, err := ListenUDP(Config{Listen: anywhere, Probe: anywhere}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer u.Close()
	room := func(conn *net.UDPConn) (bytes int) {
		raw, _ := conn.SyscallConn()
		raw.Control(func(fd uintptr) { bytes, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
		return bytes
	}
	packets, probes := room(u.packets), room(u.probes)
	u.packets.SetReadBuffer(1 << 20)
	if want := room(u.packets); packets < want || probes < want {
		t.Errorf("they have room for %d and %d bytes, and could have %d", packets, probes, want)
	}
}
