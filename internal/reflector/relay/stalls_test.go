package relay

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Bug 315. Host 3 dies, up or headless, while the reflector runs for only 60 ms between stalls.
func TestAReflectorThatKeepsStallingHoldsNoDeadHostUp(t *testing.T) {
	for _, still := range []time.Duration{500 * time.Millisecond, 1200 * time.Millisecond, 1900 * time.Millisecond} {
		for _, headless := range []bool{false, true} {
			s := newStage()
			s.pass(5 * time.Second)
			s.hosts = s.hosts[:2]
			if headless {
				s.pass(4 * time.Second)
				for _, helper := range s.hosts {
					s.relay.judge.Reached(wire.Reached{Host: 3}, helper.session.(*hostSession).id, s.relay.now)
				}
				s.pass(100 * time.Millisecond)
			}
			listed := func() bool { return s.relay.verdicts.Up.Has(3) || s.relay.verdicts.Headless.Has(3) }
			if !listed() {
				t.Fatal("the host is not listed at first")
			}
			for end := s.now + 7*time.Second; s.now < end; {
				s.now += still
				s.pass(60 * time.Millisecond)
				if !s.relay.verdicts.Up.Has(1) || !s.relay.verdicts.Up.Has(2) {
					t.Fatalf("with stalls of %v, a host that speaks is not up", still)
				}
			}
			if listed() {
				t.Errorf("with stalls of %v, a dead host is listed after 7 s; it was headless: %v", still, headless)
			}
		}
	}
}

// Bug 371. However little it runs between its stalls, it speaks for no dead host, to hosts or to its peers.
func TestAReflectorThatHardlyRunsSpeaksForNoDeadHost(t *testing.T) {
	for _, c := range []struct{ still, runs, lag time.Duration }{
		{1800 * time.Millisecond, 20 * time.Millisecond, 0},
		{1900 * time.Millisecond, 2 * time.Millisecond, 500 * time.Millisecond},
	} {
		s := newStage()
		s.pass(5 * time.Second)
		s.relay.SetLag(c.lag)
		for stall := range 3 {
			s.now += c.still
			if s.pass(c.runs); stall == 0 { // its last words had waited in the socket
				s.hosts = s.hosts[:2]
			}
		}
		v, forPeers := s.relay.verdicts, s.relay.judge.Heard(s.relay.readUntil)
		if v.Up.Has(3) || v.Headless.Has(3) || forPeers.Has(3) {
			t.Errorf("%+v: after three stalls the dead host is up: %v; and for the peers: %v", c, v.Up.Has(3), forPeers.Has(3))
		}
		if v.Complete || v.Dialled {
			t.Errorf("%+v: the report is complete, though a host has had no time to be heard", c)
		}
		if !v.Up.Has(1) || !v.Up.Has(2) || !forPeers.Has(1) || !forPeers.Has(2) {
			t.Errorf("%+v: a host that speaks is not up", c)
		}
		if s.pass(2 * time.Second); !s.relay.verdicts.Complete || s.relay.verdicts.Up.Has(3) {
			t.Errorf("%+v: once the reflector runs again, it does not call the dead host down", c)
		}
	}
}
