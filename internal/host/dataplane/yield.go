package dataplane

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// yieldAfter is how long changes wait for work on devices. It exceeds wiringTime, so a crowd of ports alone seldom reaches it.
	yieldAfter = wiringTime + 100*time.Millisecond
	// shortestWait tells a call that waits for Linux's lock on devices from one that has found it free.
	shortestWait = 2 * time.Millisecond
)

// yield is called on run's goroutine, before a call that may wait for Linux's lock on devices. If changes would wait too long,
// a second goroutine applies them until resume is called. That waits for it to end, so the two never use the follower at once.
func (f *follower) yield() (resume func()) {
	if !f.current {
		return func() {}
	}
	resumed, ended := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(max(shortestWait, yieldAfter-time.Since(f.wokeAt)), func() {
		defer close(ended)
		f.applyUntil(resumed)
	})
	return func() {
		if !timer.Stop() {
			close(resumed)
			<-ended
		}
	}
}

// applyUntil keeps the maps up with the table. A port that lacks the program cannot get it now, so plans leave it out until the end.
func (f *follower) applyUntil(resumed <-chan struct{}) {
	var leftOut []route.Port
	f.yielded = true
	defer func() {
		f.yielded = false
		f.wireNext(leftOut)
	}()
	for f.current {
		if f.pending != nil {
			late, err := f.applyPending()
			f.fail(err)
			leftOut = append(leftOut, late...)
			continue
		}
		select {
		case <-resumed:
			return
		case <-f.wake:
			f.plan()
		case <-f.polls:
			f.fail(f.kernel.PollMaps())
		}
	}
}
