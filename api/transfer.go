package api

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// transferStep is how much of an answer must arrive to show progress. A trickle shows none.
const transferStep = 16 << 10

// A transfer ends an attempt once it has made no progress for attemptLimit.
// So a large answer on a slow link takes as long as it needs.
type transfer struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	stall    *time.Timer
	received atomic.Int64 // bytes of the answer's body
}

func newTransfer(ctx context.Context) *transfer {
	t := new(transfer)
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	t.stall = time.AfterFunc(attemptLimit, func() { t.cancel(context.DeadlineExceeded) })
	return t
}

// Write counts a part of the answer.
func (t *transfer) Write(part []byte) (int, error) {
	if size := int64(len(part)); t.received.Add(size)%transferStep < size {
		t.stall.Reset(attemptLimit)
	}
	return len(part), nil
}

func (t *transfer) end() {
	t.stall.Stop()
	t.cancel(nil)
}

// explain keeps a stall from passing for the caller's own cancellation.
func (t *transfer) explain(err error) error {
	if errors.Is(err, context.Canceled) && context.Cause(t.ctx) == context.DeadlineExceeded {
		return fmt.Errorf("the server fell silent: %w", context.DeadlineExceeded)
	}
	return err
}

// endAllButFurthest is for a call whose patience is over. It spares the server from
// which most of a large answer has come, and returns it, or anyServer if there is none.
func endAllButFurthest(transfers map[int]*transfer) (spared int) {
	spared = anyServer
	most := int64(transferStep - 1)
	for server, t := range transfers {
		if n := t.received.Load(); n > most {
			spared, most = server, n
		}
	}
	for server, t := range transfers {
		if server != spared {
			t.cancel(nil)
		}
	}
	return spared
}
