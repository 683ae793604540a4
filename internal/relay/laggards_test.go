package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/knownbug"
	"github.com/kestrel-mobile/perch/internal/route"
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

func TestAHostThatNeverConfirmsWhoIsUpGoesDown(t *testing.T) {
	s := newStage()
	for end := s.now + 15*time.Second; s.now < end; s.now += 10 * time.Millisecond {
		s.control.say(&wire.Keepalive{})
		s.control.say(&wire.Confirmed{ID: s.relay.upward.barriers, Seq: s.relay.intent()})
		for i, h := range s.hosts {
			p := &wire.Progress{Cursor: h.cursor, Settled: h.cursor, Ready: true}
			if i != 1 {
				p.Believed = s.relay.verdicts.Number
			}
			h.say(p)
		}
		s.relay.Tick(s.now)
	}
	if up := slices.Collect(s.relay.verdicts.Up.All()); !slices.Equal(up, []route.HostID{1, 3}) {
		t.Errorf("hosts %v are up, and every wait for a start or a move waits for host 2", up)
	}
}

// The host says that it has everything, which keeps it up, and takes that back before the next report.
func TestAHostThatTakesBackEachConfirmationGoesDown(t *testing.T) {
	s := newStage()
	for end := s.now + 30*time.Second; s.now < end; s.now += 10 * time.Millisecond {
		s.control.say(&wire.Keepalive{})
		s.control.say(&wire.Confirmed{ID: s.relay.upward.barriers, Seq: s.relay.intent()})
		for _, h := range s.hosts {
			h.say(&wire.Progress{Cursor: h.cursor, Settled: h.cursor, Ready: true, Believed: s.relay.verdicts.Number})
		}
		s.hosts[1].say(&wire.Progress{Cursor: s.hosts[1].cursor, Ready: true})
		s.relay.Tick(s.now)
	}
	if up := s.relay.verdicts.Up; !up.Has(1) || !up.Has(3) || s.relay.hostReport(1).Settled == 0 {
		t.Fatal("an honest host is down, or has settled nothing")
	}
	knownbug.Expect(t, knownbug.Bug{ID: "142", Failure: "the host is still up"}, func() error {
		if settled := s.relay.hostReport(2).Settled; s.relay.verdicts.Up.Has(2) && settled < s.relay.intent() {
			return fmt.Errorf("after 30 s the host is still up, and is reported to have settled seq %d of %d", settled, s.relay.intent())
		}
		return nil
	})
}

func TestAHostThatIsNotReadyHasSettledNothing(t *testing.T) {
	s := newStage()
	for ready, want := range map[bool]route.Seq{false: 0, true: 10} {
		s.hosts[0].say(&wire.Progress{Cursor: 10, Settled: 10, Ready: ready})
		if got := s.relay.hostReport(1); got.Settled != want || got.Cursor != 10 {
			t.Errorf("with ready %v, the control servers are told %+v", ready, got)
		}
	}
}
