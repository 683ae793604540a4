package check

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestDisksAreMovedOnlyWhileNoOtherScriptRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		found, _ := Find("full-disk")
		fullDisk := found[0]
		if fullDisk.prepare == nil {
			t.Fatal("full-disk moves the disks beside other scripts")
		}
		var mu sync.Mutex
		var order []string
		lasting := func(what string, length time.Duration) func(*stage) {
			note := func(event string) {
				mu.Lock()
				defer mu.Unlock()
				order = append(order, what+event)
			}
			return func(*stage) {
				note(" begins")
				time.Sleep(length)
				note(" ends")
			}
		}
		fullDisk.prepare, fullDisk.script = lasting("the move", 6*time.Second), func(*stage) {}

		var tracks sync.WaitGroup
		var turns sync.RWMutex
		play := func(sc Scenario) {
			tracks.Go(func() { (&stage{run: &run{}}).mix(sc, &turns) })
		}
		// A goroutine that waits for a lock stops the clock, so only one is started at a time.
		play(fullDisk)
		synctest.Wait()
		if turns.TryRLock() {
			t.Error("another script can begin during the move")
			turns.RUnlock()
		}
		tracks.Wait()
		play(Scenario{script: lasting("an outage", time.Second)})
		synctest.Wait()
		if turns.TryLock() {
			t.Error("the move can begin during another script")
			turns.Unlock()
		}
		tracks.Wait()
		if want := []string{"the move begins", "the move ends", "an outage begins", "an outage ends"}; !slices.Equal(order, want) {
			t.Errorf("the order was %q", order)
		}
	})
}

func TestARunEndsThoughItsWritesNeverDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &run{}
		r.replaying, r.stopReplaying = context.WithCancel(t.Context())
		r.loading.Go(func() { <-r.replaying.Done() })
		if r.awaitLoad(lastWritesWithin); len(r.summary.Problems) != 1 {
			t.Errorf("the problems are %q", r.summary.Problems)
		}
	})
}
