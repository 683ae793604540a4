package relay

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// holeBytes returns what the keepalives since the last call have cost, and the spilled holes that they named.
func (p *puppet) holeBytes() (bytes, spilled int) {
	for _, m := range p.got {
		if k, ok := m.(*wire.Keepalive); ok {
			bytes, spilled = bytes+len(wire.Encode(k)), spilled+len(k.Spilled)
		}
	}
	p.got = nil
	return bytes, spilled
}

func TestAHostIsToldEachSpilledHoleOnceAndOnlyIfItLacksIt(t *testing.T) {
	const stops, lacked = 20_000, 1000
	s := newStage()
	last := route.Seq(10)
	stop := func() {
		last++
		s.control.say(&wire.Changes{Changes: []route.Change{{Seq: last, Key: route.KeyOf(1, uint32(last)), From: route.HostID(4 + last%1000)}}})
	}
	for range stops {
		stop()
	}
	s.pass(2 * time.Second)
	bytes, spilled := s.hosts[0].holeBytes()
	if t.Logf("%d holes took %d bytes", stops, bytes); spilled != stops-maxListed {
		t.Fatalf("a host was told %d spilled holes of %d", spilled, stops-maxListed)
	}

	back := &puppet{stage: s}
	back.session = s.relay.AddHost(2, back, s.now)
	back.say(&wire.Open{Checked: last - lacked})
	s.pass(time.Second)
	if _, spilled := back.holeBytes(); spilled != lacked-maxListed {
		t.Fatalf("a host that lacks %d spilled holes was told %d", lacked-maxListed, spilled)
	}

	for range 30 {
		stop()
		s.pass(100 * time.Millisecond)
	}
	bytes, spilled = s.hosts[0].holeBytes()
	if t.Logf("3 s more of stops took %d bytes", bytes); spilled != 0 {
		t.Fatalf("a host was told %d holes again", spilled)
	}
}
