package session

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAHostWithNoFeedGoesBeforeStandbys(t *testing.T) {
	const each = 100
	d := newDoorway()
	d.lag.Store(new(func() time.Duration { return mostLag / 2 }))
	var standbys, others atomic.Int32
	var hellos sync.WaitGroup
	for _, served := range []*atomic.Int32{&standbys, &others} {
		for range each {
			hellos.Go(func() {
				var s socket
				if d.takeTurn(&s, served == &standbys) == nil {
					served.Add(1)
					s.endTurn()
				}
			})
		}
	}
	hellos.Wait()
	if others.Load() != each || standbys.Load() == 0 || standbys.Load() > each/2 {
		t.Errorf("of %d each, a node that lags served %d hosts with no feed and %d standbys; want all, and a trickle", each, others.Load(), standbys.Load())
	}
}
