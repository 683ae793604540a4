package session

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// A dial fails after redial.ConnectTimeout, so that a node soon tries again after a cut. But on a link with a
// longer round trip every dial would fail. So one attempt at a time goes on in the background, and a later dial takes its connection.

const (
	// slowConnectTimeout bounds such an attempt.
	slowConnectTimeout = 1500 * time.Millisecond
	// unclaimedLife is how long its connection waits for a dial.
	unclaimedLife = time.Second
)

// A destination is all that decides what a TCP connection is good for.
type destination struct {
	from              netip.Addr
	address, protocol string
	fallback          bool
}

// Network and String make it a net.Addr, for errors.
func (destination) Network() string  { return "tcp" }
func (d destination) String() string { return d.address }

// overdue has the *attempt of each destination whose dial has failed, and which goes on.
var overdue sync.Map

// A connectFunc makes one attempt, with a timeout that leaves out the lookup of a name. It calls sent when the lookup is over.
type connectFunc func(ctx context.Context, timeout time.Duration, sent func()) (net.Conn, error)

type attempt struct {
	result chan connectResult // unbuffered: whoever receives it owns the connection
	late   chan struct{}      // closed after redial.ConnectTimeout
	life   context.Context
	cancel context.CancelFunc
}

type connectResult struct {
	conn net.Conn
	err  error
}

func startAttempt(ctx context.Context, timeout time.Duration, connect connectFunc) *attempt {
	ctx, cancel := context.WithCancel(ctx)
	a := &attempt{result: make(chan connectResult), late: make(chan struct{}), life: ctx, cancel: cancel}
	sent := func() {}
	if timeout > redial.ConnectTimeout {
		sent = sync.OnceFunc(func() { time.AfterFunc(redial.ConnectTimeout, func() { close(a.late) }) })
	}
	go func() {
		defer cancel()
		conn, err := connect(ctx, timeout, sent)
		select {
		case a.result <- connectResult{conn, err}:
			return
		case <-ctx.Done():
		case <-time.After(unclaimedLife):
		}
		if err == nil {
			conn.Close()
		}
	}()
	return a
}

// connectOnce makes one attempt, and waits until it ends.
func connectOnce(ctx context.Context, _ destination, connect connectFunc) (net.Conn, error) {
	return connect(ctx, slowConnectTimeout, func() {})
}

// connectOrClaim returns the connection of a new attempt or of an overdue one, whichever comes first.
func connectOrClaim(ctx context.Context, to destination, connect connectFunc) (net.Conn, error) {
	earlier, timeout := &attempt{cancel: func() {}}, slowConnectTimeout
	if found, goesOn := overdue.Load(to); goesOn {
		earlier = found.(*attempt)
		timeout = redial.ConnectTimeout
	}
	fresh := startAttempt(ctx, timeout, connect)
	for {
		select {
		case r := <-earlier.result:
			if r.err == nil {
				fresh.cancel()
				return r.conn, nil
			}
		case r := <-fresh.result:
			if r.err == nil {
				earlier.cancel()
			}
			return r.conn, r.err
		case <-fresh.late:
			overdue.Store(to, fresh)
			context.AfterFunc(fresh.life, func() { overdue.CompareAndDelete(to, fresh) })
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: os.ErrDeadlineExceeded, Addr: to}
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err(), Addr: to}
		}
	}
}
