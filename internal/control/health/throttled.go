package health

import (
	"sync"
	"time"
)

// A throttled job runs once for all who ask meanwhile, and rests between runs. So a hundred
// consoles cost the cluster little more than one, and while nobody asks it does not run.
type throttled[T any] struct {
	mu    sync.Mutex
	ended time.Time
	value T // shared, so never changed
}

// RestBetweenRuns is the least time between two examinations of the cluster.
const RestBetweenRuns = 100 * time.Millisecond

func (r *throttled[T]) get(job func() T) T {
	asked := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended.Before(asked) {
		time.Sleep(time.Until(r.ended.Add(RestBetweenRuns)))
		r.value = job()
		r.ended = time.Now()
	}
	return r.value
}
