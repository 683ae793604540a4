package store

import (
	"testing"
	"time"
)

// Bug 1227. With one witness of three, only a server that gets every vote can win.
func TestNoServerBeginsATermThatItCannotWin(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.write("c1", "first")
	c.settle()
	c.kill("r1", "r2")
	for _, name := range c.controls {
		c.until(name+" has lost two witnesses", func() bool { return len(c.node(name).UnreachedWitnesses()) == 2 })
	}
	leader, followers := c.roles()
	c.kill(leader)
	terms := func() (sum uint64) {
		for _, name := range followers {
			sum += c.node(name).running().raft.CurrentTerm()
		}
		return sum
	}
	time.Sleep(3 * silence) // a term that was under way may still reach them
	before := terms()
	time.Sleep(10 * silence)
	if after := terms(); after != before {
		t.Errorf("the sum of their terms went from %d to %d", before, after)
	}
	c.start("r1")
	c.write(followers[0], "second")
}
