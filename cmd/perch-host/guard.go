package main

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel"
)

// leaveGuard makes the tables that outlast "nft flush ruleset", and the filter that closes a renamed port. It leaves their
// sockets in systemd's store of file descriptors: see sd_pid_notify_with_fds(3). Outside a unit, nothing could keep them open.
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
	sockets := []int{int(owner.Fd())}
	// A failure here must not keep VMs from starting, as a running agent closes such ports too.
	if renames, err := kernel.WatchRenames(); err != nil {
		fmt.Fprintln(os.Stderr, "perch-host: only a running agent will close a port that is renamed; install this release's perch-filter.service:", err)
	} else {
		defer renames.Close()
		sockets = append(sockets, int(renames.Fd()))
	}
	conn, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(conn)
		err = unix.Sendmsg(conn, []byte("FDSTORE=1\nFDNAME=guard\nFDPOLL=0"), unix.UnixRights(sockets...), &unix.SockaddrUnix{Name: systemd}, 0)
	}
	if err != nil {
		return fmt.Errorf("handing the guard to systemd at NOTIFY_SOCKET=%s: %w", systemd, err)
	}
	return nil
}
