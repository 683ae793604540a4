package session

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/kestrel-mobile/perch/internal/transport/redial"
)

// redialPhase sets this process's clock for redialling apart from those of other hosts.
var redialPhase = rand.N(time.Hour)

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

// A backoff waits between the attempts on one member. Without an Adviser it never grows.
type backoff struct {
	adviser Adviser
	rule    redial.Backoff
}

// wait follows an attempt that ended in err, and reports whether there is to be another.
func (b *backoff) wait(ctx context.Context, err error, stood time.Duration) bool {
	attempt := redial.Attempt{Outcome: outcomeOf(err), Length: stood}
	if b.adviser == nil {
		return sleep(ctx, redial.ServerPause(attempt, rand.N), nil)
	}
	now := time.Now()
	pause, extra := b.rule.Next(attempt, b.adviser.Fed(), time.Duration(now.UnixNano())+redialPhase, rand.N)
	earliest := now.Add(pause)
	until := earliest.Add(extra)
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

func outcomeOf(err error) redial.Outcome {
	switch {
	case errors.Is(err, context.Canceled):
		return redial.WrongLine
	case errors.Is(err, syscall.ECONNREFUSED):
		return redial.Refused
	case noConnection(err):
		return redial.Unreachable
	case timedOut(err):
		return redial.TimedOut
	}
	return redial.Ended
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
