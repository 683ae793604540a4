package control

import (
	"context"
	"net"
	"net/http"
	"sort"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

const (
	// longFreeze is the longest that a write may wait in a server that does not run, and still be carried out.
	longFreeze = time.Minute
	// keyLifetime is the promised 10 minutes, and the time that a repeat sent at their end can take to be applied.
	keyLifetime = 10*time.Minute + longFreeze + 15*time.Second
	// readBeatsEvery is how often a server asks how many beats the log has had, if no other barrier tells it.
	readBeatsEvery = 10 * time.Second
)

// uptime remembers what the intent had reached at each moment since this server last
// started or thawed. That tells the age of markers and beats by this server's
// monotonic clock alone, so it does not matter how wrong any server's date is.
// After a start or a long freeze, everything counts as new: ages are never overstated.
// The log's beats tell ages from before that, more coarsely.
type uptime struct {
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

// note records what has been reached by now, and drops what is not needed for ages up to keep.
func (u *uptime) note(reached intent.Progress, now time.Time, keep time.Duration) {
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

// reachedBy returns what the intent is known to have reached by a time.
func (u *uptime) reachedBy(t time.Time) intent.Progress {
	u.mu.Lock()
	defer u.mu.Unlock()
	later := sort.Search(len(u.samples), func(i int) bool { return u.samples[i].at.After(t) })
	if later == 0 {
		return intent.Progress{}
	}
	return u.samples[later-1].Progress
}

// lastThaw returns when the last long freeze ended, which may be now.
func (u *uptime) lastThaw(now time.Time) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.noticeFreeze(now)
	return u.thawed
}

// noteBarrier takes the time at which a barrier that has passed was asked for.
func (u *uptime) noteBarrier(asked time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if asked.After(u.upToDate) {
		u.upToDate = asked
	}
}

// sinceBarrier returns how long ago the server was last known to be up to date. If it never was, that is very long.
func (u *uptime) sinceBarrier(now time.Time) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	return now.Sub(u.upToDate)
}

func (u *uptime) thaw(now time.Time) {
	u.thawed = now
	u.samples = nil
	u.upToDate = time.Time{}
}

func (u *uptime) noticeFreeze(now time.Time) {
	if now.Before(u.ran) {
		return // the caller read the clock before another did
	}
	// The monotonic clock stands still while a machine is suspended, and only the date shows the gap.
	gap := max(now.Sub(u.ran), now.Round(0).Sub(u.ran.Round(0)))
	if !u.ran.IsZero() && gap > longFreeze {
		u.thaw(now)
	}
	u.ran = now
}

type (
	acceptedKey struct{}
	stretchKey  struct{}
	lastBeatKey struct{}
)

// refuseStaleWrites has a server refuse writes on a connection from before a long freeze,
// and end that connection. Such a write may have waited in its socket while its client
// repeated it on another server, and the key that would show this may be forgotten by now.
// A freeze that the server's clocks do not show is noticed by the log: see beatWatch.
func (s *server) refuseStaleWrites(web *http.Server) {
	connContext := web.ConnContext
	web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		now := time.Now()
		s.uptime.lastThaw(now) // so that a freeze that has just ended is not held against this connection
		ctx = context.WithValue(connContext(ctx, conn), acceptedKey{}, now)
		return context.WithValue(ctx, stretchKey{}, s.beats.join(s.machine.beats(), now))
	}
	next := web.Handler
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		accepted, _ := r.Context().Value(acceptedKey{}).(time.Time)
		if !accepted.Before(s.uptime.lastThaw(time.Now())) {
			lastBeat, over := s.beats.lastBeat(r.Context().Value(stretchKey{}).(*stretch))
			if over {
				w.Header().Set("Connection", "close")
			}
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), lastBeatKey{}, lastBeat)))
			return
		}
		w.Header().Set("Connection", "close")
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			next.ServeHTTP(w, r)
			return
		}
		writeProblem(w, intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
			"this server was frozen for over a minute, and cannot tell how old the request is: send it again"))
	})
}
