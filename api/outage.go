package api

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// shortOutage is longer than an election. Until it is over, every call keeps to retryPause.
	shortOutage = 500 * time.Millisecond
	// longestRetryPause bounds the pause of a call in a longer one.
	longestRetryPause = 500 * time.Millisecond
)

// An outage is shared by the calls of a client that no server can serve. If it lasts, calls pile up,
// and their attempts would take the processors that the cluster needs to recover. So each pauses for
// longer, the more of them there are. Together they still try about every retryPause,
// and as soon as one is served, all the others try again.
type outage struct {
	mu      sync.Mutex
	waiting int           // calls that have joined, and not left
	began   time.Time     // when the first of them joined, or one was last served
	served  chan struct{} // closed when one is; nil if nobody has asked for it since
}

// join adds a call that every server has failed.
func (o *outage) join() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == 0 {
		o.began = time.Now()
	}
	o.waiting++
}

// leave removes a call that has joined.
func (o *outage) leave(served bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting--
	if served {
		o.began = time.Now()
		if o.served != nil {
			close(o.served)
			o.served = nil
		}
	}
}

// pause returns how long a call waits before its next attempt, and a channel, which may be nil, that ends the wait sooner.
func (o *outage) pause() (time.Duration, <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	longest := min(time.Duration(o.waiting)*retryPause, longestRetryPause)
	if time.Since(o.began) < shortOutage || longest <= retryPause {
		return retryPause, nil
	}
	if o.served == nil {
		o.served = make(chan struct{})
	}
	return longest/2 + rand.N(longest/2), o.served
}
