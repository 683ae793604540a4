package intent

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

func TestTheLogsClockIsNeverFast(t *testing.T) {
	s := New()
	keep := func(key string) {
		s.Apply(Command{Ops: []Op{{Op: api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16", Key: key}}}})
	}
	keep("k")
	// A leader that was told "unknown" asks again, and so may the next leader.
	seen := s.LastKey()
	s.Apply(Command{Beat: seen})
	first := s.Progress()
	if s.Apply(Command{Beat: seen}); s.Beats() != 1 {
		t.Fatalf("two leaders that had waited through the same 30 s made %d beats", s.Beats())
	}

	s.Apply(Command{Beat: s.LastKey()})
	for age, want := range map[time.Duration]Progress{time.Second: first, BeatEvery: first, BeatEvery + time.Second: {}} {
		if got := s.ReachedAgo(age); got != want {
			t.Errorf("just after the second beat, %+v is taken to be %v old, and not %+v", got, age, want)
		}
	}
}
