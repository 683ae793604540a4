package relay

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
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
		screenPong(&pong, history)
		if pong.Ready != c.ready || pong.Cursor != c.cursor {
			t.Errorf("%s: %+v", name, pong)
		}
	}
}
