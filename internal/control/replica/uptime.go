package replica

import (
	"sort"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

const (
	// LongFreeze is the longest that a write may wait in a server that does not run, and still be carried out.
	LongFreeze = time.Minute
	// KeyLifetime is the promised 10 minutes, and the time that a repeat sent at their end can take to be applied.
	KeyLifetime = 10*time.Minute + LongFreeze + 15*time.Second
	// readBeatsEvery is how often a server asks how many beats the log has had, if no other barrier tells it.
	readBeatsEvery = 10 * time.Second
)

// An Uptime remembers what the intent had reached at each moment since this server last started, or resumed
// after a long freeze. That gives the age of tombstones and beats by this server's monotonic clock
// alone, so it does not matter how wrong any server's date is. After a start or a long freeze everything
// counts as new, so ages are never overstated. The log's beats give ages from before that, more coarsely.
type Uptime struct {
	mu       sync.Mutex
	samples  []sample  // oldest first
	ran      time.Time // when the server was last seen to run
	thawed   time.Time // when its last long freeze ended
	upToDate time.Time // when its last barrier was asked for, or zero
}

type sample struct {
	intent.Progress
	at time.Time // no earlier than that was reached
}

// Note records what has been reached by now, and drops what is not needed for ages up to keep.
func (u *Uptime) Note(reached intent.Progress, now time.Time, keep time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.noticeFreeze(now)
	if n := len(u.samples); n == 0 || reached.Seq > u.samples[n-1].Seq || reached.Key > u.samples[n-1].Key {
		u.samples = append(u.samples, sample{reached, now})
	}
	for len(u.samples) > 1 && now.Sub(u.samples[1].at) > keep {
		u.samples = u.samples[1:]
	}
}

// ReachedBy returns what the intent is known to have reached by a time.
func (u *Uptime) ReachedBy(t time.Time) intent.Progress {
	u.mu.Lock()
	defer u.mu.Unlock()
	later := sort.Search(len(u.samples), func(i int) bool { return u.samples[i].at.After(t) })
	if later == 0 {
		return intent.Progress{}
	}
	return u.samples[later-1].Progress
}

// LastThaw returns when the last long freeze ended, which may be now.
func (u *Uptime) LastThaw(now time.Time) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.noticeFreeze(now)
	return u.thawed
}

// NoteBarrier takes the time at which a barrier that has passed was asked for.
func (u *Uptime) NoteBarrier(asked time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if asked.After(u.upToDate) {
		u.upToDate = asked
	}
}

// sinceBarrier returns how long ago the server was last known to be up to date. If it never was, that is very long.
func (u *Uptime) sinceBarrier(now time.Time) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	return now.Sub(u.upToDate)
}

// Backdate is for tests. It moves the samples, and the time at which the server last ran, into the past.
func (u *Uptime) Backdate(by time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ran = u.ran.Add(-by)
	for i := range u.samples {
		u.samples[i].at = u.samples[i].at.Add(-by)
	}
}

func (u *Uptime) thaw(now time.Time) {
	u.thawed = now
	u.samples = nil
	u.upToDate = time.Time{}
}

func (u *Uptime) noticeFreeze(now time.Time) {
	if now.Before(u.ran) {
		return // the caller read the clock before another did
	}
	// The monotonic clock stands still while a machine is suspended, and only the date shows the gap.
	gap := max(now.Sub(u.ran), now.Round(0).Sub(u.ran.Round(0)))
	if !u.ran.IsZero() && gap > LongFreeze {
		u.thaw(now)
	}
	u.ran = now
}
