package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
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
