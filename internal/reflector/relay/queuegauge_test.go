package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// One timed update is sent each millisecond. Each is a dot, or a c if it has been confirmed.
func TestAQueueIsWhatDelaysEveryHost(t *testing.T) {
	for name, test := range map[string]struct {
		updates string
		want    time.Duration // in ms, at 100 ms
	}{
		"nothing was sent":           {"", 0},
		"three hosts have died":      {"c...", 0},
		"one host in ten answers":    {".........c.........c", 0},
		"no host answers":            {"..........", 97},
		"the first have got through": {"cccc......", 93},
	} {
		var g queueGauge
		for at, update := range test.updates {
			g.sent(time.Duration(at) * time.Millisecond)
			if update == 'c' {
				g.forgetThrough(time.Duration(at) * time.Millisecond)
			}
		}
		if got := g.roundTrip(100 * time.Millisecond); got != test.want*time.Millisecond {
			t.Errorf("%s: a round trip takes %v, want %d ms", name, got, test.want)
		}
		if got := g.roundTrip(2 * window); got != 0 {
			t.Errorf("%s: hosts that never answer leave a queue of %v for good", name, got)
		}
	}
}

// Bug 146. Each answer cost a packet, and its confirmation another.
func TestACongestedReflectorAnswersARefreshWithItsNextKeepalive(t *testing.T) {
	s := newStage()
	s.move(11, 0, 2)
	s.hosts[1].say(claim(11, 2))
	s.pass(time.Second)
	h, refresh := s.hosts[0], &wire.Refresh{Pending: []route.Placement{{Key: key, Seq: 11, Host: 2}}}
	h.got = nil
	h.say(refresh)
	expect(t, h, route.Route{Key: key, Seq: 11, Host: 2})

	s.relay.round.recentQueue = congestedQueue
	h.say(refresh)
	expect(t, h)
	for end := s.now + liveness.Keepalive + beat; !slices.ContainsFunc(h.got, isA[*wire.Update]) && s.now < end; {
		s.pass(time.Millisecond)
	}
	wantsConfirming := func(m wire.Message) bool { return isA[*wire.Update](m) && m.(*wire.Update).Confirm }
	if len(h.got) == 0 || !isA[*wire.Keepalive](h.got[len(h.got)-1]) || slices.ContainsFunc(h.got, wantsConfirming) {
		t.Errorf("the answer costs packets of its own: %v", h.got)
	}
	expect(t, h, route.Route{Key: key, Seq: 11, Host: 2})
}

func TestAChangeWaitsLongerForItsHostWhileTheLinkHasAQueue(t *testing.T) {
	s := newStage()
	s.relay.round.recentQueue = 2 * rib.Wait
	s.move(11, 0, 2)
	s.pass(2 * rib.Wait)
	expect(t, s.hosts[0])
	s.pass(time.Second)
	expect(t, s.hosts[0], route.Route{Key: key, Seq: 11, Host: 2, State: route.Owed})
}
