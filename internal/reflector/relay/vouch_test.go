package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestWithNoLeaderABarrierIsAnsweredOnlyByAReflectorThatHasBeenSoundSince(t *testing.T) {
	goOn := func(s *stage) { s.pass(time.Second) }
	for name, c := range map[string]struct {
		then func(*stage)
		want bool
	}{
		"it hears the control server": {goOn, true},
		"the history was rolled back": {func(s *stage) { s.control.say(&wire.Halt{Seq: 20}); goOn(s) }, false},
		"it reads what waited, and is cut off": {func(s *stage) {
			s.pass(beat)
			for range 20 {
				s.now += beat
				s.hosts[0].say(&wire.Progress{Cursor: 10, Settled: 10, Ready: true})
				s.relay.Tick(s.now)
			}
		}, false},
	} {
		s := newStage()
		s.leaderless = true
		s.hosts[0].say(&wire.Barrier{})
		c.then(s)
		got := slices.ContainsFunc(s.hosts[0].got, func(m wire.Message) bool {
			answer, ok := m.(*wire.Confirmed)
			if ok && answer.Seq != route.MaxSeq {
				t.Errorf("%s: with no leader, the answer gives the floor %d", name, answer.Seq)
			}
			return ok
		})
		if got != c.want {
			t.Errorf("%s: the barrier was answered: %v", name, got)
		}
	}
}

// Bug 432. It hears one control server of three, which answers its barriers, and three hosts of many.
func TestAReflectorThatIsNotSoundAnswersNoReadyHostsBarrier(t *testing.T) {
	s := newStage()
	s.relay.Roster.Controls = roster.Members{{Name: "c1", ID: 1}, {Name: "c2", ID: 2}, {Name: "c3", ID: 3}}
	s.pass(2 * time.Second)
	if s.relay.verdicts.Sound {
		t.Fatal("it is still sound")
	}
	ready, starting := s.hosts[0], s.connect(4)
	ready.say(&wire.Barrier{})
	starting.say(&wire.Barrier{})
	s.pass(time.Second)
	if slices.ContainsFunc(ready.got, isA[*wire.Confirmed]) {
		t.Error("a host that is ready was told that it is connected")
	}
	if !slices.ContainsFunc(starting.got, isA[*wire.Confirmed]) {
		t.Error("a host that has just started got no floor")
	}
	s.relay.Roster.Controls = members.Controls
	s.pass(time.Second / 2)
	if !slices.ContainsFunc(ready.got, isA[*wire.Confirmed]) {
		t.Error("it is sound again, and has not answered")
	}
}
