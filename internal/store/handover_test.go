package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// The old leader takes writes too, so none may be lost between it and its heir.
func TestWritesRideOutHandovers(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " servers"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size, 1)
			c.settle()
			var writers sync.WaitGroup
			var saved atomic.Int64
			var stop atomic.Bool
			for w := range 10 {
				writers.Go(func() {
					for i := 0; !stop.Load(); i++ {
						if _, err := c.propose(c.controls[w%size], fmt.Sprint(w, "-", i)); err != nil {
							t.Errorf("a write failed: %v", err)
							return
						}
						saved.Add(1)
					}
				})
			}
			// Nobody stops, so only a handover can move the lead. One may run out of time.
			for range 10 {
				before := saved.Load()
				c.until("writes flow", func() bool { return saved.Load() > before+50 || t.Failed() })
				leader, _ := c.roles()
				old := c.node(leader)
				c.until("the lead has moved", func() bool { old.HandOver(); return !old.IsLeader() })
			}
			stop.Store(true)
			writers.Wait()
			got := slices.DeleteFunc(slices.Clone(c.read("c1")), func(cmd string) bool { return cmd == "first" })
			if int64(len(got)) != saved.Load() {
				t.Errorf("%d writes were confirmed, and %d applied", saved.Load(), len(got))
			}
		})
	}
}
