package store

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// tickEvery is how often a runningClock checks that the process runs.
	tickEvery = 20 * time.Millisecond
	// longestStep is the most that the running time grows between two ticks.
	longestStep = tickEvery + 10*time.Millisecond
	// usualDelay is what the timeouts have room for anyway.
	usualDelay = 25 * time.Millisecond
	// delayMemory is how long one delay of this server makes it more patient with the others.
	delayMemory = 3 * time.Second
	// delaysInACall is how many times a call waits for a processor: to be read, and then handled, at each end.
	delaysInACall = 4
)

// A runningClock counts the time in which this process has run and kept up with its work. A late tick is a delay of
// the process itself, during which other servers' messages waited in its sockets, or behind its other goroutines.
// Its zero value is ready for use. It decides only when elections are held, and never their result.
type runningClock struct {
	mu       sync.Mutex
	tickedAt time.Time
	running  time.Duration // as of tickedAt
	// delay is how late the latest of the recent ticks was. That one came at delayedAt.
	delay     time.Duration
	delayedAt time.Time
}

// run ticks until ctx ends.
func (c *runningClock) run(ctx context.Context) {
	for sleep(ctx, tickEvery) {
		runtime.Gosched() // a timer jumps the scheduler's queue, and a message from the network does not
		c.tick(time.Now())
	}
}

func (c *runningClock) tick(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	gap := now.Sub(c.tickedAt)
	c.tickedAt = now
	c.running += min(gap, longestStep)
	if now.Sub(c.delayedAt) > delayMemory {
		c.delay = 0
	}
	if delay := delayIn(gap); delay > c.delay*3/4 {
		c.delay = delay
		c.delayedAt = now
	}
}

// read takes the time of day, and returns the running time and the allowance.
func (c *runningClock) read(now time.Time) (running, allowance time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	gap := max(now.Sub(c.tickedAt), 0)
	return c.running + min(gap, longestStep), min(delaysInACall*max(c.delay, delayIn(gap)), raftTimeout/2)
}

// delayIn returns how much of a gap between ticks shows load. A freeze shows none.
func delayIn(gap time.Duration) time.Duration {
	if gap >= raftTimeout {
		return 0
	}
	return max(gap-longestStep-usualDelay, 0)
}

// now returns the running time.
func (c *runningClock) now() time.Duration {
	running, _ := c.read(time.Now())
	return running
}

// allowance returns how much longer than usual the other servers may take
// to answer. A load that delays this server probably delays them too.
func (c *runningClock) allowance() time.Duration {
	_, allowance := c.read(time.Now())
	return allowance
}
