package speaker

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestTheLevelFallsOnlyOnceNoReflectorStandsByIt(t *testing.T) {
	s := New(1, fib.New(1, 0), roster.Roster{Reflectors: roster.Members{{ID: 1}, {ID: 2}}})
	if s.Level() != level.Oldest {
		t.Errorf("a host that has heard nothing is at level %d", s.Level())
	}
	s.Connect(1, deafLink{}, 0)
	s.Connect(2, deafLink{}, 0)
	for _, step := range []struct {
		reflector  uint32
		says, want level.Level
	}{{1, level.L11, level.L11}, {2, level.L10, level.L11}, {1, level.L10, level.L10}} {
		if err := s.Receive(step.reflector, &wire.ClusterLevel{Level: step.says}, 0); err != nil || s.Level() != step.want {
			t.Errorf("after %+v: level %d, %v", step, s.Level(), err)
		}
	}
}
