package series

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestOneChangeASecondIsTimedEvenWhileAnotherIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(time.Second)
		needs := map[route.Seq]time.Duration{2: 40 * time.Millisecond, 10: time.Hour, 18: 3 * time.Second}
		go s.TimeChanges(t.Context(), func(ctx context.Context, seq route.Seq) bool {
			if needs[seq] == 0 {
				t.Errorf("change %d was timed", seq)
			}
			ctx, cancel := context.WithTimeout(ctx, needs[seq])
			defer cancel()
			<-ctx.Done()
			return true
		})
		for seq := route.Seq(2); seq <= 24; seq += 2 {
			s.Applied(2, seq, time.Now())
			time.Sleep(250 * time.Millisecond)
		}
		time.Sleep(20 * time.Second)

		recent := s.Recent(time.Now())
		want := `[{"at":946684800,"changes":8,"last_host_ms":40},{"at":946684801,"changes":8,"last_host_ms":10000},` +
			`{"at":946684802,"changes":8,"last_host_ms":3000},{"at":946684803,"changes":0,"last_host_ms":null}]`
		if got, _ := json.Marshal(recent.Seconds[:4]); string(got) != want || len(recent.Seconds) != 23 {
			t.Errorf("got %d seconds, beginning %s", len(recent.Seconds), got)
		}
		if got := *recent.LastHost; got != (api.Quantiles{Samples: 3, P50: 3000, P99: 10000, Max: 10000}) {
			t.Errorf("got %+v", got)
		}
		page := new(monitor.Page)
		if s.WriteMetrics(page); !strings.Contains(string(*page), `perch_time_to_last_host_seconds_bucket{le="3"} 2`) {
			t.Errorf("got %s", *page)
		}

		time.Sleep(10 * time.Minute)
		if recent := s.Recent(time.Now()); len(recent.Seconds) != keptSeconds || recent.LastHost != nil {
			t.Errorf("ten minutes later there are %d seconds, and %+v", len(recent.Seconds), recent.LastHost)
		}
	})
}
