package main

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel"
)

// leaveGuard makes the tables that outlast "nft flush ruleset", and leaves their socket in systemd's
// store of file descriptors: see sd_pid_notify_with_fds(3). Outside a unit, nothing could keep it open.
func leaveGuard() error {
	systemd := os.Getenv("NOTIFY_SOCKET")
	if systemd == "" {
		return nil
	}
	owner, err := kernel.Guard()
	if owner == nil {
		return err
	}
	defer owner.Close()
	conn, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(conn)
		err = unix.Sendmsg(conn, []byte("FDSTORE=1\nFDNAME=guard\nFDPOLL=0"), unix.UnixRights(int(owner.Fd())), &unix.SockaddrUnix{Name: systemd}, 0)
	}
	if err != nil {
		return fmt.Errorf("handing the guard to systemd at NOTIFY_SOCKET=%s: %w", systemd, err)
	}
	return nil
}
