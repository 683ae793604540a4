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

// paceAfter lets a round see the same queue for some beats, and returns its pace after them.
func paceAfter(r *round, queued time.Duration, beats int) time.Duration {
	for range beats {
		r.confirmed(0)
		r.confirmed(queued)
		r.adjust(4000, 0)
	}
	return r.pace(4000)
}

func TestThePaceDoesNotOutlastAShortQueue(t *testing.T) {
	r := new(round)
	quickest := r.pace(4000)
	if pace := paceAfter(r, 30*time.Millisecond, 6); pace <= quickest || pace > quickest+30*time.Millisecond {
		t.Errorf("a queue of 30 ms took the pace from %v to %v", quickest, pace)
	}
	if pace := paceAfter(r, 0, 6); pace != quickest {
		t.Errorf("as long again after it, the pace is still %v", pace)
	}
}

func TestAQueueThatStaysSlowsTheRoundForLong(t *testing.T) {
	r := new(round)
	if pace := paceAfter(r, time.Second, 13); pace < slowestPace {
		t.Errorf("the pace is only %v", pace)
	}
	if pace := paceAfter(r, 0, 2); pace < slowestPace/2 {
		t.Errorf("a moment's calm brought the pace back to %v", pace)
	}
}
