package store

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/link"
)

// sleep reports whether ctx is still alive after d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// monitor is a mutex with a condition that can be waited for under a context.
type monitor struct {
	sync.Mutex
	changed chan struct{} // nil while nobody waits
}

// update runs change under the lock, and has every waiter look again.
func (m *monitor) update(change func()) {
	m.Lock()
	defer m.Unlock()
	change()
	if m.changed != nil {
		close(m.changed)
		m.changed = nil
	}
}

// await reports whether ready, which runs under the lock, held before ctx ended.
func (m *monitor) await(ctx context.Context, ready func() bool) bool {
	for {
		m.Lock()
		if ready() {
			m.Unlock()
			return true
		}
		if m.changed == nil {
			m.changed = make(chan struct{})
		}
		changed := m.changed
		m.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// shared lets many callers use one run of a job, which begins after they called.
type shared[T any] struct {
	mu   sync.Mutex
	next *sharedRun[T] // has not begun
	last *sharedRun[T] // began before it
}

// longestTurn is how long a run waits for the one before it. After that they overlap,
// or with slow disks a caller would need time for two.
const longestTurn = patience / 4

type sharedRun[T any] struct {
	done  chan struct{}
	value T
}

// do returns the job's result, or the zero value if ctx ends first.
func (s *shared[T]) do(ctx context.Context, job func() T) (value T) {
	s.mu.Lock()
	run := s.next
	if run == nil {
		run = &sharedRun[T]{done: make(chan struct{})}
		s.next = run
		before := s.last
		go func() {
			if before != nil {
				select {
				case <-before.done:
				case <-time.After(longestTurn):
				}
			}
			s.mu.Lock()
			s.next = nil
			s.last = run
			s.mu.Unlock()
			run.value = job()
			close(run.done)
		}()
	}
	s.mu.Unlock()
	select {
	case <-run.done:
		return run.value
	case <-ctx.Done():
		return value
	}
}

// poll asks the links that are not nil for their status, all at once, and passes
// each answer to enough until that says so. It reports whether it did.
func poll(ctx context.Context, links []*link.Link, enough func(peer int, status Status) bool) bool {
	type answer struct {
		peer   int
		status Status
		err    error
	}
	answers, asked := make(chan answer, len(links)), 0
	for peer, l := range links {
		if l != nil {
			asked++
			go func() {
				status, err := askStatus(ctx, l)
				answers <- answer{peer, status, err}
			}()
		}
	}
	for range asked {
		if a := <-answers; a.err == nil && enough(a.peer, a.status) {
			return true
		}
	}
	return false
}
