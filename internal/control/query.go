package control

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/wire"
)

// queryHedge is how long a reflector may be silent before the next is asked too.
const queryHedge = time.Second

// queries matches a session's answers with those who wait for them.
type queries struct {
	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan *wire.Answer
}

func (qs *queries) open() (id uint64, answer chan *wire.Answer) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.waiting == nil {
		qs.waiting = map[uint64]chan *wire.Answer{}
	}
	qs.lastID++
	answer = make(chan *wire.Answer, 1)
	qs.waiting[qs.lastID] = answer
	return qs.lastID, answer
}

// take ends a query, and returns its channel unless it had ended before.
func (qs *queries) take(id uint64) chan *wire.Answer {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	defer delete(qs.waiting, id)
	return qs.waiting[id]
}

func (qs *queries) answer(a *wire.Answer) {
	if waiter := qs.take(a.ID); waiter != nil {
		waiter <- a
	}
}

// ask puts a query to a host through this session. It returns nil if the host was not reached.
func (r *reflectorSession) ask(ctx context.Context, q wire.Query) *wire.Answer {
	var answer chan *wire.Answer
	q.ID, answer = r.queries.open()
	defer r.queries.take(q.ID)
	r.send(&q)
	select {
	case a := <-answer:
		if a.Reached {
			return a
		}
	case <-ctx.Done():
	}
	return nil
}

// ask puts a query to a host through one reflector after another. It returns
// nil if none of them reached it.
func (f *fleet) ask(ctx context.Context, q wire.Query) *wire.Answer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	untried := f.reflectorsFor(q.Host)
	answers := make(chan *wire.Answer, len(untried))
	for pending := 0; pending > 0 || len(untried) > 0; {
		if len(untried) > 0 {
			r := untried[0]
			untried, pending = untried[1:], pending+1
			go func() { answers <- r.ask(ctx, q) }()
		}
		select {
		case a := <-answers:
			if pending--; a != nil {
				return a
			}
		case <-time.After(queryHedge):
		}
	}
	return nil
}

// askReflectors puts a query to every live reflector, and returns the answers by name.
func (f *fleet) askReflectors(ctx context.Context, q wire.Query) map[string]*wire.Answer {
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[string]*wire.Answer{}
	for _, r := range f.reflectorsFor(0) {
		asking.Go(func() {
			if a := r.ask(ctx, q); a != nil {
				mu.Lock()
				defer mu.Unlock()
				answers[r.name()] = a
			}
		})
	}
	asking.Wait()
	return answers
}
