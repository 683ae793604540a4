package listen

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net/netip"
	"runtime"
	"sync"
	"time"
)

// Turns lets each source address have one handshake computed at a time. A hello costs its sender
// nothing, and the answer a signature. Goroutines run in the order in which they became ready,
// so hundreds of those at once would be ahead of every heartbeat. So all addresses together get
// half of the processors, but at least two, and take those in turn. The zero value is ready for use.
type Turns struct {
	mu         sync.Mutex
	lines      map[netip.Addr]*line
	processors chan struct{}
	taken      int // turns so far
	restUntil  time.Time
}

// If that is all the processors, each handshake finds one free. So after every few there is
// a rest, in which the others get in line, and what is behind them runs.
const (
	beforeRest = 16
	rest       = 2 * time.Millisecond
)

type line struct {
	turn   chan struct{}
	length int // with the one whose turn it is
}

// Source returns the address that stands for a machine. One with IPv6 has a whole /64 to choose from.
func Source(addrPort string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(addrPort) // all that are not IP share the zero address
	ip := parsed.Addr().Unmap()
	if ip.Is6() {
		prefix, _ := ip.Prefix(64)
		ip = prefix.Addr()
	}
	return ip
}

// AsksForAnotherHello reports whether what a TLS server writes is a HelloRetryRequest. The key
// exchange and the signature are then still to come, and the caller chooses when (RFC 8446, 4.1.3).
func AsksForAnotherHello(written []byte) bool {
	const handshakeRecord, randomAt = 22, 11
	return len(written) > randomAt && written[0] == handshakeRecord && bytes.HasPrefix(written[randomAt:], retryRandom[:])
}

var retryRandom = sha256.Sum256([]byte("HelloRetryRequest"))

// Take waits for a source's turn, until ctx ends. Call done before anything that waits for the caller, and as often as is handy.
func (t *Turns) Take(ctx context.Context, source netip.Addr) (done func(), err error) {
	l := t.count(source, 1)
	select {
	case l.turn <- struct{}{}:
	case <-ctx.Done():
		t.count(source, -1)
		return nil, ctx.Err()
	}
	leave := func() { <-l.turn; t.count(source, -1) }
	select {
	case t.processors <- struct{}{}:
		time.Sleep(t.restLeft())
		return sync.OnceFunc(func() { <-t.processors; leave() }), nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}

func (t *Turns) restLeft() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.taken++; t.taken%beforeRest == 0 && runtime.GOMAXPROCS(0) <= cap(t.processors) {
		t.restUntil = time.Now().Add(rest)
	}
	return time.Until(t.restUntil)
}

func (t *Turns) count(source netip.Addr, more int) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lines == nil {
		t.lines, t.processors = map[netip.Addr]*line{}, make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))
	}
	l := t.lines[source]
	if l == nil {
		l = &line{turn: make(chan struct{}, 1)}
		t.lines[source] = l
	}
	if l.length += more; l.length == 0 {
		delete(t.lines, source)
	}
	return l
}
