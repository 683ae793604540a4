package store

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// leaveBehind has the leader and one follower save "precious" while the other lags.
// Then the leader dies. The follower's disk was copied beforehand.
func (c *cluster) leaveBehind() (dead, holder, lagging string) {
	leader, followers := c.roles()
	c.copyDisk(followers[0])
	c.cut(followers[1])
	c.write(leader, "precious")
	c.kill(leader, followers[0])
	c.heal()
	return leader, followers[0], followers[1]
}

// Plain Raft elects a leader here, and the write is gone.
func TestABadDiskAndALaggingServerWaitForTheThird(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 3)
			dead, holder, lagging := c.leaveBehind()
			c.restart(holder, disk)
			c.refuses(holder)
			c.until("the lagging server has missed the leader", func() bool { return c.node(lagging).Leader() == "" })
			c.refuses(lagging)
			c.start(dead)
			c.expect("precious", c.controls...)
		})
	}
}

func TestAnIntactDiskAndALaggingServerCarryOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	_, holder, lagging := c.leaveBehind()
	c.kill(c.everyone()...) // all lose power, and one never returns
	c.start("r1", "r2", "r3", holder, lagging)
	c.write(lagging, "after")
	c.expect("precious", holder, lagging)
}

func TestAnEmptyDiskHelpsAServerThatHasEverything(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	_, holder, lagging := c.leaveBehind()
	c.restart(lagging, "empty")
	c.start(holder)
	c.expect("precious", holder, lagging)
}

func TestAnEmptyWitnessDoesNotVouch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.kill("r3") // so that only r1 and r2 hear of the write
	dead, holder, _ := c.leaveBehind()
	c.start("r3")
	c.restart("r1", "empty")
	c.restart("r2", "empty")
	c.restart(holder, "old")
	c.refuses(holder)
	if why := c.node(holder).Waiting(); !strings.Contains(why, "silent: ["+dead+"]") || !strings.Contains(why, "no record: [r1 r2]") {
		t.Errorf("it waits because %q", why)
	}
	c.start(dead)
	c.expect("precious", c.controls...)
	c.settle() // which needs r1 to be refilled
}

func TestOneOfFiveRejoinsWithoutTheWitnesses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 2)
	c.kill("c5", "r1", "r2")
	c.restart("c4", "empty")
	c.until("c4 has ended its survey", func() bool { return c.node("c4").running() != nil })
	c.start("r1", "r2")
	c.settle()
	c.kill("c3")
	c.write("c4", "after")
}

func TestASingleServerNoticesItsOldDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.copyDisk("c1")
	c.write("c1", "lost")
	c.settle()
	c.restart("c1", "old")
	c.refuses("c1")

	must(0, Override(c.Context(), c.path("c1")))
	c.write("c1", "after")
	c.settle()
	c.restart("c1", "kept") // the witnesses now go by the new history
	c.expect("after", "c1")
	if got := c.read("c1"); slices.Index(got, "epoch-1") != slices.Index(got, "after")-1 {
		t.Errorf("the machine must hear of the new epoch before its first command: %v", got)
	}
}

func TestTheOperatorCanGiveUpWhatWasLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	dead, holder, lagging := c.leaveBehind()
	c.restart(holder, "empty")
	c.until("it waits", func() bool { return strings.Contains(c.node(holder).Waiting(), "catching up") })
	must(0, Override(c.Context(), c.path(holder)))
	c.write(lagging, "after")

	c.start(dead) // its log must yield
	for _, name := range c.controls {
		if got := c.read(name); !slices.Contains(got, "first") || !slices.Contains(got, "after") || slices.Contains(got, "precious") {
			t.Errorf("%s has %v", name, got)
		}
	}
}

func TestASingleServerNoticesTheLossOfItsVeryLastWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.copyDisk("c1")
	c.write("c1", "lost")
	c.restart("c1", "old")
	c.refuses("c1")
}

// A server that has applied writes which were given up must be started again. It need not
// come to that just because the first answers to its survey are slow.
func TestAServerAppliesNothingBeforeItCanHearOfAnOverride(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	dead, holder, lagging := c.leaveBehind()
	c.restart(holder, "empty")
	c.until("it waits", func() bool { return strings.Contains(c.node(holder).Waiting(), "catching up") })
	must(0, Override(c.Context(), c.path(holder)))
	c.write(lagging, "after")

	c.cut(dead)
	started := time.Now()
	c.start(dead)
	c.awaitReason(dead, "silent")
	if applied := c.node(dead).history.list(); len(applied) > 0 && time.Since(started) < lonelyWait {
		t.Errorf("it has applied %v before anybody could answer", applied)
	}
}
