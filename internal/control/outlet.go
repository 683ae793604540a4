package control

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// outletLimit is how long an answer waits for a server that is slow to apply its own write.
const outletLimit = 100 * time.Millisecond

// A outlet delays the answer to a write until its change has been sent to a reflector. Otherwise, if this server
// died in between, the others might be unable to commit for a long time, and hosts would lack a confirmed change.
type outlet struct {
	mu       sync.Mutex
	sessions int
	sent     route.Seq // some reflector has been sent every change up to this one
	changed  signal
}

// open counts a reflector's session until the function that it returns is called.
func (o *outlet) open() (close func()) {
	o.update(func() { o.sessions++ })
	return func() { o.update(func() { o.sessions-- }) }
}

// reach records that some reflector has been sent every change up to a seq.
func (o *outlet) reach(seq route.Seq) { o.update(func() { o.sent = max(o.sent, seq) }) }

func (o *outlet) update(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
	o.changed.raise()
}

// pending returns nil unless a seq is still to be sent, and can be.
func (o *outlet) pending(seq route.Seq) <-chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sessions == 0 || o.sent >= seq {
		return nil
	}
	return o.changed.wait()
}

// await waits until a seq has been sent, for SendWaitLimit at most. With no reflector it returns at once.
func (o *outlet) await(ctx context.Context, seq route.Seq) {
	limit := time.After(outletLimit)
	for changed := o.pending(seq); changed != nil; changed = o.pending(seq) {
		select {
		case <-changed:
		case <-limit:
			return
		case <-ctx.Done():
			return
		}
	}
}
