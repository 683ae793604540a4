package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func peerFeeding(id uint32, hosts ...route.HostID) *peerSession {
	p := &peerSession{id: id, cursor: 1, conn: conn{link: &puppet{}}}
	for _, host := range hosts {
		p.fed.Add(host)
	}
	return p
}

func TestEachHostOfAStalledPeerGetsOneBackupFeed(t *testing.T) {
	stalled := []*peerSession{peerFeeding(3, 2, 5, 8, 11)}
	for _, c := range []struct {
		self    uint32
		running []*peerSession
		want    []route.HostID
	}{
		{1, []*peerSession{peerFeeding(2)}, []route.HostID{5, 11}},
		{2, []*peerSession{peerFeeding(1)}, []route.HostID{2, 8}},
		{1, nil, []route.HostID{2, 5, 8, 11}},
		{1, []*peerSession{peerFeeding(2, 5)}, []route.HostID{11}}, // host 5 has subscribed there
	} {
		var b backup
		if got := b.choose(c.self, members, stalled, c.running); !slices.Equal(got, c.want) {
			t.Errorf("reflector %d with %d running peers takes %v; want %v", c.self, len(c.running), got, c.want)
		}
		if again := b.choose(c.self, members, stalled, c.running); len(again) > 0 {
			t.Errorf("%v are new a second time", again)
		}
		b.choose(c.self, members, nil, c.running)
		if b.hosts.Len() > 0 {
			t.Error("the backup feed outlasts the stall")
		}
	}
}

func TestAPeerHasStalledOnlyIfItWasSilentWhileThisReflectorRan(t *testing.T) {
	const start = time.Minute
	for name, c := range map[string]struct {
		ticks []time.Duration // in ms after the change
		slack time.Duration
		want  bool
	}{
		"three keepalives are missing":   {ticks: []time.Duration{0, 10, 20, 30}, want: true},
		"two are missing":                {ticks: []time.Duration{0, 10, 20}},
		"this reflector stalled itself":  {ticks: []time.Duration{0, 10, 60, 70}},
		"this reflector's round is slow": {ticks: []time.Duration{0, 10, 20, 30}, slack: time.Millisecond},
	} {
		peers := []*peerSession{peerFeeding(2)}
		peers[0].heard = start - beat
		w := peerWatch{changedAt: start}
		var now time.Duration
		for _, at := range c.ticks {
			now = start + at*time.Millisecond
			w.tick(peers, now)
		}
		stalled, _ := w.classify(peers, c.slack, now)
		if got := len(stalled) > 0; got != c.want {
			t.Errorf("%s: stalled is %v", name, got)
		}
	}
}

func TestPeersGetFastKeepalivesOnlyAfterAChange(t *testing.T) {
	s := newStage()
	peer := &puppet{stage: s}
	peer.session = s.relay.AddPeer(2, peer, s.now)
	keepalivesIn := func(length time.Duration) int {
		peer.got = nil
		s.pass(length)
		return len(slices.DeleteFunc(peer.got, func(m wire.Message) bool { return !isA[*wire.Keepalive](m) }))
	}
	before := keepalivesIn(200 * time.Millisecond)
	s.move(11, 1, 2)
	during := keepalivesIn(400 * time.Millisecond)
	after := keepalivesIn(200 * time.Millisecond)
	if before != 0 || during < 30 || after != 0 {
		t.Errorf("got %d keepalives before a change, %d with it, and %d after", before, during, after)
	}
}
