package workload

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

func TestAnOfferMakesOneAttemptForEachStepAndAllAreValid(t *testing.T) {
	trace := generate(t, Population{Fleet: Fleet{Hosts: 5}, Tenants: 3}, Load{Rate: 2000, Duration: 300 * time.Millisecond})
	for _, batch := range []int{0, 50} {
		for _, takeOneIn := range []int64{1, 3} {
			var timed atomic.Bool
			var attempts, saved atomic.Int64
			f := &fakeAPI{meddle: func(api.Op) int {
				if timed.Load() && attempts.Add(1)%takeOneIn != 0 {
					return http.StatusTooManyRequests
				}
				return 0
			}}
			r := NewReplayer(Options{Client: f.client(t), Servers: 2, Batch: batch, Offer: true, OnWrite: func(w Write) {
				if w.Err != nil {
					t.Errorf("%v: %v", w.Step, w.Err)
				} else if !w.Setup {
					saved.Add(1)
				}
			}})
			err := r.Setup(t.Context(), trace.Setup)
			timed.Store(true)
			if err := errors.Join(err, r.Play(t.Context(), time.Now(), trace.Timed)); err != nil {
				t.Fatal(err)
			}
			steps := int64(len(trace.Timed))
			if attempts.Load() != steps || saved.Load() != steps/takeOneIn || int64(r.Throttled()) != steps-saved.Load() {
				t.Errorf("%d steps made %d attempts: %d were saved, and %d got 429", steps, attempts.Load(), saved.Load(), r.Throttled())
			}
		}
	}
}
