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
		"no leader has confirmed its state": {func(s *stage) { s.leaderless = true; s.relay.SetRoster(newerRoster, s.now) }, true},
		"the leader has gone":               {func(s *stage) { s.leaderless = true }, true},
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

func TestAHostThatIsAheadIsTakenForAStrangerOnlyWhileThereIsALeader(t *testing.T) {
	const newcomer = registered + 1
	for _, leaderless := range []bool{false, true} {
		s := newStage()
		s.leaderless = leaderless
		s.pass(assuranceLife)
		p := &puppet{stage: s, cursor: 11}
		p.session = s.relay.AddHost(newcomer, p, s.now)
		p.say(&wire.Open{Cursor: 11})
		s.hosts = append(s.hosts, p)
		s.pass(2 * lobbyLimit)
		if up := s.relay.verdicts.Up.Has(newcomer); up != leaderless || (p.aborted == nil) != leaderless {
			t.Errorf("with no leader: %v; the host is up: %v, and its session ended with: %v", leaderless, up, p.aborted)
		}
	}
}
