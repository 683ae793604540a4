package control

import (
	"context"
	"time"
)

// every calls do once a period, until ctx ends.
func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			do()
		case <-ctx.Done():
			return
		}
	}
}

// A signal wakes every goroutine that waits for it. It has no lock: its owner's must be held for each call.
type signal struct{ c chan struct{} }

// wait returns a channel that the next Raise closes.
func (s *signal) wait() <-chan struct{} {
	if s.c == nil {
		s.c = make(chan struct{})
	}
	return s.c
}

// raise wakes all who wait.
func (s *signal) raise() {
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}

// A wakeup wakes one goroutine. Calls that come while it is busy count as one.
type wakeup chan struct{}

// newWakeup returns a Trigger that has not been woken.
func newWakeup() wakeup { return make(wakeup, 1) }

// wake never blocks.
func (w wakeup) wake() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// whenWoken calls do each time that w is woken, until ctx ends.
func whenWoken(ctx context.Context, w wakeup, do func()) {
	for {
		select {
		case <-w:
			do()
		case <-ctx.Done():
			return
		}
	}
}
