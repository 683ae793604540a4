package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Bug 1402.
func TestAFollowersOverrideWithNoReflectorLetsEveryServerRead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	everyRead := func(want error) {
		t.Helper()
		for _, name := range c.controls {
			c.until(name+" answers a read as it should", func() bool { return errors.Is(c.node(name).VouchedBarrier(t.Context()), want) })
		}
	}
	everyRead(nil)
	c.kill("r1")
	everyRead(ErrUnvouched)
	_, followers := c.roles()
	c.awaitOutOfReach(followers[0], "r1")
	c.node(followers[0]).waivers.names.Store("r1", time.Now()) // as its override does; a real one would leave to chance who leads
	everyRead(nil)
}

// Bug 1642. The follower's disk is busy with other entries all the time.
func TestAFollowerWithASlowDiskFailsNoRead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	leader, followers := c.roles()
	c.slowSyncsOf(1200*time.Millisecond, followers[0])
	var reads sync.WaitGroup
	var anyPassed atomic.Bool
	for range 20 {
		c.write(leader, "load")
		reads.Go(func() {
			began := time.Now()
			if err := c.node(followers[0]).VouchedBarrier(t.Context()); err == nil {
				anyPassed.Store(true)
			} else if c.node(leader).IsLeader() && time.Since(began) < recordWait {
				t.Errorf("a read gave up after %v: %v", time.Since(began), err)
			}
		})
		time.Sleep(silence / 2)
	}
	reads.Wait()
	if !anyPassed.Load() {
		t.Error("no read passed")
	}
}
