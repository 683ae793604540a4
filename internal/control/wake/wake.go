// Package wake has the ways in which a control server's goroutines are woken: by a period, or by each other.
package wake

import (
	"context"
	"time"
)

// Every calls do once a period, until ctx ends.
func Every(ctx context.Context, period time.Duration, do func()) {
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

// A Signal wakes every goroutine that waits for it. It has no lock: its owner's must be held for each call.
type Signal struct{ c chan struct{} }

// Wait returns a channel that the next Raise closes.
func (s *Signal) Wait() <-chan struct{} {
	if s.c == nil {
		s.c = make(chan struct{})
	}
	return s.c
}

// Raise wakes all who wait.
func (s *Signal) Raise() {
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}

// A Trigger wakes one goroutine. Calls that come while it is busy count as one.
type Trigger chan struct{}

// NewTrigger returns a Trigger that has not been woken.
func NewTrigger() Trigger { return make(Trigger, 1) }

// Wake never blocks.
func (w Trigger) Wake() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// OnEach calls do each time that w is woken, until ctx ends.
func OnEach(ctx context.Context, w Trigger, do func()) {
	for {
		select {
		case <-w:
			do()
		case <-ctx.Done():
			return
		}
	}
}
