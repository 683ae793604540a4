package control

import (
	"sync"
	"time"
)

// A rationed job runs once for all who ask meanwhile, and rests between runs. So a hundred
// consoles cost the cluster little more than one, and while nobody asks it does not run.
type rationed[T any] struct {
	mu    sync.Mutex
	ended time.Time
	value T // shared, so never changed
}

// rationRest is the least time between two examinations of the cluster.
const rationRest = 100 * time.Millisecond

func (r *rationed[T]) get(job func() T) T {
	asked := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended.Before(asked) {
		time.Sleep(time.Until(r.ended.Add(rationRest)))
		r.value = job()
		r.ended = time.Now()
	}
	return r.value
}
