package membership

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/store"
)

// A change of members takes several commits in a row. On slow disks those outlast a request, and a repeat
// that began afresh would never finish either. So the change goes on after its request has got 504, and a repeat waits for it.

const (
	longestJob = 30 * time.Second
	mostTries  = 4
	// resultKept is how long a success waits for a repeat to fetch it.
	resultKept = 15 * time.Second
)

// jobs has the changes that are under way, by what was asked. The zero value has none.
type jobs[Key comparable, Result any] struct {
	byKey sync.Map
	// isFinal says that a success cannot go out of date, so it answers more repeats than one.
	isFinal bool
}

type job[Result any] struct {
	done    chan struct{}
	result  Result
	problem *api.Problem
}

// await starts a job unless one with its key is under way, and waits for the result until ctx ends.
func (js *jobs[Key, Result]) await(ctx context.Context, key Key, do func(context.Context) (Result, *api.Problem)) (none Result, _ *api.Problem) {
	found, underWay := js.byKey.LoadOrStore(key, &job[Result]{done: make(chan struct{})})
	j := found.(*job[Result])
	forget := func() { js.byKey.CompareAndDelete(key, j) }
	if !underWay {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), longestJob)
			defer cancel()
			j.result, j.problem = do(ctx)
			if j.problem != nil {
				forget()
			} else {
				time.AfterFunc(resultKept, forget)
			}
			close(j.done)
		}()
	}
	select {
	case <-j.done:
		if !js.isFinal {
			forget()
		}
		return j.result, j.problem
	case <-ctx.Done():
		return none, replica.WriteFailure(store.ErrUnknown)
	}
}

// untilKnown repeats a change of the roster while a leader takes it, and does not finish in time.
func untilKnown(ctx context.Context, change func() error) error {
	err := change()
	for tries := 1; tries < mostTries && errors.Is(err, store.ErrUnknown) && ctx.Err() == nil; tries++ {
		err = change()
		if errors.Is(err, store.ErrNoMajority) { // the earlier attempt may still be saved
			return store.ErrUnknown
		}
	}
	return err
}
