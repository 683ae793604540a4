// Package series is a control server's record of the last ten minutes: how many
// changes each second had, and how long one of them took to reach the last host.
package series

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	keptSeconds = 600
	// longestTiming is what a change is taken to have needed, if it needs more.
	longestTiming = 10 * time.Second
)

// lastHostBuckets has the promised 3 s for a bound, so that an alert can be exact.
var lastHostBuckets = []float64{0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2, 3, 5}

// A Recorder remembers the recent changes, and picks those that are to be timed.
//
// To time a change has every host confirm it, so it is done for few: the first
// in each period of the clock. Servers whose clocks agree pick the same change,
// and share the confirmations.
type Recorder struct {
	every time.Duration // zero times nothing
	due   chan timing
	began int64

	set      *metrics.Set
	lastHost *metrics.PrometheusHistogram

	mu      sync.Mutex
	seconds [keptSeconds + 1]api.Second // by Unix time; an entry for another second is stale
	changes int
	period  time.Time // in which a change was last picked
}

// A timing is a change, and when this server learnt that it was saved.
type timing struct {
	seq route.Seq
	at  time.Time
}

// New returns a recorder that times one change in each period, or none if that is zero.
func New(every time.Duration) *Recorder {
	s := &Recorder{every: every, due: make(chan timing, 1), began: time.Now().Unix(), set: metrics.NewSet()}
	s.lastHost = s.set.NewPrometheusHistogramExt("perch_time_to_last_host_seconds", lastHostBuckets)
	return s
}

func (s *Recorder) second(at int64) *api.Second {
	second := &s.seconds[at%int64(len(s.seconds))]
	if second.At != at {
		*second = api.Second{At: at}
	}
	return second
}

// Applied notes some changes, which end with seq. It never waits.
func (s *Recorder) Applied(changes int, seq route.Seq, now time.Time) {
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

// TimeChanges follows the picked changes to the last host, until ctx ends. It
// does not wait for one before the next, or slow times would be counted too seldom.
func (s *Recorder) TimeChanges(ctx context.Context, await func(context.Context, route.Seq) bool) {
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

func (s *Recorder) timed(at time.Time, took time.Duration) {
	s.lastHost.Update(took.Seconds())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.second(at.Unix()).LastHost = new(float64(took.Microseconds()) / 1000)
}

// Recent returns the seconds that ended before now.
func (s *Recorder) Recent(now time.Time) api.Series {
	s.mu.Lock()
	defer s.mu.Unlock()
	recent := api.Series{Seconds: []api.Second{}}
	var times []float64
	for at := max(s.began, now.Unix()-keptSeconds); at < now.Unix(); at++ {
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

// WriteMetrics adds the totals since the start to a page.
func (s *Recorder) WriteMetrics(p *monitor.Page) {
	s.mu.Lock()
	changes := s.changes
	s.mu.Unlock()
	p.Counter("perch_changes_total", "Changes saved, through any server, while this one kept up.", float64(changes))
	p.Family("perch_time_to_last_host_seconds", "histogram", "From when a sampled change was saved until every host that is up had confirmed it.")
	s.set.WritePrometheus(p)
}
