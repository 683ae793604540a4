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
// strangers cannot load the log, all requests with unknown tokens share one, at long intervals.
const (
	doubtEvery = 100 * time.Millisecond
	doubtLimit = 2 * time.Second
	maxDoubts  = 1000
)

// A doubts runs one barrier at a time, for all who asked before it began.
type doubts struct {
	waiting atomic.Int64
	turn    sync.Mutex // held during a round, and for doubtEvery after it
	mu      sync.Mutex
	next    *inquiry // the round that has not begun, or nil
}

type inquiry struct {
	done chan struct{}
	err  error
}

// resolveDoubt waits for a barrier that begins after the call. It is for
// requests that anyone can make at any rate, which must not each add to the log.
func (a *authenticator) resolveDoubt(ctx context.Context) *api.Problem {
	defer a.doubts.waiting.Add(-1)
	if a.doubts.waiting.Add(1) > maxDoubts {
		return overloaded("this server has too many unknown tokens to check")
	}
	q := a.doubts.join(a.replica.barrier)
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

func (b *doubts) join(barrier func(context.Context) error) *inquiry {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &inquiry{done: make(chan struct{})}
		go b.run(b.next, barrier)
	}
	return b.next
}

func (b *doubts) run(q *inquiry, barrier func(context.Context) error) {
	b.turn.Lock()
	b.mu.Lock()
	b.next = nil
	b.mu.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), doubtLimit)
	defer cancel()
	q.err = barrier(ctx)
	close(q.done)
	time.AfterFunc(doubtEvery, b.turn.Unlock)
}
