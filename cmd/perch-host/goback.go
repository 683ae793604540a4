package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/kernel"
)

// This file serves a host that goes back to release 9c4be32. It can go when that release is no longer supported.

// detachWhenReady leaves the eBPF program forwarding until the old agent has put its own routes into the kernel.
func detachWhenReady(metrics string) error {
	if _, _, err := net.SplitHostPort(metrics); err != nil {
		return fmt.Errorf("with --metrics %s, nothing says when the agent is ready: run 'perch-host --detach' once it has logged that the kernel has the table", metrics)
	}
	for !isReady(metrics) {
		time.Sleep(20 * time.Millisecond)
	}
	return kernel.Detach()
}

// isReady asks /readyz without net/http, which this program does not link.
func isReady(metrics string) bool {
	conn, err := net.DialTimeout("tcp", metrics, time.Second)
	if err != nil {
		return false
	}
	defer conn.Close()
	// If a step fails, there is no status line.
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = io.WriteString(conn, "GET /readyz HTTP/1.0\r\n\r\n")
	status, _ := bufio.NewReader(conn).ReadString('\n')
	return strings.HasPrefix(status, "HTTP/1.1 200 ")
}
