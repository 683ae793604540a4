package rib

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// waitBehind returns how long the feed waits for a route that host 1 never
// announces, while another host, or host 1 itself, announces others slowly.
func waitBehind(slow route.HostID) time.Duration {
	const step, delay = 10 * time.Millisecond, 7 // steps
	r := New(&wire.Image{}, 0)
	placement := func(seq route.Seq, h route.HostID) route.Placement {
		return route.Placement{Key: route.KeyOf(1, uint32(seq)), Seq: seq, Host: h}
	}
	for seq := route.Seq(1); ; seq++ {
		now := time.Duration(seq) * step
		p := placement(seq, slow)
		if seq == 1 {
			p.Host = 1
		}
		r.Extend(route.Change{Seq: seq, Key: p.Key, To: p.Host, Effect: route.SetException}, now)
		if seq > delay+1 {
			r.Announce(placement(seq-delay, slow), now)
		}
		r.Publish(func(route.HostID) bool { return false }, time.Second, now)
		if r.Cursor() > 0 {
			return now - step
		}
	}
}

// Admission goes by how soon hosts confirm changes, so a host that could hold
// up the feed for a second could throttle the whole cluster.
func TestOnlyOtherHostsSlownessMakesTheFeedWaitLonger(t *testing.T) {
	if waited := waitBehind(1); waited != Wait {
		t.Errorf("a host held the feed up for %v by being slow itself", waited)
	}
	if waited := waitBehind(2); waited != longestWait {
		t.Errorf("in a fleet that is slow, the feed waited %v", waited)
	}
}
