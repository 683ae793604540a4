package workload

import (
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// offersInFlight bounds the requests that are under way when Options.Offer is set.
const offersInFlight = 4096

// An offering sends writes at a rate that the cluster may not take. Each step
// that falls due pays for one attempt, which goes to the oldest write that is ready.
// So a write that got 429 takes the place of a later one. The rate of attempts is
// the trace's whatever the cluster answers, and no write names a VM that never started.
type offering struct {
	*pass
	attempts  int         // that are paid for and have not been made
	throttled atomic.Bool // some write has had a 429, so the trace's times no longer hold
	requests  errgroup.Group
}

// run returns when every write has ended, or has been dropped for lack of an attempt.
func (o *offering) run(began time.Time, steps []Step) {
	o.requests.SetLimit(offersInFlight)
	for _, s := range steps {
		due := began.Add(s.At)
		for time.Now().Before(due) && o.ctx.Err() == nil {
			o.sendReady()
			time.Sleep(batchPace)
		}
		if s.Op.IsWrite() && o.ctx.Err() == nil {
			o.admit(s, due)
			o.attempts++
		}
		if o.attempts >= o.batches.size { // the loop may be too late to rest
			o.sendReady()
		}
	}

	ended := make(chan struct{})
	go func() {
		o.open.Wait()
		close(ended)
	}()
	for {
		o.sendReady()
		if o.attempts == 0 {
			o.dropReady()
		}
		select {
		case <-ended:
			return
		case <-time.After(batchPace):
		}
	}
}

func (o *offering) sendReady() {
	for {
		jobs := o.batches.take(o.attempts)
		if len(jobs) == 0 {
			return
		}
		o.attempts -= len(jobs)
		o.requests.Go(func() error {
			o.offer(jobs)
			return nil
		})
	}
}

// dropReady ends the writes that no attempt is left for. None of them was saved.
func (o *offering) dropReady() {
	for jobs := o.batches.take(o.batches.size); len(jobs) > 0; jobs = o.batches.take(o.batches.size) {
		for _, j := range jobs {
			o.release(j)
		}
	}
}

// offer makes one attempt. Only a write whose outcome is in doubt gets more at once.
func (o *offering) offer(jobs []*job) {
	sent := time.Now()
	for _, j := range jobs {
		j.Sent = sent
		if o.throttled.Load() {
			j.Due = sent
		}
	}
	o.attempt(jobs, int(o.turn.Add(1))%o.Servers)

	var throttled, again []*job
	for _, j := range jobs {
		switch {
		case j.Result.Status == http.StatusTooManyRequests:
			throttled = append(throttled, j)
		case retryable(j.Err):
			again = append(again, j)
		default:
			o.finish(j)
		}
	}
	if len(throttled) > 0 {
		o.throttled.Store(true)
		o.batches.putBack(throttled)
	}
	if len(again) > 0 {
		o.send(again)
	}
}
