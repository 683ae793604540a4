package listen

import (
	"context"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
	for _, addresses := range []int{1, 200} {
		synctest.Test(t, func(t *testing.T) {
			const hellos = 200
			var turns Turns
			var answered atomic.Int32
			var all sync.WaitGroup
			for i := range hellos {
				all.Go(func() {
					if done, err := turns.Take(t.Context(), address(i%addresses)); err == nil {
						answered.Add(1)
						done()
					}
				})
			}
			if synctest.Wait(); answered.Load() > beforeRest { // as late as a heartbeat can run
				t.Errorf("from %d addresses, a heartbeat waited for %d handshakes of %d", addresses, answered.Load(), hellos)
			}
			if all.Wait(); answered.Load() != hellos {
				t.Errorf("only %d were answered", answered.Load())
			}
		})
	}
}

func address(i int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}) }

func TestManyAddressesGetHalfOfTheProcessorsAndTakeThemInTurn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		const addresses, each, cost = 40, 10, time.Millisecond
		var turns Turns
		var computing atomic.Int32
		var all sync.WaitGroup
		defer all.Wait()
		for i := range addresses * each {
			all.Go(func() {
				done, _ := turns.Take(t.Context(), address(i%addresses))
				computing.Add(1)
				time.Sleep(cost)
				computing.Add(-1)
				done()
			})
		}
		if synctest.Wait(); computing.Load() != 4 {
			t.Errorf("%d handshakes are computed at once on 8 processors", computing.Load())
		}
		began := time.Now()
		done, _ := turns.Take(t.Context(), address(addresses))
		if done(); time.Since(began) > addresses/4*cost {
			t.Errorf("an honest caller waited for %v, which is more than one handshake of each address", time.Since(began))
		}
	})
}
