package auth

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

// A token that this server does not know may be wrong, or newer than its state.
// Only a barrier tells which, and a barrier is an entry in the log. So that
// strangers cannot load the log, all requests with unknown tokens share one, at long intervals.
const (
	SharedBarrierEvery = 100 * time.Millisecond
	sharedBarrierLimit = 2 * time.Second
	maxBarrierWaiters  = 1000
)

// A sharedBarrier runs one barrier at a time, for all who asked before it began.
type sharedBarrier struct {
	waiting atomic.Int64
	turn    sync.Mutex // held during a round, and for SharedBarrierEvery after it
	mu      sync.Mutex
	next    *barrierRound // the round that has not begun, or nil
}

type barrierRound struct {
	done chan struct{}
	err  error
}

// AwaitSharedBarrier waits for a barrier that begins after the call. It is for
// requests that anyone can make at any rate, which must not each add to the log.
func (a *Authenticator) AwaitSharedBarrier(ctx context.Context) *api.Problem {
	defer a.shared.waiting.Add(-1)
	if a.shared.waiting.Add(1) > maxBarrierWaiters {
		return replica.Overloaded("this server has too many unknown tokens to check")
	}
	q := a.shared.join(a.replica.Barrier)
	select {
	case <-q.done:
		if q.err == nil {
			return nil
		}
	case <-ctx.Done():
	case <-time.After(sharedBarrierLimit):
	}
	return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
		"this server does not know the token, and no majority confirmed that it is up to date: try another control server, or again shortly")
}

func (b *sharedBarrier) join(barrier func(context.Context) error) *barrierRound {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &barrierRound{done: make(chan struct{})}
		go b.run(b.next, barrier)
	}
	return b.next
}

func (b *sharedBarrier) run(q *barrierRound, barrier func(context.Context) error) {
	b.turn.Lock()
	b.mu.Lock()
	b.next = nil
	b.mu.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), sharedBarrierLimit)
	defer cancel()
	q.err = barrier(ctx)
	close(q.done)
	time.AfterFunc(SharedBarrierEvery, b.turn.Unlock)
}
