package session

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHostWithNoFeedGoesBeforeStandbys(t *testing.T) { synctest.Test(t, testOrderOfTurns) }

func testOrderOfTurns(t *testing.T) {
	const each = 100
	d := newDoorway()
	d.lag.Store(new(func() time.Duration { return mostLag / 2 }))
	var standbys, standbysFirst atomic.Int32
	var hellos sync.WaitGroup
	for range each {
		hellos.Go(func() {
			var s socket
			if d.takeTurn(&s, true) == nil {
				standbys.Add(1)
				s.endTurn()
			}
		})
		hellos.Go(func() {
			var s socket
			if d.takeTurn(&s, false) != nil {
				t.Error("a host with no feed was turned away")
			}
			standbysFirst.Store(standbys.Load())
			s.endTurn()
		})
	}
	hellos.Wait()
	if standbysFirst.Load() > 0 || standbys.Load() != each {
		t.Errorf("of %d standbys, a node that lags served %d before the last host with no feed, and %d in all", each, standbysFirst.Load(), standbys.Load())
	}
}

// A reflector that wakes from a freeze lags by the whole freeze, but only for a moment.
func TestATurnEndsSoonAfterTheLagDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const catchUp = 20 * time.Millisecond
		woke := time.Now()
		d := newDoorway()
		d.lag.Store(new(func() time.Duration {
			if time.Since(woke) < catchUp {
				return 10 * time.Minute
			}
			return 0
		}))
		err := d.takeTurn(new(socket), false)
		waited := time.Since(woke)
		if err != nil || waited < catchUp || waited > 150*time.Millisecond {
			t.Errorf("the handshake began after %v: %v", waited, err)
		}
	})
}

func TestNoHandshakeWaitsInLineForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoorway()
		for range cap(d.turns) {
			d.turns <- struct{}{}
		}
		began := time.Now()
		var hellos sync.WaitGroup
		for _, standby := range []bool{false, true, true} {
			hellos.Go(func() {
				err := d.takeTurn(new(socket), standby)
				if err != errBusy || time.Since(began) != turnLimit {
					t.Errorf("standby %v: after %v: %v", standby, time.Since(began), err)
				}
			})
		}
		hellos.Wait()
	})
}
