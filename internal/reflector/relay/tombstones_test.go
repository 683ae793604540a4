package relay

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// tombstones returns how many pending ones the host was fed since the last call.
func (p *puppet) tombstones() (n int) {
	for _, r := range p.routes() {
		if r.State == route.Marker && r.Pending() {
			n++
		}
	}
	return n
}

func TestAHostIsToldEachUnconfirmedStopOnceAndOnlyIfItLacksIt(t *testing.T) {
	const stops, lacked, more = 20_000, 1000, 30
	s := newStage()
	last := route.Seq(10)
	stop := func() { // at home, on a host that has no session
		last++
		s.control.say(&wire.Changes{Changes: []route.Change{
			{Seq: last, Key: route.KeyOf(1, uint32(last)), From: route.HostID(4 + last%1000), Effect: route.StopAtHome},
		}})
	}
	// The stage's own keepalives know the digest of only one address.
	pass := func(length time.Duration, hosts ...*puppet) {
		for end := s.now + length; s.now < end; s.now += 10 * time.Millisecond {
			s.control.say(&wire.Keepalive{})
			for _, h := range hosts {
				h.say(&wire.Progress{Cursor: h.cursor, Settled: h.cursor, Ready: true})
			}
			s.relay.Tick(s.now)
		}
	}
	first := s.hosts[0]
	for range stops {
		stop()
	}
	pass(2*time.Second, first)
	if told := first.tombstones(); told != stops {
		t.Fatalf("a host was told %d stops of %d", told, stops)
	}

	back := &puppet{stage: s, cursor: last - lacked}
	back.session = s.relay.AddHost(2, back, s.now)
	back.say(&wire.Open{})
	back.say(&wire.Progress{Cursor: back.cursor, Settled: back.cursor, Ready: true})
	back.say(&wire.Subscribe{On: true, Cursor: back.cursor})
	pass(time.Second, first, back)
	// Hosts that are about as far behind share one update, so it starts a little early.
	if told := back.tombstones(); told < lacked || told > lacked+lacked/10 {
		t.Fatalf("a host that lacks %d stops was told %d", lacked, told)
	}

	for range more {
		stop()
		pass(100*time.Millisecond, first, back)
	}
	pass(time.Second, first, back)
	if told := first.tombstones(); told != more {
		t.Fatalf("after %d more stops, a host was told %d", more, told)
	}
}
