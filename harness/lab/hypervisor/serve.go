package hypervisor

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/harness/lab/netns"
)

// SocketFile, in the lab's directory, is where the hypervisor listens. A
// connection carries one request and one reply, which may bring a namespace.
const SocketFile = "hypervisor.sock"

// What a request can ask for.
const (
	opOpen    = "open"    // a namespace
	opSettled = "settled" // whether a VM's port has obeyed Seq
	opHold    = "hold"
	opRelease = "release"
)

type request struct {
	Op   string
	Name string
	Seq  uint64
}

type reply struct {
	Error string
	Later bool // asking again may do better
}

const (
	longestMessage = 4096
	exchangeLimit  = 10 * time.Second
)

// socketIn names the socket by way of its open directory, since a socket's
// whole path can have only 107 bytes.
func socketIn(dir *os.File) *net.UnixAddr {
	return &net.UnixAddr{Net: "unixpacket", Name: fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), SocketFile)}
}

func (h *hypervisor) serve(ctx context.Context) error {
	dir, err := os.Open(h.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	listener, err := net.ListenUnix("unixpacket", socketIn(dir))
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	if err := os.Chmod(socketIn(dir).Name, 0o600); err != nil {
		return err
	}
	h.Logger.Info("the network is up", "underlay", h.Underlay, "hosts", len(h.network.hosts))
	for ctx.Err() == nil {
		if conn, err := listener.AcceptUnix(); err == nil {
			go h.answer(conn)
		} else { // out of files, for now
			pause(ctx, redial)
		}
	}
	return nil
}

func (h *hypervisor) answer(conn *net.UnixConn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(exchangeLimit))
	var r request
	message := make([]byte, longestMessage)
	if n, err := conn.Read(message); err != nil || json.Unmarshal(message[:n], &r) != nil {
		return
	}
	h.reply(conn, r)
	// The client hangs up first. Linux can tell one that reads just as we write
	// and close that the connection has ended, and keep the reply from it.
	_, _ = conn.Read(message)
}

func (h *hypervisor) reply(conn *net.UnixConn, r request) {
	// The lock keeps the namespace open until it is sent, and a first packet never waits.
	h.mu.Lock()
	defer h.mu.Unlock()
	namespace, answer := h.handle(r)
	var rights []byte
	if namespace != nil {
		rights = unix.UnixRights(int(namespace.Fd()))
	}
	message, _ := json.Marshal(answer)
	_, _, _ = conn.WriteMsgUnix(message, rights, nil) // the client may have given up
}

func (h *hypervisor) handle(r request) (*netns.Namespace, reply) {
	v := h.vms[r.Name]
	switch {
	case r.Op == opOpen && h.network.named[r.Name] != nil:
		return h.network.named[r.Name], reply{}
	case !strings.Contains(r.Name, "/"):
		return nil, reply{Error: fmt.Sprintf("the lab has no node %.80q; name a VM as TENANT/VM, or a host such as host-1", r.Name)}
	case r.Op == opHold || r.Op == opRelease:
		h.hold(r.Name, r.Op == opHold)
		return nil, reply{}
	case v == nil:
		return nil, reply{Later: true, Error: fmt.Sprintf(
			"no VM %.130s runs on a Linux host of this lab; see 'perch vm list --lab %s', or start it with 'perch vm start %.130[1]s host-1 --lab %[2]s'", r.Name, h.Dir)}
	case r.Op == opOpen && v.guest != nil:
		v.entered = true
		return v.guest, reply{}
	case r.Op == opSettled && v.settled >= r.Seq:
		return nil, reply{}
	}
	return nil, reply{Later: true, Error: fmt.Sprintf("the port of %s has not come to %s; see the hypervisor's log", r.Name, v.want.Host)}
}
