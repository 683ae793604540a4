package relay

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestAPongCountsOnlyAsFarAsItIsOfTheReflectorsHistory(t *testing.T) {
	history := route.Lineage{Checkpoint: route.Checkpoint{Seq: 20, Branch: 7, Term: 1}, Branches: route.Branches{{ID: 7, Term: 1}}}
	for name, c := range map[string]struct {
		holds  route.Checkpoint
		ready  bool
		cursor route.Seq
	}{
		"the same history":          {route.Checkpoint{Seq: 18, Branch: 7, Term: 1}, true, 15},
		"a cursor beyond its proof": {route.Checkpoint{Seq: 12, Branch: 7, Term: 1}, true, 12},
		"ahead of the reflector":    {route.Checkpoint{Seq: 25, Branch: 7, Term: 1}, true, 0},
		"another history":           {route.Checkpoint{Seq: 18, Branch: 8, Term: 1}, false, 0},
	} {
		pong := wire.Reached{Ready: true, Cursor: 15, Holds: c.holds}
		screenPong(&pong, history, 20)
		if pong.Ready != c.ready || pong.Cursor != c.cursor {
			t.Errorf("%s: %+v", name, pong)
		}
	}
}

// Host 1 is the only one that the reflector hears, and says that it reaches host 9, which is dead.
func TestALoneWordGoesToNoOtherHost(t *testing.T) {
	const dead = 9
	s := newStage()
	liar := s.hosts[0]
	s.hosts = s.hosts[:1]
	// toldOf has the liar answer its pings, and reports whether a host has heard that the dead one is headless.
	toldOf := func(p *puppet, length time.Duration) (told bool) {
		for end := s.now + length; s.now < end; {
			s.pass(50 * time.Millisecond)
			for _, m := range p.got {
				v, ok := m.(*wire.Verdicts)
				told = told || ok && v.Headless.Has(dead)
			}
			asked := liar.got
			liar.got = nil
			for _, m := range asked {
				if ping, ok := m.(*wire.PingRequest); ok {
					liar.say(&wire.PingResult{ID: ping.ID, Reached: []wire.Reached{{Host: dead, Ready: true, Holds: s.relay.history.Checkpoint}}})
				}
			}
		}
		return told
	}
	if !toldOf(liar, 5*time.Second) || !s.relay.verdicts.Headless.Has(dead) {
		t.Fatal("the only host is not believed")
	}
	honest := s.connect(2)
	s.hosts = append(s.hosts, honest)
	if toldOf(honest, 4*time.Second) {
		t.Error("an honest host is told that the dead host is headless")
	}
}

func TestWhatAHostWasGivenCountsOnlyOnceTheIntentHasComeAsFar(t *testing.T) {
	history := route.Lineage{Checkpoint: route.Checkpoint{Seq: 20, Branch: 7, Term: 1}, Branches: route.Branches{{ID: 7, Term: 1}}}
	for intent, want := range map[route.Seq]route.Seq{18: 15, 19: 17} {
		pong := wire.Reached{Ready: true, Cursor: 15, Holds: route.Checkpoint{Seq: 15, Branch: 7, Term: 1}, Given: 17, AsOf: 19}
		if screenPong(&pong, history, intent); pong.Cursor != want {
			t.Errorf("with the intent at %d, the host runs its VMs up to %d, and not %d", intent, pong.Cursor, want)
		}
	}
}
