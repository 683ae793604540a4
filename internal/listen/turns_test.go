package listen

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/knownbug"
)

func TestASourceWaitsOnlyBehindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		done, _ := turns.Take(ctx, Source("[2001:db8::1]:1"))
		if _, err := turns.Take(ctx, Source("[2001:db8::2]:2")); err == nil {
			t.Error("one machine has two turns")
		}
		other, err := turns.Take(t.Context(), Source("192.0.2.1:1"))
		if err != nil {
			t.Fatalf("another machine got %v", err)
		}
		other()
		done()
		done()
		if len(turns.lines) != 0 {
			t.Errorf("%d lines are left", len(turns.lines))
		}
	})
}

// This test is not parallel, because it sets how many processors the process has.
func TestAHeartbeatOvertakesHandshakesOnOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	knownbug.Expect(t, knownbug.Bug{ID: "143", Failure: "a heartbeat waited", Sometimes: true}, func() error {
		const hellos = 200
		var turns Turns
		var answered, ahead atomic.Int32
		var all sync.WaitGroup
		for range hellos {
			all.Go(func() {
				if done, err := turns.Take(t.Context(), Source("192.0.2.1:1")); err == nil {
					answered.Add(1)
					done()
				}
			})
		}
		all.Go(func() { ahead.Store(answered.Load()) })
		all.Go(func() {}) // the newest runs first
		if all.Wait(); ahead.Load() > hellos/2 {
			return fmt.Errorf("a heartbeat waited for %d handshakes of %d", ahead.Load(), hellos)
		}
		return nil
	})
}
