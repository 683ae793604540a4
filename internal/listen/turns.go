package listen

import (
	"context"
	"net/netip"
	"sync"
)

// Turns lets each source address have one handshake computed at a time. A hello costs its sender
// nothing, and the answer a signature. Goroutines run in the order in which they became ready,
// so hundreds of those at once would be ahead of every heartbeat. The zero value is ready for use.
type Turns struct {
	mu    sync.Mutex
	lines map[netip.Addr]*line
}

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

// Take waits for a source's turn, until ctx ends. Call done before anything that waits for the caller, and as often as is handy.
func (t *Turns) Take(ctx context.Context, source netip.Addr) (done func(), err error) {
	l := t.count(source, 1)
	select {
	case l.turn <- struct{}{}:
		return sync.OnceFunc(func() { <-l.turn; t.count(source, -1) }), nil
	case <-ctx.Done():
		t.count(source, -1)
		return nil, ctx.Err()
	}
}

func (t *Turns) count(source netip.Addr, more int) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lines == nil {
		t.lines = map[netip.Addr]*line{}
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
