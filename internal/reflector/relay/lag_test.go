package relay

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// passUnread lets time go by in which the reflector runs, but reads nothing from its hosts.
func (s *stage) passUnread(length time.Duration) {
	for began := s.now; s.now < began+length; s.now += 10 * time.Millisecond {
		s.control.say(&wire.Keepalive{})
		s.relay.SetLag(s.now - began)
		s.relay.Tick(s.now)
	}
	s.relay.SetLag(0)
}

func TestAReflectorThatIsBehindEndsNoSessionForIt(t *testing.T) {
	s := newStage()
	s.passUnread(10 * liveness.Silence)
	for i, h := range s.hosts {
		if h.aborted != nil {
			t.Errorf("the session of host %d ended: %v", i+1, h.aborted)
		}
	}

	// Once it has caught up, the host from which nothing came is silent at once.
	dead := s.hosts[2]
	s.hosts = s.hosts[:2]
	s.pass(2 * beat)
	if dead.aborted == nil || s.hosts[0].aborted != nil {
		t.Errorf("the dead host's session ended with %v, and a live one's with %v", dead.aborted, s.hosts[0].aborted)
	}
}

func TestAReflectorThatIsBehindCallsNoHostDownForIt(t *testing.T) {
	s := newStage()
	s.pass(2 * liveness.Hold)
	s.passUnread(2 * liveness.Hold)
	if up := s.relay.verdicts.Up.Len(); up != len(s.hosts) {
		t.Errorf("%d of %d hosts are up", up, len(s.hosts))
	}
}

// Otherwise each stall under load would feed thousands of routes twice, first as pending.
func TestAnAnnouncementThatWaitsToBeReadIsNotLate(t *testing.T) {
	s := newStage()
	s.move(11, 0, 2)
	s.passUnread(500 * time.Millisecond)
	s.hosts[1].say(claim(11, 2))
	s.pass(2 * beat)
	expect(t, s.hosts[0], route.Route{Key: key, Seq: 11, Host: 2})

	s.move(12, 2, 3)
	s.passUnread(1100 * time.Millisecond) // the wait has its limit all the same
	if cursor := s.relay.rib.Cursor(); cursor != 12 {
		t.Errorf("the feed stands at %d", cursor)
	}
}

// The session's reader is decoding an image, and the server's keepalives wait in the socket.
func TestAServerIsNotSilentWhileItsBytesAreUnread(t *testing.T) {
	s := newStage()
	unread := true
	s.relay.SetUnread(s.control.session, func() bool { return unread })
	wait := func(length time.Duration) {
		for end := s.now + length; s.now < end; s.now += beat {
			s.relay.Tick(s.now)
		}
	}
	if wait(3 * wire.ControlSilence); s.control.aborted != nil {
		t.Fatalf("the reflector hung up: %v", s.control.aborted)
	}
	unread = false
	if wait(wire.ControlSilence + beat); s.control.aborted != errSilent {
		t.Errorf("a server that is silent was told: %v", s.control.aborted)
	}
}
