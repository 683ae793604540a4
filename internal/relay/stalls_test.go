package relay

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/wire"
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
