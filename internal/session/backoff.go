package session

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"
)

const (
	// redialPause is the mean time between attempts. It does not grow while a
	// member cannot be reached: a host has 3 s to catch up after a cut, however long.
	redialPause = 400 * time.Millisecond
	// But each handshake costs both ends, and on machines that are short of time
	// those that fail make others fail. So they earn a back-off, which doubles.
	firstBackoff   = 500 * time.Millisecond
	longestBackoff = 4 * time.Second
	longestIfBusy  = 8 * time.Second
	// One that never answers may be frozen, and must hear its hosts within 3 s of waking.
	longestIfSilent = 1500 * time.Millisecond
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
}

// A backoff spaces the attempts on one member. Without an Adviser it never grows.
type backoff struct {
	adviser Adviser
	length  time.Duration
	fed     bool // as the adviser last said
}

// wait follows an attempt that ended in err, and reports whether there is to be another.
func (b *backoff) wait(ctx context.Context, err error, stood time.Duration) bool {
	pause := redialPause/4 + rand.N(redialPause*3/2)
	if errors.Is(err, context.DeadlineExceeded) && stood >= handshakeTimeout {
		pause /= 2 // the member may have restarted meanwhile, and waits only 2.5 s for its hosts
	}
	if b.adviser == nil {
		return sleep(ctx, pause)
	}
	// What a node was refused as a standby must not keep it out once it has nothing else.
	if fed := b.adviser.Fed(); fed != b.fed {
		b.fed, b.length = fed, 0
	}
	extra, binding := b.after(err, stood)
	until := time.Now().Add(pause + extra)
	if binding && !b.fed {
		pause += extra
	}
	for ; pause > 0; pause = b.adviser.HoldOff(time.Until(until)) {
		if !sleep(ctx, pause) {
			return false
		}
	}
	return true
}

// after returns the next back-off. It is binding only if the member has said that
// it is too busy: one that is silent may be frozen, and wanted the moment it wakes.
func (b *backoff) after(err error, stood time.Duration) (extra time.Duration, binding bool) {
	op, _ := errors.AsType[*net.OpError](err)
	if stood >= lasting || op != nil && op.Op == "dial" {
		b.length = 0
		return 0, false
	}
	longest := longestBackoff
	if binding = op != nil && op.Op == "remote error" && op.Err.Error() == busyAlert.Error(); binding {
		longest = longestIfBusy
	} else if errors.Is(err, context.DeadlineExceeded) {
		longest = longestIfSilent
	}
	b.length = min(max(2*b.length, firstBackoff), longest)
	return b.length/2 + rand.N(b.length/2), binding
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
