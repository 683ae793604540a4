package relay

import (
	"testing"
	"time"
)

// Were nobody's turn to have come when the round is due, the reflector would spin.
func TestARoundIsDueOnlyWhenItCanVisit(t *testing.T) {
	for _, hosts := range []int{2, 7, 200, 4000} {
		for _, slowdown := range []time.Duration{0, 10 * time.Millisecond, slowestPace} {
			r, visited := round{left: hosts, slowdown: slowdown}, false
			for range r.visits(hosts, r.due(hosts)) {
				visited = true
			}
			if !visited {
				t.Errorf("%d hosts, slowed by %v: nobody was visited", hosts, slowdown)
			}
		}
	}
}
