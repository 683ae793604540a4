package relay

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/wire"
)

func TestAHostIsBlamedForAMissingRouteOnlyByAReflectorThatIsUpToDate(t *testing.T) {
	newerRoster := members
	newerRoster.Version++
	for name, c := range map[string]struct {
		upset  func(*stage)
		wantUp bool
	}{
		"all is well":                       {func(*stage) {}, false},
		"the history was rolled back":       {func(s *stage) { s.control.say(&wire.Halt{Seq: 20}) }, true},
		"no leader has confirmed its state": {func(s *stage) { s.relay.SetRoster(newerRoster, s.now) }, true},
	} {
		s := newStage()
		s.owe()
		c.upset(s)
		s.pass(20 * time.Second)
		if up := s.relay.verdicts.Up.Has(2); up != c.wantUp {
			t.Errorf("%s: the host that has not announced is up: %v", name, up)
		}
	}
}
