package workload

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// send makes attempts until every job has a final answer, or patience runs out.
func (p *pass) send(jobs []*job) {
	began := time.Now()
	for _, j := range jobs {
		j.Sent = began
	}
	for server := int(p.turn.Add(1)); ; server++ {
		p.attempt(jobs, server%p.Servers)
		waited := time.Since(began)
		giveUp := waited >= p.Patience || p.ctx.Err() != nil
		// Quick at first, so as to notice a new leader, and slower as an outage lasts.
		pause := min(max(waited/8, 10*time.Millisecond), time.Second)
		var again []*job
		for _, j := range jobs {
			if !giveUp && retryable(j.Err) {
				if again = append(again, j); j.Result.Status == http.StatusTooManyRequests {
					pause = max(pause, 100*time.Millisecond)
				}
				continue
			}
			if j.doubt && api.Refused(j.Err) {
				j.Err = fmt.Errorf("%w, and then: %w", api.ErrUnknown, j.Err)
			}
			p.finish(j)
		}
		if jobs = again; len(jobs) == 0 {
			return
		}
		SleepUntil(p.ctx, time.Now().Add(pause))
	}
}

// retryable reports whether another attempt could be told something else.
func retryable(err error) bool {
	status := api.StatusOf(err)
	return err != nil && (status == 0 || status >= 500 || status == http.StatusTooManyRequests || !api.Refused(err))
}

// attempt makes one call for the jobs, and leaves each one's answer in it.
func (p *pass) attempt(jobs []*job, server int) {
	client := p.Client
	if p.OnAttempt != nil || p.Offer {
		client = client.On(server)
	}
	sent := time.Now()
	if p.batches == nil || p.batches.size == 1 {
		jobs[0].Result, jobs[0].Err = client.Do(p.ctx, jobs[0].op)
	} else {
		p.attemptBatch(client, jobs)
	}
	answered := time.Now()
	for _, j := range jobs {
		j.Answered, j.doubt = answered, j.doubt || errors.Is(j.Err, api.ErrUnknown)
		if j.Result.Status == http.StatusTooManyRequests {
			p.throttledOps.Add(1)
		}
		if p.OnAttempt != nil {
			p.OnAttempt(Attempt{Op: j.op, Server: server, Sent: sent, Answered: answered, Result: j.Result, Err: j.Err})
		}
	}
}

func (p *pass) attemptBatch(client *api.Client, jobs []*job) {
	ops := make([]api.Op, len(jobs))
	for i, j := range jobs {
		ops[i] = j.op
	}
	results, err := client.Batch(p.ctx, ops)
	if err == nil && len(results) != len(ops) {
		err = fmt.Errorf("%w: %d ops got %d results", api.ErrUnknown, len(ops), len(results))
	}
	for i, j := range jobs {
		if err != nil {
			j.Result, j.Err = api.Result{Status: api.StatusOf(err)}, err
			continue
		}
		j.Result, j.Err = results[i], results[i].Err()
		if status := j.Result.Status; j.Err != nil && status >= 500 && status != http.StatusServiceUnavailable {
			j.Err = fmt.Errorf("%w: %w", api.ErrUnknown, j.Err)
		}
	}
}

const (
	// batchPace is the least time between two batches that are not full.
	batchPace = 2 * time.Millisecond
	// batchesInFlight bounds the timed part's requests. A write that waits for
	// a turn is still timed from when it was due.
	batchesInFlight = 16
)

// A batcher gathers the jobs that are ready into batches.
type batcher struct {
	size  int
	turns chan struct{} // holds one token for each batch in flight
	send  func([]*job)

	mu       sync.Mutex
	returned []*job // they go before those that are ready
	ready    []*job
}

func newBatcher(size, inFlight int, send func([]*job)) *batcher {
	return &batcher{size: size, turns: make(chan struct{}, inFlight), send: send}
}

func (b *batcher) add(j *job) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ready = append(b.ready, j)
}

func (b *batcher) putBack(jobs []*job) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.returned = append(b.returned, jobs...)
}

// take returns one batch, of at most so many jobs.
func (b *batcher) take(most int) (jobs []*job) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, queue := range []*[]*job{&b.returned, &b.ready} {
		n := min(len(*queue), min(most, b.size)-len(jobs))
		jobs = append(jobs, (*queue)[:n]...)
		*queue = (*queue)[n:]
	}
	return jobs
}

func (b *batcher) run(stop <-chan struct{}) {
	for {
		b.turns <- struct{}{}
		jobs := b.take(b.size)
		go func() {
			if len(jobs) > 0 {
				b.send(jobs)
			}
			<-b.turns
		}()
		if len(jobs) < b.size {
			select {
			case <-stop:
				return
			case <-time.After(batchPace):
			}
		}
	}
}
