package session

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"syscall"
	"time"
)

const (
	// redialPause is the time from one dial to the next. It does not grow while a
	// member cannot be reached: a host has 3 s to catch up after a cut, however long.
	redialPause = 400 * time.Millisecond
	// A member that refuses the connection is not running, and gives its hosts 2.5 s
	// once it does. A host that another reflector feeds adds this to each pause.
	extraIfStopped = 600 * time.Millisecond
	// But each handshake costs both ends, and on machines that are short of time
	// those that fail make others fail. So they earn a back-off, which doubles.
	firstBackoff   = 500 * time.Millisecond
	longestBackoff = 4 * time.Second
)

// An Adviser knows whether a node can do without one of its sessions for now.
type Adviser interface {
	// Reached is told of each connection, before its handshake.
	Reached()
	// Fed reports whether the node is well served by the sessions that it has.
	Fed() bool
	// HoldOff returns how long to wait before dialling again, and to ask again
	// then. Its argument is what is left of the back-off, which it may ignore.
	HoldOff(backoff time.Duration) time.Duration
	// HasFeed reports whether any session feeds the node, well or not. Its next one is then a standby.
	HasFeed() bool
	// Changed returns a channel that is closed when Fed or HasFeed next changes.
	Changed() <-chan struct{}
}

// A backoff spaces the attempts on one member. Without an Adviser it never grows.
type backoff struct {
	adviser Adviser
	length  time.Duration
	fed     bool // as the adviser last said
	// redialling is set while attempts get no connection. They then follow each other at even
	// intervals, which halves the longest wait for the same number of dials.
	redialling bool
}

// wait follows an attempt that ended in err, and reports whether there is to be another.
func (b *backoff) wait(ctx context.Context, err error, stood time.Duration) bool {
	pause := redialPause/4 + rand.N(redialPause) // spreads out the hosts that lost their sessions together
	if timedOut(err) && stood >= handshakeTimeout {
		pause /= 2 // the member may have restarted meanwhile, and waits only 2.5 s for its hosts
	}
	if b.adviser == nil {
		return sleep(ctx, pause/4, nil) // servers are few, so there is no storm to spread out
	}
	if b.redialling && noConnection(err) {
		pause = max(redialPause-stood, 0)
	}
	b.redialling = noConnection(err)
	if errors.Is(err, context.Canceled) { // it was in the wrong line
		pause = 0
	}

	// What a node was refused as a standby must not keep it out once it has nothing else.
	fed := b.adviser.Fed()
	if fed != b.fed {
		b.fed = fed
		b.length = 0
	}
	earliest := time.Now().Add(pause)
	until := earliest.Add(b.after(err, stood))
	for {
		changed := b.adviser.Changed()
		left := max(time.Until(earliest), b.adviser.HoldOff(time.Until(until)))
		if left <= 0 {
			return ctx.Err() == nil
		}
		if !sleep(ctx, left, changed) {
			return false
		}
	}
}

// noConnection reports whether an attempt failed before TCP had connected.
func noConnection(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

func timedOut(err error) bool {
	timeout, ok := errors.AsType[net.Error](err)
	return ok && timeout.Timeout()
}

// after returns the next back-off, which only a host that is well fed keeps to.
func (b *backoff) after(err error, stood time.Duration) time.Duration {
	if stood >= lasting || noConnection(err) || timedOut(err) {
		b.length = 0
		if errors.Is(err, syscall.ECONNREFUSED) {
			return extraIfStopped
		}
		return 0
	}
	b.length = min(max(2*b.length, firstBackoff), longestBackoff)
	return b.length/2 + rand.N(b.length/2)
}

// sleep waits for a time, or until wake is closed. It returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
	case <-wake:
	}
	return true
}
