package listen

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAPortIsTakenOnceItsHolderHasGone(t *testing.T) {
	t.Parallel()
	old, err := TCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(10*pause, func() { old.Close() })
	next, err := TCP(old.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	next.Close()
}

func TestAPortThatStaysHeldIsAnError(t *testing.T) {
	t.Parallel()
	holder, err := UDP(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer holder.Close()
	addr := holder.LocalAddr().(*net.UDPAddr).AddrPort()
	if _, err := UDP(addr); !errors.Is(err, syscall.EADDRINUSE) || !strings.Contains(err.Error(), addr.String()) {
		t.Errorf("got %v", err)
	}
}
