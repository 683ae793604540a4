package fleet

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// QueryHedge is how long a reflector may be silent before the next is asked too.
const QueryHedge = time.Second

// queries matches reflectors' answers with those who wait for them.
type queries struct {
	mu      sync.Mutex
	lastID  uint64
	waiting map[queryKey]chan *wire.Answer
}

// A queryKey includes the session, so that a reflector can answer only what it was asked.
type queryKey struct {
	via *publisher.Session
	id  uint64
}

func (qs *queries) open(via *publisher.Session) (id uint64, answer chan *wire.Answer) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.waiting == nil {
		qs.waiting = map[queryKey]chan *wire.Answer{}
	}
	qs.lastID++
	answer = make(chan *wire.Answer, 1)
	qs.waiting[queryKey{via, qs.lastID}] = answer
	return qs.lastID, answer
}

// take ends a query, and returns its channel unless it had ended before.
func (qs *queries) take(key queryKey) chan *wire.Answer {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	defer delete(qs.waiting, key)
	return qs.waiting[key]
}

func (qs *queries) answer(from *publisher.Session, a *wire.Answer) {
	waiter := qs.take(queryKey{from, a.ID})
	if waiter != nil {
		a.Feed = fmt.Sprintf("%.63s", a.Feed) // a reflector's name, by the host's word
		waiter <- a
	}
}

// askVia puts a query to a host through one reflector. It returns nil if the host was not reached.
func (f *Fleet) askVia(ctx context.Context, via *publisher.Session, q wire.Query) *wire.Answer {
	var answer chan *wire.Answer
	q.ID, answer = f.queries.open(via)
	defer f.queries.take(queryKey{via, q.ID})
	f.Update(func(*publisher.Publisher) { via.Send(&q) })
	select {
	case a := <-answer:
		if a.Reached {
			return a
		}
	case <-ctx.Done():
	}
	return nil
}

// Ask puts a query to a host through one reflector after another. It returns
// nil if none of them reached it.
func (f *Fleet) Ask(ctx context.Context, q wire.Query) *wire.Answer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	untried := f.reflectorsFor(q.Host)
	answers := make(chan *wire.Answer, len(untried))
	for pending := 0; pending > 0 || len(untried) > 0; {
		if len(untried) > 0 {
			r := untried[0]
			untried = untried[1:]
			pending++
			go func() { answers <- f.askVia(ctx, r, q) }()
		}
		select {
		case a := <-answers:
			pending--
			if a != nil {
				return a
			}
		case <-time.After(QueryHedge):
		}
	}
	return nil
}

// AskReflectors puts a query to every live reflector, and returns the answers by name.
func (f *Fleet) AskReflectors(ctx context.Context, q wire.Query) map[string]*wire.Answer {
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers := map[string]*wire.Answer{}
	for _, r := range f.reflectorsFor(0) {
		asking.Go(func() {
			if a := f.askVia(ctx, r, q); a != nil {
				mu.Lock()
				defer mu.Unlock()
				answers[r.Name] = a
			}
		})
	}
	asking.Wait()
	return answers
}
