package store

import (
	"errors"
	"testing"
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
	c.node(followers[0]).waivers.names.Store("r1", true) // as its override does; a real one would leave to chance who leads
	everyRead(nil)
}
