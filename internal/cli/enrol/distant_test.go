package enrol_test

import (
	"io"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/cli/enrol"
	"github.com/kestrel-mobile/perch/internal/control/backup"
	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// lateProxy returns an address that leads to another. Its queue is full at first, so TCP's handshake takes at least so long.
func lateProxy(t *testing.T, to string, wait time.Duration) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
	t.Cleanup(func() { listener.Close() })
	must(0, must(listener.SyscallConn()).Control(func(fd uintptr) { must(0, syscall.Listen(int(fd), 0)) }))
	must(net.Dial("tcp", listener.Addr().String())).Close()
	pipe := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	time.AfterFunc(wait, func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to); err == nil {
				go pipe(far, near)
				go pipe(near, far)
			}
		}
	})
	return listener.Addr().String()
}

// Bug 1420.
func TestARestoreFindsAServerThatIsSlowToConnectTo(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.run("perch backup backup")
	contents := must(backup.Open(filepath.Join(s.dir, "backup")))
	server := &contents.Roster.Controls[0]
	server.Addr = lateProxy(t, server.Addr, redial.ConnectTimeout+100*time.Millisecond)
	_, err := enrol.Restore(t.Context(), contents, enrol.Restoration{
		Options: enrol.Options{Dir: filepath.Join(s.dir, "new"), Name: "control-2", Address: s.net + ".2"},
		DataDir: filepath.Join(s.dir, "new-data"), Settings: filepath.Join(s.dir, "new.json"),
	})
	if err == nil || !strings.Contains(err.Error(), "still has control servers that run") {
		t.Errorf("beside a server that runs, the restore got the error %v", err)
	}
}
