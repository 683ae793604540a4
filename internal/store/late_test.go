package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// A majority runs, so hosts count as connected. A reflector that starts now can only get what those two have.
func TestARunningMajorityHasEveryConfirmedWriteForTheHosts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	dead, holder, lagging := c.leaveBehind()
	c.restart(holder, "empty")
	c.refuses(holder)
	knownbug.Expect(t, knownbug.Bug{ID: "151", Failure: "no running server has the write"}, func() error {
		if !slices.Contains(slices.Concat(c.node(holder).history.list(), c.node(lagging).history.list()), "precious") {
			return errors.New("no running server has the write")
		}
		return nil
	})
	c.start(dead)
	c.expect("precious", c.controls...)
}
