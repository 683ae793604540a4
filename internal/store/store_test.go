package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestEveryServerTakesWritesAndReadsThem(t *testing.T) {
	for _, size := range [][2]int{{1, 0}, {1, 1}, {3, 0}, {3, 3}, {5, 3}} {
		t.Run(fmt.Sprintf("%d servers %d reflectors", size[0], size[1]), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size[0], size[1])
			for _, name := range c.controls {
				c.write(name, "from-"+name)
				c.expect("from-"+name, c.controls...)
			}
			c.kill(c.everyone()...)
			c.start(c.everyone()...)
			c.expect("from-c1", c.controls...)
		})
	}
}

// A write that a dead or silent leader was given must end with a definite answer.
func TestWritesRideOutTheLossOfTheLeader(t *testing.T) {
	for _, fault := range []string{"killed", "silent"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			leader, followers := c.roles()
			var writers sync.WaitGroup
			var saved atomic.Int64
			var stop atomic.Bool
			for w := range 8 {
				writers.Go(func() {
					for i := 0; !stop.Load(); i++ {
						if _, err := c.propose(followers[w%2], fmt.Sprint(w, "-", i)); err != nil {
							t.Errorf("a write failed: %v", err)
							return
						}
						saved.Add(1)
					}
				})
			}
			c.until("writes flow", func() bool { return saved.Load() > 50 })
			if fault == "killed" {
				c.kill(leader)
			} else {
				c.cut(leader)
			}
			before := saved.Load()
			c.until("writes flow again", func() bool { return saved.Load() > before+50 || t.Failed() })
			stop.Store(true)
			writers.Wait()
			got := slices.DeleteFunc(slices.Clone(c.read(followers[0])), func(cmd string) bool { return cmd == "first" })
			if int64(len(got)) != saved.Load() {
				t.Errorf("%d writes were confirmed, and %d applied", saved.Load(), len(got))
			}
		})
	}
}

func TestAMinorityRefusesWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 1)
	leader, followers := c.roles()
	alone := followers[0]
	c.cut(alone, followers[1:]...) // it still reaches the leader
	c.refuses(alone)
	c.cut(leader)
	c.write(followers[1], "after")
	c.until("the old leader has noticed", func() bool { return c.node(leader).Leader() == "" })
	c.refuses(leader)
	c.heal()
	for _, name := range c.controls {
		if got := c.read(name); slices.Contains(got, "refused") || !slices.Contains(got, "after") {
			t.Errorf("%s has %v", name, got)
		}
	}
}

// refuses expects a server to turn down a write and a read, for want of a majority.
func (c *cluster) refuses(name string) {
	c.Helper()
	read := make(chan error)
	go func() { read <- c.node(name).Barrier(c.Context()) }()
	_, writeErr := c.propose(name, "refused")
	if readErr := <-read; !errors.Is(writeErr, ErrNoMajority) || !errors.Is(readErr, ErrNoMajority) {
		c.Fatalf("%s answered a write with %v, and a read with %v", name, writeErr, readErr)
	}
}

func TestAServerCutFromTheLeaderAloneWorksOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.cut(leader, followers[0], "r1")
	c.write(followers[0], "by-detour")
	c.expect("by-detour", c.controls...)
}

// The leader keeps its term, so no election says what became of the writes on the link.
// It is not parallel: no write may fail, and that is promised only to servers that get to run.
func TestWritesInFlightSurviveTheCutOfOneLink(t *testing.T) {
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.cut(leader, followers[0])
	var writers sync.WaitGroup
	const writes = 16
	for w := range writes {
		writers.Go(func() {
			if _, err := c.propose(followers[0], fmt.Sprint("write-", w)); err != nil {
				t.Errorf("a write failed: %v", err)
			}
		})
	}
	writers.Wait()
	if got := slices.DeleteFunc(slices.Clone(c.read(leader)), func(cmd string) bool { return cmd == "first" }); len(got) != writes {
		t.Errorf("of %d writes, these were applied: %v", writes, got)
	}
}

func TestAnAttemptThatArrivesAfterItsFenceIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	name, followers := c.roles()
	leader, follower := c.node(name), c.node(followers[0])
	for cmd, want := range map[string]Fate{"early": saved, "late": refused} {
		term := leader.leader.get().term
		id, fromLog := follower.machine.expect(term)
		env := envelope{term, follower.machine.origin, id}
		if cmd == "early" {
			leader.append(seal(env, []byte(cmd)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), eventually)
		follower.fence(ctx, name, env)
		cancel()
		if again := leader.append(seal(env, []byte(cmd))); again.Fate != refused || len(fromLog) == 0 || (<-fromLog).Fate != want {
			t.Errorf("the fence did not settle the %s attempt", cmd)
		}
	}
	if got := c.read(name); !slices.Equal(got, []string{"first", "early"}) {
		t.Errorf("applied: %v", got)
	}
}

// It is not parallel, as the writes must all be made within the server's first 2 s.
func TestTooManyWaitingWritesAreRefused(t *testing.T) {
	c := planCluster(t, 3, 0)
	c.start("c1") // alone, so writes wait for a leader
	cmd := big("waits")
	errs := make(chan error, 2*maxWaitingBytes/len(cmd))
	for range cap(errs) {
		go func() { _, err := c.propose("c1", cmd); errs <- err }()
	}
	if err := <-errs; !errors.Is(err, ErrOverloaded) {
		t.Errorf("the first answer is %v", err)
	}
	for range cap(errs) - 1 {
		<-errs
	}
	start := time.Now()
	if _, err := c.propose("c1", cmd); !errors.Is(err, ErrNoMajority) || time.Since(start) >= patience {
		t.Errorf("long without a leader, it answered %v after %v", err, time.Since(start))
	}
}
