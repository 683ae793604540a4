// Package hostile misuses a control server's API as an attacker would, so that
// tests and benchmarks can see whether other callers are still served.
package hostile

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// An Attack is one way to misuse a connection, on many connections at once.
type Attack struct {
	Name        string
	Token       bool // it uses a tenant's token
	Connections int
	Sources     int    // how many loopback addresses they come from; one if zero
	Protocol    string // "h2", "http/1.1", or "" for no TLS handshake
	misuse      func(c *connection)
}

// A Target is a control server on loopback, and a tenant of it.
type Target struct {
	Addr   netip.AddrPort
	Tenant string
	Token  string
	// SharedSource makes an attack from one address use 127.0.0.1, as other callers do.
	SharedSource bool
}

// A connection is one of an attack's.
type connection struct {
	net.Conn
	ctx    context.Context
	tenant string
	token  string // empty for none
}

// Run attacks until ctx ends. A connection that ends is opened again.
func (a Attack) Run(ctx context.Context, target Target) error {
	if !target.Addr.Addr().IsLoopback() {
		return errors.New("only a server on loopback may be attacked")
	}
	if !a.Token {
		target.Token = ""
	}
	var running sync.WaitGroup
	for i := range a.Connections {
		n := i % max(a.Sources, 1)
		source := net.IPv4(127, 200, byte(n/250), byte(n%250+1))
		if a.Sources == 0 && target.SharedSource {
			source = net.IPv4(127, 0, 0, 1)
		}
		running.Go(func() {
			for ctx.Err() == nil {
				a.connect(ctx, source, target)
				sleep(ctx, time.Second)
			}
		})
	}
	running.Wait()
	return nil
}

func (a Attack) connect(ctx context.Context, source net.IP, target Target) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source}, Control: choosePortLate}
	socket, err := dialer.DialContext(ctx, "tcp", target.Addr.String())
	if err != nil {
		return
	}
	_ = socket.(*net.TCPConn).SetLinger(0) // so that no port is left in TIME-WAIT
	defer socket.Close()
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	defer stop()

	c := &connection{Conn: socket, ctx: ctx, tenant: target.Tenant, token: target.Token}
	if a.Protocol != "" {
		c.Conn = tls.Client(socket, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{a.Protocol}})
	}
	a.misuse(c)
}

// choosePortLate leaves the choice of a port to connect. Bind is slow to find one among thousands in use.
func choosePortLate(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
}

// drain reads until the server hangs up.
func (c *connection) drain() { _, _ = io.Copy(io.Discard, c) }

// stall reads nothing for as long as an attack may last.
func (c *connection) stall() { sleep(c.ctx, time.Minute) }

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
