package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// SendWaitLimit is how long an answer waits for a server that is slow to apply its own write.
const SendWaitLimit = 100 * time.Millisecond

// A SendTracker delays the answer to a write until its change has been sent to a reflector. Otherwise, if this server
// died in between, the others might be unable to commit for a long time, and hosts would lack a confirmed change.
type SendTracker struct {
	mu       sync.Mutex
	sessions int
	sent     route.Seq // some reflector has been sent every change up to this one
	changed  wake.Signal
}

// OpenSession counts a reflector's session until the function that it returns is called.
func (o *SendTracker) OpenSession() (close func()) {
	o.update(func() { o.sessions++ })
	return func() { o.update(func() { o.sessions-- }) }
}

// Advance records that some reflector has been sent every change up to a seq.
func (o *SendTracker) Advance(seq route.Seq) { o.update(func() { o.sent = max(o.sent, seq) }) }

func (o *SendTracker) update(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
	o.changed.Raise()
}

// Pending returns nil unless a seq is still to be sent, and can be.
func (o *SendTracker) Pending(seq route.Seq) <-chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sessions == 0 || o.sent >= seq {
		return nil
	}
	return o.changed.Wait()
}

// Await waits until a seq has been sent, for SendWaitLimit at most. With no reflector it returns at once.
func (o *SendTracker) Await(ctx context.Context, seq route.Seq) {
	limit := time.After(SendWaitLimit)
	for changed := o.Pending(seq); changed != nil; changed = o.Pending(seq) {
		select {
		case <-changed:
		case <-limit:
			return
		case <-ctx.Done():
			return
		}
	}
}
