package membership

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

// Bug 1643.
func TestARepeatGetsTheAnswerOfAChangeThatOutlastsARequest(t *testing.T) {
	for _, pause := range []time.Duration{0, 2 * replica.RequestLimit} {
		synctest.Test(t, func(t *testing.T) {
			var js jobs[string, int]
			starts := 0
			ask := func() (int, *api.Problem) {
				ctx, cancel := context.WithTimeout(t.Context(), replica.RequestLimit)
				defer cancel()
				return js.await(ctx, "change", func(ctx context.Context) (int, *api.Problem) {
					starts++
					time.Sleep(replica.RequestLimit + time.Second)
					if ctx.Err() != nil {
						return 0, replica.WriteFailure(ctx.Err())
					}
					return starts, nil
				})
			}
			if _, problem := ask(); problem == nil || problem.Code != api.CodeUnknown {
				t.Errorf("the first request got %v", problem)
			}
			time.Sleep(pause)
			if start, problem := ask(); problem != nil || start != 1 {
				t.Errorf("a repeat after %v got %v, from start %d", pause, problem, start)
			}
		})
	}
}
