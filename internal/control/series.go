package control

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/monitor"
	"github.com/kestrel-mobile/perch/internal/route"
)

const (
	seriesSeconds = 600
	// longestTiming is what a change is taken to have needed, if it needs more.
	longestTiming = 10 * time.Second
)

// lastHostBuckets has the promised 3 s for a bound, so that an alert can be exact.
var lastHostBuckets = []float64{0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2, 3, 5}

// series remembers the recent changes, and picks those that are to be timed.
//
// To time a change has every host confirm it, so it is done for few: the first
// in each period of the clock. Servers whose clocks agree pick the same change,
// and share the confirmations.
type series struct {
	every time.Duration // zero times nothing
	due   chan timing
	began int64

	set      *metrics.Set
	lastHost *metrics.PrometheusHistogram

	mu      sync.Mutex
	seconds [seriesSeconds + 1]api.Second // by Unix time; an entry for another second is stale
	changes int
	period  time.Time // in which a change was last picked
}

// A timing is a change, and when this server learnt that it was saved.
type timing struct {
	seq route.Seq
	at  time.Time
}

func newSeries(every time.Duration) *series {
	s := &series{every: every, due: make(chan timing, 1), began: time.Now().Unix(), set: metrics.NewSet()}
	s.lastHost = s.set.NewPrometheusHistogramExt("perch_time_to_last_host_seconds", lastHostBuckets)
	return s
}

func (s *series) second(at int64) *api.Second {
	second := &s.seconds[at%int64(len(s.seconds))]
	if second.At != at {
		*second = api.Second{At: at}
	}
	return second
}

// applied notes some changes, which end with seq. It never waits.
func (s *series) applied(changes int, seq route.Seq, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changes += changes
	s.second(now.Unix()).Changes += changes
	if period := now.Truncate(s.every); s.every > 0 && !period.Equal(s.period) {
		s.period = period
		select {
		case s.due <- timing{seq, now}:
		default:
		}
	}
}

// timeChanges follows the picked changes to the last host, until ctx ends. It
// does not wait for one before the next, or slow times would be counted too seldom.
func (s *series) timeChanges(ctx context.Context, await func(context.Context, route.Seq) bool) {
	var timings sync.WaitGroup
	defer timings.Wait()
	for {
		select {
		case t := <-s.due:
			timings.Go(func() {
				limited, cancel := context.WithDeadline(ctx, t.at.Add(longestTiming))
				defer cancel()
				await(limited, t.seq)
				s.timed(t.at, min(time.Since(t.at), longestTiming))
			})
		case <-ctx.Done():
			return
		}
	}
}

func (s *series) timed(at time.Time, took time.Duration) {
	s.lastHost.Update(took.Seconds())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.second(at.Unix()).LastHost = new(float64(took.Microseconds()) / 1000)
}

// recent returns the seconds that ended before now.
func (s *series) recent(now time.Time) api.Series {
	s.mu.Lock()
	defer s.mu.Unlock()
	recent := api.Series{Seconds: []api.Second{}}
	var times []float64
	for at := max(s.began, now.Unix()-seriesSeconds); at < now.Unix(); at++ {
		second := *s.second(at)
		if recent.Seconds = append(recent.Seconds, second); second.LastHost != nil {
			times = append(times, *second.LastHost)
		}
	}
	if slices.Sort(times); len(times) > 0 {
		rank := func(q float64) float64 { return times[int(math.Ceil(q*float64(len(times))))-1] }
		recent.LastHost = &api.Quantiles{Samples: len(times), P50: rank(0.5), P99: rank(0.99), Max: rank(1)}
	}
	return recent
}

func (s *series) write(p *monitor.Page) {
	s.mu.Lock()
	changes := s.changes
	s.mu.Unlock()
	p.Counter("perch_changes_total", "Changes saved, through any server, while this one kept up.", float64(changes))
	p.Family("perch_time_to_last_host_seconds", "histogram", "From when a sampled change was saved until every host that is up had confirmed it.")
	s.set.WritePrometheus(p)
}

func (s *server) getSeries(context.Context, *struct{}) (*found[api.Series], error) {
	recent := s.machine.series.recent(time.Now())
	recent.Server = s.name
	return &found[api.Series]{recent}, nil
}
