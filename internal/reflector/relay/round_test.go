package relay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Were nobody's turn to have come when the round is due, the reflector would spin.
func TestARoundIsDueOnlyWhenItCanVisit(t *testing.T) {
	for _, hosts := range []int{2, 7, 200, 4000} {
		for _, slowdown := range []time.Duration{0, 10 * time.Millisecond, slowestPace} {
			r, visited := round{left: hosts, slowdown: slowdown}, false
			for range r.visits(hosts, r.due(hosts)) {
				visited = true
			}
			if !visited {
				t.Errorf("%d hosts, slowed by %v: nobody was visited", hosts, slowdown)
			}
		}
	}
}

// A reflector feeds a third of the hosts through a link that carries a third of the updates of the quickest pace.
// Keepalives wait in the link's queue too, so that must stay short.
func TestANarrowLinkSlowsTheRoundBeforeItsQueueIsLong(t *testing.T) {
	const (
		hosts     = 4000
		perPacket = time.Second / 15_000
		roundTrip = 3 * time.Millisecond
	)
	type sample struct{ sent, confirmed time.Duration }
	r := round{quickest: roundTrip, quickestUntil: quickestLife}
	var samples []sample
	var linkFreeAt, longest time.Duration
	for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
		r.left = hosts
		for id := range r.visits(hosts, now) {
			if id%3 != 0 {
				continue
			}
			linkFreeAt = max(linkFreeAt, now) + perPacket
			if r.wantsSample(now) {
				samples = append(samples, sample{now, linkFreeAt + roundTrip})
			}
		}
		for len(samples) > 0 && samples[0].confirmed <= now {
			r.confirmed(now - samples[0].sent)
			samples = samples[1:]
		}
		if now%beat == 0 {
			r.adjust(hosts, now)
		}
		longest = max(longest, linkFreeAt-now)
	}
	if longest > 250*time.Millisecond {
		t.Errorf("the queue grew to %v", longest)
	}
}

// Bug 435. Bad news is held back for twice the pace, and a route may wait for a whole round.
func TestOneHighIDSlowsNoRound(t *testing.T) {
	const high = route.MaxHost / 2
	s := newStageAt(&wire.Image{Seq: 10, Objects: route.ObjectsOf(nil, []route.Host{{ID: high, Seq: 1, Addr: netip.MustParseAddrPort("192.0.2.2:1")}})})
	far := s.connect(high)
	far.say(&wire.Announce{Through: 10, Greeting: true})
	s.hosts = append(s.hosts, far)
	s.pass(2 * beat)
	if pace := s.relay.round.pace(len(s.relay.hosts)); len(s.relay.hosts) <= int(high) || pace > 200*time.Millisecond {
		t.Errorf("with %d hosts, and ids up to %d, a round takes %v", registered+1, len(s.relay.hosts)-1, pace)
	}
	s.move(11, 0, 2)
	s.hosts[1].say(claim(11, 2))
	s.pass(200 * time.Millisecond)
	for _, h := range s.hosts {
		expect(t, h, route.Route{Key: key, Seq: 11, Host: 2})
	}
}
