package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// believes reports whether the last verdicts that it was sent have a host up.
func (p *puppet) believes(h route.HostID) (up bool) {
	for _, m := range p.got {
		if v, ok := m.(*wire.Verdicts); ok {
			up = v.Up.Has(h)
		}
	}
	return up
}

func TestAStandbyHurriesOnlyWithBadNews(t *testing.T) {
	s := newStage()
	fed, standby := s.hosts[0], s.hosts[1]
	standby.say(&wire.Subscribe{})
	s.pass(5 * time.Second)

	for s.hosts = s.hosts[:2]; s.relay.verdicts.Up.Has(3); {
		s.pass(time.Millisecond)
	}
	if fed.believes(3) || standby.believes(3) {
		t.Fatal("a host was not told at once that another is down")
	}

	isKeepalive := func(m wire.Message) bool { _, ok := m.(*wire.Keepalive); return ok }
	for standby.got = nil; !slices.ContainsFunc(standby.got, isKeepalive); { // until its next keepalive is far off
		s.pass(time.Millisecond)
	}
	back := s.connect(3)
	back.say(&wire.Announce{Through: 10, Greeting: true, Block: 3})
	s.hosts = append(s.hosts, back)
	if s.pass(2 * beat); !fed.believes(3) || standby.believes(3) {
		t.Errorf("that a host is back was sent on the feed: %v, and on a standby: %v", fed.believes(3), standby.believes(3))
	}
	if s.pass(liveness.Keepalive); !standby.believes(3) {
		t.Error("the standby's keepalive came without the verdicts")
	}
}

func TestAnAgentThatIsBackInTimeMayCatchUpOnce(t *testing.T) {
	s := newStage()
	s.pass(5 * time.Second)
	s.hosts = s.hosts[:2]
	s.pass(liveness.Keepalive + 2*time.Second) // it went just before a keepalive, and was away for 2 s

	restartFor := func(length time.Duration) (up bool) {
		for end := s.now + length; s.now < end; s.pass(250 * time.Millisecond) {
			s.connect(3).say(&wire.Progress{})
		}
		return s.relay.verdicts.Up.Has(3)
	}
	if !restartFor(1500 * time.Millisecond) {
		t.Error("it was called down while it caught up")
	}
	if restartFor(time.Second) {
		t.Error("it stays up by starting again and again")
	}
}
