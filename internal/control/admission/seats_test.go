package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

func TestWithNoSeatOnlyHeavyTenantsOfABusyLogAreRefused(t *testing.T) {
	g := New()
	write := func(tenant string) (proposed bool, err error) {
		ops := by(tenant, 1)
		if err := g.Admit(t.Context(), ops); err != nil {
			t.Fatal(err)
		}
		_, err = g.Commit(t.Context(), ops, func(context.Context, []intent.Op) (intent.Reply, error) {
			proposed = true
			return intent.Reply{}, nil
		})
		return proposed, err
	}
	for range seats {
		g.seats <- struct{}{}
	}
	if _, err := write("blue"); err != nil {
		t.Errorf("with a log that is idle, as in an election: %v", err)
	}

	for i := range 4 {
		g.add(by(fmt.Sprint("t", i), 50*assuredRate), load{recent: 1})
		g.offered += 50 * assuredRate
	}
	if _, err := write("blue"); err != nil {
		t.Errorf("a light tenant: %v", err)
	}
	if proposed, err := write("t0"); proposed || err != ErrNoSeat {
		t.Errorf("a heavy tenant got %v, and its write was proposed: %v", err, proposed)
	}
	<-g.seats
	if _, err := write("t0"); err != nil {
		t.Errorf("with a seat free: %v", err)
	}
	if g.total.pending != 0 || len(g.seats) != seats-1 {
		t.Errorf("%d ops are still pending, and %d seats taken", g.total.pending, len(g.seats))
	}
}

// Bug 54. Such a log saves less than the assured rate, and may save nothing for a second.
func TestAFloodNeedsSeatsHoweverSlowItHasMadeTheLog(t *testing.T) {
	g := New()
	for range assuredRate {
		ops := by("red", 1)
		if err := g.Admit(t.Context(), ops); err != nil {
			t.Fatal(err)
		}
		g.done(ops)
	}
	timesOut := func(context.Context, []intent.Op) (intent.Reply, error) {
		return intent.Reply{}, context.DeadlineExceeded
	}
	g.timed(timesOut)(t.Context(), by("red", 1))
	if !g.needsSeat("red") || !g.outage.since.IsZero() {
		t.Errorf("a write needs a seat: %v; an outage began at %v", g.needsSeat("red"), g.outage.since)
	}
}

// Bug 800. On a crowded machine writes take longer, and yet the log saves all that come.
func TestSeatsRunOutOnlyIfTheLogFallsBehind(t *testing.T) {
	for _, tc := range []struct {
		name     string
		delay    time.Duration // of each write in the log
		capacity int           // writes a second
		refuses  bool
	}{
		{"a log that is slow and keeps up", 80 * time.Millisecond, 100_000, false},
		{"a log that falls behind", 5 * time.Millisecond, 2000, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := New()
			var (
				mu      sync.Mutex
				free    time.Time // when the log has done with the writes that it has
				slowest time.Duration
				refused int
				writes  sync.WaitGroup
			)
			propose := func(context.Context, []intent.Op) (intent.Reply, error) {
				mu.Lock()
				queue := max(time.Until(free), 0)
				free = time.Now().Add(queue + time.Second/time.Duration(tc.capacity))
				slowest = max(slowest, queue+tc.delay)
				mu.Unlock()
				time.Sleep(queue + tc.delay)
				return intent.Reply{}, nil
			}
			write := func() {
				ops := by("blue", 1)
				g.count(ops)
				if _, err := g.seated(propose)(t.Context(), ops); err != nil {
					mu.Lock()
					defer mu.Unlock()
					refused++
				}
			}
			// The benchmark's load at ten times the peak: 3,000 a second, and then a second of 9,000.
			for ms := range 3000 {
				if ms%int(TickEvery.Milliseconds()) == 0 {
					g.Tick(0, 0)
				}
				for range 3 + ms/2000*6 {
					writes.Go(write)
				}
				time.Sleep(time.Millisecond)
			}
			writes.Wait()
			if refused > 0 != tc.refuses || slowest > 2*seatDelay {
				t.Errorf("%s: %d writes were refused, and the slowest took %v in the log", tc.name, refused, slowest)
			}
		})
	}
}

// Bug 1503. No tick fades the counts while the machine stands still, and then all the writes of that time come at once.
func TestAStallRefusesNoWriteBelowTheAssuredRate(t *testing.T) {
	for _, stall := range []time.Duration{170 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			g := New()
			var refused atomic.Int32
			var writes sync.WaitGroup
			thaw := time.Now().Add(5*time.Second + stall)
			write := func() {
				inLog := 10 * time.Millisecond
				if wait := time.Until(thaw); wait.Abs() < stall {
					time.Sleep(wait)
					inLog = 400 * time.Millisecond
				}
				ops := by("blue", 1)
				err := g.Admit(t.Context(), ops)
				if err == nil {
					_, err = g.Commit(t.Context(), ops, func(context.Context, []intent.Op) (intent.Reply, error) {
						time.Sleep(inLog)
						g.count(ops)
						return intent.Reply{}, nil
					})
				}
				if err != nil {
					refused.Add(1)
				}
			}
			for ms := range 8000 {
				if wait := time.Until(thaw); ms%int(TickEvery.Milliseconds()) == 0 && (wait <= 0 || wait >= stall) {
					g.Tick(0, 0)
				}
				if ms%10 != 0 {
					writes.Go(write)
				}
				time.Sleep(time.Millisecond)
			}
			writes.Wait()
			if refused.Load() > 0 {
				t.Errorf("at 900 writes a second, %d were refused after a stall of %v", refused.Load(), stall)
			}
		})
	}
}
