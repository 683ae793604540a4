package control

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// A token that this server does not know may be wrong, or newer than its state.
// Only a barrier tells which, and a barrier is an entry in the log. So that
// strangers cannot load the log, all who are in doubt share one, at long intervals.
const (
	doubtEvery = 100 * time.Millisecond
	doubtLimit = 2 * time.Second
	maxDoubts  = 1000
)

type doubts struct {
	waiting atomic.Int64
	turn    sync.Mutex // held by an inquiry, and for doubtEvery after it
	mu      sync.Mutex
	next    *inquiry // has not begun
}

type inquiry struct {
	done chan struct{}
	err  error
}

// resolveDoubt waits for a barrier that begins after the call.
func (s *server) resolveDoubt(ctx context.Context) *api.Problem {
	defer s.doubts.waiting.Add(-1)
	if s.doubts.waiting.Add(1) > maxDoubts {
		return overloaded("this server has too many unknown tokens to check")
	}
	q := s.doubts.join(s.barrier)
	select {
	case <-q.done:
		if q.err == nil {
			return nil
		}
	case <-ctx.Done():
	case <-time.After(doubtLimit):
	}
	return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
		"this server does not know the token, and no majority confirmed that it is up to date: try another control server, or again shortly")
}

func (d *doubts) join(barrier func(context.Context) error) *inquiry {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.next == nil {
		d.next = &inquiry{done: make(chan struct{})}
		go d.run(d.next, barrier)
	}
	return d.next
}

func (d *doubts) run(q *inquiry, barrier func(context.Context) error) {
	d.turn.Lock()
	d.mu.Lock()
	d.next = nil
	d.mu.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), doubtLimit)
	defer cancel()
	q.err = barrier(ctx)
	close(q.done)
	time.AfterFunc(doubtEvery, d.turn.Unlock)
}
