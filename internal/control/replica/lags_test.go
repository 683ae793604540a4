package replica

import (
	"testing"
	"time"
)

// A lag of under 4 s that lasts is a wrong clock or a slow log, and no replay.
func TestLateWritesAreLeftOutOfTheRatesOnlyWhileAServerCatchesUp(t *testing.T) {
	t.Parallel()
	var l replayDetector
	now := time.Now()
	apply := func(pause, lag time.Duration) (missed bool) {
		now = now.Add(pause)
		_, missed = l.classify(now.Add(-lag), now)
		return missed
	}
	for lag := time.Duration(0); lag < 3*time.Second; lag += 300 * time.Millisecond {
		if apply(400*time.Millisecond, lag) {
			t.Errorf("as the log slows down, a write that is %v late does not count", lag)
		}
	}
	apply(0, 0)
	if !apply(2*time.Second, 2*time.Second) || !apply(0, time.Second) || apply(0, 0) {
		t.Error("after a freeze, a missed write counts or a new one does not")
	}
	apply(time.Minute, 3*time.Second)
	for range 19 {
		apply(100*time.Millisecond, 3*time.Second)
	}
	if apply(100*time.Millisecond, 3*time.Second) {
		t.Error("writes through a server whose clock is 3 s behind do not count after 2 s")
	}
}
