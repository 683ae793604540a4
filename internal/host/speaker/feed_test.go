package speaker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// leavesSlowFeed reports whether a host of a fleet leaves a feed that stays some time behind what the other reflectors say is due.
func leavesSlowFeed(t *testing.T, id route.HostID, fleet []route.Object, delay time.Duration) bool {
	const step = 100 * time.Millisecond // each has one change
	h := newPoddedAs(t, id, podOf("east", 1, 11, 12, 13))
	h.tell(1, &wire.Update{To: 1, Objects: fleet})
	for seq := range route.Seq(30) {
		h.now += step
		fedTo := seq - min(seq, route.Seq(delay/step))
		h.tell(1, &wire.Keepalive{Cursor: fedTo})
		h.tell(2, &wire.Keepalive{Cursor: seq, Due: seq})
		if h.Feed() != "1" {
			return true
		}
	}
	return false
}

// Bug 1680.
func TestASlowReflectorLosesHostsInProportionToItsDelay(t *testing.T) {
	var fleet []route.Object
	for id := range route.HostID(largeFleet) {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(id >> 8), byte(id)}), 1)
		fleet = append(fleet, route.Host{ID: id + 1, Seq: 1, Addr: addr}.Object())
	}
	const sample = 20
	for _, c := range []struct {
		hosts       int
		delay       time.Duration
		least, most int
	}{
		{largeFleet, 300 * time.Millisecond, 1, sample / 3},
		{largeFleet, 1100 * time.Millisecond, sample, sample},
		{smallFleet, 100 * time.Millisecond, sample, sample},
	} {
		left := 0
		for i := range route.HostID(sample) {
			if leavesSlowFeed(t, 3*(i+1), fleet[:c.hosts], c.delay) { // these prefer reflector 1
				left++
			}
		}
		if left < c.least || left > c.most {
			t.Errorf("in a fleet of %d, %d hosts of %d left a feed that was %v behind", c.hosts, left, sample, c.delay)
		}
	}
}
