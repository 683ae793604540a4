package store

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var changes = flag.Int("changes", 8, "changes of the roster in each run of its random test")

func TestFaultsDuringChangesOfTheRosterLoseNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64, traceless bool) {
		c, rec := newCluster(t, 2+int(seed%2), 1), &record{saved: map[string]int{}}
		c.traceless = traceless
		var clients sync.WaitGroup
		var stop atomic.Bool
		for client := range 2 * (3 + *changes) { // also of servers yet to come, and of those that are gone
			clients.Go(func() {
				for i := 0; !stop.Load(); i++ {
					c.request(rec, fmt.Sprint("c", 1+client/2), fmt.Sprint(client, "-", i), client%2 == 0 && i%3 == 0)
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		halt := func() { stop.Store(true); clients.Wait() }
		defer halt()

		random := rand.New(rand.NewPCG(seed, 1))
		for _, name := range c.controls {
			c.copyDisk(name)
		}
		for change := range *changes {
			c.changeAmidFaults(random, 4+change)
		}
		halt()
		c.judge(rec)
		t.Logf("roster version %d; %d writes saved, %d refused, %d unknown",
			c.rosterOf(c.controls[0]).Version, len(rec.saved), len(rec.refused), rec.unknown)
	})
}

// changeAmidFaults adds a member with that number or removes one, and strikes at
// one of the steps. One server's disk and roster go back, by any number of changes.
func (c *cluster) changeAmidFaults(random *rand.Rand, number int) {
	pick := func(names ...string) string { return names[random.IntN(len(names))] }
	role, members, least := "c", c.controls, 2
	if random.IntN(3) == 0 {
		role, members, least = "r", c.reflectors, 1
	}
	leader, _ := c.roles()
	watched := c.node(leader).running()
	_, before := watched.disk.seated()

	subject, adding := fmt.Sprint(role, number), len(members) < least+1+random.IntN(3)
	ctx, cancel := context.WithCancel(c.Context())
	var asking sync.WaitGroup
	if adding {
		c.invite(subject)
		_, before = watched.disk.seated()
		c.enlist(subject)
	} else {
		subject = pick(members...)
		asked := c.node(pick(c.controls...))
		asking.Go(func() { asked.RemoveMember(ctx, subject) })
	}
	step := before.Version + 1 + uint64(random.IntN(2))
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		if _, latest := watched.disk.seated(); latest.Version >= step {
			break
		}
	}

	spoilt, other := pick(leader, pick(c.controls...)), pick(leader, subject, pick(c.everyone()...))
	fault, disk := pick("kill", "cut", "wipe", "none"), pick("old", "empty", "kept")
	c.Logf("adding=%v %s, at version %d: %s %s, and %s restarts with its disk %s", adding, subject, step, fault, other, spoilt, disk)
	switch {
	case fault == "cut":
		c.cut(other)
	case fault == "wipe" && other[0] == 'r':
		c.restart(other, "empty")
	case fault != "none":
		c.kill(other)
	}
	c.revive(spoilt, disk)
	time.Sleep(time.Duration(random.IntN(1200)) * time.Millisecond)

	c.heal()
	if c.node(other) == nil {
		c.revive(other, "kept")
	}
	if adding {
		c.awaitFull(subject)
	} else {
		c.remove(subject) // it stays on the network, knowing of that or not
	}
	cancel()
	asking.Wait()
	c.settle()
	if name := pick(c.controls...); random.IntN(2) == 0 || !c.hasCopy(name) {
		c.copyDisk(name)
	}
}

// revive restarts a node, unless it would know that it was removed.
func (c *cluster) revive(name, disk string) {
	if c.kill(name); disk == "old" && !c.hasCopy(name) {
		disk = "empty"
	}
	if disk != "kept" || !c.rosterOf(name).Removed(name) {
		c.restart(name, disk)
	}
}

func (c *cluster) hasCopy(name string) bool {
	_, err := os.Stat(c.path(name + ".old"))
	return err == nil
}
